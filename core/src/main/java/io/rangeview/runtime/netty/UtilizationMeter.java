package io.rangeview.runtime.netty;

import java.util.concurrent.TimeUnit;

/** The share of the recent time in which one thread was busy. That thread records, and any thread may read. */
final class UtilizationMeter {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double SMOOTHING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private long windowStartNanos;
    private long busyNanos;
    private long turnCount;
    private double meanTurnNanos;
    private volatile double utilization;

    UtilizationMeter(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** Counts a turn that ended at {@code nowNanos}. */
    void recordWork(long durationNanos, long nowNanos) {
        busyNanos += durationNanos;
        turnCount++;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            double previous = utilization;
            double sample = Math.min(1, (double) busyNanos / elapsedNanos);
            double weight = Math.min(1, elapsedNanos / SMOOTHING_NANOS);
            utilization = previous + (sample - previous) * weight;
            meanTurnNanos += ((double) busyNanos / turnCount - meanTurnNanos) * weight;
            turnCount = 0;
            windowStartNanos = nowNanos;
            busyNanos = 0;
        }
    }

    double getUtilization() {
        return utilization;
    }

    /** Only for the recording thread. */
    double getMeanTurnNanos() {
        return meanTurnNanos;
    }
}
