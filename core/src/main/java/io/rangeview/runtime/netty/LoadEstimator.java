package io.rangeview.runtime.netty;

import io.rangeview.runtime.CpuMeter;
import java.util.concurrent.TimeUnit;

/** How scarce CPU time is for one event loop and its workers, as a mean over about a second. Not thread-safe. */
final class LoadEstimator {
    static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Pacing lowers the load that it follows, so a faster mean would oscillate. */
    private static final double SMOOTHING_FACTOR = 0.15;

    /** The shares of their CPUs between which the loop and its foreground workers leave too little for the store's threads. */
    private static final double UNPRESSURED_SHARE = 0.6;

    private static final double FULL_PRESSURE_SHARE = 0.8;

    /** Real-time threads starve all others, so the node must have its CPUs almost to itself. Each pair of limits is a hysteresis. */
    private static final double MAX_FOREIGN_SHARE_TO_START = 0.2;

    private static final double MAX_FOREIGN_SHARE = 0.3;

    /** Threads seldom compete for CPUs that are less busy. */
    private static final double MIN_BUSY_SHARE_TO_START = 0.4;

    private static final double MIN_BUSY_SHARE = 0.3;

    /** Leaves a CPU to the workers, the compiler and the stores, whatever the loop takes. */
    private static final double MIN_REAL_TIME_CPU_COUNT = 2;

    /** The kernel suspends a real-time thread that takes more of a second. */
    private static final double MAX_REAL_TIME_UTILIZATION = 0.95;

    /** A flush delays the workers for fewer samples. */
    private static final int BACKLOG_SAMPLE_COUNT = 3;

    /** For how long a backlog of the workers keeps the loop out of real time. */
    private static final int BACKLOG_HOLD_SAMPLE_COUNT = 50;

    private final CpuMeter cpuMeter;
    private final double cpuCount;
    private double foregroundShare;
    private double busyShare;
    private double loopUtilization;
    private int overdueSampleCount;
    private int remainingHoldSampleCount;
    private double foreignShare = 1;
    private boolean needsRealTime;

    /** @param cpuCount the CPUs for the loop and its workers */
    LoadEstimator(CpuMeter cpuMeter, double cpuCount) {
        this.cpuMeter = cpuMeter;
        this.cpuCount = cpuCount;
    }

    /**
     * @param busyWorkerCount the mean number of foreground workers that run a task
     * @param measuresCpus whether to include the rest of the machine, which costs as much as several turns
     */
    void addSample(double newLoopUtilization, double busyWorkerCount, boolean measuresCpus) {
        double newForegroundShare = Math.min(1, (newLoopUtilization + busyWorkerCount) / cpuCount);
        double idleShare = measuresCpus ? cpuMeter.measureIdleShare() : 0;
        // An idle share of 0 may mean that it is unknown. If it is true, the foreground's elapsed time grows as well.
        double newBusyShare = idleShare == 0 ? newForegroundShare : 1 - idleShare;
        foregroundShare += SMOOTHING_FACTOR * (newForegroundShare - foregroundShare);
        busyShare += SMOOTHING_FACTOR * (newBusyShare - busyShare);
        loopUtilization += SMOOTHING_FACTOR * (newLoopUtilization - loopUtilization);
        foreignShare += SMOOTHING_FACTOR * ((measuresCpus ? cpuMeter.getForeignShare() : 1) - foreignShare);
        needsRealTime = cpuCount >= MIN_REAL_TIME_CPU_COUNT
                && foreignShare <= (needsRealTime ? MAX_FOREIGN_SHARE : MAX_FOREIGN_SHARE_TO_START)
                && busyShare >= (needsRealTime ? MIN_BUSY_SHARE : MIN_BUSY_SHARE_TO_START);
    }

    /** Returns whether the node's own threads, and hardly any others, compete for its CPUs. */
    boolean needsRealTimeLogWriter() {
        return needsRealTime;
    }

    /** Notes whether a task of the foreground workers was overdue in the last sample's interval. */
    void recordWorkerWaits(boolean hasOverdueTasks) {
        overdueSampleCount = hasOverdueTasks ? Math.min(overdueSampleCount + 1, BACKLOG_SAMPLE_COUNT) : 0;
        remainingHoldSampleCount = overdueSampleCount == BACKLOG_SAMPLE_COUNT
                ? BACKLOG_HOLD_SAMPLE_COUNT
                : Math.max(0, remainingHoldSampleCount - 1);
    }

    /** A real-time loop accepts writes faster than workers with a backlog can apply them to followers and views, which then have to catch up. */
    boolean needsRealTimeLoop() {
        return needsRealTime && loopUtilization < MAX_REAL_TIME_UTILIZATION && remainingHoldSampleCount == 0;
    }

    /** Returns the busy share of the node's CPUs, including the kernel and other processes. */
    double getBusyShare() {
        return busyShare;
    }

    double getLoopUtilization() {
        return loopUtilization;
    }

    /** Returns the pressure of the loop and the workers together. Other work does not count, because pressure adds view lag. */
    double getPressure() {
        return Ramp.computeFraction(foregroundShare, UNPRESSURED_SHARE, FULL_PRESSURE_SHARE);
    }
}
