package io.rangeview.flow;

import static io.rangeview.flow.ServiceLimits.VIEW_LAG_NANOS;

/** The kinds of work that share a node's {@link MaintenanceBudget}, most urgent first. */
public enum MaintenancePriority {
    /** Copies that restore a replica. Half of its minimum rate copies a receiver's 105 GB of a 2 TB node within the hour. */
    RESTORE(0, 64 << 20),

    /** Builds and rebuilds of views, and deletes that a client waits for. */
    REBUILD(VIEW_LAG_NANOS / 4, 16 << 20),

    /** Scrubs, expiry and other cleanup. */
    SCRUB(VIEW_LAG_NANOS, 16 << 20);

    private final long slackNanos;
    private final double minBytesPerSecond;

    MaintenancePriority(long slackNanos, double minBytesPerSecond) {
        this.slackNanos = slackNanos;
        this.minBytesPerSecond = minBytesPerSecond;
    }

    /** Returns how long more urgent work may overtake a waiting chunk. The bound keeps transfers from timing out. */
    long getSlackNanos() {
        return slackNanos;
    }

    /** Returns the rate that this work gets on an overloaded node, so that it ends there too. */
    double getMinBytesPerSecond() {
        return minBytesPerSecond;
    }
}
