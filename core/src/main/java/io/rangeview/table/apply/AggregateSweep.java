package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.edit.ApplyBudget;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of the sweep that adds a range's existing rows to the partial rows of an aggregate view. Its remaining keys are those of the base table, under
 * the id of the table of partial rows.
 */
final class AggregateSweep {
    /** A step only reads these, so it takes more rows than one that rewrites them. */
    private static final int MAX_READ_ROWS = 4096;

    private static final long MAX_READ_BYTES = PartitionEditor.MAX_DELETED_BYTES_PER_ENTRY;
    private static final int MAX_CHANGED_ROWS = RowCleaner.MAX_ROWS_PER_STEP;

    private final RangeState state;
    private final RowBuffer buffer;
    private final ChangeRecorder recorder;
    private final PartialRowRecorder partialRows;
    private long readBytes;

    AggregateSweep(RangeState state, RowBuffer buffer, ChangeRecorder recorder) {
        this.state = state;
        this.buffer = buffer;
        this.recorder = recorder;
        this.partialRows = recorder.createPartialRowRecorder();
    }

    /** Starts a sweep for each aggregate view that is new since {@code oldSchema}, unless its table has no rows in this range. */
    static void startSweeps(RangeState state, RangeSchema oldSchema) {
        for (Table view : state.getSchema().getSchema().getViews()) {
            if (view.isAggregateView()
                    && oldSchema.findView(view.id()) == null
                    && state.getTableDigest(requireNonNull(view.view()).baseTableId()) != 0) {
                state.restartAggregateSweep(view.id());
            }
        }
    }

    void continueSweep(KeyRange remainingKeys) {
        int tableId = RowKeys.getTableId(remainingKeys.start());
        KeyRange allKeys = state.getKeyspace().getRowKeys(tableId);
        int viewId = InternalTables.getOwnerId(tableId);
        if (Arrays.equals(remainingKeys.start(), allKeys.start()) && deletePartialRows(viewId, allKeys)) {
            return;
        }
        byte[] nextKey = addRows(requireNonNull(state.getSchema().findAggregate(viewId)), remainingKeys.start());
        recorder.recordPartialRows(partialRows::prepareChanges);
        state.setSweep(tableId, nextKey == null ? null : allKeys.withStart(RowKeys.replaceTableId(nextKey, tableId)));
    }

    /** Deletes some of the partial rows that precede a restart of the sweep, and returns whether there were any. */
    private boolean deletePartialRows(int viewId, KeyRange keys) {
        buffer.getReadPartitions().addTable(RowKeys.getTableId(keys.start()));
        List<byte[]> partialKeys = buffer.listKeys(keys, MAX_CHANGED_ROWS);
        for (byte[] key : partialKeys) {
            if (!isMemoryUsedUp()) {
                recorder.recordPartialRows(sink -> partialRows.prepareDeletion(viewId, key, sink));
            }
        }
        return !partialKeys.isEmpty();
    }

    /** Returns the first base key that it has not added, or null at the end of the range. */
    private byte @Nullable [] addRows(AggregateFunction aggregate, byte[] position) {
        int baseTableId = requireNonNull(aggregate.getView().view()).baseTableId();
        KeyRange keys =
                state.getKeyspace().getRowKeys(baseTableId).withStart(RowKeys.replaceTableId(position, baseTableId));
        buffer.getReadPartitions().addTable(baseTableId);
        List<byte[]> rowKeys = buffer.listKeys(keys, MAX_READ_ROWS + 1);
        for (int index = 0; index < rowKeys.size(); index++) {
            byte[] key = rowKeys.get(index);
            if (index == MAX_READ_ROWS
                    || readBytes >= MAX_READ_BYTES
                    || partialRows.getDeltaCount() >= MAX_CHANGED_ROWS
                    || isMemoryUsedUp()) {
                return key;
            }
            byte[] record = buffer.getRecord(key);
            readBytes += key.length + (record == null ? 0 : record.length);
            partialRows.addSweptRow(aggregate, BaseRow.decodeLiveCells(record), createLoader(key));
        }
        return null;
    }

    private ValueLoader createLoader(byte[] key) {
        return cell -> {
            if (!cell.isLarge()) {
                return cell.payload();
            }
            readBytes += cell.getValueLength();
            buffer.getBudget().reserveUnchargedBytes(cell.getValueLength());
            return buffer.loadValue(key, cell);
        };
    }

    /** Recording a delta takes several times its own memory. */
    private boolean isMemoryUsedUp() {
        return buffer.getBudget().getUsedBytes() >= ApplyBudget.MAX_STEP_BYTES / 4;
    }
}
