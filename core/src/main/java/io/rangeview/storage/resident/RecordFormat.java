package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.Checksums;
import java.util.zip.CRC32C;

/**
 * A record in a page, or in a reader's copy. It may stay in memory for months, so it has a checksum.
 *
 * <pre>
 * header   CRC-32C of the key and the stored value (4 bytes), key length (2), stored value length (2)
 * key
 * stored value, which is empty for a deletion and may be compressed
 * </pre>
 */
final class RecordFormat {
    static final int HEADER_BYTES = Long.BYTES;

    private RecordFormat() {}

    static long createHeader(ByteSlice key, ByteSlice value) {
        var checksum = new CRC32C();
        checksum.update(key.getArray(), key.getOffset(), key.getLength());
        checksum.update(value.getArray(), value.getOffset(), value.getLength());
        return checksum.getValue() << Integer.SIZE | (long) key.getLength() << Character.SIZE | value.getLength();
    }

    static int getKeyLength(long header) {
        return (char) (header >>> Character.SIZE);
    }

    static int getValueLength(long header) {
        return (char) header;
    }

    static int getSize(long header) {
        return HEADER_BYTES + getKeyLength(header) + getValueLength(header);
    }

    /** Returns whether the key and the stored value at {@code keyOffset} in {@code array} match {@code header}. */
    static boolean isIntact(long header, byte[] array, int keyOffset) {
        int length = getKeyLength(header) + getValueLength(header);
        return length <= array.length - keyOffset
                && Checksums.computeCrc32c(array, keyOffset, length) == (int) (header >>> Integer.SIZE);
    }
}
