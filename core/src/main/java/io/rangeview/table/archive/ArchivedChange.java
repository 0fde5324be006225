package io.rangeview.table.archive;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.transaction.Position;
import io.rangeview.schema.Schema;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of an image in the archive's log: a tag byte, and the components. Archives store this encoding. */
public sealed interface ArchivedChange extends Encodable {
    int ROW_TAG = 1;
    int PART_TAG = 2;
    int DELETE_STEP_TAG = 3;
    int SCHEMA_TAG = 4;
    int QUEUED_WRITE_TAG = 5;
    int CLEANUP_TAG = 6;
    int PART_WITH_PARTITION_TAG = 7;
    int DISCARDED_PART_TAG = 8;

    /** Returns what the change adds to the sum of the digests of the range's tables. */
    default long digestDelta() {
        return 0;
    }

    /** A new version of a row or partition header, without its unchanged large cells. */
    record RowVersion(long digestDelta, RowMutation mutation) implements ArchivedChange {
        @Override
        public void writeTo(ByteWriter writer) {
            // With an exact capacity, a large record needs no further copy.
            writer.writeByte(ROW_TAG).writeLong(digestDelta).ensureCapacity(mutation.getEncodedLength());
            mutation.writeTo(writer);
        }
    }

    /**
     * Precedes the rows of a part of a transaction.
     *
     * @param transactionMicros equal in all parts, and not below the time of any of their intents
     * @param partitionHash as in {@link #hashPartition}, or {@link #UNKNOWN_PARTITION} before entry format 7
     */
    record TransactionPart(long transactionMicros, long partitionHash) implements ArchivedChange {
        public static final long UNKNOWN_PARTITION = 0;

        public TransactionPart(long transactionMicros) {
            this(transactionMicros, UNKNOWN_PARTITION);
        }

        public static long hashPartition(int tableId, long token) {
            return 31 * token + tableId;
        }

        public TransactionPart withPartition(int tableId, long token) {
            return new TransactionPart(transactionMicros, hashPartition(tableId, token));
        }

        /** The time of an overtaken transaction is backdated, and its rank is not. */
        public static TransactionPart fromPosition(Position position) {
            return new TransactionPart(
                    position.overtakeMicros() == Position.NOT_OVERTAKEN
                            ? position.timeMicros()
                            : Math.min(position.rank(), position.timeMicros() + Position.MAX_BACKDATING_MICROS));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            if (partitionHash == UNKNOWN_PARTITION) {
                writer.writeByte(PART_TAG).writeLong(transactionMicros);
            } else {
                writer.writeByte(PART_WITH_PARTITION_TAG)
                        .writeLong(transactionMicros)
                        .writeLong(partitionHash);
            }
        }
    }

    /** Follows a {@link TransactionPart} that has no rows because the range no longer stores its table. It needs entry format 7. */
    record DiscardedPart() implements ArchivedChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(DISCARDED_PART_TAG);
        }
    }

    /** Precedes the rows of a write that has waited for intents since the leader time {@code arrivalMicros}. */
    record QueuedWrite(long arrivalMicros) implements ArchivedChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(QUEUED_WRITE_TAG).writeLong(arrivalMicros);
        }
    }

    /** Precedes the rows of a step of expiry, of a sweep or of a tombstone purge. They are independent of each other. */
    record Cleanup() implements ArchivedChange {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CLEANUP_TAG);
        }
    }

    /** Follows the rows of each step of a delete that takes several entries. The first has no {@code oldRemainders}, and the last no {@code newRemainders}. */
    record DeleteStep(
            WriteId id, List<PendingDelete.Remainder> oldRemainders, List<PendingDelete.Remainder> newRemainders)
            implements ArchivedChange {
        @Override
        public void writeTo(ByteWriter writer) {
            id.writeTo(writer.writeByte(DELETE_STEP_TAG));
            writer.writeList(oldRemainders, PendingDelete.Remainder::writeTo);
            writer.writeList(newRemainders, PendingDelete.Remainder::writeTo);
        }
    }

    /** A new schema. Its {@code digestDelta} removes the tables that the range no longer stores. */
    record SchemaVersion(long digestDelta, long version, byte[] encodedSchema) implements ArchivedChange {
        public Schema decodeSchema() {
            return RangeSchema.decodeSchema(encodedSchema).getSchema();
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SCHEMA_TAG)
                    .writeLong(digestDelta)
                    .writeVarLong(version)
                    .writeBytes(encodedSchema);
        }
    }

    /** As {@link #readFrom}, but it reads only the digest delta of a row, so {@code payload} must have no further change. */
    static ArchivedChange readWithoutRow(ByteReader payload) {
        if (payload.getArray()[payload.getPosition()] != ROW_TAG) {
            return readFrom(payload);
        }
        payload.skip(1);
        return new RowVersion(payload.readLong(), RowMutation.createDelete(new byte[0], List.of()));
    }

    /** Returns null unless {@code payload}, which may be truncated, starts with a {@link TransactionPart}. It omits the partition. */
    static @Nullable TransactionPart readPart(ByteReader payload) {
        int tag = payload.readByte();
        return tag == PART_TAG || tag == PART_WITH_PARTITION_TAG ? new TransactionPart(payload.readLong()) : null;
    }

    /** Reads only the tag of {@code payload}. */
    static boolean isSchemaVersion(ByteReader payload) {
        return payload.readByte() == SCHEMA_TAG;
    }

    static ArchivedChange readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case ROW_TAG -> new RowVersion(reader.readLong(), RowMutation.readFrom(reader));
            case PART_TAG -> new TransactionPart(reader.readLong());
            case PART_WITH_PARTITION_TAG -> new TransactionPart(reader.readLong(), reader.readLong());
            case QUEUED_WRITE_TAG -> new QueuedWrite(reader.readLong());
            case DISCARDED_PART_TAG -> new DiscardedPart();
            case CLEANUP_TAG -> new Cleanup();
            case DELETE_STEP_TAG ->
                new DeleteStep(
                        WriteId.readFrom(reader),
                        reader.readList(PendingDelete.Remainder::readFrom),
                        reader.readList(PendingDelete.Remainder::readFrom));
            case SCHEMA_TAG -> new SchemaVersion(reader.readLong(), reader.readVarLong(), reader.readBytes());
            default -> throw new DecodingException("an archived change has the unknown tag " + tag);
        };
    }
}
