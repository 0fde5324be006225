package io.rangeview.table.edit;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.Values;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.RowImage;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ValueLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry's operations into one base row. Nothing leaves the editor until {@link ChangeRecorder} takes it,
 * so a refused write changes nothing.
 *
 * <p>Opening a row turns its expired values into tombstones and removes the cells of dropped columns.
 */
public final class RowEditor implements ValueLoader {
    /** The tombstone of an expired liveness marker is stored like that of a column with this id. */
    private static final int LIVENESS_COLUMN_ID = Integer.MAX_VALUE;

    private final RowBuffer buffer;
    private final BaseTable table;
    private final byte[] key;
    private final WriteTimestamp writeTimestamp;
    private final long leaderTimeMicros;
    private final byte @Nullable [] oldRecord;
    private final BaseRow oldRow;
    private final RowImage cells;
    /** With the next, immutable while it is empty. */
    private List<LoadedValue> largeValues = List.of();

    private List<ElementEditor> elementEditors = List.of();
    private boolean isStatic;
    private @Nullable Stamp liveness;
    private @Nullable Stamp deletion;
    private @Nullable BaseRow newRow;
    /** Null unless {@link #newRow} is that of an image. */
    private @Nullable RowMutation image;

    private int editedValueCount;
    private long chargedBytes;

    private record LoadedValue(byte[] reference, byte[] value) {}

    /** {@code writeTimestamp} is that of the entry's write, or {@link WriteTimestamp#NONE} for other entries. */
    RowEditor(RowBuffer buffer, BaseTable table, byte[] key, WriteTimestamp writeTimestamp, long leaderTimeMicros) {
        this.writeTimestamp = writeTimestamp;
        this.buffer = buffer;
        this.table = table;
        this.key = key;
        this.leaderTimeMicros = leaderTimeMicros;
        this.oldRecord = buffer.getRecord(key);
        this.oldRow = BaseRow.decode(oldRecord, buffer.getScratch());
        chargeBytes(MemoryCosts.estimateOpenRow(key, oldRecord, oldRow));
        this.cells = oldRow.cells().copyImage(buffer.getScratch());
        this.isStatic = oldRow.isStatic();
        this.liveness = oldRow.liveness();
        this.deletion = oldRow.deletion();
        if (table.getDroppedColumnCount() > 0) {
            cells.removeCells(index -> cells.getColumnId(index) != LIVENESS_COLUMN_ID
                    && table.findColumn(cells.getColumnId(index)) == null);
        }
        expireValues();
    }

    public byte[] getKey() {
        return key;
    }

    public byte @Nullable [] getOldRecord() {
        return oldRecord;
    }

    public BaseRow getOldRow() {
        return oldRow;
    }

    /**
     * Applies {@code upsert} under the range tombstones whose stamps are {@code coveringStamps}. It skips dropped
     * columns, as if it had preceded their drop, and list indexes that do not exist.
     */
    void applyUpsert(
            List<byte[]> partitionKey, RowOperation.Upsert upsert, WriteOrder order, List<Stamp> coveringStamps) {
        ElementUpdate copy = upsert.findCollectionCopy();
        if (copy == null) {
            applyCells(partitionKey, upsert, order, coveringStamps, MemoryCosts.EDITED_ELEMENT_BYTES);
            return;
        }
        Column column = table.findColumn(copy.columnId());
        if (column != null) {
            // The charge for the write includes each of its elements, and so each run.
            CopiedRuns.forEachRun(
                    (CollectionType) column.type(),
                    copy,
                    (run, update) -> applyCells(
                            partitionKey,
                            new RowOperation.Upsert(
                                    upsert.clustering(), false, List.of(), List.of(update), run.ttlSeconds()),
                            order.toExplicit(run.micros()).withReadTime(upsert.readMicros()),
                            coveringStamps,
                            0));
        }
    }

