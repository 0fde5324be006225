package io.rangeview.bench.shape;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rows of one scan or page with the record. A view's key is one of the compared columns, so a row under an
 * old key is a wrong value. Thread-safe.
 */
final class AnswerChecker {
    private final CellRecord record;
    private final int expectedRowCount;
    private final BitSet seenRows = new BitSet();
    private @Nullable String firstDifference;

    AnswerChecker(CellRecord record, int expectedRowCount) {
        this.record = record;
        this.expectedRowCount = expectedRowCount;
    }

    /** {@code columns} returns the serialized values in the order of {@link ShapeSchema}'s SELECT. */
    synchronized void checkRow(IntFunction<@Nullable ByteBuffer> columns) {
        if (firstDifference == null) {
            firstDifference = compareRow(columns);
        }
    }

    synchronized boolean hasSeenRow(int rowIndex) {
        return seenRows.get(rowIndex);
    }

    /** Describes the first difference after all rows were checked, or returns null if there is none. */
    synchronized @Nullable String findDifference() {
        if (firstDifference == null && seenRows.cardinality() != expectedRowCount) {
            return "expected " + expectedRowCount + " rows, got " + seenRows.cardinality();
        }
        return firstDifference;
    }

    private @Nullable String compareRow(IntFunction<@Nullable ByteBuffer> columns) {
        int columnCount = record.getLayout().getColumnCount();
        List<ByteBuffer> key = new ArrayList<>(2);
        while (key.size() < record.getLayout().key().getColumnNames().size()) {
            ByteBuffer keyValue = columns.apply(columnCount + key.size());
            if (keyValue == null) {
                return "a row has a null key";
            }
            key.add(keyValue);
        }
        Integer rowIndex = record.findRowIndex(key);
        if (rowIndex == null) {
            return "a row has a key that was never written";
        }
        if (seenRows.get(rowIndex)) {
            return "row " + rowIndex + " appears twice";
        }
        seenRows.set(rowIndex);
        for (int column = 0; column < columnCount; column++) {
            if (!record.getValue(rowIndex, column).equals(columns.apply(column))) {
                return "column c" + column + " of row " + rowIndex + " differs from the last write";
            }
        }
        return null;
    }
}
