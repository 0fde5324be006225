package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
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
 * @param batchRank null except in a part of a logged batch
 * @param ttlStartSeconds for a part that is being delivered, the cluster time at which its batch was logged; otherwise 0
 */
public record PartitionWrite(
        int tableId,
        long schemaVersion,
        List<byte[]> partitionKey,
        List<RowOperation> operations,
        WriteTimestamp timestamp,
        boolean isRefusable,
        @Nullable Conditions conditions,
        long resendHash,
        @Nullable BatchRank batchRank,
        long ttlStartSeconds)
        implements Encodable {

    /** The largest encoded write. */
    public static final int MAX_BYTES = 16 << 20;

    private static final int CONDITIONS_FLAG = 1;
    private static final int BATCH_RANK_FLAG = 2;
    private static final int TTL_START_FLAG = 4;

    public PartitionWrite(
            int tableId,
            long schemaVersion,
            List<byte[]> partitionKey,
            List<RowOperation> operations,
            WriteTimestamp timestamp,
            boolean isRefusable) {
        this(tableId, schemaVersion, partitionKey, operations, timestamp, isRefusable, null, 0, null, 0);
    }

    /** Returns a conditional write. It stores the leader's time, and its timestamp only orders it within its writer. */
    public PartitionWrite withConditions(Conditions newConditions) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                timestamp,
                isRefusable,
                newConditions,
                resendHash,
                batchRank,
                ttlStartSeconds);
    }

    /** Requires a timestamp with an attempt. */
    public PartitionWrite withConfirmation(Attempt.Confirmation confirmation) {
        Attempt attempt = Objects.requireNonNull(timestamp.attempt()).withConfirmation(confirmation);
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                timestamp.withAttempt(attempt),
                isRefusable,
                conditions,
                resendHash,
                batchRank,
                ttlStartSeconds);
    }

    public PartitionWrite withResendHash(long hash) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                timestamp,
                isRefusable,
                conditions,
                hash,
                batchRank,
                ttlStartSeconds);
    }

    public PartitionWrite withBatchRank(@Nullable BatchRank rank) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                timestamp,
                isRefusable,
                conditions,
                resendHash,
                rank,
                ttlStartSeconds);
    }

    public PartitionWrite withTimestamp(WriteTimestamp newTimestamp) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                newTimestamp,
                isRefusable,
                conditions,
                resendHash,
                batchRank,
                ttlStartSeconds);
    }

    public PartitionWrite withoutOperations() {
        return withOperations(List.of(), 0);
    }

    public PartitionWrite withOperations(List<RowOperation> newOperations) {
        return withOperations(newOperations, ttlStartSeconds);
    }

    public PartitionWrite withTtlStart(long startMicros) {
        return withOperations(operations, TimeUnit.MICROSECONDS.toSeconds(startMicros));
    }

    /** Returns the write whose TTLs count from {@code nowMicros}. */
    public PartitionWrite withRemainingTtls(long nowMicros) {
        long elapsedSeconds = TimeUnit.MICROSECONDS.toSeconds(nowMicros) - ttlStartSeconds;
        return ttlStartSeconds == 0 || elapsedSeconds <= 0
                ? this
                : withOperations(
                        operations.stream()
                                .map(operation -> operation.reduceTtl(elapsedSeconds))
                                .toList(),
                        0);
    }

    /** Returns the write whose values expire {@code addedSeconds} later. */
    public PartitionWrite extendTtls(long addedSeconds) {
        return addedSeconds == 0
                ? this
                : withOperations(
                        operations.stream()
                                .map(operation -> operation.reduceTtl(-addedSeconds))
                                .toList(),
                        ttlStartSeconds);
    }

    private PartitionWrite withOperations(List<RowOperation> newOperations, long newTtlStartSeconds) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                newOperations,
                timestamp,
                isRefusable,
                conditions,
                resendHash,
                batchRank,
                newTtlStartSeconds);
    }

    /** Returns this write as a part of a logged batch. */
    public PartitionWrite toBatchPart(WriteTimestamp newTimestamp) {
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                newTimestamp,
                false,
                null,
                0,
                batchRank,
                ttlStartSeconds);
    }

    public long computeToken() {
        return Tokens.computeToken(Tokens.serializePartitionKey(partitionKey));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(tableId).writeVarLong(schemaVersion);
        RowOperation.writeKey(partitionKey, writer);
        writer.writeVarLong(operations.size());
        for (int index = 0; index < operations.size(); index++) {
            operations.get(index).writeTo(writer);
        }
        timestamp.writeTo(writer);
        writer.writeBoolean(isRefusable)
                .writeByte((conditions == null ? 0 : CONDITIONS_FLAG)
                        | (batchRank == null ? 0 : BATCH_RANK_FLAG)
                        | (ttlStartSeconds == 0 ? 0 : TTL_START_FLAG));
        if (conditions != null) {
            conditions.writeTo(writer);
        }
        if (batchRank != null) {
            batchRank.writeTo(writer);
        }
        if (ttlStartSeconds != 0) {
            writer.writeVarLong(ttlStartSeconds);
        }
    }

    public static PartitionWrite readFrom(ByteReader reader) {
        int tableId = reader.readVarInt();
        long schemaVersion = reader.readVarLong();
        List<byte[]> partitionKey = reader.readByteStrings();
        int operationCount = reader.readCount();
        List<RowOperation> operations = new ArrayList<>(operationCount);
        for (int index = 0; index < operationCount; index++) {
            operations.add(RowOperation.readFrom(reader));
        }
        WriteTimestamp timestamp = WriteTimestamp.readFrom(reader);
        boolean isRefusable = reader.readBoolean();
        int flags = reader.readByte();
        return new PartitionWrite(
                tableId,
                schemaVersion,
                partitionKey,
                operations,
                timestamp,
                isRefusable,
                (flags & CONDITIONS_FLAG) != 0 ? Conditions.readFrom(reader) : null,
                0,
                (flags & BATCH_RANK_FLAG) != 0 ? BatchRank.readFrom(reader) : null,
                (flags & TTL_START_FLAG) != 0 ? reader.readVarLong() : 0);
    }
}
