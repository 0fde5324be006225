package io.rangeview.flow;

import io.rangeview.runtime.Clock;
import io.rangeview.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The token bucket behind the {@link MaintenanceBudget}s of all shards of one node. Thread-safe.
 *
 * <p>The rate halves after a probe that met a queue, and grows after one that did not, if the rate held work back. So it
 * settles where about 4% of the probes meet a queue. Nothing but a probe changes it: a node that is slow without any
 * maintenance stays at the minimum rates of {@link MaintenancePriority}.
 *
 * <p>Invariant: while a chunk waits, exactly one timer is pending.
 */
public final class MaintenanceBucket {
    static final long INITIAL_BYTES_PER_SECOND = 256 << 20;
    private static final double INCREASE_FACTOR = 1.03;

    /** Unused tokens accumulate for this long, which makes up for late timers. */
    private static final long BURST_NANOS = ServiceLimits.WRITE_LATENCY_NANOS / 2;

    /** Work that has been done, or is about to be, and what follows once the bucket has paid for it. */
    record Chunk(MaintenancePriority priority, long costBytes, boolean isAtMinRate, EventLoop loop, Runnable next) {}

    private record Waiter(Chunk chunk, long deadlineNanos, long sequence) {}

    private final Clock clock;
    private final long originNanos;

    // This object's monitor guards all mutable state. Times are relative to originNanos.
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::deadlineNanos).thenComparingLong(Waiter::sequence));
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long nextSequence;
    private long releaseNanos;
    private boolean isTimerPending;
    private boolean hasDelayedWork;
    private long foregroundEndNanos;
    private volatile boolean hasNewForegroundWork;

    public MaintenanceBucket(Clock clock) {
        this.clock = clock;
        this.originNanos = clock.getMonotonicNanos();
    }

    void recordForegroundWork() {
        if (!hasNewForegroundWork) {
            hasNewForegroundWork = true;
        }
    }

    /** Returns whether the node has served a client lately. A queue that delays no client does no harm. */
    synchronized boolean hasForegroundWork() {
        if (hasNewForegroundWork) {
            hasNewForegroundWork = false;
            foregroundEndNanos = getNowNanos() + ServiceLimits.VIEW_LAG_NANOS;
        }
        return getNowNanos() < foregroundEndNanos;
    }

    synchronized void addChunk(Chunk chunk) {
        waiters.add(new Waiter(chunk, getNowNanos() + chunk.priority().getSlackNanos(), nextSequence++));
        if (!isTimerPending) {
            releaseChunks();
        }
    }

    synchronized void recordProbe(long delayNanos) {
        if (delayNanos > ServiceLimits.WRITE_LATENCY_NANOS && hasForegroundWork()) {
            bytesPerSecond = Math.max(MaintenancePriority.SCRUB.getMinBytesPerSecond(), bytesPerSecond / 2);
        } else if (hasDelayedWork) {
            bytesPerSecond *= INCREASE_FACTOR;
        }
        hasDelayedWork = isTimerPending;
    }

    private synchronized void releaseChunks() {
        long nowNanos = getNowNanos();
        releaseNanos = Math.max(releaseNanos, nowNanos - BURST_NANOS);
        while (!waiters.isEmpty() && releaseNanos <= nowNanos) {
            Chunk chunk = waiters.remove().chunk();
            double rate = Math.max(chunk.priority().getMinBytesPerSecond(), chunk.isAtMinRate() ? 0 : bytesPerSecond);
            releaseNanos += (long) (chunk.costBytes() * 1e9 / rate);
            chunk.loop().execute(chunk.next());
        }
        isTimerPending = !waiters.isEmpty();
        if (isTimerPending) {
            hasDelayedWork = true;
            waiters.element().chunk().loop().schedule(releaseNanos - nowNanos, this::releaseChunks);
        }
    }

    private long getNowNanos() {
        return clock.getMonotonicNanos() - originNanos;
    }
}
