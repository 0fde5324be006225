package io.rangeview.table.replica;

import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.internal.InternalTables;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Lets the writes of one range pay for their expiry. Each change of the expiry index by a client entitles the leader to remove more than one
 * due row, without waiting for the maintenance budget or for earlier steps. So expiry keeps up with any rate of accepted writes, and its cost reaches
 * admission as part of theirs. Rows that fall due all at once earn nothing, and stay on the budget. Not thread-safe. See journal/design/expiry-credit.md.
 */
final class ExpiryCredit {
    private static final int STEP_ROW_COUNT = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;

    /** Rows fall due at whole seconds, and a higher factor would remove each second's rows in a shorter burst. */
    private static final double PUNCTUAL_FACTOR = 1.125;

    /**
     * The factor grows by 1 up to this lag, because the purge of each row's tombstone takes a second step. Faster growth would add load after
     * every short overload.
     */
    private static final double FULL_LAG_MICROS = TimeUnit.SECONDS.toMicros(60);

    private static final int MAX_STEP_COUNT = 32;

    /** The log indexes of the steps that have not been applied, in ascending order. */
    private final ArrayDeque<Long> stepIndexes = new ArrayDeque<>(0);

    private double rowCount;

    /**
     * Adds the credit of the record's writes, and subtracts the rows that its steps have changed.
     *
     * @param lagMicros for how long the oldest row has been due, or 0
     */
    void addRecord(ChangeLogRecord record, long lagMicros) {
        while (!stepIndexes.isEmpty() && stepIndexes.element() <= record.getLastIndex()) {
            long index = stepIndexes.remove();
            if (index >= record.firstIndex()) {
                EntryChanges step = record.getEntry(index);
                rowCount -= Math.max(1, countChanges(step, tableId -> !InternalTables.isInternal(tableId)));
            }
        }
        double factor = PUNCTUAL_FACTOR + Math.min(1, lagMicros / FULL_LAG_MICROS);
        for (EntryChanges entry : record.entries()) {
            if (entry.outcome() != null || entry.intentChanges() != null) {
                rowCount += factor * countChanges(entry, InternalTables::isExpiryIndex);
            }
        }
        rowCount = Math.clamp(rowCount, 0, (lagMicros == 0 ? 1 : MAX_STEP_COUNT) * STEP_ROW_COUNT);
    }

    /** Returns whether the credit covers a full step besides those that have not been applied. */
    boolean coversStep() {
        return rowCount >= (stepIndexes.size() + 1) * STEP_ROW_COUNT;
    }

    void addStep(long index) {
        stepIndexes.add(index);
    }

    private static int countChanges(EntryChanges entry, IntPredicate tableIdFilter) {
        int count = 0;
        for (RowChange change : entry.rowChanges()) {
            count += tableIdFilter.test(RowKeys.getTableId(change.rowKey())) ? 1 : 0;
        }
        return count;
    }
}
