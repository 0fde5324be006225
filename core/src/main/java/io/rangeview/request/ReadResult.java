package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReadRequest}.
 *
 * @param rows for each row and selector, a native protocol {@code [bytes]}: an int length, -1 for null, and the value
 * @param remainingKeys the part of the requested keys that is still unread, or null if none is
 * @param warnings text for the client
 * @param hasBaseReferences whether a selected value is in the base table. {@code rows} then holds the stored key and record
 *     of each view row, each with its length, and the coordinator resolves them
 */
public record ReadResult(
        int rowCount, byte[] rows, @Nullable KeyRange remainingKeys, List<String> warnings, boolean hasBaseReferences)
        implements Encodable {
    /** Creates a result that holds all its values. */
    public ReadResult(int rowCount, byte[] rows, @Nullable KeyRange remainingKeys, List<String> warnings) {
        this(rowCount, rows, remainingKeys, warnings, false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(rowCount).writeBytes(rows).writeBoolean(remainingKeys != null);
        if (remainingKeys != null) {
            remainingKeys.writeTo(writer);
        }
        writer.writeList(warnings, (warning, output) -> output.writeString(warning))
                .writeBoolean(hasBaseReferences);
    }

    public static ReadResult readFrom(ByteReader reader) {
        return new ReadResult(
                reader.readVarInt(),
                reader.readBytes(),
                reader.readBoolean() ? KeyRange.readFrom(reader) : null,
                reader.readList(ByteReader::readString),
                reader.readBoolean());
    }
}
