package io.rangeview.coordinator;

import io.rangeview.flow.ServiceLimits;

/**
 * Translates one coordinator's deadlines to this node's monotonic clock, so that the time which a request spent in send
 * queues and sockets counts against it.
 *
 * <p>The offset between the clocks is that of the fastest recent request, which errs toward a later deadline. It is forgotten
 * after two windows, so a clock that has stalled or drifted costs no request for longer than that.
 */
final class SenderClock {
    private static final long WINDOW_NANOS = 2 * ServiceLimits.VIEW_LAG_NANOS;

    private long windowStartNanos;
    private long windowOffsetNanos = Long.MAX_VALUE;
    private long previousOffsetNanos = Long.MAX_VALUE;

    SenderClock(long nowNanos) {
        this.windowStartNanos = nowNanos;
    }

    /** Returns the local deadline of a request that had {@code remainingNanos} left at the sender's {@code sentNanos}. */
    long translateDeadline(long sentNanos, long remainingNanos, long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            previousOffsetNanos = elapsedNanos < 2 * WINDOW_NANOS ? windowOffsetNanos : Long.MAX_VALUE;
            windowOffsetNanos = Long.MAX_VALUE;
            windowStartNanos = nowNanos;
        }
        windowOffsetNanos = Math.min(windowOffsetNanos, nowNanos - sentNanos);
        return sentNanos + Math.min(windowOffsetNanos, previousOffsetNanos) + remainingNanos;
    }
}
