package io.rangeview.table.apply;

import io.rangeview.schema.Column;
import io.rangeview.table.RowOperation;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ValueLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry's operations into one base row. Nothing leaves the editor until {@link ChangeRecorder} takes it,
 * so a refused write changes nothing.
 */
final class RowEditor implements ValueLoader {
    private final RowBuffer buffer;
    private final byte[] key;
    private final byte @Nullable [] oldRecord;
    private final BaseRow oldRow;
    private final List<Cell> cells;
    private final List<LoadedValue> largeValues = new ArrayList<>(0);
    private @Nullable Stamp liveness;
    private @Nullable Stamp deletion;

    private record LoadedValue(byte[] reference, byte[] value) {}

    RowEditor(RowBuffer buffer, byte[] key) {
        this.buffer = buffer;
        this.key = key;
        this.oldRecord = buffer.getRecord(key);
        this.oldRow = BaseRow.decode(oldRecord);
        this.cells = new ArrayList<>(oldRow.cells());
        this.liveness = oldRow.liveness();
        this.deletion = oldRow.deletion();
    }

    byte[] getKey() {
        return key;
    }

    byte @Nullable [] getOldRecord() {
        return oldRecord;
    }

    BaseRow getOldRow() {
        return oldRow;
    }

    /** Adds the primary key's cells, which {@link #buildRow} drops again unless the row is live. */
    void addKeyCells(List<Column> columns, List<byte[]> values) {
        for (int index = 0; index < columns.size(); index++) {
            int columnId = columns.get(index).id();
            if (Cell.find(cells, columnId) == null) {
                putCell(Cell.ofKey(columnId, values.get(index)));
            }
        }
    }

    /** Applies {@code upsert} under the range tombstones whose stamps are {@code coveringStamps}. */
    void applyUpsert(RowOperation.Upsert upsert, WriteOrder order, List<Stamp> coveringStamps) {
        boolean survivesTombstones = order.overridesTombstone(deletion);
        for (Stamp coveringStamp : coveringStamps) {
            survivesTombstones &= order.overridesTombstone(coveringStamp);
        }
        Stamp valueStamp = order.createValueStamp();
        if (upsert.isInsert() && order.overrides(liveness) && survivesTombstones) {
            liveness = valueStamp;
        }
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            byte[] value = assignment.value();
            if (overridesCell(order, assignment) && survivesTombstones) {
                putCell(
                        value == null
                                ? Cell.ofTombstone(assignment.columnId(), order.createTombstoneStamp())
                                : createValueCell(assignment.columnId(), value, valueStamp));
            }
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

    /** Returns the merged row, without the tombstones that have expired at {@code leaderTimeMicros}. */
    BaseRow buildRow(long leaderTimeMicros) {
        boolean isLive = liveness != null;
        for (Cell cell : cells) {
            isLive |= cell.kind() == Cell.Kind.INLINE || cell.isLarge();
        }
        if (!isLive) {
            cells.removeIf(cell -> cell.kind() == Cell.Kind.KEY);
        }
        cells.removeIf(cell -> cell.isTombstone() && cell.stamp().isExpired(leaderTimeMicros));
        if (deletion != null && deletion.isExpired(leaderTimeMicros)) {
            deletion = null;
        }
        return new BaseRow(liveness, deletion, cells);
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
        byte[] value = buffer.loadValue(key, cell);
        largeValues.add(new LoadedValue(cell.payload(), value));
        return value;
    }

    private boolean overridesCell(WriteOrder order, RowOperation.Assignment assignment) {
        Cell stored = Cell.find(cells, assignment.columnId());
        if (stored == null) {
            return true;
        }
        byte[] value = assignment.value();
        if (value == null || !order.isTieDecidedByContent(stored.stamp())) {
            return order.overrides(stored.stamp());
        }
        return !stored.isTombstone() && Arrays.compareUnsigned(value, loadValue(stored)) > 0;
    }

    private Cell createValueCell(int columnId, byte[] value, Stamp stamp) {
        Cell cell = Cell.ofValue(columnId, value, stamp);
        if (cell.isLarge()) {
            largeValues.add(new LoadedValue(cell.payload(), value));
        }
        return cell;
    }

    private void removeCells(WriteOrder order) {
        if (order.overrides(liveness)) {
            liveness = null;
        }
        cells.removeIf(cell -> cell.kind() != Cell.Kind.KEY && order.overrides(cell.stamp()));
    }

    private void putCell(Cell cell) {
        int index = cells.size();
        while (index > 0 && cells.get(index - 1).columnId() >= cell.columnId()) {
            index--;
        }
        if (index < cells.size() && cells.get(index).columnId() == cell.columnId()) {
            cells.set(index, cell);
        } else {
            cells.add(index, cell);
        }
    }
}
