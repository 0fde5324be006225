package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.aggregate.PartialDelta;
import io.rangeview.table.aggregate.PartialDeltas;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.state.RangeState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the edits of one partition, or one step of a sweep, into changes of partial rows and their view deltas (invariant I21). */
final class PartialRowRecorder {
    private final RangeState state;
    private final RowBuffer buffer;
    private final DeltaCollector viewDeltas;
    private final long entryIndex;
    private final PartialDeltas deltas;

    /** Receives the change of a partial row in the base store. */
    @FunctionalInterface
    interface ChangeSink {
        void addChange(RowMutation mutation, byte @Nullable [] oldRecord, SegmentChange segmentChange);
    }

    PartialRowRecorder(RangeState state, RowBuffer buffer, DeltaCollector viewDeltas, long entryIndex) {
        this.state = state;
        this.buffer = buffer;
        this.viewDeltas = viewDeltas;
        this.entryIndex = entryIndex;
        this.deltas = new PartialDeltas(
                state.getKeyspace(), buffer.getScratch().getBuffer(), buffer.getBudget()::chargeBytes);
    }

    /** Replaces the contribution of the old row by that of the new one, in each view whose sweep has passed it. */
    void addEdit(List<AggregateFunction> aggregates, RowEditor editor) {
        BaseRow oldRow = editor.getOldRow();
        BaseRow newRow = editor.buildRow();
        boolean hasExpiry = oldRow.expiry() != null || newRow.expiry() != null;
        for (int index = 0; index < aggregates.size(); index++) {
            AggregateFunction aggregate = aggregates.get(index);
            if ((hasExpiry || aggregate.mayDependOnColumns(newRow.cells().getEditedMask()))
                    && state.getPendingWork().isAggregated(aggregate.getView().id(), editor.getKey())) {
                aggregate.addRow(newRow, editor, 1, deltas);
                aggregate.addRow(oldRow, editor, -1, deltas);
            }
        }
    }

    /** Adds the contribution of a row that the sweep passes. */
    void addSweptRow(AggregateFunction aggregate, BaseRow row, ValueLoader loader) {
        aggregate.addRow(row, loader, 1, deltas);
    }

    int getDeltaCount() {
        return deltas.getDeltas().size();
    }

    /** Passes the changes that the added rows make to {@code sink}, and adds their view deltas. */
    void prepareChanges(ChangeSink sink) {
        for (PartialDelta delta : deltas.getDeltas()) {
            if (!delta.getTotals().isZero()) {
                byte[] oldRecord = buffer.getRecord(delta.getKey());
                prepareChange(delta.getViewId(), delta.getKey(), oldRecord, delta.mergeRecord(oldRecord), sink);
            }
        }
    }

    /** As {@link #prepareChanges}, for the deletion of a partial row whose sweep has been restarted. */
    void prepareDeletion(int viewId, byte[] key, ChangeSink sink) {
        prepareChange(viewId, key, buffer.getRecord(key), null, sink);
    }

    private void prepareChange(
            int viewId, byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] record, ChangeSink sink) {
        if (Arrays.equals(oldRecord, record)) {
            return;
        }
        byte[] viewKey = PartialRows.deriveViewKey(viewId, key);
        int viewRange = state.getKeyspace().layout().getRange(RowKeys.getToken(viewKey));
        long keyHash = Hashes.hashBytes(viewKey);
        long digestDelta = 0;
        ByteSlice viewRecord = null;
        if (record != null) {
            byte[] bytes = PartialRows.deriveViewRecord(key, record);
            digestDelta = Hashes.hashRow(keyHash, Hashes.hashBytes(bytes));
            viewRecord = new ByteSlice(bytes);
        }
        if (oldRecord != null) {
            digestDelta -= Hashes.hashRow(keyHash, Hashes.hashBytes(PartialRows.deriveViewRecord(key, oldRecord)));
        }
        viewDeltas.addRow(entryIndex, viewId, viewRange, new ByteSlice(viewKey), viewRecord, RowMutation.NO_HASH);
        SegmentChange.Kind kind = record == null
                ? SegmentChange.Kind.DELETE
                : oldRecord == null ? SegmentChange.Kind.INSERT : SegmentChange.Kind.UPDATE;
        sink.addChange(
                new RowMutation(key, record, List.of(), List.of()),
                oldRecord,
                ViewChangeRecorder.createChange(
                        state, viewId, viewKey, digestDelta, kind, record == null ? viewKey : null));
    }
}
