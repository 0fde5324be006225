package io.rangeview.flow;

import static io.rangeview.flow.ServiceLimits.VIEW_LAG_NANOS;

/** The kinds of work that share a node's {@link MaintenanceBudget}, most urgent first. */
public enum MaintenancePriority {
    /** The copy of a range's only live replica. The range refuses writes until it ends, which is worse than slow requests. */
    SECOND_COPY(0),

    /** A copy that must overtake its range's writes. Like the log entries that it replaces, it waits only for the store. */
    UNPACED_COPY(0),

    /** A feed's catch-up. It has the rate of a restore, and never pauses, because it would fall further behind while its replica serves no read. */
    CATCH_UP(0),
    /** Other copies that restore a replica. */
    RESTORE(0),

    /** Builds and rebuilds of views, and deletes that a client waits for. */
    REBUILD(VIEW_LAG_NANOS / 4),

    /** Scrubs, expiry and other cleanup. */
    SCRUB(VIEW_LAG_NANOS);

    private final long slackNanos;

    MaintenancePriority(long slackNanos) {
        this.slackNanos = slackNanos;
    }

    /** Returns how long more urgent work may overtake a waiting chunk. The bound keeps transfers from timing out. */
    long getSlackNanos() {
        return slackNanos;
    }
}