    /** @param updateBytes the charge for each resolved element update */
    private void applyCells(
            List<byte[]> partitionKey,
            RowOperation.Upsert upsert,
            WriteOrder order,
            List<Stamp> coveringStamps,
            long updateBytes) {
        isStatic = table.isStaticClustering(upsert.clustering());
        addKeyCells(table.getTable().partitionKey(), partitionKey);
        addKeyCells(table.getTable().clusteringKey(), upsert.clustering());
        boolean survivesTombstones = order.beats(deletion);
        for (int index = 0; index < coveringStamps.size(); index++) {
            survivesTombstones &= order.beats(coveringStamps.get(index));
        }
        if (!survivesTombstones) {
            checkRefusal(upsert, order);
            return;
        }
        Stamp valueStamp = order.createValueStamp(upsert.ttlSeconds());
        if (upsert.isInsert() && !isStatic) {
            markLive(order, valueStamp);
        }
        for (int index = 0; index < upsert.assignments().size(); index++) {
            RowOperation.Assignment assignment = upsert.assignments().get(index);
            Column column = table.findColumn(assignment.columnId());
            if (column != null && column.type().isMultiCell()) {
                getElementEditor(column).assignValue(assignment.value(), order, valueStamp);
            } else if (column != null) {
                assignCell(assignment, order, valueStamp);
            }
        }
        if (areIncrements(upsert.elementUpdates())) {
            for (ElementUpdate increment : upsert.elementUpdates()) {
                incrementCounter(increment, order, valueStamp);
            }
        } else if (!upsert.elementUpdates().isEmpty()) {
            groupByColumn(upsert.elementUpdates()).forEach((column, updates) -> {
                ElementEditor editor = getElementEditor(column);
                editor.startStatement(updates, order);
                List<ElementUpdate> resolvedUpdates = resolveUpdates(editor, updates, order, _ -> {});
                chargeBytes(updateBytes * resolvedUpdates.size());
                for (ElementUpdate update : resolvedUpdates) {
                    editor.applyUpdate(update, order, valueStamp);
                }
            });
        }
    }

    /** @throws RequestException if one of {@code updates} names a list index that does not exist */
    void checkListIndexes(List<ElementUpdate> updates, WriteOrder order) {
        if (!updates.isEmpty() && !areIncrements(updates)) {
            groupByColumn(updates)
                    .forEach((column, columnUpdates) ->
                            resolveUpdates(getElementEditor(column), columnUpdates, order, error -> {
                                throw table.createRefusal(RequestException.Kind.INVALID, error);
                            }));
        }
    }

    void applyRowDelete(WriteOrder order) {
        if (order.overrides(deletion)) {
            deletion = order.createTombstoneStamp();
        }
        removeCells(order);
    }

    /** Applies a range delete, whose tombstone the partition header holds. */
    void applyRangeDelete(WriteOrder order) {
        if (order.overrides(deletion)) {
            deletion = null;
        }
        removeCells(order);
    }

    /**
     * Applies a range delete of an earlier entry. A row tombstone with a higher timestamp stays, because it may have been written
     * since, and the range tombstone does not cover the timestamps between the two.
     */
    void applyDeleteStep(WriteOrder order) {
        if (!order.isFormat3()
                && deletion != null
                && deletion.micros() > order.createTombstoneStamp().micros()) {
            removeCells(order);
        } else {
            applyRangeDelete(order);
        }
    }

    /** Returns the merged row, without expired tombstones. No operation may follow. */
    public BaseRow buildRow() {
        return newRow != null ? newRow : finishRow();
    }

    private BaseRow finishRow() {
        while (!elementEditors.isEmpty()) {
            storeElements(elementEditors.removeFirst());
        }
        editedValueCount = largeValues.size();
        if (cells.hasTombstone()) {
            cells.removeCells(
                    index -> cells.isTombstone(index) && cells.getStamp(index).isExpired(leaderTimeMicros));
        }
        if (liveness == null && !cells.hasValue()) {
            cells.removeCells(index -> cells.getKind(index) == Cell.Kind.KEY);
        }
        boolean hasDeletion = deletion != null && !deletion.isExpired(leaderTimeMicros);
        newRow = BaseRow.create(isStatic, liveness, hasDeletion ? deletion : null, cells);
        return newRow;
    }

    /** Returns the record of {@link #buildRow}, or null if the row holds nothing. */
    public byte @Nullable [] encodeRow() {
        return image != null ? image.record() : buildRow().encode(buffer.getScratch());
    }

    /** Makes the row that of {@code newImage}, with what has expired in it. No operation may follow. */
    void replaceRow(RowMutation newImage) {
        image = newImage;
        BaseRow row = BaseRow.decode(newImage.record());
        RowImage newCells = row.cells().copyImage(buffer.getScratch());
        newCells.markAllEdited();
        for (RowMutation.LargeValue value : newImage.largeValues()) {
            Cell cell = Cell.find(newCells, value.columnId());
            if (cell != null && cell.isLarge()) {
                retainValue(cell, value.value());
            }
        }
        editedValueCount = largeValues.size();
        newRow = new BaseRow(row.isStatic(), row.liveness(), row.deletion(), newCells, row.expiry());
    }

    /** Builds the row, and returns all that this editor has charged to the {@link ApplyBudget}. */
    long finishCharges() {
        buildRow();
        return chargedBytes;
    }

