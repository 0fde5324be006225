package io.rangeview.request.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * A read of the changes after {@code cursor}. Each row of its result has a {@link ChangeHeader}; the key columns; the old and the new
 * value of each of {@code valueColumnIds}; and the set of the names of those whose values a truncation has removed, or null.
 *
 * @param rowLimit the most rows to return. A result also ends after the row with which it reaches 1 MiB. With 0, the result is one
 *     {@link ChangeOperation#START} row
 */
public record ChangeRequest(
        int tableId, long schemaVersion, ChangeCursor cursor, List<Integer> valueColumnIds, int rowLimit)
        implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        cursor.writeTo(writer.writeVarLong(tableId).writeVarLong(schemaVersion));
        writer.writeList(valueColumnIds, (columnId, output) -> output.writeVarLong(columnId))
                .writeVarLong(rowLimit);
    }

    public static ChangeRequest readFrom(ByteReader reader) {
        return new ChangeRequest(
                reader.readVarInt(),
                reader.readVarLong(),
                ChangeCursor.readFrom(reader),
                reader.readList(ByteReader::readVarInt),
                reader.readVarInt());
    }
}
