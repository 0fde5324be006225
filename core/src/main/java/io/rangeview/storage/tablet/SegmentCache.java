package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import java.util.LinkedHashMap;
import java.util.Map;

/** The segments that the merger is passing through. Each has a small part of many tablets, and is read only once. Not thread-safe. */
final class SegmentCache {
    private static final int MAX_BYTES = 6 << 20;

    private final Map<Segment, byte[]> contentsBySegment = new LinkedHashMap<>();
    private long byteCount;

    /** Drops the segments that do not overlap {@code keys}. */
    void retainSegments(KeyRange keys) {
        contentsBySegment
                .keySet()
                .removeIf(segment -> segment.keys().intersect(keys).isEmpty());
        byteCount = contentsBySegment.values().stream()
                .mapToLong(content -> content.length)
                .sum();
    }

    void clearSegments() {
        contentsBySegment.clear();
        byteCount = 0;
    }

    /** Blocks on the disk. */
    ExtentCursor openCursor(Segment segment, Scan scan) {
        Extent extent = segment.extent();
        byte[] content = contentsBySegment.get(segment);
        int dataBytes = extent.getLocation().dataBytes();
        if (content == null && byteCount + dataBytes <= MAX_BYTES) {
            content = new byte[dataBytes];
            extent.readBytes(0, content, dataBytes);
            contentsBySegment.put(segment, content);
            byteCount += dataBytes;
        }
        var cursor = new ExtentCursor(extent, scan);
        if (content != null) {
            cursor.setContent(content);
        }
        return cursor;
    }
}
