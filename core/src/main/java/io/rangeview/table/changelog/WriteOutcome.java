package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.RequestException;
import org.jspecify.annotations.Nullable;

/**
 * The final result of a write.
 *
 * @param failure null if the write was applied
 */
public record WriteOutcome(WriteId id, @Nullable RequestException failure) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        RequestException.writeNullable(failure, writer);
    }

    public static WriteOutcome readFrom(ByteReader reader) {
        return new WriteOutcome(WriteId.readFrom(reader), RequestException.readNullable(reader));
    }
}
