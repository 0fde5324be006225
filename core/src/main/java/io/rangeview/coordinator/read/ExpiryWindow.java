package io.rangeview.coordinator.read;

import static io.rangeview.runtime.ClusterClock.MAX_SKEW_MICROS;

import io.rangeview.request.ReadRequest;
import io.rangeview.runtime.ClusterClock;
import java.util.concurrent.TimeUnit;

/**
 * The expiries that a base read must not depend on. Up to {@code provenSeconds}, every node's time had passed when the read began, so
 * it waits for each condition that can still find such a value live. After {@code nowSeconds}, no node has seen a value expire. A read
 * that meets an expiry in between starts again later. So once a value was seen as expired, no read or condition finds it live.
 */
record ExpiryWindow(long provenSeconds, long nowSeconds) {
    /** Call this before the read confirms its freshness. Clocks that disagree leave the decision to the time of {@code request}. */
    static ExpiryWindow create(ClusterClock clock, ReadRequest request) {
        return request.uncertaintySeconds() == 0 && clock.isWithinSkewOf(request.nowSeconds())
                ? new ExpiryWindow(
                        TimeUnit.MICROSECONDS.toSeconds(clock.getTimeMicros() - MAX_SKEW_MICROS),
                        clock.computeLatestSeconds())
                : new ExpiryWindow(Long.MAX_VALUE, request.nowSeconds());
    }

    boolean isEmpty() {
        return provenSeconds >= nowSeconds;
    }

    ExpiryWindow withNowSeconds(long seconds) {
        return new ExpiryWindow(provenSeconds, seconds);
    }

    ReadRequest applyTo(ReadRequest request) {
        return request.withNowSeconds(nowSeconds).withProvenSeconds(provenSeconds);
    }
}
