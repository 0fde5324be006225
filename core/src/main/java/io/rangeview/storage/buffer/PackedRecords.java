package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import java.util.Arrays;

/**
 * A list of records in one growing array. One thread uses it at a time.
 *
 * <pre>
 * record    record size (4 bytes), key length (4), key, value
 * </pre>
 */
final class PackedRecords {
    private static final int KEY_LENGTH_OFFSET = 4;
    private static final int KEY_OFFSET = 8;
    private static final int INITIAL_RECORD_CAPACITY = 64;

    private byte[] bytes = new byte[0];

    /** The offset of each record, followed by the end of the last one. */
    private int[] offsets = new int[INITIAL_RECORD_CAPACITY];

    private int recordCount;

    int getRecordCount() {
        return recordCount;
    }

    int getByteCount() {
        return offsets[recordCount];
    }

    /** Returns where the record at {@code index} starts in {@link #getArray}, or for the record count where all end. */
    int getOffset(int index) {
        return offsets[index];
    }

    byte[] getArray() {
        return bytes;
    }

    byte[] copyKey(int index) {
        return Arrays.copyOfRange(bytes, offsets[index] + KEY_OFFSET, getValueOffset(index));
    }

    byte[] copyValue(int index) {
        return Arrays.copyOfRange(bytes, getValueOffset(index), offsets[index + 1]);
    }

    /** Returns a reader that is valid until the next change of this list. */
    ByteReader borrowValue(int index) {
        int valueOffset = getValueOffset(index);
        return new ByteReader(bytes, valueOffset, offsets[index + 1] - valueOffset);
    }

    /** Compares the key at {@code index} with {@code key}, in unsigned byte order. */
    int compareKey(int index, byte[] key) {
        return Arrays.compareUnsigned(bytes, offsets[index] + KEY_OFFSET, getValueOffset(index), key, 0, key.length);
    }

    /** Returns the number of keys below {@code key}. The keys must be ascending. */
    int findLowerBound(byte[] key) {
        int low = 0;
        int high = recordCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Appends a record with the remaining bytes of {@code value}, which it does not advance. */
    void appendRecord(byte[] key, ByteReader value) {
        int offset = getByteCount();
        int size = KEY_OFFSET + key.length + value.getRemaining();
        reserveBytes(size);
        Arena.INTS.set(bytes, offset, size);
        Arena.INTS.set(bytes, offset + KEY_LENGTH_OFFSET, key.length);
        System.arraycopy(key, 0, bytes, offset + KEY_OFFSET, key.length);
        int valueOffset = offset + KEY_OFFSET + key.length;
        System.arraycopy(value.getArray(), value.getPosition(), bytes, valueOffset, value.getRemaining());
        indexAppendedBytes(size);
    }

    /** Appends the records of {@code source} in {@code [startIndex, endIndex)}. */
    void appendRecords(PackedRecords source, int startIndex, int endIndex) {
        int byteCount = source.offsets[endIndex] - source.offsets[startIndex];
        reserveBytes(byteCount);
        System.arraycopy(source.bytes, source.offsets[startIndex], bytes, getByteCount(), byteCount);
        indexAppendedBytes(byteCount);
    }

    PackedRecords copyReversed() {
        PackedRecords reversed = new PackedRecords();
        reversed.reserveBytes(getByteCount());
        for (int index = recordCount - 1; index >= 0; index--) {
            reversed.appendRecords(this, index, index + 1);
        }
        return reversed;
    }

    void removeAllRecords() {
        recordCount = 0;
    }

    /** Makes {@link #getArray} long enough for {@code byteCount} bytes after the last record. */
    void reserveBytes(int byteCount) {
        if (getByteCount() + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(getByteCount() + byteCount, 2 * bytes.length));
        }
    }

    /** Adds the whole records in the {@code byteCount} bytes that the caller has copied after the last record. */
    void indexAppendedBytes(int byteCount) {
        int offset = getByteCount();
        int endOffset = offset + byteCount;
        while (offset < endOffset) {
            offset += (int) Arena.INTS.get(bytes, offset);
            recordCount++;
            if (recordCount == offsets.length) {
                offsets = Arrays.copyOf(offsets, 2 * offsets.length);
            }
            offsets[recordCount] = offset;
        }
    }

    private int getValueOffset(int index) {
        return offsets[index] + KEY_OFFSET + (int) Arena.INTS.get(bytes, offsets[index] + KEY_LENGTH_OFFSET);
    }
}
