package io.rangeview.table.row;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row.
 *
 * @param payload the value; for {@link Kind#LARGE} its hash and length; for {@link Kind#TOMBSTONE} empty
 */
public record Cell(int columnId, Kind kind, byte[] payload, Stamp stamp) {
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** How a cell is stored. */
    public enum Kind {
        /** A primary key column of a base row. */
        KEY,
        INLINE,
        /** The value has its own record; see {@link LargeCells}. */
        LARGE,
        TOMBSTONE
    }

    public static Cell ofKey(int columnId, byte[] value) {
        return new Cell(columnId, Kind.KEY, value, Stamp.NONE);
    }

    public static Cell ofValue(int columnId, byte[] value, Stamp stamp) {
        return value.length < LargeCells.MIN_VALUE_BYTES
                ? new Cell(columnId, Kind.INLINE, value, stamp)
                : new Cell(columnId, Kind.LARGE, LargeCells.createReference(value), stamp);
    }

    public static Cell ofTombstone(int columnId, Stamp stamp) {
        return new Cell(columnId, Kind.TOMBSTONE, NO_PAYLOAD, stamp);
    }

    public boolean isLarge() {
        return kind == Kind.LARGE;
    }

    public boolean isTombstone() {
        return kind == Kind.TOMBSTONE;
    }

    public int getValueLength() {
        return isLarge() ? LargeCells.getValueLength(payload) : payload.length;
    }

    /** Returns the cell of {@code columnId} in {@code cells}, or null. */
    public static @Nullable Cell find(List<Cell> cells, int columnId) {
        for (Cell cell : cells) {
            if (cell.columnId == columnId) {
                return cell;
            }
        }
        return null;
    }
}
