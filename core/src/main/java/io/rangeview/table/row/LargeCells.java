package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values that are stored apart from their row, so that an update of another column does not rewrite them.
 *
 * <pre>
 * key in LARGE_CELLS       see {@link LargeCellKeys}
 * reference in the row     XXH3 of the value (8 bytes), length of the value (4), the start of its SHA-256 (20)
 * base reference           the same and a zero byte, in a view row that does not store the value
 * </pre>
 *
 * Reads check the XXH3, which detects damage. Because of the SHA-256, equal references stand for equal values even if a
 * client chose them to collide. Entries up to format 3 write a short reference, without it.
 */
public final class LargeCells {
    static final int MIN_VALUE_BYTES = 1024;
    static final int SHORT_REFERENCE_BYTES = Long.BYTES + Integer.BYTES;
    static final int REFERENCE_BYTES = 32;

    private LargeCells() {}

    public static byte[] encodeKey(byte[] rowKey, int columnId) {
        return new LargeCellKeys(rowKey).encodeKey(columnId);
    }

    /** Returns what {@code store} holds for the large cell, unchecked, or null. */
    public static byte @Nullable [] findStoredValue(StoreReader store, byte[] rowKey, int columnId) {
        return findStoredValue(store, new LargeCellKeys(rowKey), columnId);
    }

    public static byte @Nullable [] findStoredValue(StoreReader store, LargeCellKeys keys, int columnId) {
        byte[] value = store.get(Family.LARGE_CELLS, keys.encodeKey(columnId));
        return value == null && LargeCellKeys.needsHashedKey(keys.getRowKey(), columnId)
                ? store.get(Family.LARGE_CELLS, keys.encodeFullKey(columnId))
                : value;
    }

    static boolean isReferenceLength(int length) {
        return length == REFERENCE_BYTES || length == SHORT_REFERENCE_BYTES;
    }

    static byte[] createReference(byte[] value) {
        return new ByteWriter(REFERENCE_BYTES)
                .writeRaw(createShortReference(value))
                .writeRaw(Sha256.computeDigest(value), 0, REFERENCE_BYTES - SHORT_REFERENCE_BYTES)
                .getArray();
    }

    static byte[] createShortReference(byte[] value) {
        return new ByteWriter(SHORT_REFERENCE_BYTES)
                .writeLong(Hashes.hashBytes(value))
                .writeInt(value.length)
                .getArray();
    }

    public static long getValueHash(Cell reference) {
        return new ByteReader(reference.array(), reference.payloadOffset(), reference.payloadLength()).readLong();
    }

    /** Returns the length of the value whose reference is a part of {@code array}. */
    static int getValueLength(byte[] array, int offset, int length) {
        return new ByteReader(array, offset + Long.BYTES, length - Long.BYTES).readInt();
    }

    /** Returns whether {@code value}, which was stored with the large {@code cell}, is intact. */
    public static boolean isValueOf(Cell cell, byte[] value) {
        return isValueOf(cell, new ByteReader(value));
    }

    /** As {@link #isValueOf(Cell, byte[])}, for the remaining bytes of {@code value}, which it does not advance. */
    public static boolean isValueOf(Cell cell, ByteReader value) {
        ByteReader reference = new ByteReader(cell.payload());
        return isReferenceLength(reference.getRemaining())
                && reference.readLong() == Hashes.hashBytes(value)
                && reference.readInt() == value.getRemaining();
    }

    /** Returns the start of the SHA-256 of the large {@code cell}'s value, or null if it has a short reference. */
    public static byte @Nullable [] findDigestPrefix(Cell cell) {
        return cell.payloadLength() == REFERENCE_BYTES
                ? Arrays.copyOfRange(cell.payload(), SHORT_REFERENCE_BYTES, REFERENCE_BYTES)
                : null;
    }

    /** Returns whether {@code value}, which may belong to another version of the row, is the one that {@code cell} refers to. */
    public static boolean isReferencedValue(Cell cell, byte[] value) {
        return cell.payloadLength() == SHORT_REFERENCE_BYTES
                ? isValueOf(cell, value)
                : Arrays.equals(cell.payload(), createReference(value));
    }

    /**
     * Returns the value of a live cell, from the store if it is large.
     *
     * @throws DriftException if the stored value is missing or does not match its hash
     */
    public static byte[] loadValue(StoreReader store, byte[] rowKey, Cell cell) {
        return loadValue(store, new LargeCellKeys(rowKey), cell);
    }

    public static byte[] loadValue(StoreReader store, LargeCellKeys keys, Cell cell) {
        if (!cell.isLarge()) {
            return cell.payload();
        }
        byte[] value = findStoredValue(store, keys, cell.columnId());
        if (value == null || !isValueOf(cell, value)) {
            throw createDriftException(keys.encodeFullKey(cell.columnId()));
        }
        return value;
    }

    static DriftException createDriftException(byte[] fullKey) {
        return new DriftException("large cell of column " + ByteReader.getInt(fullKey, fullKey.length - Integer.BYTES)
                + " in table " + RowKeys.getTableId(fullKey) + " at token " + RowKeys.getToken(fullKey)
                + " is missing or damaged");
    }

    public static List<Integer> listColumnIds(List<Cell> cells) {
        List<Integer> columnIds = new ArrayList<>(0);
        for (Cell cell : cells) {
            if (cell.isLarge()) {
                columnIds.add(cell.columnId());
            }
        }
        return columnIds;
    }
}
