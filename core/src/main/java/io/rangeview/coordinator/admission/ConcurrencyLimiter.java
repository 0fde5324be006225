package io.rangeview.coordinator.admission;

import io.rangeview.flow.ServiceLimits;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/**
 * Limits one shard's unfinished reads, its writes, or its writes to one node, to what can finish well within the request
 * timeout, so that excess load is refused at once and no work goes into requests that time out. See journal/design/admission-control.md.
 *
 * <p>If even the fastest request of a window took longer than the target latency, requests are
 * queueing, and the limit becomes the number that finished per target latency. An election or one slow node delays only
 * some requests, so it does not lower the limit. Otherwise the limit grows, up to one second of the recent peak rate.
 *
 *  <p>While a large part of the requests is refused and the CPUs are saturated, a long queue saves no request, but each young collection copies it. The
 * limit is then what finishes in 50 ms, or in twice the lowest latency, up to 100 ms. Behind a longer queue the views also fall back to catching up.
 *  The usual target returns periodically, because a closed loop between the two would be refused for good.
 *
 * <p>Any thread may acquire permits and read the limit. Only the shard's event loop calls the other methods.
 */
public final class ConcurrencyLimiter {
    private static final long WINDOW_NANOS = ServiceLimits.MAX_QUEUE_DELAY_NANOS;
    private static final long MAX_BACKLOG_NANOS = ServiceLimits.VIEW_LAG_NANOS;
    private static final int MIN_LIMIT_PER_NODE = 512;
    /** What an idle node accepts at once. */
    private static final int BURST_LIMIT_PER_NODE = 4096;

    private static final int MIN_THROTTLED_LIMIT_PER_NODE = 32;
    private static final double THROTTLING_FACTOR = 0.9;
    private static final int SUCCESSES_PER_REFUSAL_IN_OVERLOAD = 4;
    private static final long MIN_OVERLOAD_LATENCY_NANOS = ServiceLimits.READ_LATENCY_NANOS;
    private static final long MAX_OVERLOAD_LATENCY_NANOS = 2 * MIN_OVERLOAD_LATENCY_NANOS;
    private static final long SHORT_QUEUE_PERIOD_NANOS = ServiceLimits.MAX_VIEW_LAG_NANOS;

    private static final int WRITE_BYTES_PER_PERMIT = 8 << 10;
    private static final double GROWTH_PER_WINDOW = 1.125;
    private static final double PEAK_RATE_DECAY_PER_WINDOW = 0.95;

    private final long targetLatencyNanos;
    private final int minLimit;
    private final int minThrottledLimit;
    private final int burstLimit;
    private final AtomicInteger permitCount = new AtomicInteger();
    private final LongAdder refusalCount = new LongAdder();
    private volatile int limit;
    private boolean isShedding;
    private boolean areCpusSaturated;
    private boolean isQueueShortened;
    private long shorteningNanos;
    private long transitNanos;
    private long windowStartNanos;
    private int successCount;
    private long minLatencyNanos = Long.MAX_VALUE;
    private double peakSuccessesPerNano;

    private ConcurrencyLimiter(int shardCount, long nowNanos, long targetLatencyNanos) {
        this.targetLatencyNanos = targetLatencyNanos;
        this.minLimit = Math.ceilDiv(MIN_LIMIT_PER_NODE, shardCount);
        this.minThrottledLimit = Math.ceilDiv(MIN_THROTTLED_LIMIT_PER_NODE, shardCount);
        this.burstLimit = Math.ceilDiv(BURST_LIMIT_PER_NODE, shardCount);
        this.limit = burstLimit;
        this.windowStartNanos = nowNanos;
    }

    /** Reads may take longer than writes, because some wait for proofs. The replicas bound their queues. */
    public static ConcurrencyLimiter createForReads(int shardCount, long nowNanos) {
        return new ConcurrencyLimiter(shardCount, nowNanos, ServiceLimits.VIEW_LAG_NANOS);
    }

    public static ConcurrencyLimiter createForWrites(int shardCount, long nowNanos) {
        return new ConcurrencyLimiter(shardCount, nowNanos, ServiceLimits.MAX_QUEUE_DELAY_NANOS);
    }

    /** Returns the permits that a request takes: one, and more if it carries a large write. */
    public static int countPermits(int writeBytes) {
        return 1 + writeBytes / WRITE_BYTES_PER_PERMIT;
    }

    /** Succeeds while any permit is free, so that a request larger than the limit can run too. */
    public boolean tryAcquirePermits(int count) {
        return tryAcquirePermits(count, true);
    }

