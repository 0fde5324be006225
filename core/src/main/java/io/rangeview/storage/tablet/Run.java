package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What remains of the changes of one commit. The range deletions precede the records. Both lists are ascending and disjoint. */
record Run(long number, List<KeyRange> deletions, List<Segment> segments) {
    private static final int DELETION_OVERHEAD_BYTES = 128;

    boolean isEmpty() {
        return deletions.isEmpty() && segments.isEmpty();
    }

    /** Estimates the heap that it takes. */
    long countBytes() {
        return segments.stream().mapToLong(each -> each.extent().getByteCount()).sum()
                + deletions.stream()
                        .mapToLong(keys -> keys.start().length + keys.end().length + DELETION_OVERHEAD_BYTES)
                        .sum();
    }

    @Nullable
    Segment findSegment(byte[] key) {
        return SortedRanges.findElement(segments, Segment::keys, key);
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
}
