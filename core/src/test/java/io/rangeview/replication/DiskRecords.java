package io.rangeview.replication;

import io.rangeview.replication.audit.DiskVersion;
import io.rangeview.replication.audit.NodeValueKeys;
import io.rangeview.replication.audit.StartHistory;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.SegmentedRaftLog;
import java.util.Map;
import java.util.SplittableRandom;

/** What one shard's durable log says about its own and its peers' disks. It never changes the simulated disk. */
public final class DiskRecords {
    private final long nodeId;
    private final NodeValueKeys keys;
    private final Map<Long, Long> values;
    private final StartHistory history;

    public DiskRecords(SimulatedDisk disk, int shardIndex) {
        RaftLog raftLog = SegmentedRaftLog.open(
                disk.getLogDirectory().copy(), SimulatedProcess.SMALL_LOG_OPTIONS, new SplittableRandom(0), () -> {});
        nodeId = disk.getNodeId();
        keys = new NodeValueKeys(shardIndex);
        values = raftLog.getNodeValues();
        history = new StartHistory(raftLog, keys, -1);
    }

    /** Returns whether {@code peer} has saved a version of this node that this disk lacks. */
    public boolean isContradictedBy(DiskRecords peer) {
        return !history.contains(new DiskVersion(
                peer.values.getOrDefault(keys.getPeerIncarnationKey(nodeId), 0L),
                peer.values.getOrDefault(keys.getPeerSyncCountKey(nodeId), 0L)));
    }
}
