package io.rangeview.table.apply;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.edit.PartitionEditor;
import io.rangeview.table.edit.RowEditor;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.IndexFunction;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.RowImage;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowScratch;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewInput;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives what the edit of one base row changes in its views and indexes, as {@link SegmentChange}s and view deltas. */
final class ViewChangeRecorder {
    private final RangeState state;
    private final DeltaCollector deltas;
    private final PartitionEditor partition;
    private final RowEditor editor;
    private final ViewInput oldInput;
    private final ViewInput newInput;
    private final List<SegmentChange> changes;

    /** Null until a view row is removed. */
    private @Nullable RemovedKeyLimiter keyLimiter;

    ViewChangeRecorder(
            RangeState state, DeltaCollector deltas, PartitionEditor partition, RowEditor editor, RowScratch scratch) {
        this.state = state;
        this.deltas = deltas;
        this.partition = partition;
        this.editor = editor;
        this.oldInput = new ViewInput(editor.getKey(), editor.getOldRow(), editor, scratch, true);
        this.newInput = new ViewInput(editor.getKey(), editor.buildRow(), editor, scratch, false);
        this.changes = new ArrayList<>(partition.getViews().size() + 1);
    }

    /** Returns the change of the view row at {@code viewKey} in the current entry of {@code state}. */
    static SegmentChange createChange(
            RangeState state,
            int viewId,
            byte[] viewKey,
            long digestDelta,
            SegmentChange.Kind kind,
            byte @Nullable [] removedKey) {
        long token = RowKeys.getToken(viewKey);
        int tokenPrefix = state.getEntryFormat().isAtLeast(EntryFormat.FORMAT_8)
                ? SegmentChange.getTokenPrefix(token)
                : SegmentChange.NO_TOKEN_PREFIX;
        return new SegmentChange(
                viewId, state.getKeyspace().layout().getRange(token), digestDelta, kind, removedKey, tokenPrefix);
    }

    /** @throws RequestException if the write exceeds a limit */
    void recordViews() {
        RowImage cells = editor.buildRow().cells();
        boolean hasExpiry =
                editor.getOldRow().expiry() != null || editor.buildRow().expiry() != null;
        List<ViewFunction> views = partition.getViews();
        for (int viewIndex = 0; viewIndex < views.size(); viewIndex++) {
            ViewFunction view = views.get(viewIndex);
            IndexFunction index = view.getIndex();
            if (index != null) {
                if (cells.mayHaveEditedColumn(index.getColumnId())) {
                    recordIndex(view.getView().id(), index);
                }
            } else if (hasExpiry
                    && (view.mayMoveByExpiry(editor.getOldRow()) || view.mayMoveByExpiry(editor.buildRow()))) {
                recordKeyVersions(view);
            } else if (hasExpiry || view.mayDependOnColumns(cells.getEditedMask())) {
                recordView(view, cells.getEditedMask());
            }
        }
    }

    List<SegmentChange> getChanges() {
        return changes;
    }

    /** As {@link RowChange#oldKeyValues}. */
    Map<Integer, byte[]> getOldKeyValues() {
        return keyLimiter == null ? Map.of() : keyLimiter.getOldKeyValues();
    }

    /** Covers the five cases: no view row, inserted, deleted, updated in place, and moved to another key. */
    private void recordView(ViewFunction view, long editedMask) {
        byte[] oldKey = view.deriveKey(oldInput);
        byte[] newKey = view.deriveNextKey(oldKey, editedMask, newInput);
        if (oldKey != null) {
            view.deriveRecord(oldInput);
        }
        if (newKey != null) {
            view.deriveRecord(newInput);
        }
        if (newKey != null && Arrays.equals(oldKey, newKey)) {
            if (!newInput.hasRecordOf(oldInput)) {
                recordChange(view, SegmentChange.Kind.UPDATE, newKey);
            }
            return;
        }
        if (newKey != null) {
            partition.countInsertedViewKey(newKey);
        }
        if (oldKey != null) {
            recordChange(view, SegmentChange.Kind.DELETE, oldKey);
        }
        if (newKey != null) {
            recordChange(view, SegmentChange.Kind.INSERT, newKey);
        }
    }