    /** Releases the values that were loaded since {@link #buildRow}. They are not charged, as only view rows need them. */
    void discardLoadedValues() {
        if (largeValues.size() > editedValueCount) {
            largeValues.subList(editedValueCount, largeValues.size()).clear();
        }
    }

    /** Returns the value of a live cell of the old or the new row. */
    @Override
    public byte[] loadValue(Cell cell) {
        if (!cell.isLarge()) {
            return cell.payload();
        }
        for (LoadedValue largeValue : largeValues) {
            if (Arrays.equals(largeValue.reference(), cell.payload())) {
                return largeValue.value();
            }
        }
        if (newRow == null) {
            chargeBytes(cell.getValueLength());
        }
        byte[] value = buffer.loadValue(key, cell);
        retainValue(cell, value);
        return value;
    }

    private void retainValue(Cell largeCell, byte[] value) {
        largeValues = largeValues.isEmpty() ? new ArrayList<>(1) : largeValues;
        largeValues.add(new LoadedValue(largeCell.payload(), value));
    }

    private void chargeBytes(long byteCount) {
        chargedBytes += byteCount;
        buffer.getBudget().chargeBytes(byteCount);
    }

    private List<ElementUpdate> resolveUpdates(
            ElementEditor editor, List<ElementUpdate> updates, WriteOrder order, Consumer<String> errorHandler) {
        long byteCount = MemoryCosts.RESOLVED_ELEMENT_BYTES * editor.countResolvedElements(updates);
        buffer.getBudget().chargeBytes(byteCount);
        List<ElementUpdate> resolvedUpdates = editor.resolveUpdates(updates, order, errorHandler);
        buffer.getBudget().releaseBytes(byteCount);
        return resolvedUpdates;
    }

    private void expireValues() {
        for (int index = 0; oldRow.expiry() != null && index < cells.size(); index++) {
            if (cells.isTombstone(index) || !cells.getStamp(index).isExpired(leaderTimeMicros)) {
                continue;
            }
            Cell cell = cells.get(index);
            if (cell.elementStamps() == null) {
                cells.putCell(Cell.ofTombstone(cell.columnId(), cell.stamp().toExpiryTombstone()));
            } else {
                openElements(cell);
            }
        }
        if (liveness != null && liveness.isExpired(leaderTimeMicros)) {
            cells.putCell(Cell.ofTombstone(LIVENESS_COLUMN_ID, liveness.toExpiryTombstone()));
            liveness = null;
        }
    }

    /** Adds the primary key's cells, which {@link #buildRow} drops again unless the row is live. */
    private void addKeyCells(List<Column> columns, List<byte[]> values) {
        for (int index = 0; index < values.size(); index++) {
            int columnId = columns.get(index).id();
            if (cells.findIndex(columnId) < 0) {
                cells.putCell(Cell.ofKey(columnId, values.get(index)));
            }
        }
    }

