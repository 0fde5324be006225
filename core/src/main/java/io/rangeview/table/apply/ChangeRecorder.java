package io.rangeview.table.apply;

import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ColumnMask;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewInput;
import io.rangeview.table.row.ViewRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns edited rows into store writes, change log entries and view deltas, for one batch of entries. */
final class ChangeRecorder {
    private final RangeState state;
    private final RangeLayout layout;
    private final RowBuffer buffer;
    private final List<ViewDelta> deltas = new ArrayList<>();
    private long deltaBytes;
    private long index;
    private List<RowChange> rowChanges = new ArrayList<>(0);

    ChangeRecorder(RangeState state, RowBuffer buffer) {
        this.state = state;
        this.layout = state.getKeyspace().layout();
        this.buffer = buffer;
    }

    /** Starts the entry at {@code entryIndex}, and returns the list that will collect its row changes. */
    List<RowChange> startEntry(long entryIndex) {
        index = entryIndex;
        rowChanges = new ArrayList<>(1);
        return rowChanges;
    }

    void recordPartition(PartitionEditor partition) {
        byte[] oldHeaderRecord = partition.getOldHeaderRecord();
        byte[] headerRecord = partition.getHeader().encode();
        if (!Arrays.equals(oldHeaderRecord, headerRecord)) {
            recordInternal(partition.getHeaderKey(), oldHeaderRecord, headerRecord);
        }
        for (RowEditor row : partition.getRows()) {
            recordRow(row, partition.getViews());
        }
    }

    /** Replaces a record that has no cells, and so no view rows. Null stands for no record. */
    void recordInternal(byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] record) {
        recordMutation(new RowMutation(key, record, List.of(), List.of()), oldRecord, List.of());
    }

    /** Adds a whole row, which must be absent, to a table that has no views. */
    void recordInsert(RowMutation row) {
        recordMutation(row, null, List.of());
        recordExpiry(row.key(), 0, BaseRow.decode(row.record()).getCleanupSeconds());
    }

    List<ViewDelta> getDeltas() {
        return deltas;
    }

    long getDeltaBytes() {
        return deltaBytes;
    }

    private void recordRow(RowEditor editor, List<ViewFunction> views) {
        BaseRow oldRow = editor.getOldRow();
        BaseRow newRow = editor.buildRow();
        byte[] record = newRow.encode();
        if (Arrays.equals(editor.getOldRecord(), record)) {
            return;
        }
        List<SegmentChange> segmentChanges = new ArrayList<>(views.size() + 1);
        BitSet changedColumnIds = views.isEmpty() ? new BitSet(0) : newRow.findChangedColumns(oldRow);
        boolean hasExpiry = oldRow.expiry() != null || newRow.expiry() != null;
        ViewInput oldInput = new ViewInput(editor.getKey(), oldRow, editor);
        ViewInput newInput = new ViewInput(editor.getKey(), newRow, editor);
        for (ViewFunction view : views) {
            if (hasExpiry || view.dependsOnColumns(changedColumnIds)) {
                ViewRow oldViewRow = view.deriveRow(oldInput);
                ViewRow newViewRow = view.deriveNextRow(oldViewRow, changedColumnIds, newInput);
                recordViewChange(view.getView().id(), oldViewRow, newViewRow, editor, segmentChanges);
            }
        }
        RowMutation mutation =
                RowMutation.createUpdate(editor.getKey(), record, oldRow.cells(), newRow.cells(), editor);
        recordMutation(mutation, editor.getOldRecord(), segmentChanges);
        recordExpiry(editor.getKey(), oldRow.getCleanupSeconds(), newRow.getCleanupSeconds());
    }

    private void recordExpiry(byte[] rowKey, long oldSeconds, long newSeconds) {
        if (oldSeconds == newSeconds) {
            return;
        }
        if (oldSeconds != 0) {
            recordInternal(
                    ExpiryIndex.encodeKey(state.getKeyspace(), oldSeconds, rowKey), ExpiryIndex.encodeRecord(), null);
        }
        if (newSeconds != 0) {
            recordInternal(
                    ExpiryIndex.encodeKey(state.getKeyspace(), newSeconds, rowKey), null, ExpiryIndex.encodeRecord());
        }
    }

    /** Covers the five cases: no view row, inserted, deleted, updated in place, and moved to another key. */
    private void recordViewChange(
            int viewId,
            @Nullable ViewRow oldRow,
            @Nullable ViewRow newRow,
            ValueLoader loader,
            List<SegmentChange> changes) {
        if (oldRow != null && newRow != null && Arrays.equals(oldRow.key(), newRow.key())) {
            if (!Arrays.equals(oldRow.record(), newRow.record())) {
                RowMutation update =
                        RowMutation.createUpdate(newRow.key(), newRow.record(), oldRow.cells(), newRow.cells(), loader);
                changes.add(recordDelta(
                        viewId, SegmentChange.Kind.UPDATE, update, newRow.computeHash() - oldRow.computeHash()));
            }
            return;
        }
        if (oldRow != null) {
            RowMutation delete = RowMutation.createDelete(oldRow.key(), LargeCells.listColumnIds(oldRow.cells()));
            changes.add(recordDelta(viewId, SegmentChange.Kind.DELETE, delete, -oldRow.computeHash()));
        }
        if (newRow != null) {
            RowMutation insert = RowMutation.createPut(newRow, List.of(), loader);
            changes.add(recordDelta(viewId, SegmentChange.Kind.INSERT, insert, newRow.computeHash()));
        }
    }

    private SegmentChange recordDelta(int viewId, SegmentChange.Kind kind, RowMutation mutation, long digestDelta) {
        int viewRange = layout.getRange(RowKeys.getToken(mutation.key()));
        deltas.add(new ViewDelta(index, viewId, viewRange, mutation));
        deltaBytes += mutation.getByteCount();

        return new SegmentChange(
                viewId, viewRange, digestDelta, kind, mutation.record() == null ? mutation.key() : null);
    }

    private void recordMutation(RowMutation mutation, byte @Nullable [] oldRecord, List<SegmentChange> segmentChanges) {

        byte[] key = mutation.key();
        long digestDelta = Hashes.hashRow(key, mutation.record()) - Hashes.hashRow(key, oldRecord);
        rowChanges.add(new RowChange(key, digestDelta, ColumnMask.fromMutation(mutation), segmentChanges));
        buffer.addMutation(mutation);
        for (RowMutation.LargeValue largeValue : mutation.largeValues()) {
            state.addLargeColumn(RowKeys.getTableId(key), largeValue.columnId());
        }
    }
}
