package io.rangeview.table.replica;

import io.rangeview.codec.DecodingException;
import io.rangeview.table.row.DriftException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a worker's read of stored rows: a value, or the drift that the read found, such as a malformed record. */
public record CheckedRead<T>(@Nullable T value, @Nullable String driftCause) {
    public static <T> CheckedRead<T> run(Supplier<T> read) {
        try {
            return new CheckedRead<>(read.get(), null);
        } catch (DriftException | DecodingException drift) {
            return new CheckedRead<>(null, String.valueOf(drift.getMessage()));
        }
    }
}
