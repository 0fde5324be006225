package io.rangeview.table.order;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.Attempt;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.request.transaction.Position;
import io.rangeview.request.transaction.Vote;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.LaterListEdits;
import io.rangeview.table.edit.Overtake;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.edit.StampOrigin;
import io.rangeview.table.edit.WriteOrder;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.migration.attempt.ReplacedTableCheck;
import io.rangeview.table.migration.list.EvictedListEdits;
import io.rangeview.table.migration.rank.RankCheck;
import io.rangeview.table.recent.EvictedWrites;
import io.rangeview.table.recent.PartitionHashes;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Positions one write among the {@link RecentWrites} of its range. A write is overtaken if a later write of its writer to
 * one of its cells precedes it in the log. It then belongs before that write: it has no effect if that write covers it, and
 * otherwise {@link WriteOrder} merges or refuses it. The part of a transaction reports that in its vote, and is applied at the transaction's {@link Position}.
 *
 * <p>An entry of {@link EntryFormat#FORMAT_3} is never overtaken, and leaves no record.
 */
public final class OvertakeCheck {
    /** A write that has been in flight for so long may be a speculative execution. */
    static final long MIN_SPECULATION_AGE_MICROS = TimeUnit.MILLISECONDS.toMicros(50);

    private final RangeState state;
    private final BaseTable table;
    private final PartitionWrite write;
    private final WriteKind kind;
    /** Null unless the write is a part of a transaction. */
    private final @Nullable Position position;

    /** Whether the driver is known to give all attempts one timestamp. */
    private final boolean keepsTimestamp;

    private final RecentWrite incoming;
    private final long earliestOvertakeMicros;

    /** The partition's writes from the first that overtakes {@link #incoming}. */
    private final List<RecentWrite> laterWrites;

    /** Null unless the write meets a logged batch of release 0.3.0 or earlier, or belongs to one. */
    private final @Nullable RankCheck ranks;

    /** Null for an entry of format 3. */
    private final @Nullable Overtake overtake;

    public OvertakeCheck(RangeState state, BaseTable table, byte[] partitionPrefix, Command.Write command) {
        this.state = state;
        this.table = table;
        this.write = command.write();
        this.kind = command.kind();
        this.position = command.position();
        this.keepsTimestamp = command.id().resendHash() != 0;

        boolean hasWriter = write.timestamp().source() == WriteTimestamp.Source.DRIVER;
        this.incoming = new RecentWrite(
                hasWriter ? StampOrigin.toWriterBits(write.timestamp().writerId()) : 0,
                hasWriter ? write.timestamp().micros() : 0,
                PartitionHashes.hashPartition(table, partitionPrefix),
                hashValues(write),
                command.leaderTimeMicros(),
                true,
                RowAccessCollector.collectWrite(table, write, state.getEntryFormat()),
                RankCheck.findStep(command));
        boolean isFormat4 = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_4)
                && !write.timestamp().isFormat1();
        this.earliestOvertakeMicros = EvictedWrites.getEarliestOvertakeMicros(
                incoming, write.timestamp().issueTime());
        this.laterWrites = isFormat4
                ? state.getRecentWrites().listWritesSinceOvertake(incoming, earliestOvertakeMicros)
                : List.of();
        this.ranks = RankCheck.isNeeded(state, kind, incoming)
                ? new RankCheck(state, table, command, incoming, laterWrites, earliestOvertakeMicros)
                : null;
        this.overtake = isFormat4 ? findOvertake() : null;
    }

    public WriteOrder createOrder() {
        WriteOrder order = WriteOrder.ofWrite(write, incoming.proposalMicros(), kind.isBatchPart(), overtake);
        Attempt attempt = write.timestamp().attempt();
        // A logged batch may age while it waits for others, so only its age on arrival counts.
        boolean isRefusableByAge =
                attempt != null && (attempt.isOld() || (position == null && kind != WriteKind.BATCH_CHECK));
        return isRefusableByAge && order.refusals() == WriteOrder.Refusals.SAME_WRITER
                ? order.withRefusals(WriteOrder.Refusals.ANY_WRITER)
                : order;
    }

    /** @throws RequestException if the write may be a late attempt that no stored stamp would stop */
    public void checkAttempt() {
        if (write.timestamp().attempt() == null) {
            if (overtake != null && !kind.isBatchPart()) {
                new ReplacedTableCheck(table.getTable(), write, incoming, keepsTimestamp, this::isIssuedLater)
                        .checkAttempt(state.getRecentWrites());
            }
        } else if (!kind.isBatchPart() && !isSuperseded()) {
            AttemptCheck.checkAttempt(state, table.getTable(), write.timestamp(), incoming);
        }
    }

    /** Returns whether a resend may get a new timestamp, and so replace the later write that has overtaken this one. */
    public boolean mayResendReverseOrder() {
        return !keepsTimestamp
                && !isMonotonic()
                && laterWrites.stream()
                        .anyMatch(later ->
                                later.overtakes(incoming) && later.timestampMicros() > incoming.timestampMicros());
    }

    private boolean isMonotonic() {
        Attempt attempt = write.timestamp().attempt();
        return attempt != null && attempt.isMonotonic();
    }

    /** Returns whether the write succeeds without effect. A conditional write takes effect where its conditions were tested. */
    public boolean isSuperseded() {
        return (ranks != null && ranks.findCoveringPart() != null)
                || (write.conditions() == null
                        && !laterWrites.isEmpty()
                        && laterWrites.stream().anyMatch(later -> isIssuedLater(later) && later.covers(incoming)));
    }

    /** A stored stamp refuses a lower timestamp of its writer even if {@link EvictedWrites} reports no {@link Overtake}. */
    public boolean isBelowEvictedTimestamp() {
        return write.timestamp().source() == WriteTimestamp.Source.DRIVER
                && write.conditions() == null
                && incoming.timestampMicros()
                        <= state.getRecentWrites().getEvictedWrites().getMaxTimestampMicros(incoming.partitionHash());
    }

    /** @throws RequestException if an index or a removal, of the write or of one that has overtaken it, depends on their order */
    public void checkFormat4ListEdits() {
        if (state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_5)
                || kind.isBatchPart()
                || write.conditions() != null
                || overtake == null
                || (laterWrites.isEmpty() && !overtake.hasHigherTimestamp())) {
            return;
        }
        Set<Integer> storedHashes = RowAccessCollector.collectStoredListValues(table, write);
        EvictedListEdits evictedEdits =
                state.getRecentWrites().getEvictedWrites().getListEdits();
        if ((overtake.isEstimate() && evictedEdits.mayDependOnListEditOf(incoming, storedHashes, overtake.micros()))
                || laterWrites.stream()
                        .anyMatch(later -> later.isApplied()
                                && later.overtakes(incoming)
                                && later.mayDependOnListEditOf(incoming, storedHashes))) {
            throw createOrder()
                    .createRefusal(
                            " is below that of a write of the same client that reached one of its lists first, and a removal or"
                                    + " an index may depend on their order. Retry, or await each such write");
        }
    }

    /**
     * Refuses a delete of several steps if the recent writes suggest that a row beyond its first step would refuse it. A later
     * step can only keep such a value.
     */
    public void checkLaterSteps() {
        if (overtake == null || kind.isBatchPart() || write.conditions() != null) {
            return;
        }
        IssueTime issueTime = write.timestamp().issueTime();
        // Without a delay, only a certain conflict counts, so that a slow clock can still delete beside other clients'
        // writes.
        boolean isDelayed = issueTime.isDelayed()
                || issueTime.latestMicros() < incoming.proposalMicros() - ClusterClock.TOLERANCE_MICROS;
        // A connection's first request hides its delay, but one client rarely has timestamps that are so far apart.
        boolean isOld =
                isDelayed || incoming.timestampMicros() < incoming.proposalMicros() - ClusterClock.TOLERANCE_MICROS;
        boolean isOvertaken = overtake.hasHigherTimestamp() && !overtake.isEstimate() && overtake.hasLaterCondition();
        boolean followsOtherWriter = false;
        for (RecentWrite other : state.getRecentWrites().listWrites(incoming.partitionHash())) {
            if (!other.isApplied() || !other.mayConflictWith(incoming)) {
                continue;
            }
            if (other.hasWriterOf(incoming)) {
                isOvertaken |= other.timestampMicros() > incoming.timestampMicros()
                        && !isIssuedLater(other)
                        && (isOld || incoming.covers(other));
            } else {
                followsOtherWriter |= other.getStampMicros() > incoming.timestampMicros()
                        && (isDelayed || incoming.covers(other) || other.mayBeInvalidatedBy(incoming));
            }
        }
        WriteOrder order = createOrder();
        Attempt attempt = write.timestamp().attempt();
        boolean mayFollowEvictedWrite =
                (overtake.isEstimate() && (overtake.hasHigherTimestamp() || attempt != null) && isOld)
                        || (isDelayed
                                && order.isRefusableByAge()
                                && state.getRecentWrites().mayHaveEvictedWritesSince(incoming.timestampMicros()));
        if (isOvertaken
                || (followsOtherWriter && order.isRefusableByAge())
                || (mayFollowEvictedWrite && attempt == null)) {
            throw order.createRefusal(
                    " may be below that of a later write to the partition, from which it deletes many rows."
                            + " The write was delayed, or the client's clock is behind. Retry, or state the order with USING TIMESTAMP");
        }
        if (mayFollowEvictedWrite
                && attempt != null
                && !attempt.isConfirmed()
                && (attempt.isOld() || !attempt.isMonotonic())) {
            throw RequestException.createChallenge("it is old, and deletes many rows that may have been written since");
        }
    }

    /** Returns the unfinished parts of ranked batches that the write must wait for before it tests its conditions. */
    public List<RecentWrite> listPartsBeforeEvaluation() {
        if (ranks == null) {
            return List.of();
        }
        List<RecentWrite> parts = position == null ? ranks.listPartsBeforeListEdit() : ranks.listConflictingParts();
        return parts.isEmpty() && write.conditions() != null
                ? ranks.listPartsBeforeConditions(RowAccessCollector.collectReads(table, write.conditions()))
                : parts;
    }

    /** As in {@link RankCheck}, like the next three methods. */
    public List<RecentWrite> listOrphanedParts() {
        return ranks == null ? List.of() : ranks.listOrphanedParts();
    }

    public List<RecentWrite> listAwaitedParts() {
        return ranks == null ? List.of() : ranks.listAwaitedParts(overtake);
    }

    public @Nullable RecentWrite recordDeferral() {
        return ranks == null ? null : ranks.recordDeferral();
    }

    public @Nullable RecentWrite recordWithoutEdit() {
        return ranks == null ? null : ranks.recordWithoutEdit(this::isIssuedLater, overtake);
    }

    /** Returns the answer to a check that has passed: the vote of a transaction's part, the rank that a batch needs, or null. */
    public @Nullable ReadResult findCheckResult(@Nullable RecentWrite record) {
        if (position == null) {
            return ranks == null ? null : ranks.findCheckResult(record, overtake);
        }
        List<RecentWrite> earlierWrites = state.getRecentWrites().listWrites(incoming.partitionHash());
        // Only its time tells a late write that the part has followed the overtake.
        boolean followsLaterTime = earlierWrites.stream()
                .anyMatch(other -> other.proposalMicros() > position.timeMicros() && other.mayConflictWith(incoming));
        long minMicros = followsLaterTime ? state.getLeaderTimeMicros() : 0;
        // A batch that this part overtakes goes one tick before it, and must still follow the earlier writes.
        for (RecentWrite other : earlierWrites) {
            if (other.proposalMicros() < state.getLeaderTimeMicros() + ClusterClock.TOLERANCE_MICROS) {
                minMicros = Math.max(minMicros, other.proposalMicros() + 2 * Position.STAMP_TICK_MICROS);
            }
        }
        return new Vote(
                        Math.max(position.rank(), minMicros),
                        Math.max(position.timeMicros(), minMicros),
                        findOvertakeMicros(),
                        findConditionMicros(earlierWrites),
                        null,
                        false,
                        Vote.Contention.NONE)
                .toResult();
    }

    private long findOvertakeMicros() {
        return laterWrites.stream()
                .filter(later -> later.overtakes(incoming)
                        && (isIssuedLater(later) || later.timestampMicros() == incoming.timestampMicros()))
                .mapToLong(RecentWrite::proposalMicros)
                .min()
                .orElse(Position.NOT_OVERTAKEN);
    }

    /** Returns the time of the last condition whose result the write could have changed, had it preceded it. */
    private long findConditionMicros(List<RecentWrite> earlierWrites) {
        List<RowAccess> laterRows = new ArrayList<>();
        for (RecentWrite other : earlierWrites.reversed()) {
            laterRows.addAll(other.rows());
            if (other.hasConditions()
                    && other.mayBeInvalidatedBy(
                            incoming.withEffect(0, false, mapRows(row -> row.narrowRemoval(laterRows))))) {
                return other.proposalMicros();
            }
        }
        return state.getRecentWrites().getEvictedWrites().getLastConditionMicros();
    }

    /** Returns the record of the write after it has edited {@code partition}. */
    public @Nullable RecentWrite recordEdit(PartitionEditor partition) {
        boolean changesExistence = !partition.getUnfinishedDeletes().isEmpty();
        for (RowEditor row : partition.getRows()) {
            changesExistence |= mayChangeExistence(row.getOldRow(), row.buildRow());
        }
        return createRecord(changesExistence ? incoming.rows() : mapRows(RowAccess::withoutExistenceChange));
    }

    public @Nullable RecentWrite recordFailedConditions() {
        return createRecord(RowAccessCollector.collectFailure(table, requireNonNull(write.conditions())));
    }

    private @Nullable RecentWrite createRecord(List<RowAccess> rows) {
        if (overtake == null || (rows.isEmpty() && incoming.batchStep() == null)) {
            return null;
        }
        // The earlier writes of its client belong before an overtaken write, and so before its overtake.
        boolean isBackdated = write.conditions() == null && overtake.hasHigherTimestamp() && !overtake.isEstimate();
        long micros = Math.min(incoming.proposalMicros(), isBackdated ? overtake.micros() : Long.MAX_VALUE);
        return incoming.withEffect(micros, overtake.equals(Overtake.NONE), rows);
    }

    private List<RowAccess> mapRows(UnaryOperator<RowAccess> mapper) {
        List<RowAccess> rows = new ArrayList<>(incoming.rows());
        rows.replaceAll(mapper);
        return rows;
    }

    private static int hashValues(PartitionWrite write) {
        int hash = 0;
        for (RowOperation operation : write.operations()) {
            if (operation instanceof RowOperation.Upsert upsert) {
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    hash = 31 * hash + Arrays.hashCode(assignment.value());
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    hash = 31 * (31 * hash + Arrays.hashCode(update.key())) + Arrays.hashCode(update.value());
                }
            }
        }
        return hash;
    }

    /** The transaction's position decides what the part loses to, so that all its partitions agree. */
    private Overtake createPartOvertake(long micros) {
        boolean hasHigherTimestamp = micros != Position.NOT_OVERTAKEN
                || laterWrites.stream().anyMatch(later -> later.overtakes(incoming) && isIssuedLater(later));
        return new Overtake(micros, hasHigherTimestamp, false, false, false, LaterListEdits.NONE, List.of());
    }

    private Overtake findOvertake() {
        if (position != null && kind == WriteKind.COMMITTED_PART) {
            return createPartOvertake(position.overtakeMicros());
        }
        EvictedWrites evictedWrites = state.getRecentWrites().getEvictedWrites();
        // A part cannot be refused, and must not lose on a guess.
        EvictedWrites.Bounds bounds = kind.isBatchPart()
                ? null
                : evictedWrites.findOvertakingBounds(incoming, write.timestamp().issueTime());
        if (bounds == null && laterWrites.isEmpty()) {
            return !kind.isBatchPart() && AttemptCheck.mayBeForgotten(state, write.timestamp())
                    ? Overtake.FORGOTTEN
                    : findEarlierAttempt();
        }
        long ownMicros = incoming.timestampMicros();
        long micros = bounds == null ? Long.MAX_VALUE : Math.max(0, ownMicros) + bounds.minOffsetMicros();
        boolean hasHigherTimestamp = bounds != null && bounds.maxTimestampMicros() > ownMicros;
        boolean mayBeDuplicate = bounds != null && !hasHigherTimestamp;
        for (RecentWrite later : laterWrites) {
            if (later.overtakes(incoming)) {
                micros = Math.min(micros, later.proposalMicros());
                hasHigherTimestamp |= later.timestampMicros() > ownMicros;
                mayBeDuplicate |= later.timestampMicros() == ownMicros;
            }
        }
        RecentWrite merged = bounds == null ? null : incoming;
        boolean hasLaterCondition = bounds != null && evictedWrites.getLastConditionMicros() >= micros;
        List<RecentWrite> otherWrites =
                bounds == null ? laterWrites : state.getRecentWrites().listWrites(incoming.partitionHash());
        for (RecentWrite other : otherWrites) {
            if (other.proposalMicros() >= micros && other.hasConditions()) {
                merged = merged == null ? narrowRemovals(micros) : merged;
                hasLaterCondition |= other.mayBeInvalidatedBy(merged);
            }
        }
        LaterListEdits listEdits = LaterListEdits.collectEdits(
                incoming, otherWrites, bounds == null ? 0 : evictedWrites.getLastListEditMicros());
        Overtake found = new Overtake(
                micros, hasHigherTimestamp, mayBeDuplicate, hasLaterCondition, bounds != null, listEdits, List.of());
        return ranks == null ? found : ranks.adjustOvertake(found);
    }

    /** Returns the write as of {@code proposalMicros}. It removes no row in which one of its values survives the later writes. */
    private RecentWrite narrowRemovals(long proposalMicros) {
        List<RowAccess> laterRows =
                laterWrites.stream().flatMap(later -> later.rows().stream()).toList();
        return incoming.withEffect(proposalMicros, false, mapRows(row -> row.narrowRemoval(laterRows)));
    }

    /**
     * The Java driver gives a speculative execution a new timestamp. So an equal write of the same client may be its first
     * attempt, if it was proposed while this one was in flight.
     */
    private Overtake findEarlierAttempt() {
        long issueMicros = write.timestamp().issueTime().latestMicros();
        if (kind == WriteKind.CONDITIONAL
                || kind.isBatchPart()
                || isMonotonic()
                || issueMicros == IssueTime.EARLIEST.latestMicros()
                || issueMicros > incoming.proposalMicros() - MIN_SPECULATION_AGE_MICROS) {
            return Overtake.NONE;
        }
        return state.getRecentWrites().listWrites(incoming.partitionHash()).stream()
                .filter(other -> other.hasWriterOf(incoming)
                        && other.valueHash() == incoming.valueHash()
                        && other.proposalMicros() >= issueMicros
                        && other.covers(incoming))
                .findFirst()
                .map(attempt -> new Overtake(
                        attempt.proposalMicros(), false, true, false, true, LaterListEdits.NONE, List.of()))
                .orElse(Overtake.NONE);
    }

    /** A part is concurrent with every write that its check has not met. */
    private boolean isIssuedLater(RecentWrite other) {
        long gapMicros = other.timestampMicros() - incoming.timestampMicros();
        return other.hasWriterOf(incoming)
                && other.timestampMicros() > incoming.timestampMicros()
                && (kind.isBatchPart()
                        || write.timestamp().issueTime().isConcurrentWith(other.proposalMicros(), gapMicros));
    }

    private boolean mayChangeExistence(BaseRow oldRow, BaseRow newRow) {
        long expirySeconds = oldRow.getFirstExpirySeconds();
        return oldRow.isLive() != newRow.isLive() || (expirySeconds != 0 && expirySeconds <= getLeaderSeconds());
    }

    private long getLeaderSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(incoming.proposalMicros());
    }
}
