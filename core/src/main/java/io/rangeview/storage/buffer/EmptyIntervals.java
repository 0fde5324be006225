package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The key intervals of one family of a {@link WriteBuffer} in which no layer has a record, so that a scan need not visit
 * the buffer's deletions there. Changes need the buffer's write lock; reads need no lock.
 *
 * <p>Invariant: each interval is empty at every sequence from its own to the buffer's last.
 */
final class EmptyIntervals {
    /** Each put is compared with every interval. */
    private static final int MAX_INTERVAL_COUNT = 64;

    /** {@code deletionCount} estimates the buffer's deletions in {@code keys}. */
    record Interval(KeyRange keys, long sequence, int deletionCount) {}

    private final List<Interval> intervals = new CopyOnWriteArrayList<>();

    /** Returns the intervals that are empty at {@code sequence}, which the caller has pinned. */
    List<Interval> listIntervals(long sequence) {
        return intervals.isEmpty()
                ? List.of()
                : intervals.stream()
                        .filter(interval -> interval.sequence() <= sequence)
                        .toList();
    }

    /** Replaces the intervals that {@code newInterval} contains. */
    void addInterval(Interval newInterval) {
        intervals.removeIf(
                interval -> interval.keys().intersect(newInterval.keys()).equals(interval.keys()));
        if (intervals.size() < MAX_INTERVAL_COUNT) {
            intervals.add(newInterval);
        }
    }

    void removeIntervalsContaining(byte[] key) {
        if (!intervals.isEmpty()) {
            intervals.removeIf(interval -> interval.keys().contains(key));
        }
    }

    static List<KeyRange> listKeyRanges(List<Interval> intervals) {
        return intervals.isEmpty()
                ? List.of()
                : intervals.stream().map(Interval::keys).toList();
    }
}
