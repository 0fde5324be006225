package io.rangeview.cli.transfer;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A value with its own write time: that of a column, or one element or field of a multi-cell column.
 *
 * @param path the key of a map entry, or the index of a field as an {@code int}; otherwise null
 * @param expirySeconds since 1970, or {@link TimeColumns#NO_EXPIRY}
 */
record Cell(@Nullable ByteBuffer path, ByteBuffer value, long writeMicros, long expirySeconds) {
    /** Stands for the marker of a row that is known to have none. It has expired. */
    static final Cell ABSENT_MARKER = createMarker(0, 1);

    /** Returns the marker that an {@code INSERT} leaves in a row. */
    static Cell createMarker(long writeMicros, long expirySeconds) {
        return new Cell(null, ByteBuffer.allocate(0), writeMicros, expirySeconds);
    }

    boolean isExpired(long nowSeconds) {
        return expirySeconds != TimeColumns.NO_EXPIRY && expirySeconds <= nowSeconds;
    }

    /** Returns the value of {@code USING TTL} for a cell that has not expired. */
    int getTtl(long nowSeconds) {
        return expirySeconds == TimeColumns.NO_EXPIRY
                ? 0
                : (int) Math.min(expirySeconds - nowSeconds, TimeColumns.MAX_TTL);
    }

    Cell withWriteTime(long micros) {
        return new Cell(path, value, micros, expirySeconds);
    }

    /** Two reads of one cell are equal in this form. An expiry is computed from a TTL, so it varies between reads. */
    Cell withoutExpiry() {
        return new Cell(path, value, writeMicros, TimeColumns.NO_EXPIRY);
    }
}