    /** A write that loses to a tombstone is still refused if its timestamp is too old for a cell that it names. */
    private void checkRefusal(RowOperation.Upsert upsert, WriteOrder order) {
        order.checkRefusal(upsert.isInsert() ? liveness : null);
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            Cell cell = Cell.find(cells, assignment.columnId());
            order.checkRefusal(cell == null || cell.elementStamps() != null ? null : cell.stamp());
        }
    }

    private void markLive(WriteOrder order, Stamp valueStamp) {
        Cell tombstone = Cell.find(cells, LIVENESS_COLUMN_ID);
        if (tombstone != null) {
            if (!order.overridesTombstone(tombstone.stamp(), valueStamp)) {
                return;
            }
            removeCell(LIVENESS_COLUMN_ID);
        }
        if (liveness == null || order.overridesLiveness(liveness, valueStamp)) {
            liveness = valueStamp;
        }
    }

    private void assignCell(RowOperation.Assignment assignment, WriteOrder order, Stamp valueStamp) {
        int index = cells.findIndex(assignment.columnId());
        byte[] value = assignment.value();
        if (index < 0 || order.overridesCell(cells.getStamp(index), () -> findValue(index), value, valueStamp)) {
            cells.putCell(
                    index,
                    createCell(
                            assignment.columnId(), value, value == null ? order.createTombstoneStamp() : valueStamp));
        }
    }

    private byte @Nullable [] findValue(int index) {
        return cells.isTombstone(index) ? null : cells.loadValue(index, this);
    }

    /** A counter table has no other element updates. */
    private static boolean areIncrements(List<ElementUpdate> updates) {
        return !updates.isEmpty() && updates.getFirst().kind() == ElementUpdate.Kind.INCREMENT;
    }

    private void incrementCounter(ElementUpdate increment, WriteOrder order, Stamp valueStamp) {
        Cell stored = Cell.find(cells, increment.columnId());
        boolean isDeletedByThisWrite = stored != null && stored.isTombstone() && !order.beats(stored.stamp());
        if (table.findColumn(increment.columnId()) != null && !isDeletedByThisWrite) {
            long oldValue = stored == null || stored.isTombstone() ? 0 : decodeCounter(stored);
            long newValue = oldValue + Values.decodeInteger(Objects.requireNonNull(increment.value()));
            cells.putCell(Cell.ofValue(increment.columnId(), Values.encodeBigint(newValue), valueStamp));
        }
    }

    private static long decodeCounter(Cell cell) {
        if (cell.getValueLength() != Long.BYTES) {
            throw new DriftException("stored counter " + cell.columnId() + " has " + cell.getValueLength() + " bytes");
        }
        return Values.decodeInteger(cell.payload());
    }

    private Cell createCell(int columnId, byte @Nullable [] value, Stamp stamp) {
        if (value == null) {
            return Cell.ofTombstone(columnId, stamp);
        }
        Cell cell = buffer.getBudget().getEntryFormat().isAtLeast(EntryFormat.FORMAT_4)
                ? Cell.ofValue(columnId, value, stamp)
                : Cell.ofFormat3Value(columnId, value, stamp);
        if (cell.isLarge()) {
            retainValue(cell, value);
        }
        return cell;
    }

    private void removeCells(WriteOrder order) {
        if (order.overrides(liveness)) {
            liveness = null;
        }
        for (int index = 0; cells.hasElementStamps() && index < cells.size(); index++) {
            if (cells.getElementStamps(index) != null) {
                openElements(cells.get(index));
            }
        }
        elementEditors.forEach(editor -> editor.removeElements(order));
        cells.removeCells(index -> cells.getKind(index) != Cell.Kind.KEY
                && cells.getElementStamps(index) == null
                && order.overrides(cells.getStamp(index)));
    }

    private void openElements(Cell cell) {
        Column column = table.findColumn(cell.columnId());
        if (column == null || !column.type().isMultiCell()) {
            throw new DriftException("stored column " + cell.columnId() + " has elements, but no multi-cell type");
        }
        getElementEditor(column);
    }

    private ElementEditor getElementEditor(Column column) {
        for (ElementEditor editor : elementEditors) {
            if (editor.getColumnId() == column.id()) {
                return editor;
            }
        }
        ElementEditor editor = ElementEditor.createEditor(
                column, buffer.getBudget().getEntryFormat(), writeTimestamp, leaderTimeMicros);
        Cell cell = Cell.find(cells, column.id());
        if (cell != null && cell.elementStamps() != null) {
            try {
                byte[] value = cell.isTombstone() ? null : loadValue(cell);
                ElementStamps stamps = ElementStamps.decode(cell.elementStamps());
                chargeBytes(MemoryCosts.estimateElements(column, cell, stamps, leaderTimeMicros));
                editor.loadElements(value, stamps, leaderTimeMicros);
            } catch (InvalidValueException exception) {
                throw new DriftException("stored column " + column.name() + " is invalid: " + exception.getMessage());
            }
        }
        elementEditors = elementEditors.isEmpty() ? new ArrayList<>(1) : elementEditors;
        elementEditors.add(editor);
        return editor;
    }

    private void storeElements(ElementEditor editor) {
        ElementEditor.Result result = editor.buildResult();
        if (result == null) {
            removeCell(editor.getColumnId());
        } else {
            chargeBytes(result.value() == null ? 0 : result.value().length);
            cells.putCell(createCell(
                            editor.getColumnId(),
                            result.value(),
                            result.stamps().createSummary())
                    .withElementStamps(result.stamps().toBytes()));
        }
    }

    private void removeCell(int columnId) {
        cells.removeCells(index -> cells.getColumnId(index) == columnId);
    }

    /** Omits the updates of dropped columns. */
    private Map<Column, List<ElementUpdate>> groupByColumn(List<ElementUpdate> updates) {
        Column onlyColumn =
                updates.size() == 1 ? table.findColumn(updates.getFirst().columnId()) : null;
        if (onlyColumn != null) {
            return Collections.singletonMap(onlyColumn, updates);
        }
        Map<Column, List<ElementUpdate>> updatesByColumn = new TreeMap<>(Comparator.comparingInt(Column::id));
        for (ElementUpdate update : updates) {
            Column column = table.findColumn(update.columnId());
            if (column != null) {
                updatesByColumn.computeIfAbsent(column, _ -> new ArrayList<>()).add(update);
            }
        }
        return updatesByColumn;
    }
}
