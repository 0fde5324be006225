package io.rangeview.runtime.netty;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the shortest time between two turns of an event loop. A turn costs system calls and thread wake-ups whatever it carries, and a write waits
 * for about six turns. So pacing trades latency for CPU time, and does so only where CPU time is scarce. Not thread-safe.
 *
 * <ul>
 *   <li>The interval is zero while the node's CPUs are less than a third busy, or a single one a quarter, and is longest when few are idle.
 *   <li>A loop that fills up while other CPUs are idle gets a short interval, which leaves it time to apply entries.
 *   <li>The rate of messages and log entries limits the interval, because a few clients have nothing to batch.
 * </ul>
 *
 * See journal/design/pacing-by-load.md.
 */
final class TurnPacer {
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final double UNPACED_BUSY_SHARE = 1.0 / 3;
    private static final double FULLY_PACED_BUSY_SHARE = 0.9;

    /** On a single CPU, flushes, collections and the log's syncs take their time from the loop, and need about half of it in bursts. */
    private static final double SINGLE_CPU_FULLY_PACED_BUSY_SHARE = 0.36;

    private static final double SINGLE_CPU_UNPACED_BUSY_SHARE = 0.25;

    /** Lengthens the interval where CPU time is scarcest: on a single CPU, and on several as their last idle time disappears. */
    private static final double MAX_INTERVAL_FACTOR = 1.3;

    private static final long BUSY_LOOP_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
    private static final double UNPACED_LOOP_UTILIZATION = 0.5;
    private static final double BUSY_LOOP_UTILIZATION = 0.8;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double UNPACED_MESSAGES_PER_SECOND = 8_000;
    private static final double FULLY_PACED_MESSAGES_PER_SECOND = 20_000;

    /** The group messages and frames of an entry share their messages with other entries, the more so the longer the turns are. */
    private static final long MESSAGES_PER_ENTRY = 4;

    /** Shorter waits are below the resolution of the kernel's timers. */
    private static final long MIN_DELAY_NANOS = 60_000;

    private final boolean hasSingleCpu;
    private double intervalFactor = 1;
    private long windowStartNanos;
    private long windowMessageCount;
    private long loadIntervalNanos;
    private long rateIntervalNanos;
    private long pressureIntervalNanos;
    private long turnStartNanos;

    /** @param cpuCount that of the whole node */
    TurnPacer(int cpuCount, long nowNanos) {
        hasSingleCpu = cpuCount == 1;
        windowStartNanos = nowNanos;
    }

    /**
     * @param busyShare that of the node's CPUs, from 0 to 1
     * @param pressure see {@link io.rangeview.runtime.WorkerPool#getPressure}. Expensive writes saturate a node at any message rate
     */
    void setLoad(double busyShare, double loopUtilization, double pressure) {
        double scarcity = hasSingleCpu
                ? Ramp.computeFraction(busyShare, SINGLE_CPU_UNPACED_BUSY_SHARE, SINGLE_CPU_FULLY_PACED_BUSY_SHARE)
                : Ramp.computeFraction(busyShare, UNPACED_BUSY_SHARE, FULLY_PACED_BUSY_SHARE);
        double exhaustion = hasSingleCpu ? scarcity : Ramp.computeFraction(busyShare, FULLY_PACED_BUSY_SHARE, 1);
        intervalFactor = 1 + exhaustion * (MAX_INTERVAL_FACTOR - 1);
        double loopLoad = Ramp.computeFraction(loopUtilization, UNPACED_LOOP_UTILIZATION, BUSY_LOOP_UTILIZATION);
        loadIntervalNanos =
                (long) Math.max(scarcity * scarcity * MAX_INTERVAL_NANOS, loopLoad * BUSY_LOOP_INTERVAL_NANOS);
        pressureIntervalNanos = (long) (pressure * MAX_INTERVAL_NANOS / 2);
    }

    /** Returns whether the message rate allows any pacing, so that the load is worth measuring. */
    boolean hasBatchableRate() {
        return rateIntervalNanos > 0;
    }

    void recordMessage() {
        windowMessageCount++;
    }

    void recordEntries(int entryCount) {
        windowMessageCount += entryCount * MESSAGES_PER_ENTRY;
    }

    void recordTurnStart(long nowNanos) {
        turnStartNanos = nowNanos;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            double messagesPerSecond = windowMessageCount * 1e9 / elapsedNanos;
            rateIntervalNanos = (long) (MAX_INTERVAL_NANOS
                    * Ramp.computeFraction(
                            messagesPerSecond, UNPACED_MESSAGES_PER_SECOND, FULLY_PACED_MESSAGES_PER_SECOND));
            windowStartNanos = nowNanos;
            windowMessageCount = 0;
        }
    }

    long getIntervalNanos() {
        return Math.max(
                (long) (intervalFactor * Math.min(loadIntervalNanos, rateIntervalNanos)), pressureIntervalNanos);
    }

    /** Returns how long the next turn should wait. */
    long getDelayNanos(long nowNanos) {
        long intervalNanos = getIntervalNanos();
        long delayNanos = intervalNanos == 0 ? 0 : intervalNanos - (nowNanos - turnStartNanos);
        return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
    }
}
