package io.rangeview.flow;

import io.rangeview.runtime.Clock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.storage.Store;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of one shard's scans and copies while its clients' writes are slow. Low thread priority is not enough,
 * because that work also uses the event loop, the flush threads, the network and the disk.
 *
 * <p>The rate falls after each window with more slow writes than the shard has without maintenance, and grows after any
 * other. It has a floor, so that a restore ends even under overload. Without client writes there is no limit. See
 * journal/maintenance-pacing.md.
 */
public final class MaintenancePacer {
    static final long MIN_BYTES_PER_SECOND = 48 << 20;
    static final long INITIAL_BYTES_PER_SECOND = 256 << 20;
    static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A row costs about as much CPU as this many more bytes. */
    private static final int ROW_OVERHEAD_BYTES = 1024;

    private static final double TOLERATED_SLOW_FRACTION = 0.01;
    private static final double DECREASE_FACTOR = 0.6;
    private static final double INCREASE_FACTOR = 1.1;
    private static final double BASELINE_WEIGHT = 0.02;
    /** How long a write, or a chunk of maintenance, counts as current activity. */
    private static final long ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** Stays well below the timeouts of transfers. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long STALL_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Clock clock;
    private final EventLoop loop;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private double baselineSlowFraction;
    private long windowStartNanos;
    private long windowBytes;
    private int writeCount;
    private int slowWriteCount;
    private long lastWriteNanos;
    private long lastWorkNanos;
    /** The time at which the work so far is within the rate. */
    private long releaseNanos;

    public MaintenancePacer(Clock clock, EventLoop loop) {
        this.clock = clock;
        this.loop = loop;
        this.windowStartNanos = clock.getMonotonicNanos();
        this.releaseNanos = windowStartNanos;
        this.lastWriteNanos = windowStartNanos - ACTIVITY_NANOS;
        this.lastWorkNanos = windowStartNanos - ACTIVITY_NANOS;
    }

    /** Records a write that this shard has coordinated. */
    public void recordWrite(long startNanos, long nowNanos) {
        writeCount++;
        slowWriteCount += nowNanos - startNanos >= SLOW_WRITE_NANOS ? 1 : 0;
        lastWriteNanos = nowNanos;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            finishWindow(nowNanos);
        }
    }

    /** Accounts for a chunk that was read, and runs {@code next}, possibly inside this call, once the rate allows. */
    public void paceRead(long byteCount, long rowCount, Runnable next) {
        paceWork(byteCount + rowCount * ROW_OVERHEAD_BYTES, bytesPerSecond, next);
    }

    /** As {@link #paceRead}, for a chunk that was written to {@code store}. It leaves room there for clients' writes. */
    public void paceWrite(Store store, long byteCount, long rowCount, Runnable next) {
        if (store.isNearWriteStall() && hasClientWrites()) {
            loop.schedule(STALL_POLL_NANOS, () -> paceWrite(store, byteCount, rowCount, next));
        } else {
            double rate = store.hasWriteBacklog() ? MIN_BYTES_PER_SECOND : bytesPerSecond;
            paceWork(byteCount + rowCount * ROW_OVERHEAD_BYTES, rate, next);
        }
    }

    private void paceWork(long costBytes, double rate, Runnable next) {
        long nowNanos = clock.getMonotonicNanos();
        lastWorkNanos = nowNanos;
        windowBytes += costBytes;
        long delayNanos = hasClientWrites() ? Math.clamp(releaseNanos - nowNanos, 0, MAX_DELAY_NANOS) : 0;
        releaseNanos = nowNanos + delayNanos + (long) (costBytes * 1e9 / rate);
        if (delayNanos == 0) {
            next.run();
        } else {
            loop.schedule(delayNanos, next);
        }
    }

    private boolean hasClientWrites() {
        return clock.getMonotonicNanos() - lastWriteNanos < ACTIVITY_NANOS;
    }

    private void finishWindow(long nowNanos) {
        double slowFraction = (double) slowWriteCount / writeCount;
        if (nowNanos - lastWorkNanos >= ACTIVITY_NANOS) {
            baselineSlowFraction += BASELINE_WEIGHT * (slowFraction - baselineSlowFraction);
            bytesPerSecond = INITIAL_BYTES_PER_SECOND;
        } else if (slowFraction > TOLERATED_SLOW_FRACTION + 2 * baselineSlowFraction) {
            bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * DECREASE_FACTOR);
        } else if (bytesPerSecond < 2 * windowBytes * 1e9 / (nowNanos - windowStartNanos)) {
            // A rate far above the used one would take many windows to fall to where it has an effect.
            bytesPerSecond *= INCREASE_FACTOR;
        }
        windowStartNanos = nowNanos;
        windowBytes = 0;
        writeCount = 0;
        slowWriteCount = 0;
    }
}
