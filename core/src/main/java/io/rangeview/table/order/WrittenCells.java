package io.rangeview.table.order;

import io.rangeview.table.changelog.RecentWrite;
import io.rangeview.table.changelog.RowAccess;
import java.util.Collections;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** A superset of the cells and elements that some writes to one partition change. */
final class WrittenCells {
    private final Long2LongHashMap writtenMasksByRow = new Long2LongHashMap(0);
    private final Long2LongHashMap wholeColumnMasksByRow = new Long2LongHashMap(0);
    /** Null until a write names an element. */
    private @Nullable IntHashSet elementHashes;

    /** Returns whether that has added a cell. */
    boolean addWrite(RecentWrite write) {
        boolean hasGrown = false;
        if (!write.getElementHashes().isEmpty()) {
            elementHashes = elementHashes == null ? new IntHashSet() : elementHashes;
            hasGrown = elementHashes.addAll(write.getElementHashes());
        }
        for (RowAccess row : write.rows()) {
            hasGrown |= addMask(writtenMasksByRow, row, row.writtenMask());
            hasGrown |= addMask(wholeColumnMasksByRow, row, write.getWholeColumnMask(row));
        }
        return hasGrown;
    }

    boolean sharesRowWith(RecentWrite write) {
        for (RowAccess row : write.rows()) {
            if (getMask(writtenMasksByRow, row) != 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code write} changes or tests one of them. */
    boolean isUsedBy(RecentWrite write) {
        boolean sharesElement = elementHashes != null && !Collections.disjoint(elementHashes, write.getElementHashes());
        for (RowAccess row : write.rows()) {
            if (write.usesCell(
                    row, getMask(writtenMasksByRow, row), getMask(wholeColumnMasksByRow, row), sharesElement)) {
                return true;
            }
        }
        return false;
    }

    private static boolean addMask(Long2LongHashMap masksByRow, RowAccess row, long mask) {
        long oldMask = masksByRow.get(row.rowHash());
        boolean hasNewBit = (mask & ~oldMask) != 0;
        if (hasNewBit) {
            masksByRow.put(row.rowHash(), oldMask | mask);
        }
        return hasNewBit;
    }

    private static long getMask(Long2LongHashMap masksByRow, RowAccess row) {
        return row.rowHash() == RowAccess.ANY_ROW
                ? -1
                : masksByRow.get(row.rowHash()) | masksByRow.get(RowAccess.ANY_ROW);
    }
}
