package io.rangeview.repair.digest;

import java.util.Arrays;

/** The latest changes of one base range's segment digests, in a ring buffer that grows up to a fixed capacity. */
final class DeltaHistory {
    /** The log index, the view id and view range, and the delta. */
    private static final int LONGS_PER_DELTA = 3;

    private static final int INITIAL_CAPACITY = 16;

    private final int capacity;
    private long[] ring = new long[0];
    private long addedCount;
    private long startIndex;

    /** Creates an empty history of the entries after {@code startIndex}. */
    DeltaHistory(long startIndex, int capacity) {
        this.startIndex = startIndex;
        this.capacity = capacity;
    }

    /** Returns the index after which the history is complete. */
    long getStartIndex() {
        return startIndex;
    }

    /** Adds a change whose {@code index} is not below that of any earlier one. */
    void addDelta(long index, int viewId, int viewRange, long delta) {
        int offset = getOffset(addedCount);
        if (addedCount >= capacity) {
            startIndex = ring[offset];
        } else if (offset == ring.length) {
            ring = Arrays.copyOf(ring, LONGS_PER_DELTA * Math.min(capacity, INITIAL_CAPACITY + 2 * (int) addedCount));
        }
        ring[offset] = index;
        ring[offset + 1] = (long) viewId << Integer.SIZE | viewRange;
        ring[offset + 2] = delta;
        addedCount++;
    }

    /** Visits the changes after {@code afterIndex}, the latest first. */
    void visitDeltas(long afterIndex, DeltaVisitor visitor) {
        if (afterIndex < startIndex) {
            throw new IllegalArgumentException("afterIndex must be at least " + startIndex + ", got " + afterIndex);
        }
        for (long number = addedCount - 1; number >= Math.max(0, addedCount - capacity); number--) {
            int offset = getOffset(number);
            if (ring[offset] <= afterIndex) {
                return;
            }
            long segment = ring[offset + 1];
            visitor.visitDelta(ring[offset], (int) (segment >> Integer.SIZE), (int) segment, ring[offset + 2]);
        }
    }

    private int getOffset(long deltaNumber) {
        return LONGS_PER_DELTA * (int) (deltaNumber % capacity);
    }
}
