package io.rangeview.table.row;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row. All live elements of a multi-cell column form one cell, whose value is their CQL encoding.
 *
 * <p>The <em>payload</em> is the value; for {@link Kind#LARGE} its hash and length; for {@link Kind#BASE_REFERENCE} those and a zero
 * byte; for {@link Kind#TOMBSTONE} empty.
 *
 * @param array holds the payload. For a decoded cell it is the whole record, so that decoding copies no value
 * @param elementStamps the encoded {@link ElementStamps} of a base row's multi-cell column, otherwise null
 */
public record Cell(
        int columnId,
        Kind kind,
        byte[] array,
        int payloadOffset,
        int payloadLength,
        Stamp stamp,
        byte @Nullable [] elementStamps) {
    private static final byte[] NO_PAYLOAD = new byte[0];

    /** How a cell is stored. */
    public enum Kind {
        /** A primary key column of a base row. */
        KEY,
        INLINE,
        /** The value has its own record; see {@link LargeCells}. */
        LARGE,
        /** In a view row, a large cell whose value only the base row stores. */
        BASE_REFERENCE,
        TOMBSTONE
    }

    public Cell(int columnId, Kind kind, byte[] payload, Stamp stamp) {
        this(columnId, kind, payload, 0, payload.length, stamp, null);
    }

    public static Cell ofKey(int columnId, byte[] value) {
        return new Cell(columnId, Kind.KEY, value, Stamp.NONE);
    }

    public static Cell ofValue(int columnId, byte[] value, Stamp stamp) {
        return value.length < LargeCells.MIN_VALUE_BYTES
                ? new Cell(columnId, Kind.INLINE, value, stamp)
                : new Cell(columnId, Kind.LARGE, LargeCells.createReference(value), stamp);
    }

    /** As {@link #ofValue}, with the short reference that entries up to format 3 write. */
    public static Cell ofFormat3Value(int columnId, byte[] value, Stamp stamp) {
        return value.length < LargeCells.MIN_VALUE_BYTES
                ? ofValue(columnId, value, stamp)
                : new Cell(columnId, Kind.LARGE, LargeCells.createShortReference(value), stamp);
    }

    public static Cell ofTombstone(int columnId, Stamp stamp) {
        return new Cell(columnId, Kind.TOMBSTONE, NO_PAYLOAD, stamp);
    }

    public Cell withElementStamps(byte[] newElementStamps) {
        return new Cell(columnId, kind, array, payloadOffset, payloadLength, stamp, newElementStamps);
    }

    /** Returns the payload in an array of its own, which the caller must not change. */
    public byte[] payload() {
        return payloadLength == array.length
                ? array
                : Arrays.copyOfRange(array, payloadOffset, payloadOffset + payloadLength);
    }

    boolean hasPayloadOf(Cell other) {
        return Arrays.equals(
                array,
                payloadOffset,
                payloadOffset + payloadLength,
                other.array,
                other.payloadOffset,
                other.payloadOffset + other.payloadLength);
    }

    public boolean isLarge() {
        return kind == Kind.LARGE;
    }

    public boolean isBaseReference() {
        return kind == Kind.BASE_REFERENCE;
    }

    /** Returns the reference to this large cell of a base row. */
    public Cell toBaseReference() {
        return new Cell(columnId, Kind.BASE_REFERENCE, Arrays.copyOf(payload(), payloadLength + 1), Stamp.NONE);
    }

    /** Returns the large cell that this base reference stands for, or this cell if it is of another kind. */
    public Cell toBaseCell() {
        return isBaseReference()
                ? new Cell(columnId, Kind.LARGE, Arrays.copyOf(payload(), payloadLength - 1), Stamp.NONE)
                : this;
    }

    public boolean isTombstone() {
        return kind == Kind.TOMBSTONE;
    }

    /** Returns whether this is a live cell of a column outside the primary key. */
    public boolean isValue() {
        return kind == Kind.INLINE || kind == Kind.LARGE;
    }

    public int getValueLength() {
        return isLarge() || isBaseReference()
                ? LargeCells.getValueLength(array, payloadOffset, payloadLength)
                : payloadLength;
    }

    /** Returns the cell of {@code columnId}, or null. {@code cells} are in ascending order, so no index exceeds its column id. */
    public static @Nullable Cell find(List<Cell> cells, int columnId) {
        if (cells instanceof RowImage image) {
            int index = image.findIndex(columnId);
            return index < 0 ? null : image.get(index);
        }
        for (int index = Math.min(columnId, cells.size() - 1); index >= 0; index--) {
            Cell cell = cells.get(index);
            if (cell.columnId <= columnId) {
                return cell.columnId == columnId ? cell : null;
            }
        }
        return null;
    }
}
