package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What remains of the changes of one commit. The range deletions precede the records. Both lists are ascending and disjoint.
 *
 * @param byteCount the size of the segments, and an estimate for the deletions
 */
record Run(long number, List<KeyRange> deletions, List<Segment> segments, KeyHeads<Segment> heads, long byteCount) {
    private static final int DELETION_OVERHEAD_BYTES = 128;

    Run(long number, List<KeyRange> deletions, List<Segment> segments) {
        this(number, deletions, segments, new KeyHeads<>(segments, Segment::keys), countBytes(deletions, segments));
    }

    boolean isEmpty() {
        return deletions.isEmpty() && segments.isEmpty();
    }

    /** Returns the only segment that can have {@code key}. */
    @Nullable
    Segment findSegment(byte[] key) {
        int index = heads.findIndex(key);
        Segment segment = index < segments.size() ? segments.get(index) : null;
        // Otherwise its filter rejects a key before its first, with fewer cache misses.
        return segment == null
                        || segment.extent().isIndexCached()
                        || segment.keys().contains(key)
                ? segment
                : null;
    }

    boolean isInDeletedRange(byte[] key) {
        return !deletions.isEmpty() && SortedRanges.findElement(deletions, keys -> keys, key) != null;
    }

    List<Segment> listSegments(KeyRange keys) {
        return SortedRanges.listOverlapping(segments, Segment::keys, keys);
    }

    List<KeyRange> listDeletions(KeyRange keys) {
        return SortedRanges.listOverlapping(deletions, deletion -> deletion, keys);
    }

    private static long countBytes(List<KeyRange> deletions, List<Segment> segments) {
        return segments.stream().mapToLong(each -> each.extent().getByteCount()).sum()
                + deletions.stream()
                        .mapToLong(keys -> keys.start().length + keys.end().length + DELETION_OVERHEAD_BYTES)
                        .sum();
    }
}
