package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Reads one image log of a range from a store or snapshot. Every method blocks on the disk. */
public record ImageLog(StoreReader store, RangeKeyspace keyspace, int logId) {
    public static final int ARCHIVE_LOG_ID = 0;

    /** A reader of a larger record first reserves its memory. */
    public static final int LARGE_RECORD_BYTES = 1 << 20;

    /** Every image of a record starts within these bytes. Only the last can exceed them. */
    static final int RECORD_BYTES = 64 << 10;

    /** What {@link #visitImageHeads} reads at least of a payload. */
    private static final int HEAD_BYTES = 1024;

    /** A point between two images: the position of the earlier one, and the size of the images up to it. */
    public record Boundary(ImagePosition position, long byteOffset) {}

    /** Returns the boundary before the first retained image, or null if the log does not exist or is lost. */
    public @Nullable Boundary findStart() {
        try (StoreIterator records = openIterator(ImagePosition.MIN, false)) {
            RecordHeader header = records.next() ? readHeader(records) : null;
            return header == null ? null : new Boundary(header.previousPosition(), header.byteOffset());
        }
    }

    /** Returns the boundary after the last image, or null if the log does not exist or is lost. */
    public @Nullable Boundary findEnd() {
        try (StoreIterator records = openIterator(ImagePosition.MIN, true)) {
            return records.next() ? readEnd(records) : null;
        }
    }

    /** Returns the position of the last image up to the entry at {@code lastIndex}, or of the log's start. Returns null if a later one is trimmed or lost. */
    public @Nullable ImagePosition findLastPosition(long lastIndex) {
        ImagePosition limit = ImagePosition.afterEntry(lastIndex);
        ImagePosition[] lastPosition = new ImagePosition[1];
        try (StoreIterator records = openIterator(limit, false)) {
            if (!records.next()) {
                Boundary end = findEnd();
                return end == null ? null : end.position();
            }
            lastPosition[0] = readHeader(records).previousPosition();
        }
        visitImageHeads(lastPosition[0], lastIndex, image -> {
            lastPosition[0] = image.position();
            return true;
        });
        return lastPosition[0].isAfter(limit) ? null : lastPosition[0];
    }

    /** Returns the time of the image at {@code position}; 0 if the log has none there; or nothing if that part is trimmed or lost. */
    public OptionalLong findImageMicros(ImagePosition position) {
        MutableLong timeMicros = new MutableLong();
        boolean isRetained = visitImageHeads(position.getPredecessor(), position.index(), image -> {
            timeMicros.set(image.position().equals(position) ? image.timeMicros() : 0);
            return false;
        });
        return isRetained ? OptionalLong.of(timeMicros.get()) : OptionalLong.empty();
    }

    /** Returns the size of the retained images. */
    public long countBytes() {
        Boundary start = findStart();
        Boundary end = findEnd();
        return start == null || end == null ? 0 : Math.max(0, end.byteOffset() - start.byteOffset());
    }

    /**
     * Visits the images after {@code afterPosition} up to the entry at {@code lastIndex}, while {@code visitor} returns true.
     *
     * @return false if the next image is trimmed or lost, or if the log had not started by then
     */
    public boolean visitImages(ImagePosition afterPosition, long lastIndex, Predicate<Image> visitor) {
        return visitImages(afterPosition, lastIndex, _ -> true, visitor);
    }

    /** @param recordFilter gets the size of each record before it is loaded, which can be twice that of a row. False ends the visit */
    public boolean visitImages(
            ImagePosition afterPosition, long lastIndex, IntPredicate recordFilter, Predicate<Image> visitor) {
        return visitRecords(afterPosition, lastIndex, Integer.MAX_VALUE, recordFilter, visitor);
    }

    /** As {@link #visitImages}, but a payload may end after its first fields, so no large image is loaded. */
    public boolean visitImageHeads(ImagePosition afterPosition, long lastIndex, Predicate<Image> visitor) {
        return visitRecords(afterPosition, lastIndex, RECORD_BYTES + HEAD_BYTES, _ -> true, visitor);
    }

    private boolean visitRecords(
            ImagePosition afterPosition,
            long lastIndex,
            int prefixBytes,
            IntPredicate recordFilter,
            Predicate<Image> visitor) {
        ImagePosition position = afterPosition;
        boolean hasRecord = false;
        try (StoreIterator records = openIterator(afterPosition, false)) {
            while (records.next()) {
                hasRecord = true;
                if (readHeader(records).previousPosition().isAfter(position)) {
                    return false;
                }
                if (!ImageKeys.decodePosition(records.getKey()).isAfter(position)) {
                    continue;
                }
                if (!recordFilter.test(records.getValueLength())) {
                    return true;
                }
                ByteReader reader = records.borrowValuePrefix(prefixBytes);
                boolean isTruncated = reader.getRemaining() < records.getValueLength();
                RecordHeader.readFrom(reader);
                while (reader.hasRemaining()) {
                    Image image = Image.readFrom(reader, isTruncated);
                    if (image.position().index() > lastIndex) {
                        return true;
                    }
                    // Records overlap after an incremental snapshot.
                    if (image.position().isAfter(position)) {
                        position = image.position();
                        if (!visitor.test(image)) {
                            return true;
                        }
                    }
                }
            }
        }
        return hasRecord || findEnd() != null;
    }

