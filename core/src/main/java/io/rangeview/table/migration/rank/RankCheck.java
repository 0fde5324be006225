package io.rangeview.table.migration.rank;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.BatchRank;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.Overtake;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.migration.batchstate.BatchStep;
import io.rangeview.table.state.RangeState;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Positions one write among the ranked batches of its partition. The write may itself be a check or a part of such a batch. */
public final class RankCheck {
    private final RangeState state;
    private final BaseTable table;
    private final PartitionWrite write;
    private final WriteKind kind;
    private final RecentWrite incoming;
    private final List<RecentWrite> laterWrites;
    private final long earliestOvertakeMicros;

    /** Null unless the write has a rank. */
    private final @Nullable BatchOrder batchOrder;

    /**
     * @param incoming the record of the write
     * @param laterWrites the partition's writes from the first that overtakes it, since {@code earliestOvertakeMicros}
     */
    public RankCheck(
            RangeState state,
            BaseTable table,
            Command.Write command,
            RecentWrite incoming,
            List<RecentWrite> laterWrites,
            long earliestOvertakeMicros) {
        this.state = state;
        this.table = table;
        this.write = command.write();
        this.kind = command.kind();
        this.incoming = incoming;
        this.laterWrites = laterWrites;
        this.earliestOvertakeMicros = earliestOvertakeMicros;
        this.batchOrder = write.batchRank() == null ? null : new BatchOrder(incoming, state.getRecentWrites());
    }

    /** Returns the step that the write is of its batch, or null if it has no rank. */
    public static @Nullable BatchStep findStep(Command.Write command) {
        BatchRank rank = command.write().batchRank();
        BatchStep.Stage stage =
                command.kind() == WriteKind.BATCH_CHECK ? BatchStep.Stage.CHECKED : BatchStep.Stage.APPLIED;
        return rank == null ? null : new BatchStep(stage, rank);
    }

    /** Returns whether the write belongs to such a batch, or its partition has an unfinished one. */
    public static boolean isNeeded(RangeState state, WriteKind kind, RecentWrite incoming) {
        return incoming.batchStep() != null
                || (kind.isBatchPart() && kind != WriteKind.COMMITTED_PART)
                || !state.getRecentWrites()
                        .listUnfinishedParts(incoming.partitionHash())
                        .isEmpty();
    }

    /** A part must follow the other writers' values if a condition has not seen it, or if they rank lower. */
    public Overtake adjustOvertake(Overtake overtake) {
        boolean hasLaterCondition = overtake.hasLaterCondition();
        if (!kind.isBatchPart() || !(hasLaterCondition || laterWrites.stream().allMatch(this::precedesIncomingPart))) {
            return overtake;
        }
        long micros = hasLaterCondition ? Long.MAX_VALUE : findConditionalOvertakeMicros();
        InvertedRank inversion = hasLaterCondition || batchOrder == null
                ? null
                : InvertedRank.findInversion(batchOrder, earliestOvertakeMicros);
        return new Overtake(
                inversion == null ? micros : Math.min(micros, inversion.micros()),
                overtake.hasHigherTimestamp(),
                overtake.mayBeDuplicate(),
                hasLaterCondition,
                overtake.isEstimate(),
                overtake.listEdits(),
                inversion == null ? List.of() : inversion.earlierPartHashes());
    }

    /** Returns the parts of other batches that a part must wait for. A check waits for stalled ones, while it can still be refused. */
    public List<RecentWrite> listAwaitedParts(@Nullable Overtake overtake) {
        return batchOrder == null
                ? List.of()
                : batchOrder.listAwaitedParts(Overtake.NONE.equals(overtake)).stream()
                        .filter(part -> kind.isBatchPart() || BatchOrder.isStalled(part, incoming.proposalMicros()))
                        .toList();
    }

    /** Returns the unfinished parts that the write conflicts with, or whose cells it tests. */
    public List<RecentWrite> listConflictingParts() {
        return state.getRecentWrites().listUnfinishedParts(incoming.partitionHash()).stream()
                .filter(part -> incoming.mayConflictWith(part) || incoming.mayBeInvalidatedBy(part))
                .toList();
    }

    /** Returns at most one unfinished part that probably never arrives. It would pin the partition's evicted writes. */
    public List<RecentWrite> listOrphanedParts() {
        Collection<RecentWrite> parts = state.getRecentWrites().listUnfinishedParts(incoming.partitionHash());
        return parts.isEmpty()
                ? List.of()
                : parts.stream()
                        .filter(part -> BatchOrder.isOrphaned(part, incoming.proposalMicros()))
                        .limit(1)
                        .toList();
    }

    /**
     * Returns the unfinished parts that a conditional write must wait for: its client's earlier ones, and overtaken ones. They can no
     * longer be refused, and merging them later could falsify the result of the conditions.
     */
    public List<RecentWrite> listPartsBeforeConditions(List<RowAccess> readRows) {
        Collection<RecentWrite> parts = state.getRecentWrites().listUnfinishedParts(incoming.partitionHash());
        if (parts.isEmpty()) {
            return List.of();
        }
        RecentWrite reads = incoming.withEffect(incoming.proposalMicros(), false, readRows);
        return parts.stream()
                .filter(part -> incoming.mayConflictWith(part) || reads.mayBeInvalidatedBy(part))
                .filter(part -> isEarlierOwnPart(part) || belongsBeforeStoredWrite(part))
                .toList();
    }

