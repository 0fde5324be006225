package io.rangeview.table.migration.batchrecord;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchstate.LoggedBatch;
import io.rangeview.table.row.CellSection;
import java.util.List;

/**
 * The logged batches that one range has committed and whose parts are not all confirmed yet.
 *
 * <pre>
 * key      internal table id (4 bytes), first token of the range (8), log index (8), epoch (varint),
 *          session id (8), sequence (varint) and resend hash (8) of the coordinator's write
 * record   an empty {@link CellSection}, the leader's time (8), the {@link LoggedBatch}
 * </pre>
 */
public final class BatchLog {
    private static final int PART_INDEX_BITS = Integer.SIZE - Integer.numberOfLeadingZeros(LoggedBatch.MAX_PARTS - 1);

    private BatchLog() {}

    /**
     * The key of one batch.
     *
     * @param index of the entry that logged it
     * @param epoch of the range at that entry
     * @param writeId of the coordinator's write, without its low-water mark
     */
    public record Key(long index, int epoch, WriteId writeId) implements Encodable {
        public Key {
            writeId = writeId.withoutLowWaterMark();
        }

        /**
         * Returns the id of one part, which is the same whichever leader of {@code range} sends it.
         *
         * @param lowestUnconfirmedIndex the part's range has applied its parts of all batches with a lower index
         */
        public WriteId createPartId(int range, int partIndex, long lowestUnconfirmedIndex) {
            return new WriteId(
                    WriteId.createBatchSessionId(range, epoch),
                    index << PART_INDEX_BITS | partIndex,
                    lowestUnconfirmedIndex << PART_INDEX_BITS);
        }

        public byte[] toRowKey(RangeKeyspace keyspace) {
            ByteWriter writer = InternalTables.startKey(keyspace, InternalTables.BATCH_LOG_ID);
            writeTo(writer);
            return writer.toByteArray();
        }

        public static Key fromRowKey(byte[] rowKey) {
            return readFrom(InternalTables.readKey(rowKey));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(index).writeVarLong(epoch);
            writer.writeLong(writeId.sessionId())
                    .writeVarLong(writeId.sequence())
                    .writeLong(writeId.resendHash());
        }

        public static Key readFrom(ByteReader reader) {
            return new Key(
                    reader.readLong(),
                    reader.readVarInt(),
                    new WriteId(reader.readLong(), reader.readVarLong(), 0, reader.readLong()));
        }
    }

    public static byte[] encodeRecord(long leaderTimeMicros, LoggedBatch batch) {
        ByteWriter writer = new ByteWriter();
        CellSection.EMPTY.writeTo(writer);
        batch.writeTo(writer.writeLong(leaderTimeMicros));
        return writer.toByteArray();
    }

    /** Returns the parts of a record. The time at which the batch was logged starts their TTLs, and is their timestamp if they have none. */
    public static List<PartitionWrite> decodeParts(byte[] record) {
        ByteReader reader = new ByteReader(record);
        CellSection.readFrom(reader);
        WriteTimestamp logTime = new WriteTimestamp(WriteTimestamp.Source.NONE, reader.readLong(), 0);
        return LoggedBatch.readFrom(reader).parts().stream()
                .map(part -> part.toBatchPart(
                                part.timestamp().source() == WriteTimestamp.Source.NONE ? logTime : part.timestamp())
                        .withTtlStart(logTime.micros()))
                .toList();
    }
}
