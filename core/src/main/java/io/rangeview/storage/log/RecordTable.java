package io.rangeview.storage.log;

import java.util.Arrays;

/**
 * The first entry index and the location of each append record of one group. Both ascend. A row is five consecutive integers, so that an append
 * touches one cache line.
 */
final class RecordTable {
    private static final int MIN_CAPACITY = 16;

    // The columns of a row. An index has two, and so has a position: its segment's sequence, then its offset.
    private static final int INDEX_COLUMN = 0;
    private static final int POSITION_COLUMN = 2;
    private static final int LENGTH_COLUMN = 4;
    private static final int COLUMN_COUNT = 5;

    private int[] cells = new int[MIN_CAPACITY * COLUMN_COUNT];
    private int capacity = MIN_CAPACITY;
    private int size;

    void add(long firstIndex, RecordLocation location) {
        if (size == capacity) {
            reallocate(0);
        }
        setLong(size, INDEX_COLUMN, firstIndex);
        setLong(size, POSITION_COLUMN, location.sequence() << Integer.SIZE | location.offset());
        cells[size * COLUMN_COUNT + LENGTH_COLUMN] = location.length();
        size++;
    }

    int getSize() {
        return size;
    }

    long getFirstIndex(int row) {
        return getLong(row, INDEX_COLUMN);
    }

    RecordLocation getLocation(int row) {
        long position = getLong(row, POSITION_COLUMN);
        return new RecordLocation(position >>> Integer.SIZE, (int) position, cells[row * COLUMN_COUNT + LENGTH_COLUMN]);
    }

    /** Returns the number of records whose first entry is below {@code index}. */
    int countBeforeIndex(long index) {
        return countBelow(INDEX_COLUMN, index);
    }

    /** Returns the number of records in segments below {@code sequence}. */
    int countBeforeSegment(long sequence) {
        return countBelow(POSITION_COLUMN, sequence << Integer.SIZE);
    }

    void truncate(int newSize) {
        size = newSize;
    }

    void removeFirst(int rowCount) {
        reallocate(rowCount);
    }

    private int countBelow(int column, long bound) {
        int lowRow = 0;
        int highRow = size;
        while (lowRow < highRow) {
            int middleRow = (lowRow + highRow) >>> 1;
            if (getLong(middleRow, column) < bound) {
                lowRow = middleRow + 1;
            } else {
                highRow = middleRow;
            }
        }
        return lowRow;
    }

    private long getLong(int row, int column) {
        int cellIndex = row * COLUMN_COUNT + column;
        return (long) cells[cellIndex] << Integer.SIZE | Integer.toUnsignedLong(cells[cellIndex + 1]);
    }

    private void setLong(int row, int column, long value) {
        int cellIndex = row * COLUMN_COUNT + column;
        cells[cellIndex] = (int) (value >>> Integer.SIZE);
        cells[cellIndex + 1] = (int) value;
    }

    private void reallocate(int firstRow) {
        size -= firstRow;
        capacity = MIN_CAPACITY + size + size / 2;
        cells = Arrays.copyOfRange(cells, firstRow * COLUMN_COUNT, (firstRow + capacity) * COLUMN_COUNT);
    }
}
