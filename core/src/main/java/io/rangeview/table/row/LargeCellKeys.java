package io.rangeview.table.row;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import io.rangeview.schema.RowKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one row's cells in the LARGE_CELLS family. Not thread-safe.
 *
 * <pre>
 * full key     row key, column id (4 bytes)
 * hashed key   table id and token of the row key (12 bytes), SHA-256 of the row key (32), inverted column id (4)
 * </pre>
 *
 * Full keys are in the order of the rows, but repeat the row key for each cell. So a row uses them only for as many of the
 * lowest column ids as fit {@link #MAX_FULL_KEY_BYTES_PER_ROW}. Store formats up to 3 have full keys for all cells.
 */
public final class LargeCellKeys {
    private static final long MAX_FULL_KEY_BYTES_PER_ROW = 4 << 20;
    private static final int HASHED_PREFIX_BYTES = RowKeys.TOKEN_PREFIX_BYTES + Sha256.DIGEST_BYTES;

    private final byte[] rowKey;
    private byte @Nullable [] hashedPrefix;

    public LargeCellKeys(byte[] rowKey) {
        this.rowKey = rowKey;
    }

    /** Returns {@code previous} if it has {@code rowKey}, so that the cells of one row need only one hash of a long key. */
    public static LargeCellKeys reuseOrCreate(@Nullable LargeCellKeys previous, byte[] rowKey) {
        return previous != null && Arrays.equals(previous.rowKey, rowKey) ? previous : new LargeCellKeys(rowKey);
    }

    byte[] getRowKey() {
        return rowKey;
    }

    public static boolean needsHashedKey(byte[] rowKey, int columnId) {
        return rowKey.length * (columnId + 1L) > MAX_FULL_KEY_BYTES_PER_ROW && rowKey.length > HASHED_PREFIX_BYTES;
    }

    public static boolean isHashedKey(byte[] cellKey) {
        return cellKey.length == HASHED_PREFIX_BYTES + Integer.BYTES && cellKey[HASHED_PREFIX_BYTES] < 0;
    }

    public static int getKeyLength(byte[] rowKey, int columnId) {
        return (needsHashedKey(rowKey, columnId) ? HASHED_PREFIX_BYTES : rowKey.length) + Integer.BYTES;
    }

    public byte[] encodeKey(int columnId) {
        if (!needsHashedKey(rowKey, columnId)) {
            return encodeFullKey(columnId);
        }
        if (hashedPrefix == null) {
            hashedPrefix = new ByteWriter(HASHED_PREFIX_BYTES)
                    .writeRaw(rowKey, 0, RowKeys.TOKEN_PREFIX_BYTES)
                    .writeRaw(Sha256.computeDigest(rowKey))
                    .finishArray();
        }
        return appendInt(hashedPrefix, ~columnId);
    }

    byte[] encodeFullKey(int columnId) {
        return appendInt(rowKey, columnId);
    }

    private static byte[] appendInt(byte[] prefix, int value) {
        return new ByteWriter(prefix.length + Integer.BYTES)
                .writeRaw(prefix)
                .writeInt(value)
                .finishArray();
    }
}
