package io.rangeview.storage.log;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.raft.Entry;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import io.rangeview.storage.log.GroupIndex.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the unsynced frames or the segment files. It reads a file without the log's monitor, so it checks
 * afterwards that the segment was not trimmed, and perhaps recycled, meanwhile.
 */
final class EntryReader {
    /** Direct writes leave nothing in the page cache, and the kernel's readahead does not follow the scattered records of one group. */
    private static final int MIN_PREFETCHED_RECORD_COUNT = 4;

    private final Object monitor;
    private final LogState state;
    private final LogBuffer buffer;
    private final SegmentFiles files;

    /** {@code monitor} guards {@code state} and {@code buffer}. */
    EntryReader(Object monitor, LogState state, LogBuffer buffer, SegmentFiles files) {
        this.monitor = monitor;
        this.state = state;
        this.buffer = buffer;
        this.files = files;
    }

    /** See {@link RaftLog#readEntries}. */
    List<Entry> readEntries(int groupId, long firstIndex, long lastIndex, int maxBytes) {
        List<Span> spans;
        synchronized (monitor) {
            GroupIndex group = state.findGroup(groupId);
            spans = group == null ? List.of() : group.findSpans(firstIndex, lastIndex, maxBytes);
        }
        List<Entry> entries = new ArrayList<>();
        long payloadBytes = 0;
        int prefetchedCount = 0;
        for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
            Span span = spans.get(spanIndex);
            if (spanIndex == prefetchedCount) {
                prefetchedCount = prefetchSegment(spans, spanIndex);
            }
            LogRecord.Append record = readRecord(groupId, span);
            if (record == null) {
                return List.of();
            }
            for (Entry entry : record.entries()) {
                boolean isInSpan = entry.index() >= span.firstIndex() && entry.index() <= span.lastIndex();
                if (isInSpan && (entries.isEmpty() || payloadBytes < maxBytes)) {
                    entries.add(entry);
                    payloadBytes += entry.payload().length;
                }
            }
        }
        return entries;
    }

    /** Starts to read the spans from {@code firstIndex} on that are in one segment, and returns the index after them. */
    private int prefetchSegment(List<Span> spans, int firstIndex) {
        long sequence = spans.get(firstIndex).location().sequence();
        List<RecordLocation> locations = spans.subList(firstIndex, spans.size()).stream()
                .map(Span::location)
                .takeWhile(location -> location.sequence() == sequence)
                .toList();
        if (locations.size() >= MIN_PREFETCHED_RECORD_COUNT) {
            files.prefetchRecords(locations);
        }
        return firstIndex + locations.size();
    }

    /** Returns the record that holds {@code span}, or null if its segment has been trimmed since. */
    private LogRecord.@Nullable Append readRecord(int groupId, Span span) {
        RecordLocation location = span.location();
        try {
            byte[] bytes;
            synchronized (monitor) {
                bytes = buffer.findRecord(location);
            }
            if (bytes == null) {
                bytes = files.readRecord(location);
            }
            if (SegmentFormat.readRecord(new ByteReader(bytes)) instanceof LogRecord.Append append
                    && (append.groupId() == groupId || append.groupId() == ChunkedRelocator.SHADOW_GROUP_ID)
                    && append.entries().getFirst().index() <= span.firstIndex()
                    && append.entries().getLast().index() >= span.lastIndex()) {
                return isTrimmed(location) ? null : append;
            }
            throw new DecodingException("expected entry " + span.firstIndex() + " of group " + groupId);
        } catch (DecodingException | IOException exception) {
            if (isTrimmed(location)) {
                return null;
            }
            String message = "cannot read the log at " + location + ": " + exception.getMessage();
            throw exception instanceof IOException failure
                    ? FileErrors.translateReadFailure(message, failure, null, null)
                    : new CorruptionException(message, exception);
        }
    }

    private boolean isTrimmed(RecordLocation location) {
        synchronized (monitor) {
            return location.sequence() < state.getFirstSequence();
        }
    }
}
