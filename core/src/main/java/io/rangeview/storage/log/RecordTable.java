package io.rangeview.storage.log;

import java.util.Arrays;

/** The first entry index and the location of each append record of one group. Both ascend. 20 bytes per record. */
final class RecordTable {
    private static final int MIN_CAPACITY = 16;

    private long[] firstIndexes = new long[MIN_CAPACITY];
    private long[] positions = new long[MIN_CAPACITY];
    private int[] lengths = new int[MIN_CAPACITY];
    private int size;

    void add(long firstIndex, RecordLocation location) {
        if (size == firstIndexes.length) {
            reallocate(0);
        }
        firstIndexes[size] = firstIndex;
        positions[size] = location.sequence() << Integer.SIZE | location.offset();
        lengths[size] = location.length();
        size++;
    }

    int getSize() {
        return size;
    }

    long getFirstIndex(int row) {
        return firstIndexes[row];
    }

    RecordLocation getLocation(int row) {
        return new RecordLocation(positions[row] >>> Integer.SIZE, (int) positions[row], lengths[row]);
    }

    /** Returns the number of records whose first entry is below {@code index}. */
    int countBeforeIndex(long index) {
        return countBelow(firstIndexes, index);
    }

    /** Returns the number of records in segments below {@code sequence}. */
    int countBeforeSegment(long sequence) {
        return countBelow(positions, sequence << Integer.SIZE);
    }

    void truncate(int newSize) {
        size = newSize;
    }

    void removeFirst(int rowCount) {
        reallocate(rowCount);
    }

    private int countBelow(long[] values, long bound) {
        int result = Arrays.binarySearch(values, 0, size, bound);
        return result >= 0 ? result : -result - 1;
    }

    private void reallocate(int firstRow) {
        size -= firstRow;
        int end = firstRow + MIN_CAPACITY + size + size / 2;
        firstIndexes = Arrays.copyOfRange(firstIndexes, firstRow, end);
        positions = Arrays.copyOfRange(positions, firstRow, end);
        lengths = Arrays.copyOfRange(lengths, firstRow, end);
    }
}