    /** Always succeeds unless {@code isRefusable}. */
    public boolean tryAcquirePermits(int count, boolean isRefusable) {
        int earlierCount = permitCount.getAndAdd(count);
        if (earlierCount < limit || !isRefusable) {
            return true;
        }
        releasePermits(count);
        recordRefusal();
        return false;
    }

    /** Counts a request that was refused without asking for permits. Any thread may call it. */
    public void recordRefusal() {
        refusalCount.increment();
    }

    public void releasePermits(int count) {
        permitCount.addAndGet(-count);
    }

    /** Sets the part of a latency that is spent between sites, and so in no queue. */
    public void setTransitNanos(long transitNanos) {
        this.transitNanos = transitNanos;
    }

    public boolean isAtLimit() {
        return permitCount.get() >= limit;
    }

    /** Returns whether a large part of the requests is refused while the CPUs are saturated. {@code saturationTest} runs only after such refusals. */
    public boolean checkOverload(long nowNanos, BooleanSupplier saturationTest) {
        areCpusSaturated =
                isShedding && nowNanos - windowStartNanos < MAX_BACKLOG_NANOS && saturationTest.getAsBoolean();
        return areCpusSaturated;
    }

    public int getPermitCount() {
        return permitCount.get();
    }

    /** Lowers the limit to a little below the permits in use, even below the usual minimum. It grows back window by window. */
    public void throttleLimit() {
        limit = Math.max(minThrottledLimit, (int) (Math.min(limit, permitCount.get()) * THROTTLING_FACTOR));
    }

    /** Ends the effect of {@link #throttleLimit}, which would outlast an idle time. */
    public void restoreMinimumLimit() {
        limit = Math.max(minLimit, limit);
    }

    /** Records a request that succeeded or timed out. A refusal says nothing about the length of the queues. */
    public void recordLatency(int successfulPermitCount, long startNanos, long nowNanos) {
        successCount += successfulPermitCount;
        minLatencyNanos = Math.min(minLatencyNanos, nowNanos - startNanos);
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            finishWindow(nowNanos);
        }
    }

    public int getLimit() {
        return limit;
    }

    /** Returns how many requests keep the replicas busy without a wait near the attempt timeout. */
    public int computeDispatchLimit() {
        return Math.max(burstLimit / 2, countPeakSuccesses(2 * MAX_OVERLOAD_LATENCY_NANOS));
    }

    private void shortenQueueInOverload(long nowNanos) {
        if (isQueueShortened && nowNanos - shorteningNanos >= SHORT_QUEUE_PERIOD_NANOS) {
            isQueueShortened = false;
            limit = Math.max(limit, countPeakSuccesses(targetLatencyNanos));
        } else if (isShedding && areCpusSaturated) {
            shorteningNanos = isQueueShortened ? shorteningNanos : nowNanos;
            isQueueShortened = true;
            long latencyNanos = Math.clamp(
                    2 * (minLatencyNanos - transitNanos), MIN_OVERLOAD_LATENCY_NANOS, MAX_OVERLOAD_LATENCY_NANOS);
            limit = Math.min(limit, Math.max(minLimit, countPeakSuccesses(latencyNanos)));
        }
    }

    private int countPeakSuccesses(long latencyNanos) {
        return (int) (peakSuccessesPerNano * (latencyNanos + transitNanos));
    }

    private void finishWindow(long nowNanos) {
        double successesPerNano = (double) successCount / (nowNanos - windowStartNanos);
        peakSuccessesPerNano = Math.max(successesPerNano, peakSuccessesPerNano * PEAK_RATE_DECAY_PER_WINDOW);
        double newLimit = minLatencyNanos > targetLatencyNanos + transitNanos
                ? Math.min(limit, successesPerNano * (targetLatencyNanos + transitNanos))
                : Math.min(limit * GROWTH_PER_WINDOW, Math.max(burstLimit, peakSuccessesPerNano * MAX_BACKLOG_NANOS));
        limit = (int) Math.ceil(Math.max(Math.min(minLimit, limit * GROWTH_PER_WINDOW), newLimit));
        isShedding = refusalCount.sumThenReset() * SUCCESSES_PER_REFUSAL_IN_OVERLOAD > successCount;
        shortenQueueInOverload(nowNanos);
        windowStartNanos = nowNanos;
        successCount = 0;
        minLatencyNanos = Long.MAX_VALUE;
    }
}
