package io.rangeview.flow;

import java.util.Arrays;

/**
 * The delays of a node's {@link QueueProbe}s while it does next to no maintenance. A lower maintenance rate cannot remove those. Not thread-safe.
 */
final class ProbeBaseline {
    /** Half a minute of one shard's samples. */
    private static final int SAMPLE_COUNT = 256;

    private static final int PERCENTILE = 95;

    private final long[] delaysNanos = new long[SAMPLE_COUNT];
    private long addedCount;
    private long sortedCount;
    private long percentileNanos;

    void addSample(long delayNanos) {
        delaysNanos[(int) (addedCount++ % SAMPLE_COUNT)] = delayNanos;
    }

    /** Returns the delay that 95% of the recent samples do not exceed, or 0 without samples. */
    long getPercentileNanos() {
        if (sortedCount != addedCount) {
            sortedCount = addedCount;
            long[] sortedNanos = Arrays.copyOf(delaysNanos, (int) Math.min(addedCount, SAMPLE_COUNT));
            Arrays.sort(sortedNanos);
            percentileNanos = sortedNanos[(sortedNanos.length - 1) * PERCENTILE / 100];
        }
        return percentileNanos;
    }
}
