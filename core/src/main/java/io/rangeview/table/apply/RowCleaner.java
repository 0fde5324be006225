package io.rangeview.table.apply;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.state.PendingWork;
import io.rangeview.table.state.RangeState;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Removes what has expired or was dropped from rows that no write touches. Each method is one bounded step, and one log
 * entry, so views and digests follow it like any write.
 */
final class RowCleaner {
    static final int MAX_ROWS_PER_STEP = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY;
    private static final long MAX_BYTES_PER_STEP = PartitionEditor.MAX_DELETED_BYTES_PER_ENTRY;

    private final RangeState state;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;
    private final long nowMicros;
    private int rowCount;
    private long byteCount;

    RowCleaner(RangeState state, RowBuffer buffer, ChangeRecorder recorder) {
        this.state = state;
        this.buffer = buffer;
        this.recorder = recorder;
        this.nowMicros = state.getIntents().limitExpiryMicros(state.getLeaderTimeMicros());
    }

    /** Returns how many records this step has rewritten. */
    int getRowCount() {
        return rowCount;
    }

    void purgeTombstones(List<byte[]> keys) {
        if (isStandby()) {
            return;
        }
        // A scrub reads an old snapshot, so its last key is gone if an earlier sweep has passed it.
        boolean hasMoreKeys = keys.size() >= Command.MAX_PURGED_KEYS && buffer.getRecord(keys.getLast()) != null;
        for (byte[] key : keys) {
            if (buffer.getBudget().hasLimits() && isStepFull()) {
                startSweep(key);
            } else {
                refreshRecord(key);
            }
        }
        if (hasMoreKeys) {
            startSweep(keys.getLast());
        }
    }

    /** Sweeps the table of {@code firstKey} from that key on, unless it has a sweep. */
    private void startSweep(byte[] firstKey) {
        int tableId = RowKeys.getTableId(firstKey);
        if (state.getSchema().findBaseTable(tableId) != null
                && !state.getPendingWork().hasSweep(tableId)) {
            state.setSweep(tableId, state.getKeyspace().getRowKeys(tableId).withStart(firstKey));
        }
    }

    /** Expires the rows that are due, and returns when the first entry that it left in the index is due. */
    long expireRows() {
        if (isStandby()) {
            return state.getPendingWork().getNextExpirySeconds();
        }
        long nextExpirySeconds = PendingWork.NO_EXPIRY;
        for (int tableId : state.getSchema().listSchemaTableIds()) {
            if (state.getTableDigest(InternalTables.getExpiryIndexId(tableId)) != 0) {
                nextExpirySeconds = Math.min(nextExpirySeconds, expireRows(tableId));
            }
        }
        return nextExpirySeconds;
    }

    /** Rewrites the next rows of a table that has lost a column or has many expired tombstones. */
    void continueSweep() {
        KeyRange keys = state.getPendingWork().findSweep();
        if (keys == null) {
            return;
        }
        int tableId = RowKeys.getTableId(keys.start());
        if (InternalTables.isPartialTable(tableId)) {
            new AggregateSweep(state, buffer, recorder).continueSweep(keys);
            return;
        }
        for (byte[] key : buffer.listKeys(keys, MAX_ROWS_PER_STEP + 1)) {
            if (isStepFull()) {
                state.setSweep(tableId, keys.withStart(key));
                return;
            }
            refreshRecord(key);
        }
        state.setSweep(tableId, null);
    }

    private long expireRows(int tableId) {
        long nowSeconds = TimeUnit.MICROSECONDS.toSeconds(nowMicros);
        // Starting at the known bound skips the deleted entries of earlier steps, which the store may still hold.
        KeyRange keys = ExpiryIndex.getKeys(
                state.getKeyspace(), tableId, state.getPendingWork().getNextExpirySeconds());
        KeyRange laterKeys = ExpiryIndex.getKeys(state.getKeyspace(), tableId, Math.max(0, nowSeconds + 1));
        KeyRange dueKeys = keys.withEnd(laterKeys.start());
        List<byte[]> indexKeys =
                dueKeys.isEmpty() ? List.of() : buffer.listKeys(dueKeys, MAX_ROWS_PER_STEP - rowCount + 1);
        for (byte[] indexKey : indexKeys) {
            if (isStepFull()) {
                return ExpiryIndex.getExpirySeconds(indexKey);
            }
            refreshRecord(ExpiryIndex.getRowKey(indexKey));
            if (buffer.getRecord(indexKey) != null) {
                throw new DriftException("the expiry index of table " + tableId
                        + " names a row that does not expire at " + ExpiryIndex.getExpirySeconds(indexKey));
            }
        }
        List<byte[]> nextKeys = buffer.listKeys(keys.intersect(laterKeys), 1);
        return nextKeys.isEmpty() ? PendingWork.NO_EXPIRY : ExpiryIndex.getExpirySeconds(nextKeys.getFirst());
    }

    /** A standby gets its primary's cleanup as images, whose large cells must still be stored. */
    private boolean isStandby() {
        return state.getSchema().getSchema().isStandby();
    }

    private boolean isStepFull() {
        ApplyBudget budget = buffer.getBudget();
        return rowCount >= MAX_ROWS_PER_STEP
                || byteCount >= MAX_BYTES_PER_STEP
                || budget.isStepFull(budget.getUsedBytes());
    }

    private void refreshRecord(byte[] key) {
        BaseTable table = state.getSchema().findBaseTable(RowKeys.getTableId(key));
        if (table != null) {
            PartitionEditor partition = new PartitionEditor(buffer, table, RowKeys.getPartitionPrefix(key), nowMicros);
            if (rowCount++ == 0) {
                recorder.archiveChange(new ArchivedChange.Cleanup());
            }
            byteCount += partition.refreshRecord(key);
            recorder.recordPartition(partition, false);
        }
    }
}
