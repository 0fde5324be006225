package io.rangeview.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Derives {@link WorkerPool#getPressure} from the time that a pool's tasks take, which includes their waits for a CPU and for
 * the disk. See journal/design/apply-pacing.md.
 *
 * <p>One thread at a time may record tasks, and any thread may read the pressure.
 */
public final class PressureMeter {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A flush or a collection slows the tasks of a few windows at any load, and must not add a delay to the view lag. */
    private static final double SMOOTHING_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Slightly above the workers' share of the CPUs' time at half of a node's peak rate. */
    private static final double UNPRESSURED_UTILIZATION = 0.4;

    /** The share at which the event loop and the store's threads take most of the rest. */
    private static final double FULL_PRESSURE_UTILIZATION = 0.55;

    private final int cpuCount;
    private long busyNanos;
    private double meanUtilization;
    private volatile long windowStartNanos;
    private volatile double pressure;
    private volatile double utilization;

    public PressureMeter(int cpuCount, long nowNanos) {
        this.cpuCount = cpuCount;
        this.windowStartNanos = nowNanos;
    }

    /** Counts a task that ended at {@code nowNanos}. */
    public void recordTask(long durationNanos, long nowNanos) {
        busyNanos += durationNanos;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            utilization = Math.min((double) busyNanos / elapsedNanos / cpuCount, 1);
            meanUtilization += (utilization - meanUtilization) * Math.min(elapsedNanos / SMOOTHING_NANOS, 1);
            double excess = meanUtilization - UNPRESSURED_UTILIZATION;
            pressure = Math.clamp(excess / (FULL_PRESSURE_UTILIZATION - UNPRESSURED_UTILIZATION), 0, 1);
            windowStartNanos = nowNanos;
            busyNanos = 0;
        }
    }

    /** Returns the pressure after the last window, or 0 if no task has ended since. */
    public double getPressure(long nowNanos) {
        return nowNanos - windowStartNanos < 2 * WINDOW_NANOS ? pressure : 0;
    }

    /** Returns the tasks' share of the CPUs' time in the last window, or 0 if no task has ended since. */
    public double getUtilization(long nowNanos) {
        return nowNanos - windowStartNanos < 2 * WINDOW_NANOS ? utilization : 0;
    }
}
