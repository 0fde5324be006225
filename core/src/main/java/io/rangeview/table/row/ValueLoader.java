package io.rangeview.table.row;

import io.rangeview.storage.StoreReader;
import java.util.HashMap;
import java.util.Map;

/** Supplies the values of one row's live cells, large ones included. */
@FunctionalInterface
public interface ValueLoader {
    byte[] loadValue(Cell cell);

    /** Returns a loader that reads each large value of the row at {@code rowKey} at most once. */
    static ValueLoader forStoredRow(StoreReader store, byte[] rowKey) {
        Map<Integer, byte[]> largeValues = new HashMap<>();
        LargeCellKeys cellKeys = new LargeCellKeys(rowKey);
        return cell -> cell.isLarge()
                ? largeValues.computeIfAbsent(cell.columnId(), _ -> LargeCells.loadValue(store, cellKeys, cell))
                : cell.payload();
    }
}
