package io.rangeview.table.image;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** Appends the images of one batch of entries to the logs of a range. It blocks on the disk. */
public final class ImageAppender {

    private static final int INITIAL_RECORD_BYTES = 1024;

    private final StoreReader store;
    private final RangeKeyspace keyspace;
    private final Int2ObjectHashMap<ImageLog.Boundary> endsByLogId;
    private final WriteSet writes;
    private final List<OpenRecord> openRecords = new ArrayList<>(0);
    private long entryIndex;
    private long timeMicros;

    private static final class OpenRecord {
        private final int logId;
        private final ImageLog.Boundary start;
        private final ByteWriter writer = new ByteWriter(INITIAL_RECORD_BYTES);
        private ImagePosition lastPosition;
        private long maxTimeMicros;

        OpenRecord(int logId, ImageLog.Boundary start) {
            this.logId = logId;
            this.start = start;
            this.lastPosition = start.position();
            createHeader().writeTo(writer);
        }

        RecordHeader createHeader() {
            return new RecordHeader(start.position(), start.byteOffset(), maxTimeMicros);
        }
    }

    /** @param endsByLogId a cache of {@link ImageLog#findEnd}, which the range's consecutive batches share */
    public ImageAppender(
            StoreReader store,
            RangeKeyspace keyspace,
            Int2ObjectHashMap<ImageLog.Boundary> endsByLogId,
            WriteSet writes) {
        this.store = store;
        this.keyspace = keyspace;
        this.endsByLogId = endsByLogId;
        this.writes = writes;
    }

    public void startEntry(long index, long leaderTimeMicros) {
        entryIndex = index;
        timeMicros = leaderTimeMicros;
    }

    /** Deletes the logs that are only among {@code oldLogIds}, and starts those that are only among {@code newLogIds} before the current entry. */
    public void replaceLogs(List<Integer> oldLogIds, List<Integer> newLogIds) {
        finishRecords();
        for (int logId : oldLogIds) {
            if (!newLogIds.contains(logId)) {
                new ImageLog(store, keyspace, logId).deleteLog(writes);
                endsByLogId.remove(logId);
            }
        }
        for (int logId : newLogIds) {
            if (!oldLogIds.contains(logId)) {
                new ImageLog(store, keyspace, logId).startAfterEntry(entryIndex - 1, writes);
                endsByLogId.put(logId, getEntryStart());
            }
        }
    }

    /** Deletes the images of a log, and starts it again within the current entry, so that a reader of any earlier position finds a gap. An image must follow. */
    public void restartLog(int logId) {
        finishRecords();
        ImageLog.Boundary end = findEnd(logId);
        var start =
                new ImageLog.Boundary(new ImagePosition(entryIndex, getNextOrdinal(end.position())), end.byteOffset());
        new ImageLog(store, keyspace, logId).deleteLog(writes);
        endsByLogId.put(logId, start);
    }

    /** Encodes {@code payload} at once, and returns the position of its image. */
    public ImagePosition appendImage(int logId, Encodable payload) {
        OpenRecord record = getOpenRecord(logId);
        record.lastPosition = new ImagePosition(entryIndex, getNextOrdinal(record.lastPosition));
        record.maxTimeMicros = Math.max(record.maxTimeMicros, timeMicros);
        Image.writeImage(record.lastPosition, timeMicros, payload, record.writer);
        if (record.writer.getLength() >= ImageLog.RECORD_BYTES) {
            openRecords.remove(record);
            writeRecord(record);
        }
        return record.lastPosition;
    }

    /** Call this after the last entry of the batch. */
    public void finishRecords() {
        while (!openRecords.isEmpty()) {
            writeRecord(openRecords.removeLast());
        }
    }

    private OpenRecord getOpenRecord(int logId) {
        for (int index = 0; index < openRecords.size(); index++) {
            if (openRecords.get(index).logId == logId) {
                return openRecords.get(index);
            }
        }
        openRecords.add(new OpenRecord(logId, findEnd(logId)));
        return openRecords.getLast();
    }

    private ImageLog.Boundary findEnd(int logId) {
        ImageLog.Boundary end = endsByLogId.get(logId);
        if (end == null) {
            end = new ImageLog(store, keyspace, logId).findEnd();
        }
        // A lost log starts again, so readers of earlier positions find a gap.
        return end == null ? getEntryStart() : end;
    }

    private int getNextOrdinal(ImagePosition previous) {
        return previous.index() == entryIndex ? previous.ordinal() + 1 : 0;
    }

    private void writeRecord(OpenRecord record) {
        byte[] value = record.writer.finishArray();
        byte[] header = record.createHeader().toBytes();
        System.arraycopy(header, 0, value, 0, header.length);
        writes.put(Family.CHANGE_LOG, ImageKeys.encodeKey(keyspace, record.logId, record.lastPosition), value);
        long byteOffset = record.start.byteOffset() + value.length - header.length;
        endsByLogId.put(record.logId, new ImageLog.Boundary(record.lastPosition, byteOffset));
    }

    private ImageLog.Boundary getEntryStart() {
        return new ImageLog.Boundary(ImagePosition.afterEntry(entryIndex - 1), 0);
    }
}
