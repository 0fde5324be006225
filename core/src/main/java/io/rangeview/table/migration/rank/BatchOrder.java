package io.rangeview.table.migration.rank;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.BatchRank;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.migration.batchstate.BatchStep;
import io.rangeview.table.migration.batchstate.BatchStep.Stage;
import io.rangeview.table.recent.RecentWrites;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the conflicting parts of logged batches take effect in the order of their {@link BatchRank}s, and each one whole. A
 * part waits for the checked batches that may rank lower, unless it covers them. Those then have no effect when they arrive.
 * A long wait ends by aborting the awaited batch in its logging range, which alone can tell whether its part will arrive.
 *
 * @param incoming a check or a part
 * @param writes the recent writes of its partition, in log order
 */
public record BatchOrder(RecentWrite incoming, List<RecentWrite> writes, RecentWrites recentWrites) {
    /** The age of an awaited check at which its coordinator is presumed dead. A live one repeats its batch. */
    public static final long ABORT_DELAY_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /** A part that is unfinished for so long probably has a logging range that is unavailable, or has lost data. */
    private static final long STALL_MICROS = TimeUnit.SECONDS.toMicros(5);

    private static final long ORPHAN_MICROS = TimeUnit.SECONDS.toMicros(30);

    public BatchOrder(RecentWrite incoming, RecentWrites recentWrites) {
        this(incoming, recentWrites.listWrites(incoming.partitionHash()), recentWrites);
    }

    public static boolean isStalled(RecentWrite part, long nowMicros) {
        return nowMicros - part.proposalMicros() >= STALL_MICROS;
    }

    public static boolean isOrphaned(RecentWrite part, long nowMicros) {
        return nowMicros - part.proposalMicros() >= ORPHAN_MICROS;
    }

    public static boolean isOverdue(RecentWrite part, long nowMicros) {
        return Math.abs(nowMicros - part.proposalMicros())
                >= (getStage(part) == Stage.CHECKED ? ABORT_DELAY_MICROS : STALL_MICROS);
    }

    /**
     * Returns the rank that the incoming check requires, or null if that would be above a later batch of its client.
     *
     * @param isIssuedLater whether a write is one that the check's client issued while the batch was in progress
     * @param earliestOvertakeMicros as in {@link EvictedWrites#getEarliestOvertakeMicros}
     */
    public @Nullable BatchRank findRequiredRank(Predicate<RecentWrite> isIssuedLater, long earliestOvertakeMicros) {
        List<RecentWrite> batches =
                writes.stream().filter(this::isConflictingBatch).toList();
        List<RecentWrite> laterBatches = batches.stream().filter(isIssuedLater).toList();
        Predicate<RecentWrite> isHigher = other -> other.hasWriterOf(incoming)
                && other.timestampMicros() > incoming.timestampMicros()
                && other.proposalMicros() >= earliestOvertakeMicros;
        // The part will lose to these too, although they may have been issued earlier, by another clock.
        List<RecentWrite> higherBatches = batches.stream().filter(isHigher).toList();
        List<RecentWrite> otherBatches =
                batches.stream().filter(other -> !other.hasWriterOf(incoming)).toList();
        BatchRank ownRank =
                raiseRank(incoming.getRank(), batches, other -> other.hasWriterOf(incoming) && !isHigher.test(other));
        BatchRank appliedRank = raiseRank(ownRank, otherBatches, RecentWrite::isFinished);
        // Otherwise a deferred part could wait for ever for new batches from a slower clock.
        BatchRank deferredRank = raiseRank(appliedRank, otherBatches, other -> getStage(other) == Stage.DEFERRED);
        // An evicted batch may still be unfinished in another partition.
        BatchRank evictedRank =
                deferredRank.raiseTo(recentWrites.getEvictedWrites().getNextBatchPosition(incoming.partitionHash()));
        for (BatchRank rank : List.of(evictedRank, deferredRank, appliedRank)) {
            if (isBelowAll(rank, higherBatches)) {
                return rank;
            }
        }
        return !laterBatches.isEmpty()
                        && isBelowAll(ownRank, higherBatches)
                        && isCoveredSinceOvertake(batches, laterBatches)
                ? ownRank
                : null;
    }

