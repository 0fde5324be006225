package io.rangeview.flow;

import io.rangeview.runtime.Clock;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The token bucket behind the {@link MaintenanceBudget}s of all shards of one node. Thread-safe.
 *
 * <p>The rate halves after a slow probe, and grows after any other if it held work back: the faster, the more CPU time is idle. Without idle
 * time, a probe is slow from the limit of write latency on, so a saturated node stays at its {@link MinimumRates}. With idle time, it must also take twice
 * as long as those of the {@link ProbeBaseline}, so delays that the node has without maintenance throttle nothing. Beside clients, new work starts at
 * the minimum rate, because the rate of earlier work says nothing about its cost. See journal/design/maintenance-pacing.md.
 *
 * <p>A chunk is released first and paid for afterwards. One whose slack has passed waits only for the cost of other such chunks.
 * Otherwise a restore, which asks for one chunk at a time, would wait for a chunk of cleanup before each of its own.
 *
 * <p>Invariant: while a chunk waits, a timer is pending for the first one's release time, or an earlier time.
 */
public final class MaintenanceBucket {
    static final long INITIAL_BYTES_PER_SECOND = 256 << 20;
    private static final double MIN_INCREASE = 0.03;
    private static final double INCREASE_PER_IDLE_SHARE = 0.3;

    /** Less idle time is what any bursty load leaves. */
    private static final double MIN_SPARE_IDLE_SHARE = 0.1;

    /** The idle share is a moving average, in which each probe has this weight. */
    private static final double IDLE_SAMPLE_WEIGHT = 0.15;

    private static final int BASELINE_FACTOR = 2;

    /** The queues that faster maintenance has caused may last this long, and are no baseline. */
    private static final long AFTEREFFECT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long RATE_UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RESTART_IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long NO_TIMER = Long.MAX_VALUE;

    /** Unused tokens accumulate for this long, which makes up for late timers. */
    private static final long BURST_NANOS = ServiceLimits.WRITE_LATENCY_NANOS / 2;

    /** Work that has been done, or is about to be, and what follows once the bucket has paid for it. */
    record Chunk(MaintenancePriority priority, long costBytes, boolean isAtMinRate, EventLoop loop, Runnable next) {}

    private record Waiter(Chunk chunk, long deadlineNanos, long sequence) {}

    private final Clock clock;
    private final CpuMeter cpuMeter;
    private final long originNanos;

