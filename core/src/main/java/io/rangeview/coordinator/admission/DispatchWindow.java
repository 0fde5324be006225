package io.rangeview.coordinator.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangeview.flow.LoopDelayMeter;
import java.util.function.BooleanSupplier;

/**
 * Limits the bytes of one shard's admitted writes that are on their way through the replicas, while the {@link LoopDelayMeter} shows
 * saturated event loops. Not thread-safe. See journal/design/dispatch-window.md.
 *
 * <p>A heartbeat follows the entries before it, and a proof their view rows, so neither can overtake a dispatched write. The excess
 * writes must therefore wait in the coordinator. Slow disks and links need many writes in flight, so their bytes have no limit otherwise.
 *
 * <p>Their number has one, which applies unless the CPUs are known to have idle time. At the start of an overload, the coordinator admits a second of
 * writes before it can tell that from a stall. In the replicas' queues, those would time out, be repeated, and make the views lag.
 */
public final class DispatchWindow {
    /** From this loop delay on, the window has a limit, which grows only slowly. */
    static final long SATURATED_DELAY_NANOS = MILLISECONDS.toNanos(80);

    /** Beyond this delay the limit shrinks. A lower one would shrink the batches, and refuse writes that end in time. */
    static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(400);

    /** Replaces both, so that the several round trips of a proof end within the wait of a serial view read. */
    static final long MAX_SERIAL_DELAY_NANOS = MILLISECONDS.toNanos(40);

    static final long MIN_LIMIT_BYTES = 16 << 10;

    /** For how long a serial read lowers the delays, and a limit outlasts the saturation. */
    static final long HOLD_NANOS = SECONDS.toNanos(5);

    private static final int GROWTH_DIVISOR = 4;
    private static final int SATURATED_GROWTH_DIVISOR = 8;
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private long limitBytes = NO_LIMIT;
    private long usedBytes;
    private int writeCount;
    private int maxWriteCount = Integer.MAX_VALUE;
    private boolean isCountLimitLifted;
    private long delayNanos;
    private boolean hasSerialReads;
    private long lastSaturationNanos;
    private long lastSerialReadNanos;

    public void recordLoopDelay(long newDelayNanos, long nowNanos) {
        delayNanos = newDelayNanos;
        hasSerialReads &= nowNanos - lastSerialReadNanos < HOLD_NANOS;
        if (isSaturated()) {
            lastSaturationNanos = nowNanos;
            if (limitBytes == NO_LIMIT || isDelayExcessive()) {
                limitBytes = Math.clamp(usedBytes, MIN_LIMIT_BYTES, limitBytes);
            }
        } else if (nowNanos - lastSaturationNanos >= HOLD_NANOS && usedBytes < limitBytes) {
            limitBytes = NO_LIMIT;
        }
    }

    /** Shrinks the limit at once, because the read cannot wait for several round trips. */
    public void recordSerialRead(long nowNanos) {
        lastSerialReadNanos = nowNanos;
        hasSerialReads = true;
        if (isSaturated()) {
            lastSaturationNanos = nowNanos;
            limitBytes = Math.clamp(usedBytes * MAX_SERIAL_DELAY_NANOS / delayNanos, MIN_LIMIT_BYTES, limitBytes);
        }
    }

    public long getLoopDelayNanos() {
        return delayNanos;
    }

    /** Returns whether any byte is free, so that a write larger than the limit can start too. */
    public boolean hasRoom() {
        return usedBytes < limitBytes && (writeCount < maxWriteCount || isCountLimitLifted);
    }

    /** Sets the limit of the number of writes, and lifts it while writes reach it although the CPUs are not saturated. Call it about ten times a second. */
    public void limitWriteCount(int newMaxWriteCount, BooleanSupplier saturationTest) {
        maxWriteCount = newMaxWriteCount;
        isCountLimitLifted = writeCount >= maxWriteCount && !saturationTest.getAsBoolean();
    }

    /** Returns whether so many writes are in flight that a further one will wait long in the replicas. */
    public boolean isNearCountLimit() {
        return !isCountLimitLifted && writeCount > maxWriteCount / 2;
    }

    public void addWrite(int weightBytes) {
        usedBytes += weightBytes;
        writeCount++;
    }

    public void removeWrite(int weightBytes) {
        usedBytes -= weightBytes;
        writeCount--;
    }

    /** Halves the limit in one round trip, or raises it. Call it before {@link #removeWrite}, unless the write was refused. */
    public void recordOutcome(int weightBytes, boolean hasTimedOut) {
        if (limitBytes == NO_LIMIT) {
            return;
        }
        if (isDelayExcessive() || (hasTimedOut && isSaturated())) {
            limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes - weightBytes / 2);
        } else if (usedBytes >= limitBytes / 2) {
            limitBytes += weightBytes / (isSaturated() ? SATURATED_GROWTH_DIVISOR : GROWTH_DIVISOR);
        }
    }

    private boolean isSaturated() {
        return delayNanos > (hasSerialReads ? MAX_SERIAL_DELAY_NANOS : SATURATED_DELAY_NANOS);
    }

    private boolean isDelayExcessive() {
        return delayNanos > (hasSerialReads ? MAX_SERIAL_DELAY_NANOS : MAX_DELAY_NANOS);
    }
}