    private void recordChange(ViewFunction view, SegmentChange.Kind kind, byte[] key) {
        boolean hasOldRow = kind != SegmentChange.Kind.INSERT;
        boolean hasNewRow = kind != SegmentChange.Kind.DELETE;
        long keyHash = Hashes.hashBytes(key);
        long digestDelta = (hasNewRow ? Hashes.hashRow(keyHash, newInput.computeRecordHash()) : 0)
                - (hasOldRow ? Hashes.hashRow(keyHash, oldInput.computeRecordHash()) : 0);
        SegmentChange change = createChange(state, view.getView().id(), key, digestDelta, kind, hasNewRow ? null : key);
        long baseKeyHash = hasOldRow && hasNewRow ? RowMutation.NO_HASH : view.hashBaseKey(editor.getKey());
        if ((hasOldRow && oldInput.hasLargeCell()) || (hasNewRow && newInput.hasLargeCell())) {
            deltas.addDelta(
                    state.getEntryIndex(),
                    change.viewId(),
                    change.viewRange(),
                    () -> createLargeMutation(key, hasOldRow, hasNewRow).withBaseKeyHash(baseKeyHash));
        } else {
            ByteSlice record = hasNewRow ? newInput.getRecord(new ByteSlice()) : null;
            deltas.addRow(
                    state.getEntryIndex(),
                    change.viewId(),
                    change.viewRange(),
                    new ByteSlice(key),
                    record,
                    baseKeyHash);
        }
        if (!hasNewRow) {
            keyLimiter = keyLimiter == null ? new RemovedKeyLimiter(editor.getOldRow(), editor) : keyLimiter;
            change = keyLimiter.limitKey(view, change);
        }
        changes.add(change);
    }

    /** If the key of any time changes, all old rows are deleted before the new ones are inserted, so that a subscriber sees a move. */
    private void recordKeyVersions(ViewFunction view) {
        List<ViewRow> oldRows = view.deriveRows(editor.getKey(), editor.getOldRow(), editor);
        List<ViewRow> newRows = view.deriveRows(editor.getKey(), editor.buildRow(), editor);
        if (!KeyVersions.haveEqualKeys(oldRows, newRows)) {
            newRows.forEach(row -> partition.countInsertedViewKey(row.key()));
            oldRows.forEach(row -> recordVersionChange(view, SegmentChange.Kind.DELETE, row, row));
            newRows.forEach(row -> recordVersionChange(view, SegmentChange.Kind.INSERT, row, row));
            return;
        }
        for (int index = 0; index < newRows.size(); index++) {
            if (!Arrays.equals(oldRows.get(index).record(), newRows.get(index).record())) {
                recordVersionChange(view, SegmentChange.Kind.UPDATE, oldRows.get(index), newRows.get(index));
            }
        }
    }

    /** An insert ignores {@code oldRow}, and a delete {@code newRow}. A removed key is always logged, because the old values do not determine it. */
    private void recordVersionChange(ViewFunction view, SegmentChange.Kind kind, ViewRow oldRow, ViewRow newRow) {
        boolean hasOldRow = kind != SegmentChange.Kind.INSERT;
        boolean hasNewRow = kind != SegmentChange.Kind.DELETE;
        long digestDelta = (hasNewRow ? newRow.computeHash() : 0) - (hasOldRow ? oldRow.computeHash() : 0);
        SegmentChange change = createChange(
                state, view.getView().id(), newRow.key(), digestDelta, kind, hasNewRow ? null : oldRow.key());
        deltas.addDelta(
                state.getEntryIndex(),
                change.viewId(),
                change.viewRange(),
                () -> RowMutation.createUpdate(
                                newRow.key(),
                                hasNewRow ? newRow.record() : null,
                                hasOldRow ? ViewRow.listLargeCells(oldRow.record()) : List.of(),
                                hasNewRow ? ViewRow.listLargeCells(newRow.record()) : List.of(),
                                editor)
                        .withBaseKeyHash(
                                hasOldRow && hasNewRow ? RowMutation.NO_HASH : view.hashBaseKey(editor.getKey())));
        changes.add(change);
    }

    private RowMutation createLargeMutation(byte[] key, boolean hasOldRow, boolean hasNewRow) {
        return RowMutation.createUpdate(
                key,
                hasNewRow ? newInput.copyRow(key).record() : null,
                hasOldRow ? oldInput.listLargeCells() : List.of(),
                hasNewRow ? newInput.listLargeCells() : List.of(),
                editor);
    }

    private void recordIndex(int indexId, IndexFunction index) {
        index.visitChanges(
                editor.getKey(),
                editor.getOldRow(),
                editor.buildRow(),
                editor,
                (termHash, entry, isInsert) -> recordIndexChange(indexId, termHash, entry, isInsert));
    }

    private void recordIndexChange(int indexId, long termHash, ViewRow entry, boolean isInsert) {
        SegmentChange change = isInsert
                ? createChange(state, indexId, entry.key(), entry.computeHash(), SegmentChange.Kind.INSERT, null)
                : createChange(
                        state,
                        indexId,
                        entry.key(),
                        -entry.computeHash(),
                        SegmentChange.Kind.DELETE,
                        Values.encodeBigint(termHash));
        ByteSlice record = isInsert ? new ByteSlice(entry.record()) : null;
        deltas.addRow(
                state.getEntryIndex(),
                indexId,
                change.viewRange(),
                new ByteSlice(entry.key()),
                record,
                RowMutation.NO_HASH);
        changes.add(change);
    }
}
