package io.rangeview.table.command;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.BatchRank;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteKind;
import io.rangeview.request.transaction.Position;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.migration.batchstate.LoggedBatch;
import io.rangeview.table.transaction.PartitionToken;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a command entry in a range's Raft log: a byte with the {@link EntryFormat} and the tag, the leader's
 * cluster time (8 bytes), and the fields. Apply never reads another clock.
 */
public sealed interface Command {
    int WRITE_TAG = 1;
    int SET_SCHEMA_TAG = 2;
    int CONTINUE_DELETE_TAG = 3;
    int PURGE_TAG = 4;
    int EXPIRE_TAG = 5;
    int CONTINUE_SWEEP_TAG = 6;
    int FINISH_BATCH_TAG = 7;
    int RUN_INTENT_TAG = 8;
    int RESTART_SWEEP_TAG = 9;
    int RESTRICTED_WRITE_TAG = 16;
    int UNCERTAIN_WRITE_TAG = 31;
    int MAX_HEADER_BYTES = 48;
    int MAX_PURGED_KEYS = 256;

    long leaderTimeMicros();

    /**
     * A write to one partition.
     *
     * @param refusedViewRanges the lagging view ranges that it must not change. Only apply can tell whether it would
     * @param uncertaintySeconds how far the true time may be after {@code leaderTimeMicros}. The TTLs of {@code write} include it
     * @param position null unless the write is a part of a transaction. It is not encoded, because such a write comes from an intent
     */
    record Write(
            long leaderTimeMicros,
            WriteId id,
            WriteKind kind,
            PartitionWrite write,
            @Nullable BitSet refusedViewRanges,
            long uncertaintySeconds,
            @Nullable Position position)
            implements Command {}

    /** One step of a transaction. It is encoded as a {@link Write}, whose other fields it shares. */
    record Transaction(
            long leaderTimeMicros,
            WriteId id,
            TransactionRequest request,
            @Nullable BitSet refusedViewRanges,
            long uncertaintySeconds)
            implements Command {}

    /** Runs the next intent of {@code partition}, if one can run. */
    record RunIntent(long leaderTimeMicros, PartitionToken partition, long uncertaintySeconds) implements Command {}

    /** Commits a logged batch. It is encoded as a {@link Write} of kind {@link WriteKind#BATCH_LOG}. */
    record LogBatch(long leaderTimeMicros, WriteId id, LoggedBatch batch) implements Command {}

    /** It is encoded as a {@link Write} of kind {@link WriteKind#BATCH_ABORT}. */
    record AbortBatch(long leaderTimeMicros, WriteId id, long batchId) implements Command {}

    /** Stores rows of a backup. It is encoded as a {@link Write} of kind {@link WriteKind#RESTORE}. */
    record Restore(long leaderTimeMicros, WriteId id, RestoredRows rows) implements Command {}

    /** It is encoded as a {@link Write} of kind {@link WriteKind#STANDBY_IMAGES}. */
    record ApplyImages(long leaderTimeMicros, WriteId id, StandbyImages images) implements Command {}

    /** It is encoded as a {@link Write} of kind {@link WriteKind#SEAL}. */
    record SealTables(long leaderTimeMicros, WriteId id, TableSeal seal) implements Command {}

    /** States that every part of the batch that was logged at {@code batchIndex} is applied. */
    record FinishBatch(long leaderTimeMicros, long batchIndex) implements Command {}

    /** Makes {@code schema} the range's schema from this index on, unless it already has a later one. */
    record SetSchema(long leaderTimeMicros, RangeSchema schema) implements Command {}

    /** The next step of the oldest unfinished range delete outside {@code suspendedTableIds}. */
    record ContinueDelete(long leaderTimeMicros, List<Integer> suspendedTableIds) implements Command {}

    /** The next step of removing dropped columns and expired tombstones from a table's rows, or of adding them to an aggregate view. */
    record ContinueSweep(long leaderTimeMicros) implements Command {}

    /** Makes a new sweep replace the partial rows of an aggregate view, which a scrub has found to be wrong. */
    record RestartSweep(long leaderTimeMicros, int viewId) implements Command {}

    /** Removes expired values from the first rows of the expiry index. */
    record ExpireRows(long leaderTimeMicros) implements Command {}

