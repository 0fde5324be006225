package io.rangeview.flow;

import io.rangeview.runtime.ThreadPriority;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives the JIT compiler the priority of maintenance during jobs and moves. The first of each kind makes it compile for seconds, and its
 * usual priority is above that of the workers. It gets that priority back while writes lag, because their own code may then be
 * waiting for it. Not thread-safe. See journal/design/planned-events.md.
 */
public final class CompilerPriorityPolicy {
    /** The compiler's queue outlasts the work or the lag that it is related to. */
    static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Consumer<ThreadPriority> priorityListener;
    private ThreadPriority priority = ThreadPriority.HIGHEST;
    private long maintenanceEndNanos;
    private long lagEndNanos;

    public CompilerPriorityPolicy(long nowNanos, Consumer<ThreadPriority> priorityListener) {
        this.priorityListener = priorityListener;
        this.maintenanceEndNanos = nowNanos;
        this.lagEndNanos = nowNanos;
    }

    public void addSample(long nowNanos, boolean hasMaintenance, boolean isWarm, long writeLagNanos) {
        if (hasMaintenance) {
            maintenanceEndNanos = nowNanos + HOLD_NANOS;
        }
        if (writeLagNanos >= ServiceLimits.MAX_QUEUE_DELAY_NANOS) {
            lagEndNanos = nowNanos + HOLD_NANOS;
        }
        boolean mayYield = isWarm && maintenanceEndNanos - nowNanos > 0 && nowNanos - lagEndNanos >= 0;
        ThreadPriority newPriority = mayYield ? ThreadPriority.BACKGROUND : ThreadPriority.HIGHEST;
        if (newPriority != priority) {
            priority = newPriority;
            priorityListener.accept(newPriority);
        }
    }
}