    /**
     * Returns a deletion of the oldest records, as far as they are older than {@code cutoffMicros}, start before the last {@code
     * maxBytes}, or end before {@code keptIndex}. It searches by bisection, so it reads few of them.
     */
    public WriteSet planTrim(long cutoffMicros, long maxBytes, long keptIndex) {
        WriteSet writes = new WriteSet();
        Boundary end = findEnd();
        if (end == null) {
            return writes;
        }
        BiPredicate<RecordHeader, ImagePosition> isExpired =
                (header, lastPosition) -> header.timeMicros() <= cutoffMicros
                        || header.byteOffset() < end.byteOffset() - maxBytes
                        || lastPosition.index() < keptIndex;
        Boundary trimmedEnd = findLastExpiredRecord(end.position().index(), isExpired);
        if (trimmedEnd != null && !trimmedEnd.equals(findStart())) {
            byte[] lastKey = ImageKeys.encodeKey(keyspace, logId, trimmedEnd.position());
            writes.deleteRange(
                    Family.CHANGE_LOG,
                    ImageKeys.encodeKey(keyspace, logId, ImagePosition.MIN),
                    KeyRange.getSuccessor(lastKey));
            if (!end.position().isAfter(trimmedEnd.position())) {
                writeEmptyRecord(trimmedEnd, writes);
            }
        }
        return writes;
    }

    /** Adds the deletion of the whole log to {@code writes}. */
    public void deleteLog(WriteSet writes) {
        KeyRange keys = ImageKeys.getKeys(keyspace, logId, ImagePosition.MIN);
        writes.deleteRange(Family.CHANGE_LOG, keys.start(), keys.end());
    }

    /** Adds the start of a log that has no record to {@code writes}. Readers of positions before the end of the entry at {@code index} find a gap. */
    public void startAfterEntry(long index, WriteSet writes) {
        writeEmptyRecord(new Boundary(ImagePosition.afterEntry(index), 0), writes);
    }

    private void writeEmptyRecord(Boundary boundary, WriteSet writes) {
        writes.put(
                Family.CHANGE_LOG,
                ImageKeys.encodeKey(keyspace, logId, boundary.position()),
                new RecordHeader(boundary.position(), boundary.byteOffset(), 0).toBytes());
    }

    /** The first probe is at the first record, which is usually not expired. A probe reads all records that end in one entry. */
    private @Nullable Boundary findLastExpiredRecord(
            long lastIndex, BiPredicate<RecordHeader, ImagePosition> isExpired) {
        Boundary expiredEnd = null;
        long lowIndex = 0;
        long highIndex = lastIndex;
        for (long index = 0; lowIndex <= highIndex; index = (lowIndex + highIndex) >>> 1) {
            Boundary probedEnd = null;
            try (StoreIterator records = openIterator(new ImagePosition(index, 0), false)) {
                while (records.next()) {
                    Boundary recordEnd = readEnd(records);
                    boolean isKept = !isExpired.test(readHeader(records), recordEnd.position());
                    if (isKept && probedEnd != null) {
                        return probedEnd;
                    }
                    if (isKept
                            || (probedEnd != null
                                    && recordEnd.position().index()
                                            > probedEnd.position().index())) {
                        break;
                    }
                    probedEnd = recordEnd;
                }
            }
            if (probedEnd == null) {
                highIndex = index - 1;
            } else {
                expiredEnd = probedEnd;
                lowIndex = probedEnd.position().index() + 1;
            }
        }
        return expiredEnd;
    }

    private static Boundary readEnd(StoreIterator records) {
        RecordHeader header = readHeader(records);
        long imageBytes = (long) records.getValueLength() - header.toBytes().length;
        return new Boundary(ImageKeys.decodePosition(records.getKey()), header.byteOffset() + imageBytes);
    }

    private static RecordHeader readHeader(StoreIterator records) {
        return RecordHeader.readFrom(records.borrowValuePrefix(HEAD_BYTES));
    }

    private StoreIterator openIterator(ImagePosition firstPosition, boolean isReversed) {
        KeyRange keys = ImageKeys.getKeys(keyspace, logId, firstPosition);
        return store.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), isReversed, false);
    }
}
