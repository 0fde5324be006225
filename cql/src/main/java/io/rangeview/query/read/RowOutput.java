package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the rows that a {@code SELECT} keeps. */
interface RowOutput {
    /** Takes a row of the statement's {@link RowLayout}. */
    void addRow(List<byte @Nullable []> row);

    default void addWarnings(List<String> warnings) {}

    /** Returns how many more rows the row limit allows. */
    long getRemainingRowCount();

    /** Returns whether the scan must stop before the next row. */
    default boolean isFull() {
        return getRemainingRowCount() <= 0;
    }

    /** Returns whether the scan should stop although there is room, because it has taken too long. */
    default boolean isDue() {
        return false;
    }

    /** Takes every row of {@code result}. */
    default void addResult(ReadResult result, RowLayout layout) {
        ByteReader reader = new ByteReader(result.rows());
        for (int index = 0; index < result.rowCount(); index++) {
            addRow(layout.readRow(reader));
        }
    }
}
