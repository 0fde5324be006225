package io.rangeview.table.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** The indexes at which the leader's time in a replica's latest batches reached another second. Any thread may read them. */
final class AppliedSeconds {
    private static final int MAX_BOUNDARY_COUNT = 16;

    /** The newest is first. */
    private volatile List<Boundary> boundaries;

    /** Those of the newest boundary. Only the thread that applies the range uses it. */
    private long latestSeconds;

    private record Boundary(long index, long seconds) {}

    AppliedSeconds(long index, long leaderTimeMicros) {
        latestSeconds = TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros);
        boundaries = List.of(new Boundary(index, latestSeconds));
    }

    /** Call this before the store has the batch. */
    void addBatch(long lastIndex, long leaderTimeMicros) {
        long seconds = TimeUnit.MICROSECONDS.toSeconds(leaderTimeMicros);
        if (seconds != latestSeconds) {
            latestSeconds = seconds;
            List<Boundary> oldBoundaries = boundaries;
            List<Boundary> newBoundaries = new ArrayList<>(MAX_BOUNDARY_COUNT);
            newBoundaries.add(new Boundary(lastIndex, seconds));
            newBoundaries.addAll(oldBoundaries.subList(0, Math.min(oldBoundaries.size(), MAX_BOUNDARY_COUNT - 1)));
            boundaries = newBoundaries;
        }
    }

    long getLatestSeconds() {
        return boundaries.getFirst().seconds();
    }

    /** Returns a lower bound of the seconds of leader time that the entries after {@code index} span. */
    long computeSecondsAfter(long index) {
        List<Boundary> laterBoundaries = boundaries.stream()
                .takeWhile(boundary -> boundary.index() > index)
                .toList();
        return laterBoundaries.isEmpty()
                ? 0
                : laterBoundaries.getFirst().seconds()
                        - laterBoundaries.getLast().seconds();
    }

    /** Returns the second of the last entry of a new store snapshot, or {@code minSeconds} if that is later. */
    long findSnapshotSeconds(LongPredicate containsIndex, long minSeconds) {
        for (Boundary boundary : boundaries) {
            if (boundary.seconds() <= minSeconds) {
                break;
            }
            if (containsIndex.test(boundary.index())) {
                return boundary.seconds();
            }
        }
        return minSeconds;
    }
}
