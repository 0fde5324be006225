package io.rangeview.replication.audit;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.log.RaftLog;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Detects that this node was started on an old copy of its disk, and keeps the records by which its peers detect that.
 *
 * <p>Every {@link BatchHeader} carries the sender's disk version, and the recipient records the latest. After a node
 * restarts, a peer keeps its old record and ignores the node's Raft messages until the node has found that record in
 * its {@link StartHistory} and echoed it. The peer then records the new incarnation. A node that does not find
 * the record has an old disk, and sends nothing more. So has one that a peer has seen further in the current start, as after a revert
 * to a snapshot that includes memory.
 *
 * <p>Headers travel with Raft messages, and once on each new connection. Raft's quorums are safe without this audit,
 * which misses a copy that no reachable peer has a later record of.
 */
public final class DiskAudit {
    private static final class PeerRecord {
        DiskVersion observed = DiskVersion.NONE;
        DiskVersion saved = DiskVersion.NONE;
        DiskVersion checked = DiskVersion.NONE;
        boolean hasHeader;
        boolean isObservedOutdated;
    }

    private final ShardRuntime runtime;
    private final RaftLog raftLog;
    private final NodeValueKeys keys;
    private final StartHistory history;
    private final Map<Long, Long> valuesAtStart;
    private final Long2ObjectHashMap<PeerRecord> peers = new Long2ObjectHashMap<>();
    private DiskVersion current = DiskVersion.NONE;
    private boolean isDiskOld;

    public DiskAudit(ShardRuntime runtime, RaftLog raftLog) {
        this.runtime = runtime;
        this.raftLog = raftLog;
        keys = new NodeValueKeys(runtime.shardIndex());
        valuesAtStart = raftLog.getNodeValues();
        history = new StartHistory(raftLog, keys, runtime.incarnation());
    }

    /** Returns whether this start is durable, so that peers may record it, and the disk is not known to be old. */
    public boolean maySend() {
        return current.incarnation() != 0 && !isDiskOld;
    }

    public boolean isDiskOld() {
        return isDiskOld;
    }

    /** Advances the reported version. Syncs that only save peers' versions skip this, so an idle cluster is silent. */
    public void handleSync() {
        current = new DiskVersion(runtime.incarnation(), raftLog.getSyncCount());
    }

    /** Returns whether this disk has passed the check against the peer's record since the start. */
    public boolean isCheckedBy(long peerId) {
        return getRecord(peerId).hasHeader;
    }

    public BatchHeader createHeader(long peerId, boolean isDiskStalled, boolean isReplyRequested) {
        PeerRecord record = getRecord(peerId);
        return new BatchHeader(
                current,
                record.observed,
                record.checked,
                isReplyRequested || !record.hasHeader || record.isObservedOutdated,
                isDiskStalled);
    }

    /**
     * Checks this disk against the peer's record, and updates the record of the peer. An old disk stops the node with a
     * {@link CorruptionException} from the event loop.
     *
     * @return whether the Raft messages after the header may be handled
     */
    public boolean handleHeader(long peerId, BatchHeader header) {
        boolean isReverted = header.observed().incarnation() == current.incarnation()
                && header.observed().syncCount() > current.syncCount();
        if (!isDiskOld && (isReverted || !history.contains(header.observed()))) {
            reportOldDisk(peerId, header.observed());
        }
        if (isDiskOld) {
            return false;
        }
        PeerRecord record = getRecord(peerId);
        record.checked = header.observed();
        record.hasHeader = true;
        if (header.current().incarnation() == record.observed.incarnation()) {
            if (header.current().syncCount() > record.observed.syncCount()) {
                record.observed = header.current();
            }
        } else if (record.observed.equals(DiskVersion.NONE) || header.checked().includes(record.observed)) {
            record.observed = header.current();
        }
        record.isObservedOutdated = header.current().incarnation() != record.observed.incarnation();
        return !record.isObservedOutdated;
    }

    /** Writes the records that have changed, and returns whether there were any. */
    public boolean saveRecords() {
        boolean hasWritten = false;
        for (Map.Entry<Long, PeerRecord> peer : peers.entrySet()) {
            PeerRecord record = peer.getValue();
            if (!record.saved.equals(record.observed)) {
                // In this order, a crash in between leaves a count that the new incarnation has passed.
                raftLog.saveNodeValue(keys.getPeerIncarnationKey(peer.getKey()), record.observed.incarnation());
                raftLog.saveNodeValue(keys.getPeerSyncCountKey(peer.getKey()), record.observed.syncCount());
                record.saved = record.observed;
                hasWritten = true;
            }
        }
        return hasWritten;
    }

    private PeerRecord getRecord(long peerId) {
        PeerRecord record = peers.get(peerId);
        if (record == null) {
            record = new PeerRecord();
            record.observed = new DiskVersion(
                    valuesAtStart.getOrDefault(keys.getPeerIncarnationKey(peerId), 0L),
                    valuesAtStart.getOrDefault(keys.getPeerSyncCountKey(peerId), 0L));
            record.saved = record.observed;
            peers.put(peerId, record);
        }
        return record;
    }

    private void reportOldDisk(long peerId, DiskVersion observed) {
        isDiskOld = true;
        String reason = "the data directory is an old copy: node " + peerId + " has seen sync count "
                + observed.syncCount() + " in incarnation " + observed.incarnation()
                + ", which the Raft log does not contain (its sync count at start was "
                + raftLog.getSyncCountAtStart() + ")";
        runtime.loop().execute(() -> {
            throw new CorruptionException(reason);
        });
    }
}
