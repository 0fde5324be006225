package io.rangeview.table.edit;

import io.rangeview.request.RequestException;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ElementStamps;

/**
 * Bounds the elements that a row's expiry or deletion must decode, because neither can be refused. Those are the element
 * tombstones, and the elements of each collection in which any element expires.
 */
public final class ElementCountCheck {
    public static final int MAX_ELEMENT_COUNT = 250_000;

    private ElementCountCheck() {}

    /** @throws RequestException if {@code newRow} exceeds both the limit and {@code oldRow} */
    static void checkRow(BaseTable table, BaseRow oldRow, BaseRow newRow) {
        // Each element has at least one byte of stamps.
        if (newRow.getValueBytes() <= MAX_ELEMENT_COUNT) {
            return;
        }
        long elementCount = countElements(newRow);
        if (elementCount > MAX_ELEMENT_COUNT && elementCount > countElements(oldRow)) {
            table.checkLimit(
                    "the number of a row's elements that were removed in 10 days or are in collections with a TTL",
                    elementCount,
                    MAX_ELEMENT_COUNT);
        }
    }

    /** Returns whether {@code row} stays within the limit if other writes add {@code addedCount} elements. */
    static boolean hasRoomFor(BaseRow row, long addedCount) {
        return addedCount == 0
                || row.getValueBytes() + addedCount <= MAX_ELEMENT_COUNT
                || countElements(row) + addedCount <= MAX_ELEMENT_COUNT;
    }

    private static long countElements(BaseRow row) {
        long elementCount = 0;
        for (Cell cell : row.cells()) {
            if (cell.elementStamps() != null) {
                ElementStamps stamps = ElementStamps.decode(cell.elementStamps());
                elementCount += stamps.tombstones().size();
                elementCount += cell.stamp().expiresAtSeconds() == 0
                        ? 0
                        : stamps.valueStamps().size();
            }
        }
        return elementCount;
    }
}
