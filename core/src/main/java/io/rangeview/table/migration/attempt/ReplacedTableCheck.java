package io.rangeview.table.migration.attempt;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import io.rangeview.table.recent.PartitionHashes;
import io.rangeview.table.recent.RecentWrites;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Searches a range's recent writes for another attempt of {@code write}, from before its table was truncated or dropped, or a column was dropped.
 *
 * @param keepsTimestamp whether the driver is known to give all attempts one timestamp
 * @param isIssuedLater whether the write's client issued the given one after it
 */
public record ReplacedTableCheck(
        Table table,
        PartitionWrite write,
        RecentWrite incoming,
        boolean keepsTimestamp,
        Predicate<RecentWrite> isIssuedLater) {
    /** An idle range retains a write for longer, but its repetition then counts as deliberate. */
    private static final long MAX_RETRY_AGE_MICROS = TimeUnit.MINUTES.toMicros(2);

    /** @throws RequestException if {@code recentWrites} may have such an attempt */
    public void checkAttempt(RecentWrites recentWrites) {
        if (incoming.timestampMicros() > incoming.proposalMicros() - MAX_RETRY_AGE_MICROS
                && recentWrites.hasLaterWriteWithEqualValues(incoming, this::mayBeAttemptOnReplacedTable)) {
            throw RequestException.createEarlierAttempt();
        }
    }

    /** The Java driver's later attempt has a higher timestamp. So has an earlier write of a faster clock at the same address. */
    private boolean mayBeAttemptOnReplacedTable(RecentWrite other) {
        return other.isApplied()
                && other.valueHash() == incoming.valueHash()
                && (PartitionHashes.isOfReplacedTable(other.partitionHash(), table, incoming.partitionHash())
                        || hasWrittenReplacedColumn(other))
                && other.proposalMicros() > incoming.proposalMicros() - MAX_RETRY_AGE_MICROS
                && other.rows().stream()
                        .anyMatch(row -> incoming.rows().stream().anyMatch(row::mayShareRowWith))
                && (other.timestampMicros() == incoming.timestampMicros()
                        || (!keepsTimestamp
                                && (write.timestamp().issueTime().isDelayed() || isIssuedLater.test(other))));
    }

    /** Returns whether {@code other} wrote a column of this partition that is now dropped, and this write has another in its place. */
    private boolean hasWrittenReplacedColumn(RecentWrite other) {
        if (other.partitionHash() != incoming.partitionHash()) {
            return false;
        }
        long otherMask = computeWrittenCells(other);
        long ownMask = computeWrittenCells(incoming);
        if ((ownMask & otherMask & RowAccess.OTHER_COLUMNS_BIT) != 0
                && hasReplacedUnmaskedColumnSince(other.proposalMicros())) {
            return true;
        }
        if ((ownMask & ~otherMask) == 0) {
            return false;
        }
        long existingMask = table.getColumns().stream()
                .mapToLong(column -> RowAccess.getColumnBit(column.id()))
                .reduce(RowAccess.LIVENESS_BIT | RowAccess.OTHER_COLUMNS_BIT, (left, right) -> left | right);
        return (otherMask & ~existingMask) != 0;
    }

    /** The columns that share {@link RowAccess#OTHER_COLUMNS_BIT} can be told apart only by the time of their drop. */
    private boolean hasReplacedUnmaskedColumnSince(long startMicros) {
        long startMillis = TimeUnit.MICROSECONDS.toMillis(startMicros - ClusterClock.TOLERANCE_MICROS);
        return table.droppedColumns().entrySet().stream().anyMatch(drop -> {
            Column successor = drop.getValue().droppedAtMillis() < startMillis ? null : table.findColumn(drop.getKey());
            return successor != null
                    && RowAccess.getColumnBit(successor.id()) == RowAccess.OTHER_COLUMNS_BIT
                    && write.operations().stream().anyMatch(operation -> storesValue(operation, successor.id()));
        });
    }

    private static boolean storesValue(RowOperation operation, int columnId) {
        return switch (operation) {
            case RowOperation.Timestamped(long _, RowOperation statement) -> storesValue(statement, columnId);
            case RowOperation.Upsert upsert ->
                upsert.assignments().stream()
                                .anyMatch(assignment -> assignment.columnId() == columnId && assignment.value() != null)
                        || upsert.elementUpdates().stream().anyMatch(update -> update.columnId() == columnId);
            default -> false;
        };
    }

    private static long computeWrittenCells(RecentWrite recentWrite) {
        return recentWrite.rows().stream().mapToLong(RowAccess::writtenMask).reduce(0, (left, right) -> left | right)
                & RowAccess.ALL_CELLS;
    }
}
