package io.rangeview.raft;

/** The appends that a member has not acknowledged, oldest first, in a ring of numbers. */
final class InflightWindow {
    private static final int INITIAL_APPEND_COUNT = 4;

    /** Two cells for each append: its last index, and then its entry count and its bytes. */
    private long[] ring = new long[2 * INITIAL_APPEND_COUNT];

    private int firstCell;
    private int cellCount;
    private int entryCount;
    private long byteCount;

    int getEntryCount() {
        return entryCount;
    }

    long getByteCount() {
        return byteCount;
    }

    void addAppend(long lastIndex, int appendEntryCount, int appendByteCount) {
        if (cellCount == ring.length) {
            long[] largerRing = new long[2 * ring.length];
            System.arraycopy(ring, firstCell, largerRing, 0, ring.length - firstCell);
            System.arraycopy(ring, 0, largerRing, ring.length - firstCell, firstCell);
            ring = largerRing;
            firstCell = 0;
        }
        int cell = (firstCell + cellCount) & (ring.length - 1);
        ring[cell] = lastIndex;
        ring[cell + 1] = (long) appendEntryCount << Integer.SIZE | appendByteCount;
        cellCount += 2;
        entryCount += appendEntryCount;
        byteCount += appendByteCount;
    }

    /** Removes the oldest appends while they end at or before {@code index}. */
    void removeUpTo(long index) {
        while (cellCount > 0 && ring[firstCell] <= index) {
            entryCount -= (int) (ring[firstCell + 1] >>> Integer.SIZE);
            byteCount -= (int) ring[firstCell + 1];
            cellCount -= 2;
            // An empty window starts again in the first cache line.
            firstCell = cellCount == 0 ? 0 : (firstCell + 2) & (ring.length - 1);
        }
    }
}
