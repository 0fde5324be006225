package io.rangeview.table.stream;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.edit.RowBuffer;
import io.rangeview.table.image.ImageAppender;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.state.DeferredTruncations.Truncation;
import io.rangeview.table.state.RangeState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the images of one batch of entries to their streams, in the order of their tables' generations. An image that must follow a deferred
 * truncation first goes into the {@link ChangeBacklog}, as an empty {@link CellSection}, the hashes of the large values that it removes, and the image.
 */
public final class StreamAppender {
    /** An entry moves this much of a backlog in addition to what it has added, so a backlog shrinks under any load. */
    private static final int MAX_STEP_IMAGE_COUNT = 512;

    private static final long MAX_STEP_BYTES = 1 << 20;

    private final RangeState state;
    private final RowBuffer buffer;
    private final ImageAppender images;
    private final RecordWriter records;

    /** With {@link #addedBytes}, what the current entry has added to backlogs. */
    private int addedCount;

    private long addedBytes;

    /** Replaces a record of an internal table. Null stands for no record. */
    @FunctionalInterface
    public interface RecordWriter {
        void replaceRecord(byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] record);
    }

    public StreamAppender(RangeState state, RowBuffer buffer, ImageAppender images, RecordWriter records) {
        this.state = state;
        this.buffer = buffer;
        this.images = images;
        this.records = records;
    }

    void appendChange(int streamId, ChangeImage image, List<Long> removedValueHashes) {
        if (state.getDeferredTruncations().findTruncation(streamId, image.tableId()) == null) {
            appendImage(streamId, image, removedValueHashes);
            return;
        }
        ByteWriter writer = new ByteWriter();
        CellSection.EMPTY.writeTo(writer);
        writer.writeList(removedValueHashes, (hash, output) -> output.writeLong(hash));
        image.writeTo(writer);
        byte[] record = writer.finishArray();
        addedBytes += record.length;
        buffer.getBudget().reserveUnchargedBytes(2 * addedBytes);
        records.replaceRecord(
                ChangeBacklog.encodeKey(state.getKeyspace(), image.tableId(), getEntryIndex(), addedCount++),
                null,
                record);
    }

    /** Records that the table at {@code newTableId} has replaced the earlier table of its stream. */
    public void appendTruncation(int streamId, int newTableId) {
        byte[] noRow = CellSection.copySection(null);
        appendImage(
                streamId,
                new ChangeImage(ChangeImage.Kind.TRUNCATE, newTableId, 0, 0, new byte[0], noRow, noRow, List.of()),
                List.of());
    }

    /** Appends the deferred truncations that are due, and a step of the backlog that follows one. Call this at the end of each command. */
    public void finishEntry() {
        Truncation truncation = state.findDueTruncation();
        while (truncation != null) {
            state.replaceTruncation(truncation, continueTruncation(truncation));
            // One entry moves one step.
            truncation = truncation.backlogStart() == null ? state.findDueTruncation() : null;
        }
        addedCount = 0;
        addedBytes = 0;
    }

    /** Returns null once the stream has the truncation and its whole backlog. The images of a stream that has ended are discarded. */
    private @Nullable Truncation continueTruncation(Truncation truncation) {
        int streamId = truncation.streamId();
        boolean hasStream = state.getSchema().findStreamTable(streamId) != null;
        KeyRange keys = ChangeBacklog.getKeys(state.getKeyspace(), truncation.newTableId());
        byte[] startKey = truncation.backlogStart();
        if (startKey == null) {
            if (hasStream) {
                if (truncation.lacksChanges()) {
                    // Earlier cursors expire. A consumer that starts again first gets the truncation, which covers the
                    // missing changes.
                    images.restartLog(ChangeStreams.getChangeLogId(streamId));
                }
                appendTruncation(streamId, truncation.newTableId());
            }
            return buffer.listKeys(keys, 1).isEmpty() ? null : truncation.withBacklogStart(keys.start());
        }

        long byteCount = 0;
        for (byte[] key : buffer.listKeys(keys.withStart(startKey), MAX_STEP_IMAGE_COUNT + addedCount)) {
            if (byteCount >= MAX_STEP_BYTES + addedBytes) {
                break;
            }
            startKey = key;
            byte[] record = requireNonNull(buffer.getRecord(key));
            byteCount += record.length;
            buffer.getBudget().reserveUnchargedBytes(2 * (addedBytes + byteCount));
            if (hasStream) {
                ByteReader reader = new ByteReader(record);
                CellSection.readFrom(reader);
                List<Long> hashes = reader.readList(ByteReader::readLong);
                appendImage(
                        streamId,
                        writer -> writer.writeRaw(record, reader.getPosition(), reader.getRemaining()),
                        hashes);
            }
            records.replaceRecord(key, record, null);
        }
        return buffer.listKeys(keys.withStart(startKey), 1).isEmpty() ? null : truncation.withBacklogStart(startKey);
    }

    private void appendImage(int streamId, Encodable image, List<Long> removedValueHashes) {
        ImagePosition position = images.appendImage(ChangeStreams.getChangeLogId(streamId), image);
        for (long hash : removedValueHashes) {
            images.appendImage(ChangeStreams.getRemovalLogId(streamId), new ValueRemoval(hash, position.ordinal()));
        }
    }

    private long getEntryIndex() {
        return state.getEntryIndex();
    }
}
