package io.rangeview.storage.migration;

import io.rangeview.codec.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A record in a blob file of store format 2: {@code [CRC-32C of the rest:4][key length:4][value length:4][key][value]}. */
public final class KeyedRecord {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private KeyedRecord() {}

    /** Returns the value in {@code record}, or null if that is damaged or has another key than {@code key}. */
    public static byte @Nullable [] extractValue(byte[] record, byte[] key) {
        int valueOffset = HEADER_BYTES + key.length;
        if (record.length < valueOffset) {
            return null;
        }
        int checksum = Checksums.computeCrc32c(record, Integer.BYTES, record.length - Integer.BYTES);
        ByteBuffer header = ByteBuffer.wrap(record);
        boolean isIntact = header.getInt() == checksum
                && header.getInt() == key.length
                && header.getInt() == record.length - valueOffset
                && Arrays.equals(record, HEADER_BYTES, valueOffset, key, 0, key.length);
        return isIntact ? Arrays.copyOfRange(record, valueOffset, record.length) : null;
    }
}
