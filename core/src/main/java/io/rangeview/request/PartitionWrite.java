package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Tokens;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Operations on one partition of a base table, applied atomically as one log entry. Their order does not matter: among
 * them the higher timestamp wins, and at equal timestamps a deletion beats a value and the greater value wins.
 *
 * @param schemaVersion version of the schema that the statement was planned with
 * @param partitionKey valid CQL values of the partition key columns
 * @param isRefusable false if the statement takes several writes, so that no other writer's timestamp refuses a part
 * @param conditions null for an unconditional write
 * @param resendHash 0, or what identifies the write if a driver sends it again. It is encoded in the write's id, not here
 */
public record PartitionWrite(
        int tableId,
        long schemaVersion,
        List<byte[]> partitionKey,
        List<RowOperation> operations,
        WriteTimestamp timestamp,
        boolean isRefusable,
        @Nullable Conditions conditions,
        long resendHash)
        implements Encodable {

    /** The largest encoded write. */
    public static final int MAX_BYTES = 16 << 20;

    public PartitionWrite(
            int tableId,
            long schemaVersion,
            List<byte[]> partitionKey,
            List<RowOperation> operations,
            WriteTimestamp timestamp,
            boolean isRefusable) {
        this(tableId, schemaVersion, partitionKey, operations, timestamp, isRefusable, null, 0);
    }

    /** Returns a conditional write. It stores the leader's time, and its timestamp only orders it within its writer. */
    public PartitionWrite withConditions(Conditions newConditions) {
        return new PartitionWrite(
                tableId, schemaVersion, partitionKey, operations, timestamp, isRefusable, newConditions, resendHash);
    }

    public PartitionWrite withResendHash(long hash) {
        return new PartitionWrite(
                tableId, schemaVersion, partitionKey, operations, timestamp, isRefusable, conditions, hash);
    }

    /** Returns this write as a part of a logged batch. */
    public PartitionWrite toBatchPart(WriteTimestamp newTimestamp) {
        return new PartitionWrite(tableId, schemaVersion, partitionKey, operations, newTimestamp, false);
    }

    public long computeToken() {
        return Tokens.computeToken(Tokens.serializePartitionKey(partitionKey));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(tableId).writeVarLong(schemaVersion);
        writer.writeList(partitionKey, (value, output) -> output.writeBytes(value));
        writer.writeList(operations, RowOperation::writeTo);
        timestamp.writeTo(writer);
        writer.writeBoolean(isRefusable).writeBoolean(conditions != null);
        if (conditions != null) {
            conditions.writeTo(writer);
        }
    }

    public static PartitionWrite readFrom(ByteReader reader) {
        return new PartitionWrite(
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readList(ByteReader::readBytes),
                reader.readList(RowOperation::readFrom),
                WriteTimestamp.readFrom(reader),
                reader.readBoolean(),
                reader.readBoolean() ? Conditions.readFrom(reader) : null,
                0);
    }
}
