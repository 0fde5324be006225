package io.rangeview.table;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * Operations on one partition of a base table, applied in order as one log entry.
 *
 * @param schemaVersion version of the schema that the statement was planned with
 * @param partitionKey valid CQL values of the partition key columns
 * @param isRefusable false if the statement takes several writes, so that no timestamp refuses only a part of it
 */
public record PartitionWrite(
        int tableId,
        long schemaVersion,
        List<byte[]> partitionKey,
        List<RowOperation> operations,
        WriteTimestamp timestamp,
        boolean isRefusable)
        implements Encodable {

    /** The largest encoded write. */
    public static final int MAX_BYTES = 16 << 20;

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(tableId).writeVarLong(schemaVersion);
        writer.writeList(partitionKey, (value, output) -> output.writeBytes(value));
        writer.writeList(operations, RowOperation::writeTo);
        timestamp.writeTo(writer);
        writer.writeBoolean(isRefusable);
    }

    public static PartitionWrite readFrom(ByteReader reader) {
        return new PartitionWrite(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readList(ByteReader::readBytes),
                reader.readList(RowOperation::readFrom),
                WriteTimestamp.readFrom(reader),
                reader.readBoolean());
    }
}