    /**
     * Removes the expired tombstones of the records at {@code keys}. With {@link #MAX_PURGED_KEYS} of them there are
     * probably more, so it also starts a sweep of the rest of the last key's table.
     */
    record PurgeTombstones(long leaderTimeMicros, List<byte[]> keys) implements Command {}

    /** Encodes a {@link Write} or {@link LogBatch}. */
    static byte[] encodeWrite(long leaderTimeMicros, WriteId id, EncodedWrite write) {
        return encodeWrite(leaderTimeMicros, id, write, null);
    }

    static byte[] encodeWrite(
            long leaderTimeMicros, WriteId id, EncodedWrite write, @Nullable BitSet refusedViewRanges) {
        return encodeWrite(leaderTimeMicros, id, write, refusedViewRanges, 0);
    }

    /** With {@code refusedViewRanges} or {@code uncertaintySeconds}, the command has a tag of its own, and those precede the other fields. */
    static byte[] encodeWrite(
            long leaderTimeMicros,
            WriteId id,
            EncodedWrite write,
            @Nullable BitSet refusedViewRanges,
            long uncertaintySeconds) {
        ByteWriter writer = new ByteWriter(MAX_HEADER_BYTES);
        int tag = uncertaintySeconds != 0
                ? UNCERTAIN_WRITE_TAG
                : refusedViewRanges != null ? RESTRICTED_WRITE_TAG : WRITE_TAG;
        writer.writeByte(EntryFormat.CURRENT.encodeTag(tag)).writeLong(leaderTimeMicros);
        if (uncertaintySeconds != 0) {
            writer.writeVarLong(uncertaintySeconds).writeBoolean(refusedViewRanges != null);
        }
        if (refusedViewRanges != null) {
            writer.writeBytes(refusedViewRanges.toByteArray());
        }
        id.writeTo(writer);
        writer.writeEnum(write.kind());
        return new ByteWriter(writer.getLength() + write.payload().length)
                .writeRaw(writer.getArray(), 0, writer.getLength())
                .writeRaw(write.payload())
                .finishArray();
    }

    static byte[] encodeFinishBatch(long leaderTimeMicros, long batchIndex) {
        return startCommand(FINISH_BATCH_TAG, leaderTimeMicros)
                .writeVarLong(batchIndex)
                .toByteArray();
    }

    static byte[] encodeRunIntent(long leaderTimeMicros, PartitionToken partition, long uncertaintySeconds) {
        ByteWriter writer = startCommand(RUN_INTENT_TAG, leaderTimeMicros);
        partition.writeTo(writer);
        return writer.writeVarLong(uncertaintySeconds).toByteArray();
    }

    static byte[] encodeSetSchema(long leaderTimeMicros, RangeSchema schema) {
        return startCommand(SET_SCHEMA_TAG, leaderTimeMicros)
                .writeBytes(schema.getEncodedSchema())
                .toByteArray();
    }

    static byte[] encodeContinueDelete(long leaderTimeMicros) {
        return encodeContinueDelete(leaderTimeMicros, List.of());
    }

    /** An empty list is not encoded. */
    static byte[] encodeContinueDelete(long leaderTimeMicros, List<Integer> suspendedTableIds) {
        ByteWriter writer = startCommand(CONTINUE_DELETE_TAG, leaderTimeMicros);
        if (!suspendedTableIds.isEmpty()) {
            writer.writeList(suspendedTableIds, (tableId, output) -> output.writeVarLong(tableId));
        }
        return writer.toByteArray();
    }

    static byte[] encodeContinueSweep(long leaderTimeMicros) {
        return startCommand(CONTINUE_SWEEP_TAG, leaderTimeMicros).toByteArray();
    }

    static byte[] encodeRestartSweep(long leaderTimeMicros, int viewId) {
        return startCommand(RESTART_SWEEP_TAG, leaderTimeMicros)
                .writeVarLong(viewId)
                .toByteArray();
    }

    static byte[] encodeExpireRows(long leaderTimeMicros) {
        return startCommand(EXPIRE_TAG, leaderTimeMicros).toByteArray();
    }

