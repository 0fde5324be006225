package io.rangeview.coordinator.read;

import io.rangeview.request.ReadRequest;
import io.rangeview.runtime.ClusterClock;

/**
 * The expiries that a base read must not depend on. The confirmation of its freshness has carried {@code provenSeconds} to the leader
 * and a majority, so it has waited for each condition that can still find a value of that second live. No earlier read has seen a
 * value expire after {@code nowSeconds}. A read that meets an expiry in between starts again. So once a value was seen as expired, no
 * read or condition finds it live.
 */
record ExpiryWindow(long provenSeconds, long nowSeconds) {
    /** Call this before the read confirms its freshness. Clocks that disagree leave the decision to the time of {@code request}. */
    static ExpiryWindow create(ClusterClock clock, ReadRequest request) {
        clock.reachCurrentSecond();
        long seconds = clock.getReachedSeconds();
        return request.uncertaintySeconds() == 0 && clock.agreesWith(request.nowSeconds())
                ? new ExpiryWindow(seconds, seconds)
                : new ExpiryWindow(Long.MAX_VALUE, request.nowSeconds());
    }

    /** Call this after that confirmation, whose answer has carried the second of every earlier read. */
    ExpiryWindow includeEarlierReads(ClusterClock clock) {
        return provenSeconds == Long.MAX_VALUE ? this : withNowSeconds(clock.getCausalSeconds());
    }

    /** A fenced survivor has waited for no condition: the log of its failed leader may renew any value that expires after {@code appliedSeconds}. */
    ExpiryWindow limitToAppliedEntries(long appliedSeconds) {
        return new ExpiryWindow(Math.min(provenSeconds, appliedSeconds), nowSeconds);
    }

    /** Returns whether a range whose first expiry is at {@code nextExpirySeconds} may have one in this window. */
    boolean mayContainExpiry(long nextExpirySeconds) {
        return provenSeconds < nowSeconds && nextExpirySeconds <= nowSeconds;
    }

    ExpiryWindow withNowSeconds(long seconds) {
        return new ExpiryWindow(provenSeconds, seconds);
    }

    ReadRequest applyTo(ReadRequest request) {
        return request.withNowSeconds(nowSeconds).withProvenSeconds(provenSeconds);
    }
}
