package io.rangeview.coordinator.admission;

import io.rangeview.flow.ServiceLimits;

/**
 * The number of statements that one client connection may run at once. It grows by a quarter in each round trip while
 * statements wait for it, and halves once a whole window has been slow. So a range without a leader, which delays only
 * some statements, does not shrink it. Not thread-safe. See journal/design/client-backpressure.md.
 */
public final class BulkWindow {
    public static final int MIN_SIZE = 16;

    /** What a node can take before the JIT has compiled its write path. */
    private static final int INITIAL_SIZE = 32;

    /** Exceeds a write's round trips between the most distant sites. */
    private static final long TARGET_LATENCY_NANOS = ServiceLimits.MAX_QUEUE_DELAY_NANOS;

    private static final double GROWTH_PER_STATEMENT = 0.25;

    private double size = INITIAL_SIZE;
    private int consecutiveSlowCount;

    public int getSize() {
        return (int) size;
    }

    /** Lowers the size to {@code maxSize}, or to {@link #MIN_SIZE} if that is higher. */
    public void limitSize(int maxSize) {
        size = Math.min(size, Math.max(MIN_SIZE, maxSize));
    }

    /**
     * Records a finished request of {@code statementCount} statements.
     *
     * @param areViewsLagging makes the request count as slow, because a write is answered before the views have it
     * @param hasBacklog whether further requests wait for this window
     */
    public void recordRequest(int statementCount, long latencyNanos, boolean areViewsLagging, boolean hasBacklog) {
        if (latencyNanos <= TARGET_LATENCY_NANOS && !areViewsLagging) {
            consecutiveSlowCount = 0;
            size += hasBacklog ? statementCount * GROWTH_PER_STATEMENT : 0;
            return;
        }
        consecutiveSlowCount += statementCount;
        if (consecutiveSlowCount >= size) {
            consecutiveSlowCount = 0;
            limitSize(getSize() / 2);
        }
    }
}
