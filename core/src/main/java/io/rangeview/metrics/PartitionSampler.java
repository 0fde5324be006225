package io.rangeview.metrics;

import io.rangeview.runtime.Clock;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the access rates of the busiest partitions over the last 10 to 20 s. Not thread-safe.
 *
 * <p>An access that is not sampled costs one decrement. The mean distance between samples is the window's access count
 * so far divided by {@link #SAMPLE_RATIO}, and a sample counts for its distance. So a few accesses are counted exactly,
 * and a million take about 8,000 samples. The distances are random, so a periodic workload does not bias the result.
 *
 * <p>Samples go into a Misra-Gries summary of {@link #CAPACITY} to twice as many counters. It never overcounts, and undercounts by at most
 * 1/{@link #CAPACITY} of the window's accesses.
 */
public final class PartitionSampler {
    static final int CAPACITY = 256;
    static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int SAMPLE_RATIO = 1024;

    /** Below this share of the accesses, a few chance samples would decide the ranking. */
    private static final double MIN_REPORTED_SHARE = 0.01;

    private final Clock clock;
    private final SplittableRandom random;
    private Map<PartitionId, Long> counts = new LinkedHashMap<>();
    private Map<PartitionId, Long> previousCounts = new LinkedHashMap<>();
    private long windowStartNanos;
    private long windowAccessCount;
    private long previousAccessCount;
    private long sampleWeight = 1;
    private long remainingAccessCount = 1;

    PartitionSampler(Clock clock, long seed) {
        this.clock = clock;
        this.random = new SplittableRandom(seed);
        this.windowStartNanos = clock.getMonotonicNanos();
    }

    /** Counts one access. If it returns true, the caller must call {@link #addSample} next. */
    public boolean countAccess() {
        return --remainingAccessCount <= 0;
    }

    /** Records the sampled access; {@code partition} is null for one that has no single partition. */
    public void addSample(@Nullable PartitionId partition) {
        advanceWindow();
        if (partition != null) {
            counts.merge(partition, sampleWeight, Long::sum);
            evictIfFull();
        }
        windowAccessCount += sampleWeight;
        sampleWeight = random.nextLong(2 * (windowAccessCount / SAMPLE_RATIO) + 1) + 1;
        remainingAccessCount = sampleWeight;
    }

    /** Returns accesses per second, for the partitions that have at least 1% of them. */
    public Map<PartitionId, Double> estimateRates() {
        advanceWindow();
        long measuredNanos = WINDOW_NANOS + clock.getMonotonicNanos() - windowStartNanos;
        double seconds = (double) measuredNanos / TimeUnit.SECONDS.toNanos(1);
        Map<PartitionId, Double> rates = new LinkedHashMap<>();
        previousCounts.forEach((partition, count) -> rates.put(partition, count / seconds));
        counts.forEach((partition, count) -> rates.merge(partition, count / seconds, Double::sum));
        double minRate = MIN_REPORTED_SHARE * (previousAccessCount + windowAccessCount) / seconds;
        rates.values().removeIf(rate -> rate < minRate);
        return rates;
    }

    /** Evicts half of the counters at once. Weights differ, so subtracting the minimum would evict one for each sample. */
    private void evictIfFull() {
        if (counts.size() >= 2 * CAPACITY) {
            long medianCount =
                    counts.values().stream().mapToLong(Long::longValue).sorted().toArray()[CAPACITY - 1];
            counts.values().removeIf(count -> count <= medianCount);
            counts.replaceAll((_, count) -> count - medianCount);
        }
    }

    private void advanceWindow() {
        long elapsedWindowCount = (clock.getMonotonicNanos() - windowStartNanos) / WINDOW_NANOS;
        if (elapsedWindowCount > 0) {
            previousCounts = elapsedWindowCount == 1 ? counts : new LinkedHashMap<>();
            counts = new LinkedHashMap<>();
            windowStartNanos += elapsedWindowCount * WINDOW_NANOS;
            previousAccessCount = elapsedWindowCount == 1 ? windowAccessCount : 0;
            windowAccessCount = 0;
            sampleWeight = 1;
            remainingAccessCount = 1;
        }
    }
}
