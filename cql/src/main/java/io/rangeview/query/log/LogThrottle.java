package io.rangeview.query.log;

import io.rangeview.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** A token bucket for log lines, which counts those that it refuses. Thread-safe; a refusal takes no lock. */
public final class LogThrottle {
    private final Clock clock;
    private final long intervalNanos;
    private final long burstNanos;
    private final LongAdder suppressedCount = new LongAdder();

    /** The time at which the bucket is full again. */
    private final AtomicLong refillTimeNanos;

    /** Permits {@code burstLineCount} lines at once, and then one for each {@code interval}. */
    public LogThrottle(Clock clock, int burstLineCount, Duration interval) {
        this.clock = clock;
        this.intervalNanos = interval.toNanos();
        this.burstNanos = burstLineCount * intervalNanos;
        this.refillTimeNanos = new AtomicLong(clock.getMonotonicNanos());
    }

    public boolean tryAcquirePermit() {
        while (true) {
            long nowNanos = clock.getMonotonicNanos();
            long previousNanos = refillTimeNanos.get();
            long delayNanos = Math.max(0, previousNanos - nowNanos) + intervalNanos;
            if (delayNanos > burstNanos) {
                suppressedCount.increment();
                return false;
            }
            if (refillTimeNanos.compareAndSet(previousNanos, nowNanos + delayNanos)) {
                return true;
            }
        }
    }

    /** Returns a field with the number of refusals since the previous call, or the empty string if there were none. */
    String takeSuppressedField() {
        long count = suppressedCount.sumThenReset();
        return count == 0 ? "" : " suppressed=" + count;
    }
}
