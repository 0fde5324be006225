package io.rangeview.request.stream;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The first values of each row in the result of a {@link ChangeRequest}.
 *
 * @param cursor the point after the row
 * @param timeMicros 0 for null, as is {@code batchId}
 * @param generation rises with each truncation, in all ranges alike. It is the table's id, or just below the id that the next truncation assigns
 */
public record ChangeHeader(
        ChangeOperation operation, ChangeCursor cursor, long timeMicros, long batchId, int generation) {
    /** The names and types of the values. */
    public static final List<Map.Entry<String, ScalarType>> COLUMNS = List.of(
            Map.entry("operation", ScalarType.TEXT),
            Map.entry("cursor", ScalarType.TEXT),
            Map.entry("time", ScalarType.TIMESTAMP),
            Map.entry("batch_id", ScalarType.BIGINT),
            Map.entry("generation", ScalarType.BIGINT),
            Map.entry("first_token", ScalarType.BIGINT),
            Map.entry("last_token", ScalarType.BIGINT));

    private static final int NULL_LENGTH = -1;

    public void writeValues(ByteWriter rows) {
        writeValue(Values.encodeText(operation.getText()), rows);
        writeValue(cursor.encodeText(), rows);
        writeBigint(timeMicros != 0, TimeUnit.MICROSECONDS.toMillis(timeMicros), rows);
        writeBigint(batchId != 0, batchId, rows);
        writeBigint(true, generation, rows);
        writeBigint(operation.coversWholeRange(), cursor.firstToken(), rows);
        writeBigint(operation.coversWholeRange(), cursor.lastToken(), rows);
    }

    /** Appends a value in the encoding of {@link io.rangeview.request.ReadResult#rows}. */
    public static void writeValue(byte @Nullable [] value, ByteWriter rows) {
        if (value == null) {
            rows.writeInt(NULL_LENGTH);
        } else {
            rows.writeInt(value.length).writeRaw(value);
        }
    }

    private static void writeBigint(boolean isPresent, long value, ByteWriter rows) {
        if (isPresent) {
            rows.writeInt(Long.BYTES).writeLong(value);
        } else {
            rows.writeInt(NULL_LENGTH);
        }
    }
}