    /** Returns the parts that a list removal or index write must wait for, as conditions do, because they cannot be refused after it. */
    public List<RecentWrite> listPartsBeforeListEdit() {
        Collection<RecentWrite> parts = state.getRecentWrites().listUnfinishedParts(incoming.partitionHash());
        if (parts.isEmpty() || incoming.batchStep() != null || kind.isBatchPart()) {
            return List.of();
        }
        boolean namesIndex = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_5)
                && PendingDeleteMask.namesListIndex(table, write);
        return parts.stream()
                .filter(part ->
                        incoming.hasOrderDependentEditOfListIn(part) || (namesIndex && incoming.mayConflictWith(part)))
                .filter(part -> isEarlierOwnPart(part) || belongsBeforeStoredWrite(part))
                .toList();
    }

    /** A check after the incoming write's issue counts only if latency, and not a slower clock, explains its lower timestamp. */
    private boolean isEarlierOwnPart(RecentWrite part) {
        if (!part.hasWriterOf(incoming)
                || part.timestampMicros() >= incoming.timestampMicros()
                || BatchOrder.isStalled(part, incoming.proposalMicros())) {
            return false;
        }
        long gapMicros = incoming.timestampMicros() - part.timestampMicros();
        return mayPrecedeIssue(part.proposalMicros() - Math.max(0, BatchOrder.ABORT_DELAY_MICROS - gapMicros));
    }

    private boolean mayPrecedeIssue(long micros) {
        IssueTime issueTime = write.timestamp().issueTime();
        return issueTime.equals(IssueTime.EARLIEST) || micros <= issueTime.latestMicros();
    }

    /** Batches that start long after the incoming write do not count, so that they cannot starve it. */
    private boolean belongsBeforeStoredWrite(RecentWrite part) {
        return mayPrecedeIssue(part.proposalMicros() - BatchOrder.ABORT_DELAY_MICROS)
                && state.getRecentWrites().listWritesSinceOvertake(part, Long.MIN_VALUE).stream()
                        .anyMatch(later -> later.overtakes(part) && !later.covers(part));
    }

    /** Returns null unless {@code record} is that of a check that raises or limits the rank of its batch. */
    public @Nullable ReadResult findCheckResult(@Nullable RecentWrite record, @Nullable Overtake overtake) {
        if (record == null || batchOrder == null || kind != WriteKind.BATCH_CHECK) {
            return null;
        }
        // The coordinator's refusal would deny that another attempt was applied.
        long maxPosition = laterWrites.isEmpty() || mayBeDuplicate(overtake)
                ? Long.MAX_VALUE
                : batchOrder.findMaxPosition(earliestOvertakeMicros);
        return maxPosition == Long.MAX_VALUE && record.getRank().equals(write.batchRank())
                ? null
                : record.getRank().toCheckResult(maxPosition);
    }

    private static boolean mayBeDuplicate(@Nullable Overtake overtake) {
        return overtake != null && overtake.mayBeDuplicate();
    }

    public @Nullable RecentWrite recordDeferral() {
        return !kind.isBatchPart() || requireNonNull(batchOrder).wasDeferred()
                ? null
                : incoming.withoutEdit(BatchStep.Stage.DEFERRED, requireNonNull(write.batchRank()));
    }

    /**
     * Returns the record of a write that was superseded, or of a check.
     *
     * @throws RequestException if no rank of the check's batch keeps the order of its client
     */
    public @Nullable RecentWrite recordWithoutEdit(Predicate<RecentWrite> isIssuedLater, @Nullable Overtake overtake) {
        if (batchOrder != null && kind == WriteKind.BATCH_CHECK) {
            BatchRank rank = batchOrder.findRequiredRank(isIssuedLater, earliestOvertakeMicros);
            if (rank == null) {
                throw mayBeDuplicate(overtake)
                        ? RequestException.createEarlierAttempt()
                        : incoming.getRank().createRefusal();
            }
            return incoming.withoutEdit(BatchStep.Stage.CHECKED, rank);
        }
        if (batchOrder != null) {
            // A covered part counts as applied just before the part that covers it.
            RecentWrite position = Objects.requireNonNullElse(findCoveringPart(), incoming);
            return incoming.withEffect(position.proposalMicros(), false, incoming.rows())
                    .withoutEdit(BatchStep.Stage.SUPERSEDED, requireNonNull(write.batchRank()));
        }
        return null;
    }

    public @Nullable RecentWrite findCoveringPart() {
        return batchOrder != null && kind.isBatchPart() ? batchOrder.findCoveringPart() : null;
    }

    /**
     * The stamps of a conditional write have no writer, so only their time protects them from an earlier part of their client.
     * Returns {@link Long#MAX_VALUE} without such a write, or if that time would also protect a batch of a lower rank.
     */
    private long findConditionalOvertakeMicros() {
        long micros = Long.MAX_VALUE;
        for (RecentWrite other : laterWrites) {
            if (other.hasConditions() && other.overtakes(incoming)) {
                micros = Math.min(micros, other.proposalMicros());
            } else if (!other.hasWriterOf(incoming) && other.isApplied() && other.mayConflictWith(incoming)) {
                micros = Long.MAX_VALUE;
            }
        }
        return micros;
    }

    /** Returns false if {@code other} is another writer's, and the incoming part must not replace its values. */
    private boolean precedesIncomingPart(RecentWrite other) {
        if (other.hasWriterOf(incoming) || !other.isApplied() || !other.mayConflictWith(incoming)) {
            return true;
        }
        return batchOrder != null
                && batchOrder.hasLowerRank(other)
                && laterWrites.stream()
                        .noneMatch(later -> later.overtakes(incoming)
                                && !batchOrder.hasLowerRank(later)
                                && later.mayConflictWith(other));
    }
}