    static byte[] encodePurgeTombstones(long leaderTimeMicros, List<byte[]> keys) {
        return startCommand(PURGE_TAG, leaderTimeMicros)
                .writeList(keys, (key, output) -> output.writeBytes(key))
                .toByteArray();
    }

    static Command decode(byte[] payload, SchemaCache schemaCache) {
        Command write = findWrite(payload);
        if (write != null) {
            return write;
        }
        ByteReader reader = new ByteReader(payload);
        int tag = EntryFormat.decodeTag(reader.readByte());
        long leaderTimeMicros = reader.readLong();
        return switch (tag) {
            case FINISH_BATCH_TAG -> new FinishBatch(leaderTimeMicros, reader.readVarLong());
            case RUN_INTENT_TAG ->
                new RunIntent(leaderTimeMicros, PartitionToken.readFrom(reader), reader.readVarLong());
            case SET_SCHEMA_TAG -> new SetSchema(leaderTimeMicros, schemaCache.decodeSchema(reader.readBytes()));
            case CONTINUE_DELETE_TAG ->
                new ContinueDelete(
                        leaderTimeMicros, reader.hasRemaining() ? reader.readList(ByteReader::readVarInt) : List.of());
            case CONTINUE_SWEEP_TAG -> new ContinueSweep(leaderTimeMicros);
            case RESTART_SWEEP_TAG -> new RestartSweep(leaderTimeMicros, reader.readVarInt());
            case EXPIRE_TAG -> new ExpireRows(leaderTimeMicros);
            case PURGE_TAG -> new PurgeTombstones(leaderTimeMicros, reader.readList(ByteReader::readBytes));
            default -> throw new DecodingException("unknown command tag " + tag);
        };
    }

    /** Decodes {@code payload} if {@link #encodeWrite} made it, and otherwise returns null. */
    static @Nullable Command findWrite(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        int tag = EntryFormat.decodeTag(reader.readByte());
        long leaderTimeMicros = reader.readLong();
        return switch (tag) {
            case WRITE_TAG -> decodeWrite(leaderTimeMicros, null, 0, reader);
            case RESTRICTED_WRITE_TAG -> decodeWrite(leaderTimeMicros, BitSet.valueOf(reader.readBytes()), 0, reader);
            case UNCERTAIN_WRITE_TAG -> {
                long uncertaintySeconds = reader.readVarLong();
                BitSet refusedViewRanges = reader.readBoolean() ? BitSet.valueOf(reader.readBytes()) : null;
                yield decodeWrite(leaderTimeMicros, refusedViewRanges, uncertaintySeconds, reader);
            }
            default -> null;
        };
    }

    private static Command decodeWrite(
            long leaderTimeMicros, @Nullable BitSet refusedViewRanges, long uncertaintySeconds, ByteReader reader) {
        WriteId id = WriteId.readFrom(reader);
        WriteKind kind = WriteKind.readFrom(reader);
        return switch (kind) {
            case RESTORE -> new Restore(leaderTimeMicros, id, RestoredRows.readFrom(reader));
            case SEAL -> new SealTables(leaderTimeMicros, id, TableSeal.readFrom(reader));
            case STANDBY_IMAGES -> new ApplyImages(leaderTimeMicros, id, StandbyImages.readFrom(reader));
            case PREPARE, TRANSACTION_STEP ->
                new Transaction(
                        leaderTimeMicros,
                        id,
                        TransactionRequest.readFrom(kind, reader),
                        refusedViewRanges,
                        uncertaintySeconds);
            case BATCH_LOG -> new LogBatch(leaderTimeMicros, id, LoggedBatch.readFrom(reader));
            case BATCH_ABORT ->
                new AbortBatch(leaderTimeMicros, id, BatchRank.readFrom(reader).batchId());
            default ->
                new Write(
                        leaderTimeMicros,
                        id,
                        kind,
                        PartitionWrite.readFrom(reader).extendTtls(uncertaintySeconds),
                        refusedViewRanges,
                        uncertaintySeconds,
                        null);
        };
    }

    private static ByteWriter startCommand(int tag, long leaderTimeMicros) {
        return new ByteWriter().writeByte(EntryFormat.CURRENT.encodeTag(tag)).writeLong(leaderTimeMicros);
    }
}
