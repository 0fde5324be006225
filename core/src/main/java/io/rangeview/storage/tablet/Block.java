package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import java.util.Arrays;

/**
 * A reusable decoder of one block of an extent. A block fills whole pages:
 *
 * <pre>
 * checksum (4 bytes), record count (2), records, padding, the offset of each record (2), the first one last
 * record: key length (varint), value length plus 1 or else 0 for a deletion (varint), key, value
 * </pre>
 *
 * The varints have seven bits in each byte, the lowest first.
 */
final class Block {
    static final int COUNT_OFFSET = ExtentLocation.CHECKSUM_BYTES;
    static final int HEADER_BYTES = COUNT_OFFSET + Short.BYTES;

    /** A block with several records may grow to this multiple of its usual size, if that saves padding. */
    static final int MAX_GROWTH_FACTOR = 4;

    /** Keeps the offsets below 64 KiB. */
    static final int MAX_USUAL_BYTES = 16 << 10;

    private byte[] bytes = {};
    private int start;
    private int end;
    private int position;
    private int keyLength;
    private int valueTag;

    void setBytes(byte[] array, int offset, int length) {
        bytes = array;
        start = offset;
        end = offset + length;
    }

    int getRecordCount() {
        return readShort(start + COUNT_OFFSET);
    }

    /** Returns the index of the first record whose key is at least {@code key}, or else the record count. */
    int findRecord(byte[] key) {
        int low = 0;
        int high = getRecordCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            moveToRecord(middle);
            if (compareKey(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Moves to the record with {@code key}, and returns whether there is one. */
    boolean tryMoveToKey(byte[] key) {
        int index = findRecord(key);
        if (index == getRecordCount()) {
            return false;
        }
        moveToRecord(index);
        return compareKey(key) == 0;
    }

    void moveToRecord(int index) {
        position = start + readShort(end - Short.BYTES * (index + 1));
        keyLength = readVarint();
        valueTag = readVarint();
    }

    ByteSlice getKey(ByteSlice key) {
        return key.setBytes(bytes, position, keyLength);
    }

    boolean isDeletion() {
        return valueTag == 0;
    }

    ByteSlice getValue(ByteSlice value) {
        return value.setBytes(bytes, position + keyLength, valueTag - 1);
    }

    private int compareKey(byte[] key) {
        return Arrays.compareUnsigned(bytes, position, position + keyLength, key, 0, key.length);
    }

    private int readShort(int offset) {
        return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
    }

    private int readVarint() {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
