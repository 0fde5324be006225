package io.rangeview.table.replica;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.storage.Store;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.transport.Channel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the Raft log of a restoring member, which appends entries and applies none, from filling the disk. When space is short, it releases
 * the entries that both other replicas have applied and verified. It does so no earlier, because the member's old rows then need a snapshot.
 */
final class LogReleaser {
    private final ReplicaEnvironment environment;
    private final RaftLog raftLog;
    private final RangeMember member;
    private final Map<Long, Long> verifiedIndexesByNodeId = new HashMap<>();
    private long minLogBytes;
    private boolean hasReleasedEntries;

    LogReleaser(ReplicaEnvironment environment, RaftLog raftLog, RangeMember member) {
        this.environment = environment;
        this.raftLog = raftLog;
        this.member = member;
        this.minLogBytes = raftLog.getDiskBytes();
    }

    /** A running snapshot needs the entries after its index, so the released index stays if {@code isTransferring}. */
    void queryPeersIfDue(boolean isTransferring) {
        verifiedIndexesByNodeId.clear();
        long logBytes = raftLog.getDiskBytes();
        minLogBytes = Math.min(minLogBytes, logBytes);
        if (logBytes > minLogBytes
                && environment.snapshotReservations().getLatestFreeBytes() < Store.DISK_RESERVE_BYTES
                && !(isTransferring && hasReleasedEntries)) {
            var query = ChainReport.createIndexReport(ChainReport.Kind.VERIFIED_INDEX_QUERY, member, 0);
            listPeerIds().forEach(nodeId -> environment.transport().send(nodeId, Channel.CHAIN, query));
        }
    }

    void handleVerifiedIndex(long nodeId, long index) {
        verifiedIndexesByNodeId.put(nodeId, index);
        List<Long> peerIds = listPeerIds();
        long releasedIndex = peerIds.stream()
                .mapToLong(peerId -> verifiedIndexesByNodeId.getOrDefault(peerId, 0L))
                .min()
                .orElse(0);
        if (releasedIndex > 0 && peerIds.size() >= RangePlacement.REPLICA_COUNT - 1) {
            hasReleasedEntries = true;
            member.getRaftGroup().releaseUnappliedEntries(releasedIndex);
        }
    }

    private List<Long> listPeerIds() {
        return environment.getMetadata().getReplicas(member.getKeyspace().range()).stream()
                .filter(nodeId -> nodeId != environment.runtime().nodeId())
                .toList();
    }
}
