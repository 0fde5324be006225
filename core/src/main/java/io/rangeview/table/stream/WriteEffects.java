package io.rangeview.table.stream;

import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.Stamp;
import java.util.Arrays;
import java.util.Objects;

/** Tells a change from a write that has only added tombstones, or has lost all its cells to higher timestamps. */
final class WriteEffects {
    private WriteEffects() {}

    /** Returns whether the edit from {@code oldRow} to {@code newRow} has stored a value, also an equal one, or has removed one. */
    static boolean hasEffect(BaseRow oldRow, BaseRow newRow) {
        if (!newRow.findChangedColumns(oldRow).isEmpty()) {
            return true;
        }
        long maxValueMicros = Long.MIN_VALUE;
        for (Cell cell : newRow.cells()) {
            if (cell.isValue()) {
                if (isRewritten(Objects.requireNonNull(Cell.find(oldRow.cells(), cell.columnId())), cell)) {
                    return true;
                }
                maxValueMicros = Math.max(maxValueMicros, cell.stamp().micros());
            }
        }
        // The liveness marker of an INSERT that has lost its values to later writes does not count.
        Stamp marker = newRow.liveness();
        return marker != null
                && marker.micros() >= maxValueMicros
                && !marker.toStored()
                        .equals(
                                oldRow.liveness() == null
                                        ? null
                                        : oldRow.liveness().toStored());
    }

    private static boolean isRewritten(Cell oldCell, Cell newCell) {
        byte[] oldStamps = oldCell.elementStamps();
        byte[] newStamps = newCell.elementStamps();
        if (oldStamps == null || newStamps == null) {
            return !oldCell.stamp().toStored().equals(newCell.stamp().toStored());
        }
        return !Arrays.equals(oldStamps, newStamps) && !ElementStamps.haveEqualValueStamps(oldStamps, newStamps);
    }
}
