package io.rangeview.storage.log;

/**
 * Chooses the time between syncs. A sync costs far more CPU than an entry, so under load it pays to let entries
 * accumulate. The interval grows with the recent number of entries per sync: it is zero at one entry, so a lone writer
 * never waits, and reaches its limit at {@link #SATURATION_ENTRY_COUNT}. The limit follows the pacing of the event loops. See
 * journal/design/pacing-by-load.md.
 */
final class SyncPacer {
    private static final double SATURATION_ENTRY_COUNT = 5;
    private static final double SMOOTHING_FACTOR = 0.125;

    /** Shorter waits are below the resolution of the kernel's timers. */
    private static final long MIN_INTERVAL_NANOS = 100_000;

    /** A sync costs about as much as a turn, but a write waits for one sync and six turns. */
    private static final long TURNS_PER_SYNC = 3;

    /** Leaves operations of the disk to the stores even while CPU time is plentiful. */
    private static final long MIN_LIMIT_NANOS = 500_000;

    private final long maxIntervalNanos;
    private volatile long limitNanos;
    private double meanEntryCount = 1;
    private long lastStartNanos;

    SyncPacer(long maxIntervalNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
        this.limitNanos = maxIntervalNanos;
    }

    /** Thread-safe. */
    void setTurnIntervalNanos(long intervalNanos) {
        limitNanos = Math.min(maxIntervalNanos, Math.max(MIN_LIMIT_NANOS, TURNS_PER_SYNC * intervalNanos));
    }

    void recordSyncStart(long nowNanos, int entryCount) {
        lastStartNanos = nowNanos;
        meanEntryCount += SMOOTHING_FACTOR * (Math.clamp(entryCount, 1, 2 * SATURATION_ENTRY_COUNT) - meanEntryCount);
    }

    /** Returns how long the next sync should wait. */
    long getDelayNanos(long nowNanos) {
        double load = Math.min(1, (meanEntryCount - 1) / (SATURATION_ENTRY_COUNT - 1));
        long intervalNanos = (long) (load * limitNanos);
        return intervalNanos < MIN_INTERVAL_NANOS ? 0 : Math.max(0, intervalNanos - (nowNanos - lastStartNanos));
    }
}
