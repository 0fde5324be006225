package io.rangeview.transport;

import java.util.concurrent.TimeUnit;

/**
 * When a transport next writes its deferred messages. A socket write costs more than the frames in it, and the more
 * peers a node has, the fewer frames share one. So a shard makes at most 1,000 such writes a second. See journal/scaling.md.
 */
public final class DeferralSchedule {
    private static final long NANOS_PER_WRITE = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private long nextRoundNanos;

    public DeferralSchedule(long nowNanos) {
        nextRoundNanos = nowNanos;
    }

    public long getDelayNanos(long nowNanos) {
        return Math.max(MIN_DELAY_NANOS, nextRoundNanos - nowNanos);
    }

    /** Records that {@code writeCount} socket writes have just carried the deferred messages. */
    public void recordRound(long nowNanos, int writeCount) {
        nextRoundNanos = nowNanos + Math.min(MAX_DELAY_NANOS, writeCount * NANOS_PER_WRITE);
    }
}
