package io.rangeview.table.changelog;

import io.rangeview.table.row.Cell;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ValueLoader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A superset of the columns whose large cells have changed. Column ids that are equal modulo 64 share a bit, which only
 * makes a reader of the change log send a cell that the receiver has.
 */
public record ColumnMask(long bits) {
    public static final ColumnMask NONE = new ColumnMask(0);
    public static final ColumnMask ALL = new ColumnMask(-1);

    /** Returns the columns whose large cells {@code mutation} writes or removes. */
    public static ColumnMask fromMutation(RowMutation mutation) {
        if (!mutation.changesLargeCells()) {
            return NONE;
        }
        long bits = 0;
        for (RowMutation.LargeValue largeValue : mutation.largeValues()) {
            bits |= getBit(largeValue.columnId());
        }
        for (int columnId : mutation.removedLargeColumnIds()) {
            bits |= getBit(columnId);
        }
        return new ColumnMask(bits);
    }

    public ColumnMask addColumns(ColumnMask other) {
        return (bits | other.bits) == bits ? this : new ColumnMask(bits | other.bits);
    }

    /**
     * Returns the write of {@code record} over a version of the row whose large cells differ in at most these columns.
     *
     * @param largeColumnIds the columns in which any version of the row may have a large cell
     */
    public RowMutation createMutation(
            byte[] key, byte @Nullable [] record, List<Cell> cells, List<Integer> largeColumnIds, ValueLoader loader) {
        List<Integer> changedColumnIds =
                largeColumnIds.stream().filter(this::containsColumn).toList();
        List<Cell> changedCells =
                cells.stream().filter(cell -> containsColumn(cell.columnId())).toList();
        return RowMutation.createReplacement(key, record, changedColumnIds, changedCells, loader);
    }

    private boolean containsColumn(int columnId) {
        return (bits & getBit(columnId)) != 0;
    }

    public static long getBit(int columnId) {
        return 1L << (columnId % Long.SIZE);
    }
}
