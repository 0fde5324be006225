package io.rangeview.backup.format;

import io.rangeview.schema.RowKeys;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The newest version of a row, and the large cells that it takes from that and older versions. */
final class MergedRow {
    private final RowMutation newest;
    private final List<Cell> missingCells = new ArrayList<>(0);
    private final List<RowMutation.LargeValue> largeValues = new ArrayList<>(0);

    MergedRow(RowMutation newest, boolean needsLargeCells) {
        this.newest = newest;
        if (needsLargeCells) {
            missingCells.addAll(BaseRow.decodeLiveCells(newest.record()).cells().listLargeCells());
        }
        addVersion(newest);
    }

    boolean isComplete() {
        return missingCells.isEmpty();
    }

    void addVersion(RowMutation version) {
        for (RowMutation.LargeValue value : version.largeValues()) {
            if (missingCells.removeIf(
                    cell -> cell.columnId() == value.columnId() && LargeCells.isValueOf(cell, value.value()))) {
                largeValues.add(value);
            }
        }
    }

    /** @throws BackupException if a large cell is missing */
    RowMutation createMutation(boolean mayLackLargeCells) {
        if (!isComplete() && !mayLackLargeCells) {
            throw BackupException.createInvalid(
                    "the backup is damaged: it lacks a large cell of table " + RowKeys.getTableId(newest.key()));
        }
        largeValues.sort(Comparator.comparingInt(RowMutation.LargeValue::columnId));
        return new RowMutation(newest.key(), newest.record(), largeValues, List.of());
    }
}
