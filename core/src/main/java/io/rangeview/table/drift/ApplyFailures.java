package io.rangeview.table.drift;

import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The last log entry that each replica of a range has failed to apply. Replicas with equal rows fail alike, so no snapshot gets them
 * past such an entry, and none has acknowledged it. They then apply it as an entry without effect.
 *
 * <p>A seal is the exception: it also needs the rows of a bulk load, so one replica may have applied it while an intact majority fails.
 */
public final class ApplyFailures {
    private final Map<Long, Long> indexesByNodeId = new HashMap<>();

    /** The index of the last seal that this replica has failed to apply, or 0. */
    private long failedSealIndex;

    public static Entry removeCommand(Entry entry) {
        return new Entry(entry.index(), entry.term(), EntryType.NO_OP, new byte[0]);
    }

    public void recordFailure(long nodeId, long index) {
        indexesByNodeId.put(nodeId, index);
    }

    public void recordSealFailure(long index) {
        failedSealIndex = index;
    }

    /** Returns whether this replica has failed at a seal that follows {@code appliedIndex}. */
    public boolean hasFailedSealAfter(long appliedIndex) {
        return failedSealIndex > appliedIndex;
    }

    /** Returns 0 if the node has reported no failure. */
    public long getFailedIndex(long nodeId) {
        return indexesByNodeId.getOrDefault(nodeId, 0L);
    }

    /**
     * Returns the index of the entry that the node must skip, or 0. If its rows match their digests and the entry is no seal, a majority
     * must have failed at it. Otherwise all replicas must have, because another may have applied it.
     */
    public long findSkippedIndex(long nodeId, List<Long> replicaIds, boolean areRowsIntact) {
        long index = getFailedIndex(nodeId);
        long failureCount = replicaIds.stream()
                .filter(replicaId -> getFailedIndex(replicaId) == index)
                .count();
        boolean isMajoritySufficient = areRowsIntact && index != failedSealIndex;
        boolean isConfirmed =
                failureCount == replicaIds.size() || (isMajoritySufficient && 2 * failureCount > replicaIds.size());
        return isConfirmed ? index : 0;
    }
}
