package io.rangeview.storage.resident;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Checksums;
import java.util.zip.CRC32C;

/**
 * A record in a page, or in a reader's copy. It may stay in memory for months, so it has a checksum.
 *
 * <pre>
 * header   CRC-32C of the stored key and the stored value (4 bytes), their lengths (2 each)
 * stored key
 * stored value, which is empty for a deletion and may be compressed
 * </pre>
 *
 * The stored value of an {@linkplain Tags#EXTERNAL external} record is the location of its value in {@link OverflowPages}. If its stored key
 * is empty, the key is there too.
 */
final class RecordFormat {
    static final int HEADER_BYTES = Long.BYTES;
    static final int LOCATION_BYTES = Long.BYTES;
    static final byte[] NO_BYTES = {};

    private static final Hasher64 KEY_HASHER = Hashing.wyhashFinal4();

    private RecordFormat() {}

    static long hashKey(ByteSlice key, int prefixLength) {
        return KEY_HASHER.hashBytesToLong(key.getArray(), key.getOffset(), prefixLength);
    }

    @SuppressWarnings("ReferenceEquality") // Adjacent slices of one array need only one call.
    static int computeChecksum(ByteSlice key, ByteSlice value) {
        if (key.getArray() == value.getArray() && key.getOffset() + key.getLength() == value.getOffset()) {
            return Checksums.computeCrc32c(key.getArray(), key.getOffset(), key.getLength() + value.getLength());
        }
        var checksum = new CRC32C();
        checksum.update(key.getArray(), key.getOffset(), key.getLength());
        checksum.update(value.getArray(), value.getOffset(), value.getLength());
        return (int) checksum.getValue();
    }

    static long createHeader(ByteSlice key, ByteSlice value) {
        return (long) computeChecksum(key, value) << Integer.SIZE
                | (long) key.getLength() << Character.SIZE
                | value.getLength();
    }

    static long readHeader(long recordAddress) {
        return NativeMemory.getBigEndianLong(recordAddress);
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

    /** Returns whether the record at {@code offset} in {@code array} matches its header. */
    static boolean isIntact(byte[] array, int offset) {
        long header = ByteReader.getLong(array, offset);
        int length = getKeyLength(header) + getValueLength(header);
        return length <= array.length - offset - HEADER_BYTES
                && Checksums.computeCrc32c(array, offset + HEADER_BYTES, length) == (int) (header >>> Integer.SIZE);
    }

    /** Makes {@code key} refer to the stored key of the record at {@code offset} in {@code array}, and returns it. */
    static ByteSlice getStoredKey(byte[] array, int offset, ByteSlice key) {
        return key.setBytes(array, offset + HEADER_BYTES, getKeyLength(ByteReader.getLong(array, offset)));
    }

    /** As {@link #getStoredKey}, for the stored value. */
    static ByteSlice getStoredValue(byte[] array, int offset, ByteSlice value) {
        long header = ByteReader.getLong(array, offset);
        return value.setBytes(array, offset + HEADER_BYTES + getKeyLength(header), getValueLength(header));
    }

    static byte[] copyRecord(long recordAddress) {
        byte[] record = new byte[getSize(readHeader(recordAddress))];
        NativeMemory.readBytes(recordAddress, record, 0, record.length);
        return record;
    }

    /** Returns the stored value of an external record. */
    static ByteSlice encodeLocation(long location) {
        return new ByteSlice(new ByteWriter(LOCATION_BYTES).writeLong(location).finishArray());
    }

    static long decodeLocation(ByteSlice storedValue) {
        return ByteReader.getLong(storedValue.getArray(), storedValue.getOffset());
    }

    /** Returns the location in the external record at {@code recordAddress}. */
    static long getLocation(long recordAddress) {
        return NativeMemory.getBigEndianLong(recordAddress + HEADER_BYTES + getKeyLength(readHeader(recordAddress)));
    }

    /** Compares the key of the record at {@code recordAddress}, which may be arbitrary, with {@code key}. Their first {@code sharedLength} bytes are equal. */
    static int compareKey(long recordAddress, ByteSlice key, int sharedLength, OverflowPages overflow) {
        int storedLength = getKeyLength(readHeader(recordAddress));
        int length = Math.min(storedLength, key.getLength());
        if (length < Long.BYTES) {
            return compareShortKey(recordAddress, storedLength, key, overflow);
        }
        byte[] array = key.getArray();
        int offset = key.getOffset();
        int lastPosition = length - Long.BYTES;
        for (int position = Math.min(sharedLength, lastPosition); ; ) {
            long storedWord = NativeMemory.getBigEndianLong(recordAddress + HEADER_BYTES + position);
            long word = ByteReader.getLong(array, offset + position);
            if (storedWord != word) {
                return Long.compareUnsigned(storedWord, word);
            }
            if (position == lastPosition) {
                return storedLength - key.getLength();
            }
            position = Math.min(position + Long.BYTES, lastPosition);
        }
    }

    private static int compareShortKey(long recordAddress, int storedLength, ByteSlice key, OverflowPages overflow) {
        if (storedLength == 0) {
            return overflow.compareKey(NativeMemory.getBigEndianLong(recordAddress + HEADER_BYTES), key);
        }
        for (int position = 0; position < Math.min(storedLength, key.getLength()); position++) {
            int order = Byte.compareUnsigned(
                    NativeMemory.getByte(recordAddress + HEADER_BYTES + position),
                    key.getArray()[key.getOffset() + position]);
            if (order != 0) {
                return order;
            }
        }
        return storedLength - key.getLength();
    }
}
