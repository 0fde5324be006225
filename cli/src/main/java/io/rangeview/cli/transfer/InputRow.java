package io.rangeview.cli.transfer;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One record of an import file: a value, null or nothing for each column of the table, or the reason for rejecting it. */
final class InputRow {
    private final long lineNumber;
    private final @Nullable ByteBuffer[] values;
    private long byteCount;
    private @Nullable String rejection;

    InputRow(long lineNumber, int columnCount) {
        this.lineNumber = lineNumber;
        this.values = new ByteBuffer[columnCount];
        Arrays.fill(values, ProtocolConstants.UNSET_VALUE);
    }

    /** Returns the line on which the record starts, from 1. */
    long getLineNumber() {
        return lineNumber;
    }

    void setValue(int columnIndex, byte @Nullable [] value) {
        values[columnIndex] = value == null ? null : ByteBuffer.wrap(value);
        byteCount += value == null ? 0 : value.length;
    }

    @Nullable
    ByteBuffer getValue(int columnIndex) {
        return values[columnIndex];
    }

    /** Returns whether the record names the column, with a value or null. */
    @SuppressWarnings("ReferenceEquality") // The marker equals every empty buffer.
    boolean isSet(int columnIndex) {
        return values[columnIndex] != ProtocolConstants.UNSET_VALUE;
    }

    boolean hasValue(int columnIndex) {
        return values[columnIndex] != null && isSet(columnIndex);
    }

    long getByteCount() {
        return byteCount;
    }

    /** Keeps the first reason. */
    void reject(String reason) {
        if (rejection == null) {
            rejection = reason;
        }
    }

    @Nullable
    String getRejection() {
        return rejection;
    }
}
