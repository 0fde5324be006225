package io.rangeview.storage;

import java.util.Arrays;

/** The arguments of {@link StoreReader#openIterator}. */
record Scan(byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    boolean isEmpty() {
        return Arrays.compareUnsigned(start, end) >= 0;
    }

    Scan withBounds(byte[] newStart, byte[] newEnd) {
        return new Scan(newStart, newEnd, isReversed, isBulkScan);
    }

    /** Returns the part of this scan that follows {@code key}. */
    Scan continueAfter(byte[] key) {
        return isReversed ? withBounds(start, key) : withBounds(getSuccessor(key), end);
    }

    /** Returns the part of this scan that precedes {@code key}. */
    Scan stopBefore(byte[] key) {
        return isReversed ? withBounds(getSuccessor(key), end) : withBounds(start, key);
    }
}
