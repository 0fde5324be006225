package io.rangeview.storage.resident;

/**
 * A search waits for one cache miss after the other. So it first loads a word of each cache line that it may need, and those misses
 * overlap. Java has no prefetch instruction, so such methods return the sum of their loads.
 *
 * <p>The <em>candidates</em> of a search are the indexes whose heads equal the key's, as a range in one {@code int}.
 */
final class Prefetch {
    static final int CACHE_LINE_BYTES = 64;

    /** A search among candidates compares whole keys. It loads this many at once, which covers {@link #STEPS_PER_PREFETCH} steps. */
    static final int PIVOT_COUNT = 7;

    static final int STEPS_PER_PREFETCH = 3;

    private Prefetch() {}

    /** Keeps the compiler from removing the loads whose {@code sum} this is. */
    static void keepLoads(long sum) {
        if (sum == Long.MIN_VALUE + 1) {
            Thread.onSpinWait();
        }
    }

    /** Loads the cache lines from {@code address} up to and including {@code address + byteCount}. */
    static long loadLines(long address, int byteCount) {
        long sum = NativeMemory.getByte(address + byteCount);
        for (int position = 0; position < byteCount; position += CACHE_LINE_BYTES) {
            sum += NativeMemory.getByte(address + position);
        }
        return sum;
    }

    static int packCandidates(int startIndex, int endIndex) {
        return startIndex << Character.SIZE | endIndex;
    }

    static int getStartIndex(int candidates) {
        return candidates >>> Character.SIZE;
    }

    static int getEndIndex(int candidates) {
        return (char) candidates;
    }

    /** {@code pivot} counts from 1. */
    static int getPivotIndex(int startIndex, int endIndex, int pivot) {
        return startIndex + (endIndex - startIndex) * pivot / (PIVOT_COUNT + 1);
    }
}
