package io.rangeview.runtime.netty;

import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.Urgency;
import java.util.concurrent.TimeUnit;

/**
 * The rule of {@link EventLoop#getInlineBudgetNanos}. The budget shrinks gradually, because a threshold would alternate between a saturated loop and
 * a half idle one. See journal/design/inline-apply.md.
 */
final class InlineBudget {
    private static final long MAX_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** A worker on the loop's own CPU adds only hand-offs, so it gets only what would delay heartbeats and reads. */
    private static final long SHARED_CPU_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final double MIN_CPUS_WITH_WORKERS = 1.5;

    /** The utilizations at which the budget reaches 0. */
    private static final double MAX_URGENT_UTILIZATION = 0.95;

    private static final double MAX_OTHER_UTILIZATION = 0.8;
    private static final double UTILIZATION_SPAN = 0.2;

    private InlineBudget() {}

    /** @param cpuCount the CPUs for the loop and its workers */
    static long computeBudgetNanos(Urgency urgency, double utilization, double cpuCount) {
        if (cpuCount < MIN_CPUS_WITH_WORKERS) {
            return SHARED_CPU_BUDGET_NANOS;
        }
        double maxUtilization = urgency == Urgency.HIGH ? MAX_URGENT_UTILIZATION : MAX_OTHER_UTILIZATION;
        return (long) (MAX_BUDGET_NANOS
                * Ramp.computeFraction(utilization, maxUtilization, maxUtilization - UTILIZATION_SPAN));
    }
}
