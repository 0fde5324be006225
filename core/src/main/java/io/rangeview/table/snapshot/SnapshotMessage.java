package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The SNAPSHOT channel, on which a replica pulls a whole base range from another. The source sends numbered chunks, a
 * few ahead of the acknowledgements: rows, then the change log, then the range's state. It checks the rows against
 * their digests before it sends the state. A receiver that is only behind gets the change log records that it lacks and the rows that they name, and nothing else. After a gap or a timeout, the receiver starts a new transfer.
 */
public sealed interface SnapshotMessage extends Encodable {
    int REQUEST_TAG = 0;
    int ACKNOWLEDGEMENT_TAG = 1;
    int CHUNK_TAG = 2;
    int REFUSAL_TAG = 3;

    long transferId();

    /** The applied index and delta chain of a receiver whose rows are intact. */
    record Base(long index, long chain) {}

    /**
     * Starts a transfer.
     *
     * @param isCheckedFirst the source checks all its rows, sending empty chunks meanwhile, before it sends any, so that
     *     a drifted receiver never gives up its rows for those of another drifted replica
     * @param base what the receiver holds, or null if it needs all rows
     */
    record Request(
            long transferId,
            int range,
            int epoch,
            long minIndex,
            boolean isCheckedFirst,
            @Nullable Base base) implements SnapshotMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REQUEST_TAG)
                    .writeLong(transferId)
                    .writeVarLong(range)
                    .writeVarLong(epoch);
            writer.writeVarLong(minIndex).writeBoolean(isCheckedFirst).writeBoolean(base != null);
            if (base != null) {
                writer.writeVarLong(base.index()).writeLong(base.chain());
            }
        }
    }

    /** The receiver has stored the first {@code chunkCount} chunks. It repeats this while it is slow to take more. */
    record Acknowledgement(long transferId, int chunkCount) implements SnapshotMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACKNOWLEDGEMENT_TAG).writeLong(transferId).writeVarLong(chunkCount);
        }
    }

    /** Part of the range. The last chunk, and no other, has a {@code checkpoint} and a {@code schemaJson}. */
    record Chunk(
            long transferId,
            int range,
            int sequence,
            boolean isIncremental,
            List<RowMutation> rows,
            List<byte[]> changeLogRecords,
            byte @Nullable [] checkpoint,
            byte @Nullable [] schemaJson)
            implements SnapshotMessage {

        public long countBytes() {
            return rows.stream().mapToLong(RowMutation::getByteCount).sum()
                    + changeLogRecords.stream()
                            .mapToLong(record -> record.length)
                            .sum();
        }

        public boolean isLast() {
            return checkpoint != null && schemaJson != null;
        }

        /** Returns the state in the last chunk, or null. */
        @Nullable
        public RangeState decodeState(RangeKeyspace keyspace) {
            return checkpoint == null || schemaJson == null
                    ? null
                    : RangeState.decode(keyspace, checkpoint, schemaJson);
        }

        public boolean isEmpty() {
            return rows.isEmpty() && changeLogRecords.isEmpty() && checkpoint == null;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CHUNK_TAG)
                    .writeLong(transferId)
                    .writeVarLong(range)
                    .writeVarLong(sequence)
                    .writeBoolean(isIncremental);
            writer.writeList(rows, RowMutation::writeTo)
                    .writeList(changeLogRecords, (record, output) -> output.writeBytes(record));
            writer.writeNullableBytes(checkpoint).writeNullableBytes(schemaJson);
        }
    }

    /** The source cannot serve the transfer. */
    record Refusal(long transferId, int range) implements SnapshotMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REFUSAL_TAG).writeLong(transferId).writeVarLong(range);
        }
    }

    static SnapshotMessage readFrom(ByteReader reader) {
        int tag = reader.readByte();
        long transferId = reader.readLong();
        return switch (tag) {
            case REQUEST_TAG ->
                new Request(
                        transferId,
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readBoolean() ? new Base(reader.readVarLong(), reader.readLong()) : null);
            case ACKNOWLEDGEMENT_TAG -> new Acknowledgement(transferId, reader.readVarInt());
            case CHUNK_TAG ->
                new Chunk(
                        transferId,
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readBoolean(),
                        reader.readList(RowMutation::readFrom),
                        reader.readList(ByteReader::readBytes),
                        reader.readNullableBytes(),
                        reader.readNullableBytes());
            case REFUSAL_TAG -> new Refusal(transferId, reader.readVarInt());
            default -> throw new DecodingException("unknown snapshot message tag " + tag);
        };
    }
}
