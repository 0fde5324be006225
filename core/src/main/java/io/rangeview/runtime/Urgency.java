package io.rangeview.runtime;

import java.util.concurrent.TimeUnit;

/**
 * How long later tasks may overtake a queued one. It matters only while work queues up, and then spends the wait where
 * the service limits allow it: 20 ms for a write, 50 ms for a read and a second for view lag.
 */
public enum Urgency {
    /** A client's write waits for the task. */
    HIGH(0),
    NORMAL(15),
    /** Only the lag of a follower or a view depends on the task. */
    LOW(60);

    private final long slackNanos;

    Urgency(int slackMillis) {
        this.slackNanos = TimeUnit.MILLISECONDS.toNanos(slackMillis);
    }

    public long getSlackNanos() {
        return slackNanos;
    }
}
