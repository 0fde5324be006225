package io.rangeview.runtime.netty;

import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.Urgency;
import java.util.concurrent.TimeUnit;

/**
 * The rule of {@link EventLoop#getInlineBudgetNanos}. The budget shrinks gradually, because a threshold would alternate between a saturated loop and
 * a half idle one. See journal/design/inline-apply.md.
 */
final class InlineBudget {
    /**
     * For leaders, whose clients would wait for two more hand-offs. And for all work if the workers share the loop's CPU: they then get only what
     * would delay heartbeats and reads.
     */
    private static final long LONG_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long SHORT_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final double MIN_CPUS_WITH_WORKERS = 1.5;

    /** The utilization at which the leaders' budget reaches 0. */
    private static final double MAX_URGENT_UTILIZATION = 0.95;

    /** The same for other work. On a busier loop it saves no CPU time, and lengthens each of the six turns that a write waits for. */
    private static final double MAX_OTHER_UTILIZATION = 0.5;

    private static final double UTILIZATION_SPAN = 0.2;

    /** An unpaced loop looks busy at any load, because its turns shrink. While they are this short, it has time for all work. */
    private static final double SHORT_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final double LONG_TURN_NANOS = 2 * SHORT_TURN_NANOS;

    private InlineBudget() {}

    /** @param cpuCount the CPUs for the loop and its workers */
    static long computeBudgetNanos(Urgency urgency, double utilization, double meanTurnNanos, double cpuCount) {
        if (cpuCount < MIN_CPUS_WITH_WORKERS) {
            return LONG_BUDGET_NANOS;
        }
        boolean isUrgent = urgency == Urgency.HIGH;
        double maxUtilization = isUrgent ? MAX_URGENT_UTILIZATION : MAX_OTHER_UTILIZATION;
        double fraction = Math.max(
                Ramp.computeFraction(utilization, maxUtilization, maxUtilization - UTILIZATION_SPAN),
                Ramp.computeFraction(meanTurnNanos, LONG_TURN_NANOS, SHORT_TURN_NANOS));
        return (long) (fraction * (isUrgent ? LONG_BUDGET_NANOS : SHORT_BUDGET_NANOS));
    }
}