    /**
     * Returns the highest position to which other partitions may raise the incoming check. Beyond it, the part would lose here to an
     * applied batch of another client, which it would beat in the partitions that its own client's later batch does not write.
     */
    public long findMaxPosition(long earliestOvertakeMicros) {
        return writes.stream()
                .filter(later -> isConflictingBatch(later)
                        && later.overtakes(incoming)
                        && later.proposalMicros() >= earliestOvertakeMicros)
                .filter(later -> writes.reversed().stream()
                        .anyMatch(other -> !other.hasWriterOf(incoming)
                                && other.isFinished()
                                && isConflictingBatch(other)
                                && other.getRank().isAbove(later.getRank())
                                && other.mayConflictWith(later)))
                .mapToLong(later -> later.getRank().position())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether the incoming batch will be either covered here or above all applied ones, whatever its final rank. */
    private boolean isCoveredSinceOvertake(List<RecentWrite> batches, List<RecentWrite> laterBatches) {
        RecentWrite highestBatch = batches.stream()
                .filter(RecentWrite::isFinished)
                .max(Comparator.comparing(RecentWrite::getRank, BatchRank.ORDER))
                .orElseThrow();
        return laterBatches.stream().anyMatch(later -> later.covers(incoming))
                || (highestBatch.covers(incoming)
                        && batches.indexOf(highestBatch) > batches.indexOf(laterBatches.getFirst()));
    }

    private static BatchRank raiseRank(BatchRank rank, List<RecentWrite> batches, Predicate<RecentWrite> filter) {
        return batches.stream()
                .filter(filter)
                .map(RecentWrite::getRank)
                .max(BatchRank.ORDER)
                .map(rank::raiseAbove)
                .orElse(rank);
    }

    private static boolean isBelowAll(BatchRank rank, List<RecentWrite> batches) {
        return batches.stream().allMatch(batch -> batch.getRank().isAbove(rank));
    }

    /** Returns a part of a higher rank that has overwritten all cells of the incoming part, or null. */
    public @Nullable RecentWrite findCoveringPart() {
        for (RecentWrite other : writes.reversed()) {
            if (other.hasWriterOf(incoming)) {
                // Without the incoming part, the value of its client's earlier write would remain.
                if (other.isApplied() && !other.overtakes(incoming) && other.mayConflictWith(incoming)) {
                    return null;
                }
            } else if (isConflictingBatch(other) && !hasLowerRank(other) && other.covers(incoming)) {
                return other;
            }
        }
        return null;
    }

    /** @param isComplete whether no finished write has overtaken the incoming part */
    public List<RecentWrite> listAwaitedParts(boolean isComplete) {
        List<RecentWrite> lowerParts = recentWrites.listUnfinishedParts(incoming.partitionHash()).stream()
                .filter(other -> isConflictingBatch(other) && hasLowerRank(other))
                .toList();
        // Another partition may have raised the rank above a later batch of the same client, to which the part still
        // loses.
        boolean winsAllCells = isComplete
                && lowerParts.stream()
                        .noneMatch(other ->
                                other.hasWriterOf(incoming) && other.timestampMicros() > incoming.timestampMicros());
        // An evicted part is not covered, because the range could forget that before the part arrives.
        return lowerParts.stream()
                .filter(other -> !winsAllCells
                        || !incoming.covers(other)
                        || recentWrites.mayHaveEvictedWritesSince(other.proposalMicros()))
                .toList();
    }

    public boolean wasDeferred() {
        BatchStep deferral = new BatchStep(Stage.DEFERRED, incoming.getRank());
        return recentWrites.listUnfinishedParts(incoming.partitionHash()).stream()
                .anyMatch(other -> deferral.equals(other.batchStep()));
    }

    public boolean hasLowerRank(RecentWrite other) {
        return other.batchStep() != null && incoming.getRank().isAbove(other.getRank());
    }

    boolean isConflictingBatch(RecentWrite other) {
        return other.batchStep() != null
                && other.getRank().batchId() != incoming.getRank().batchId()
                && other.mayConflictWith(incoming);
    }

    private static Stage getStage(RecentWrite write) {
        return requireNonNull(write.batchStep()).stage();
    }
}
