package io.rangeview.storage;

import java.util.Arrays;

/** The arguments of {@link StoreReader#openIterator}. */
public record Scan(byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    public boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    public Scan withBounds(byte[] newStart, byte[] newEnd) {
        return new Scan(newStart, newEnd, isReversed, isBulkScan);
    }

    /** Returns the part of this scan that follows {@code key}. */
    public Scan continueAfter(byte[] key) {
        return isReversed ? withBounds(start, key) : withBounds(getSuccessor(key), end);
    }

    /** Returns the part of this scan that precedes {@code key}. */
    public Scan stopBefore(byte[] key) {
        return isReversed ? withBounds(getSuccessor(key), end) : withBounds(start, key);
    }
}
