package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import org.jspecify.annotations.Nullable;

/**
 * Follows the copy of a damaged image log. A reader detects a lost record between two others. A lost first record would look trimmed, and a
 * lost last one would look unwritten, so an empty record takes the place of each.
 */
public final class ImageLogGaps {
    private final RangeKeyspace keyspace;
    private final int logId;
    private @Nullable RecordHeader firstHeader;
    private ImageLog.@Nullable Boundary end;

    public ImageLogGaps(RangeKeyspace keyspace, int logId) {
        this.keyspace = keyspace;
        this.logId = logId;
    }

    /** Returns whether {@code log} lacks an image after its start. It reads the whole log. */
    public static boolean hasGap(ImageLog log) {
        ImageLog.Boundary start = log.findStart();
        return start == null || !log.visitImageHeads(start.position(), Long.MAX_VALUE, _ -> true);
    }

    /** Notes a copied record. They may come in any order. */
    public void addRecord(byte[] key, byte[] value) {
        ByteReader reader = new ByteReader(value);
        RecordHeader header = RecordHeader.readFrom(reader);
        ImagePosition position = ImageKeys.decodePosition(key);
        if (firstHeader == null || firstHeader.previousPosition().isAfter(header.previousPosition())) {
            firstHeader = header;
        }
        if (end == null || position.isAfter(end.position())) {
            end = new ImageLog.Boundary(position, header.byteOffset() + reader.getRemaining());
        }
    }

    /** Adds a record that is trimmed with the first copied one, or after {@code timeMicros} if that has no time. */
    public void markLostStart(long timeMicros, WriteSet writes) {
        long byteOffset = firstHeader == null ? 0 : firstHeader.byteOffset();
        long firstMicros = firstHeader == null || firstHeader.timeMicros() == 0 ? timeMicros : firstHeader.timeMicros();
        writeEmptyRecord(new RecordHeader(ImagePosition.MIN, byteOffset, firstMicros), writes);
    }

    /** Adds a record from which the log continues after the entry at {@code index}. */
    public void markLostEnd(long index, long timeMicros, WriteSet writes) {
        long byteOffset = end == null ? 0 : end.byteOffset();
        writeEmptyRecord(new RecordHeader(ImagePosition.afterEntry(index), byteOffset, timeMicros), writes);
    }

    private void writeEmptyRecord(RecordHeader header, WriteSet writes) {
        writes.put(
                Family.CHANGE_LOG, ImageKeys.encodeKey(keyspace, logId, header.previousPosition()), header.toBytes());
    }
}
