package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import java.util.LinkedHashMap;
import java.util.Map;

/** The segments that the merger is passing through. Each has a small part of many tablets, and is read only once. Not thread-safe. */
final class SegmentCache {
    private static final int MAX_BYTES = 8 << 20;

    private final Map<Segment, byte[]> contentsBySegment = new LinkedHashMap<>();
    private final WindowBuffers buffers;
    private long byteCount;

    SegmentCache(WindowBuffers buffers) {
        this.buffers = buffers;
    }

    /** Drops the segments that do not overlap {@code keys}. No earlier cursor may be used afterwards. */
    void retainSegments(KeyRange keys) {
        contentsBySegment.entrySet().removeIf(entry -> {
            boolean isPassed = entry.getKey().keys().intersect(keys).isEmpty();
            if (isPassed) {
                buffers.releaseBuffer(entry.getValue());
            }
            return isPassed;
        });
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
            content = buffers.acquireBuffer(dataBytes);
            extent.readBytes(0, content, dataBytes);
            contentsBySegment.put(segment, content);
            byteCount += content.length;
        }
        var cursor = new ExtentCursor(extent, scan);
        if (content != null) {
            cursor.setContent(content);
        }
        return cursor;
    }
}
