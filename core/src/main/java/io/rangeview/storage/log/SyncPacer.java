package io.rangeview.storage.log;

/**
 * Chooses the time between syncs. A sync costs far more CPU than an entry, so under load it pays to let entries
 * accumulate. The interval grows with the recent number of entries per sync: it is zero at one entry, so a lone writer
 * never waits, and reaches the maximum at {@link #SATURATION_ENTRY_COUNT}.
 */
final class SyncPacer {
    private static final double SATURATION_ENTRY_COUNT = 5;
    private static final double SMOOTHING_FACTOR = 0.125;

    /** Shorter waits are below the resolution of the kernel's timers. */
    private static final long MIN_INTERVAL_NANOS = 100_000;

    private final long maxIntervalNanos;
    private double meanEntryCount = 1;
    private long lastStartNanos;

    SyncPacer(long maxIntervalNanos) {
        this.maxIntervalNanos = maxIntervalNanos;
    }

    void recordSyncStart(long nowNanos, int entryCount) {
        lastStartNanos = nowNanos;
        meanEntryCount += SMOOTHING_FACTOR * (Math.clamp(entryCount, 1, 2 * SATURATION_ENTRY_COUNT) - meanEntryCount);
    }

    /** Returns how long the next sync should wait. */
    long getDelayNanos(long nowNanos) {
        double load = Math.min(1, (meanEntryCount - 1) / (SATURATION_ENTRY_COUNT - 1));
        long intervalNanos = (long) (load * maxIntervalNanos);
        return intervalNanos < MIN_INTERVAL_NANOS ? 0 : Math.max(0, intervalNanos - (nowNanos - lastStartNanos));
    }
}
