package io.rangeview.runtime.netty;

import java.util.concurrent.TimeUnit;

/** The share of the recent time in which one thread was busy. That thread records, and any thread may read. */
final class UtilizationMeter {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long windowStartNanos;
    private long busyNanos;
    private volatile double utilization;

    UtilizationMeter(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Counts work that ended at {@code nowNanos}. */
    void recordWork(long durationNanos, long nowNanos) {
        busyNanos += durationNanos;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            double previous = utilization;
            double sample = Math.min(1, (double) busyNanos / elapsedNanos);
            utilization = previous + (sample - previous) * Math.min(1, elapsedNanos / SMOOTHING_NANOS);
            windowStartNanos = nowNanos;
            busyNanos = 0;
        }
    }

    double getUtilization() {
        return utilization;
    }
}
