package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.image.StoredImageRecord;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.RangeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a base range. A transfer has the rows that the receiver lacks, then the image logs and the change log, then the changed rows among
 * those that it has. The last chunk, and no other, has the range's state: a {@code checkpoint} and a {@code encodedSchema}.
 *
 * @param progress what a receiver holds that has installed the chunks up to this one; null in an incremental or damaged transfer
 */
public record SnapshotChunk(
        Mode mode,
        List<RowMutation> rows,
        List<byte[]> changeLogRecords,
        List<StoredImageRecord> imageRecords,
        byte @Nullable [] checkpoint,
        byte @Nullable [] encodedSchema,
        @Nullable SnapshotBase progress)
        implements TransferredChunk {
    private static final Mode[] MODES = Mode.values();
    private static final int RECORD_SLACK_BYTES = 128;

    /** The first byte of a chunk names its format, because receivers stage chunks on disk. */
    private static final int FORMAT_ONE_TAG = 2;

    private static final int FORMAT_TWO_TAG = 3;

    /** Adds the image records. */
    private static final int FORMAT_THREE_TAG = 4;

    /** What the transfer leaves of the receiver's range. It is the same in all its chunks. */
    public enum Mode {
        /** Nothing. The source checks the rows against their digests before it sends the state. */
        FULL,
        /** The rows and the change log of an intact replica. */
        INCREMENTAL,
        /** The rows of interrupted transfers. No source has seen all rows, so the receiver checks them. */
        RESUMED,
        /** Nothing. Some tables have only the readable rows of a damaged replica, so the receiver keeps its restore marker. */
        DAMAGED
    }

    public long countBytes() {
        return rows.stream().mapToLong(RowMutation::getByteCount).sum()
                + changeLogRecords.stream().mapToLong(record -> record.length).sum()
                + imageRecords.stream()
                        .mapToLong(record -> record.value().length)
                        .sum();
    }

    public boolean isLast() {
        return checkpoint != null && encodedSchema != null;
    }

    public boolean isEmpty() {
        return rows.isEmpty() && changeLogRecords.isEmpty() && imageRecords.isEmpty() && checkpoint == null;
    }

    /** Returns the state in the last chunk, or null. */
    public @Nullable RangeState decodeState(RangeKeyspace keyspace) {
        return checkpoint == null || encodedSchema == null
                ? null
                : RangeState.decode(keyspace, checkpoint, encodedSchema);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(FORMAT_THREE_TAG).writeEnum(mode).writeList(rows, RowMutation::writeTo);
        writer.writeList(changeLogRecords, (record, output) -> output.writeBytes(record));
        // Growing the buffer for the fields after a large record would double it.
        writer.ensureCapacity(imageRecords.stream()
                .mapToInt(record -> record.value().length + RECORD_SLACK_BYTES)
                .sum());
        writer.writeList(imageRecords, StoredImageRecord::writeTo);
        writer.writeNullableBytes(checkpoint).writeNullableBytes(encodedSchema);
        SnapshotBase.writeNullable(progress, writer);
    }

    /** Also reads the formats 1 and 2, because a node may have stopped while it installed staged chunks. */
    public static SnapshotChunk readFrom(ByteReader reader) {
        return readAfterTag(reader.readByte(), reader);
    }

    static SnapshotChunk readAfterTag(int tag, ByteReader reader) {
        boolean isFormatOne = tag == FORMAT_ONE_TAG;
        return new SnapshotChunk(
                isFormatOne ? readFormatOneHeader(reader) : reader.readEnum(MODES),
                reader.readList(RowMutation::readFrom),
                reader.readList(ByteReader::readBytes),
                tag <= FORMAT_TWO_TAG ? List.of() : reader.readList(StoredImageRecord::readFrom),
                reader.readNullableBytes(),
                reader.readNullableBytes(),
                isFormatOne ? null : SnapshotBase.readNullable(reader));
    }

    /** Skips the transfer id, the range and the sequence number. */
    private static Mode readFormatOneHeader(ByteReader reader) {
        reader.readLong();
        reader.readVarInt();
        reader.readVarInt();
        return reader.readBoolean() ? Mode.INCREMENTAL : Mode.FULL;
    }
}
