package io.rangeview.runtime;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The latest second that this node has used for an expiry or received from a peer, and since when it has known each recent one. It
 * falls only if it is over {@link ClusterClock#TOLERANCE_MICROS} ahead of the cluster time, after a correction of that. Thread-safe.
 */
final class ReachedSeconds {
    private static final int MAX_BOUNDARY_COUNT = 16;

    private final Clock localClock;

    /** The newest is first. */
    private volatile List<Boundary> boundaries = List.of();

    private record Boundary(long seconds, long monotonicNanos) {}

    ReachedSeconds(Clock localClock) {
        this.localClock = localClock;
    }

    /** Returns 0 if no second has been added. */
    long getSeconds() {
        List<Boundary> currentBoundaries = boundaries;
        return currentBoundaries.isEmpty() ? 0 : currentBoundaries.getFirst().seconds();
    }

    /** Returns what {@link #getSeconds} was at {@code monotonicNanos}, if that is still known. */
    OptionalLong findSecondsAt(long monotonicNanos) {
        for (Boundary boundary : boundaries) {
            if (monotonicNanos - boundary.monotonicNanos() >= 0) {
                return OptionalLong.of(boundary.seconds());
            }
        }
        return OptionalLong.empty();
    }

    /** Ignores {@code seconds} if it is no later than the latest, or disagrees with {@code clock}. */
    synchronized void addSeconds(long seconds, ClusterClock clock) {
        long maxSeconds = computeMaxSeconds(clock.getTimeMicros());
        List<Boundary> validBoundaries = getSeconds() > maxSeconds ? List.of() : boundaries;
        if (seconds <= maxSeconds
                && (validBoundaries.isEmpty()
                        || seconds > validBoundaries.getFirst().seconds())) {
            boundaries = Stream.concat(
                            Stream.of(new Boundary(seconds, localClock.getMonotonicNanos())), validBoundaries.stream())
                    .limit(MAX_BOUNDARY_COUNT)
                    .toList();
        }
    }

    /** Returns the latest second that agrees with a cluster time of {@code timeMicros}. */
    static long computeMaxSeconds(long timeMicros) {
        return TimeUnit.MICROSECONDS.toSeconds(timeMicros + ClusterClock.TOLERANCE_MICROS);
    }
}
