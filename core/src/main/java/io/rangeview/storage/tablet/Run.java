package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What remains of the changes of one commit. The range deletions precede the records. Both lists are ascending and disjoint.
 *
 * @param extents those of {@code segments}, which saves a lookup a cache miss
 * @param byteCount the size of the segments, and an estimate for the deletions
 */
record Run(
        long number,
        List<KeyRange> deletions,
        List<Segment> segments,
        KeyHeads<Segment> heads,
        List<Extent> extents,
        long byteCount) {
    private static final int DELETION_OVERHEAD_BYTES = 128;

    Run(long number, List<KeyRange> deletions, List<Segment> segments) {
        this(
                number,
                deletions,
                segments,
                new KeyHeads<>(segments, Segment::keys),
                segments.stream().map(Segment::extent).toList(),
                countBytes(deletions, segments));
    }

    boolean isEmpty() {
        return deletions.isEmpty() && segments.isEmpty();
    }

    /** Returns the extent of the first segment that ends above {@code key}. */
    @Nullable
    Extent findExtent(byte[] key) {
        int index = heads.findIndex(key);
        return index < extents.size() ? extents.get(index) : null;
    }

    /** Returns the only segment that can have {@code key}. */
    @Nullable
    Segment findSegment(byte[] key) {
        int index = heads.findIndex(key);
        return index < segments.size() && segments.get(index).keys().contains(key) ? segments.get(index) : null;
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
