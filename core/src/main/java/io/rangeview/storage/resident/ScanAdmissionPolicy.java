package io.rangeview.storage.resident;

import java.util.Random;

/**
 * Decides which scans add their records to the cache. A scan that misses any key pays for a seek in every sorted
 * run. So a full cache takes the scans that are repeated, and otherwise grows a few long runs of adjacent intervals instead of
 * many short ones. Thread-safe.
 */
public final class ScanAdmissionPolicy {
    private static final double FULL_FRACTION = 0.9;

    /** A short scan saves the most seeks for each cached byte. A longer one is admitted with a proportionally lower probability. */
    private static final int SHORT_SCAN_BYTES = 32 << 10;

    private static final int MIN_LONG_SCAN_BYTES = 3 * SHORT_SCAN_BYTES;
    private static final double NEW_RUN_PROBABILITY = 1.0 / 128;

    /** A scan extends a run if that has at least one in this many of its records. The next page of a long scan does not. */
    private static final int MAX_RECORDS_PER_CACHED_RECORD = 8;

    /** Fewer records would only split the gaps that longer scans have to read. */
    private static final int MIN_NEW_RUN_RECORD_COUNT = 4;

    private final long capacityBytes;
    private final Random random = new Random(0);

    /** The first bounds of recent misses. */
    private final RecentKeys recentMisses;

    /**
     * A scan that has read the disk.
     *
     * @param firstBound the start of its key range, or the end if it is reversed
     * @param byteCount the approximate size of all its records
     */
    public record Miss(byte[] firstBound, long recordCount, long cachedRecordCount, long byteCount) {
        public boolean isLong() {
            return byteCount >= MIN_LONG_SCAN_BYTES;
        }

        boolean extendsRun() {
            return cachedRecordCount > 0 && recordCount / cachedRecordCount <= MAX_RECORDS_PER_CACHED_RECORD;
        }
    }

    public ScanAdmissionPolicy(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        this.recentMisses = new RecentKeys(capacityBytes);
    }

    public boolean shouldAdmit(Miss miss, long usedBytes) {
        boolean startsRun = !miss.extendsRun() && !recentMisses.recordKey(miss.firstBound());
        if (startsRun && miss.recordCount() < MIN_NEW_RUN_RECORD_COUNT) {
            return false;
        }
        double sizeProbability = Math.min(1, (double) SHORT_SCAN_BYTES / miss.byteCount());
        return usedBytes < FULL_FRACTION * capacityBytes
                || random.nextDouble() < sizeProbability * (startsRun ? NEW_RUN_PROBABILITY : 1);
    }
}
