package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.Condition;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Column;
import io.rangeview.schema.Operator;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Positions one write among the {@link RecentWrites} of its range. A write is overtaken if a later write of its writer to
 * one of its cells precedes it in the log. It then belongs before that write: it has no effect if that write covers it, and
 * otherwise {@link WriteOrder} merges or refuses it.
 *
 * <p>An entry of {@link EntryFormat#FORMAT_3} is never overtaken, and leaves no record.
 */
final class OvertakeCheck {
    private final RangeState state;
    private final BaseTable table;
    private final PartitionWrite write;
    private final WriteKind kind;
    private final RecentWrite incoming;

    /** The partition's writes from the first that overtakes {@link #incoming}. */
    private final List<RecentWrite> laterWrites;

    /** Null for an entry of format 3. */
    private final @Nullable Overtake overtake;

    OvertakeCheck(RangeState state, BaseTable table, byte[] partitionPrefix, Command.Write command) {
        this.state = state;
        this.table = table;
        this.write = command.write();
        this.kind = command.kind();
        boolean hasWriter = write.timestamp().source() == WriteTimestamp.Source.DRIVER;
        this.incoming = new RecentWrite(
                hasWriter ? StampOrigin.toWriterBits(write.timestamp().writerId()) : 0,
                hasWriter ? write.timestamp().micros() : 0,
                Hashes.hashBytes(partitionPrefix),
                hashValues(write),
                command.leaderTimeMicros(),
                true,
                RowAccessCollector.collectWrite(table, write));
        boolean isFormat4 = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_4)
                && !write.timestamp().isFormat1();
        this.laterWrites = isFormat4 ? state.getRecentWrites().listWritesSinceOvertake(incoming) : List.of();
        this.overtake = isFormat4 ? findOvertake() : null;
    }

    WriteOrder createOrder() {
        return WriteOrder.ofWrite(write, incoming.proposalMicros(), kind.isBatchPart(), overtake);
    }

    /**
     * Returns whether the write succeeds without effect. Call this only if its conditions hold.
     *
     * @throws RequestException if it is conditional, and would replace a value of a later write of its writer
     */
    boolean isSuperseded() {
        if (laterWrites.isEmpty()) {
            return false;
        }
        // Conditions that hold only because of a later write, as after the release of a lock, order the two themselves.
        if (write.conditions() != null
                && (laterWrites.stream().anyMatch(incoming::mayDependOn) || mayDependOnExpiry())) {
            return false;
        }
        if (laterWrites.stream().anyMatch(later -> isIssuedLater(later) && later.covers(incoming))) {
            return true;
        }
        for (RecentWrite later : write.conditions() == null ? List.<RecentWrite>of() : laterWrites) {
            if (isIssuedLater(later) && later.conflictsWith(incoming)) {
                throw table.createRefusal(
                        RequestException.Kind.INVALID,
                        "its timestamp " + incoming.timestampMicros() + " is below timestamp " + later.timestampMicros()
                                + ", with which the same client has already written some of its cells. Wait for the"
                                + " result of a conditional write before the next write to its row");
            }
        }
        return false;
    }

    /** Returns the record of the write after it has edited {@code partition}. */
    @Nullable
    RecentWrite recordEdit(PartitionEditor partition) {
        boolean changesExistence = !partition.getUnfinishedDeletes().isEmpty();
        for (RowEditor row : partition.getRows()) {
            changesExistence |= mayChangeExistence(row.getOldRow(), row.buildRow());
        }
        return createRecord(changesExistence ? incoming.rows() : mapRows(RowAccess::withoutExistenceChange));
    }

    @Nullable
    RecentWrite recordSupersededWrite() {
        return write.conditions() == null ? null : createRecord(mapRows(RowAccess::withoutWrites));
    }

    @Nullable
    RecentWrite recordFailedConditions() {
        return createRecord(RowAccessCollector.collectFailure(table, requireNonNull(write.conditions())));
    }

    private @Nullable RecentWrite createRecord(List<RowAccess> rows) {
        return overtake == null || rows.isEmpty()
                ? null
                : incoming.withEffect(incoming.proposalMicros(), overtake.equals(Overtake.NONE), rows);
    }

    private List<RowAccess> mapRows(UnaryOperator<RowAccess> mapper) {
        return List.of(incoming.rows().stream().map(mapper).toArray(RowAccess[]::new));
    }

    private static int hashValues(PartitionWrite write) {
        int hash = 0;
        for (RowOperation operation : write.operations()) {
            if (operation instanceof RowOperation.Upsert upsert) {
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    hash = 31 * hash + Arrays.hashCode(assignment.value());
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    hash = 31 * hash + Arrays.hashCode(update.value());
                }
            }
        }
        return hash;
    }

    private Overtake findOvertake() {
        EvictedWrites evictedWrites = state.getRecentWrites().getEvictedWrites();
        // A part cannot be refused, and must not lose on a guess.
        EvictedWrites.Bounds bounds = kind.isBatchPart() ? null : evictedWrites.findOvertakingBounds(incoming);
        if (bounds == null && laterWrites.isEmpty()) {
            return Overtake.NONE;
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
        boolean hasLaterCondition = bounds != null && evictedWrites.getLastConditionMicros() >= micros;
        for (RecentWrite other :
                bounds == null ? laterWrites : state.getRecentWrites().listWrites(incoming.partitionHash())) {
            hasLaterCondition |= other.proposalMicros() >= micros && other.mayBeInvalidatedBy(incoming);
        }
        // That condition has not seen the part, so the part must follow the other writers' values.
        boolean keepsLogOrder = kind.isBatchPart() && hasLaterCondition;
        return new Overtake(
                keepsLogOrder ? Long.MAX_VALUE : micros, hasHigherTimestamp, mayBeDuplicate, hasLaterCondition);
    }

    /** A part is concurrent with every write that its check has not met. */
    private boolean isIssuedLater(RecentWrite other) {
        long gapMicros = other.timestampMicros() - incoming.timestampMicros();
        return other.hasWriterOf(incoming)
                && other.timestampMicros() > incoming.timestampMicros()
                && (kind.isBatchPart()
                        || write.timestamp().issueTime().isConcurrentWith(other.proposalMicros(), gapMicros));
    }

    /** Values expire at the start of a second. */
    private boolean mayDependOnExpiry() {
        return TimeUnit.MICROSECONDS.toSeconds(laterWrites.getFirst().proposalMicros()) != getLeaderSeconds()
                && requireNonNull(write.conditions()).conditions().stream().anyMatch(this::mayHoldByExpiry);
    }

    private boolean mayHoldByExpiry(Condition condition) {
        if (!(condition instanceof Condition.ColumnMatches matches)) {
            return false;
        }
        Column column = requireNonNull(table.findColumn(matches.columnId()));
        return column.type().isMultiCell()
                || matches.operator() == Operator.NOT_EQUAL
                || matches.operands().stream().anyMatch(Objects::isNull);
    }

    private boolean mayChangeExistence(BaseRow oldRow, BaseRow newRow) {
        long expirySeconds = oldRow.getFirstExpirySeconds();
        return oldRow.isLive() != newRow.isLive() || (expirySeconds != 0 && expirySeconds <= getLeaderSeconds());
    }

    private long getLeaderSeconds() {
        return TimeUnit.MICROSECONDS.toSeconds(incoming.proposalMicros());
    }
}
