package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** A reusable list of keys of {@link Family#ROWS}, in one array. Not thread-safe. */
public final class KeyBatch {
    private static final int INITIAL_KEY_CAPACITY = 16;

    private final ByteWriter keyBytes = new ByteWriter();
    private int[] endOffsets = new int[INITIAL_KEY_CAPACITY];
    private int keyCount;

    public void addKey(byte[] array, int offset, int length) {
        if (keyCount == endOffsets.length) {
            endOffsets = Arrays.copyOf(endOffsets, 2 * keyCount);
        }
        endOffsets[keyCount++] = keyBytes.writeRaw(array, offset, length).getLength();
    }

    /** Makes {@code key} refer to the key at {@code keyIndex} until this batch changes, and returns it. */
    public ByteSlice getKey(int keyIndex, ByteSlice key) {
        int startOffset = Objects.checkIndex(keyIndex, keyCount) == 0 ? 0 : endOffsets[keyIndex - 1];
        return key.setBytes(keyBytes.getArray(), startOffset, endOffsets[keyIndex] - startOffset);
    }

    public int getKeyCount() {
        return keyCount;
    }

    /** Returns the total length of the keys. */
    public int getByteCount() {
        return keyBytes.getLength();
    }

    public void clearKeys() {
        keyBytes.truncate(0);
        keyCount = 0;
    }
}