    // This object's monitor guards all mutable state. Times are relative to originNanos.
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::deadlineNanos).thenComparingLong(Waiter::sequence));
    private final ProbeBaseline baseline = new ProbeBaseline();
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double idleShare;
    private long baselineStartNanos;
    /** When all released chunks would be paid for at the minimum rate of a restore. */
    private long paidAtMinRateNanos;

    private MaintenanceLimit limit = MaintenanceLimit.NONE;
    private long limitEndNanos;
    private long chargedBytes;
    private MinimumRates minimumRates = MinimumRates.SMALL_NODE;
    private Supplier<MinimumRates> minimumRateSupplier = () -> MinimumRates.SMALL_NODE;
    private long rateUpdateNanos;
    private long lastChunkNanos;
    private long lastCopyChunkNanos;
    private long nextSequence;
    private long allChunksPaidNanos;
    private long overdueChunksPaidNanos;
    private long timerNanos = NO_TIMER;
    private long lastDecreaseNanos = Long.MIN_VALUE;
    private boolean hasDelayedWork;
    private boolean wasLastChunkAtMinRate;
    private long foregroundEndNanos;
    private volatile boolean hasNewForegroundWork;

    public MaintenanceBucket(Clock clock, CpuMeter cpuMeter) {
        this.clock = clock;
        this.cpuMeter = cpuMeter;
        this.originNanos = clock.getMonotonicNanos();
    }

    /** {@code supplier} must not block. The bucket calls it now and then while it has work. */
    public synchronized void setMinimumRateSupplier(Supplier<MinimumRates> supplier) {
        minimumRateSupplier = supplier;
        rateUpdateNanos = 0;
    }

    public synchronized double getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Returns the cost of all chunks so far. */
    public synchronized long getChargedBytes() {
        return chargedBytes;
    }

    public synchronized MaintenanceLimit getLimit() {
        return getNowNanos() < limitEndNanos ? limit : MaintenanceLimit.NONE;
    }

    synchronized void recordLimit(MaintenanceLimit newLimit) {
        if (newLimit.compareTo(getLimit()) >= 0) {
            limit = newLimit;
            limitEndNanos = getNowNanos() + ServiceLimits.VIEW_LAG_NANOS;
        }
    }

    /** Returns whether the CPUs had idle time during the latest probes. */
    synchronized boolean hasSpareCpu() {
        return idleShare >= MIN_SPARE_IDLE_SHARE;
    }

    /** Takes the delay of a periodic probe, which runs with and without maintenance. */
    synchronized void recordPeriodicProbe(long delayNanos) {
        if (getNowNanos() >= baselineStartNanos && hasForegroundWork()) {
            baseline.addSample(delayNanos);
        }
    }

    void recordForegroundWork() {
        if (!hasNewForegroundWork) {
            hasNewForegroundWork = true;
        }
    }

    /** Returns whether the node has served a client lately. A queue that delays no client does no harm. */
    public synchronized boolean hasForegroundWork() {
        if (hasNewForegroundWork) {
            hasNewForegroundWork = false;
            foregroundEndNanos = getNowNanos() + ServiceLimits.VIEW_LAG_NANOS;
        }
        return getNowNanos() < foregroundEndNanos;
    }

    synchronized void addChunk(Chunk chunk) {
        if (getNowNanos() >= rateUpdateNanos) {
            rateUpdateNanos = getNowNanos() + RATE_UPDATE_INTERVAL_NANOS;
            minimumRates = minimumRateSupplier.get();
        }
        restartRateForNewWork(chunk.priority());
        waiters.add(new Waiter(chunk, getNowNanos() + chunk.priority().getSlackNanos(), nextSequence++));
        releaseChunks();
    }

    void recordProbe(long delayNanos) {
        adjustRate(delayNanos, cpuMeter.measureIdleShare());
    }

    private synchronized void adjustRate(long delayNanos, double latestIdleShare) {
        long nowNanos = getNowNanos();
        idleShare += IDLE_SAMPLE_WEIGHT * (latestIdleShare - idleShare);
        if (delayNanos <= computeToleratedDelayNanos() || !hasForegroundWork()) {
            double spareShare = Math.max(0, latestIdleShare - MIN_SPARE_IDLE_SHARE);
            bytesPerSecond *= hasDelayedWork ? 1 + MIN_INCREASE + INCREASE_PER_IDLE_SHARE * spareShare : 1;
        } else if (nowNanos - delayNanos >= lastDecreaseNanos) { // One stall delays the probes of all shards.
            lastDecreaseNanos = nowNanos;
            bytesPerSecond = Math.max(minimumRates.scanRate(), bytesPerSecond / 2);
            recordLimit(hasSpareCpu() ? MaintenanceLimit.LATENCY : MaintenanceLimit.CPU);
        }
        hasDelayedWork = isRateLimiting();
    }

    private long computeToleratedDelayNanos() {
        long noiseNanos = hasSpareCpu() ? BASELINE_FACTOR * baseline.getPercentileNanos() : 0;
        return Math.clamp(noiseNanos, ServiceLimits.WRITE_LATENCY_NANOS, ServiceLimits.MAX_QUEUE_DELAY_NANOS);
    }

    /** Cleanup hardly ever pauses on a busy node, so it does not hide the start of a copy. */
    private void restartRateForNewWork(MaintenancePriority priority) {
        boolean isCopy = priority != MaintenancePriority.SCRUB;
        long nowNanos = getNowNanos();
        if (nowNanos - (isCopy ? lastCopyChunkNanos : lastChunkNanos) >= RESTART_IDLE_NANOS && hasForegroundWork()) {
            bytesPerSecond = minimumRates.scanRate();
        }
        lastChunkNanos = nowNanos;
        lastCopyChunkNanos = isCopy ? nowNanos : lastCopyChunkNanos;
    }

    private void releaseChunks() {
        long nowNanos = getNowNanos();
        allChunksPaidNanos = Math.max(allChunksPaidNanos, nowNanos - BURST_NANOS);
        overdueChunksPaidNanos = Math.max(overdueChunksPaidNanos, nowNanos - BURST_NANOS);
        while (!waiters.isEmpty() && computeReleaseNanos(waiters.element()) <= nowNanos) {
            releaseChunk(waiters.remove(), nowNanos);
        }
        hasDelayedWork |= isRateLimiting();
        if (!waiters.isEmpty()) {
            scheduleTimer(waiters.element(), nowNanos);
        }
    }

    /** A higher rate would not shorten the wait for a chunk at its minimum rate, and so would grow without a bound. */
    private boolean isRateLimiting() {
        return !waiters.isEmpty() && !wasLastChunkAtMinRate;
    }

    private long computeReleaseNanos(Waiter waiter) {
        return Math.min(allChunksPaidNanos, Math.max(waiter.deadlineNanos(), overdueChunksPaidNanos));
    }

    private void releaseChunk(Waiter waiter, long nowNanos) {
        Chunk chunk = waiter.chunk();
        wasLastChunkAtMinRate = chunk.isAtMinRate();
        double minRate = minimumRates.getRate(chunk.priority());
        bytesPerSecond = Math.max(bytesPerSecond, minRate); // Growth below the rate in effect would gain nothing.
        long costNanos = (long) (chunk.costBytes() * 1e9 / (chunk.isAtMinRate() ? minRate : bytesPerSecond));
        allChunksPaidNanos += costNanos;
        if (waiter.deadlineNanos() <= nowNanos) {
            overdueChunksPaidNanos += costNanos;
        }
        recordCost(chunk.costBytes(), nowNanos);
        chunk.loop().execute(chunk.next());
    }

    /** Work at the minimum rate is part of the baseline. So a node that noise has slowed to that rate learns the noise, and speeds up again. */
    private void recordCost(long costBytes, long nowNanos) {
        chargedBytes += costBytes;
        long costNanos = (long) (costBytes * 1e9 / minimumRates.restoreRate());
        paidAtMinRateNanos = Math.max(paidAtMinRateNanos, nowNanos) + costNanos;
        if (paidAtMinRateNanos - nowNanos > ServiceLimits.MAX_QUEUE_DELAY_NANOS) {
            paidAtMinRateNanos = nowNanos;
            baselineStartNanos = nowNanos + AFTEREFFECT_NANOS;
        }
    }

    private void scheduleTimer(Waiter waiter, long nowNanos) {
        long releaseNanos = computeReleaseNanos(waiter);
        if (releaseNanos < timerNanos) {
            timerNanos = releaseNanos;
            waiter.chunk().loop().schedule(releaseNanos - nowNanos, () -> handleTimer(releaseNanos));
        }
    }

    private synchronized void handleTimer(long dueNanos) {
        if (timerNanos == dueNanos) {
            timerNanos = NO_TIMER;
            releaseChunks();
        }
    }

    private long getNowNanos() {
        return clock.getMonotonicNanos() - originNanos;
    }
}
