package io.rangeview.metrics;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Request counts by latency. Bucket {@code i} has the latencies up to 250 microseconds times {@code 2^i} that no earlier
 * bucket has, and the last bucket has no upper bound.
 */
public record LatencyHistogram(List<Long> bucketCounts, long totalNanos) {
    public static final int BUCKET_COUNT = 16;
    public static final LatencyHistogram EMPTY = new LatencyHistogram(Collections.nCopies(BUCKET_COUNT, 0L), 0);

    private static final long FIRST_BOUND_NANOS = 250_000;

    /** The mutable form. Not thread-safe. */
    public static final class Recorder {
        private final long[] bucketCounts = new long[BUCKET_COUNT];
        private long totalNanos;

        public void recordLatency(long latencyNanos) {
            recordLatencies(latencyNanos, 1);
        }

        public void recordLatencies(long latencyNanos, int count) {
            long multiple = Math.max(0, latencyNanos - 1) / FIRST_BOUND_NANOS;
            bucketCounts[Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(multiple))] += count;
            totalNanos += count * latencyNanos;
        }

        public LatencyHistogram toHistogram() {
            return new LatencyHistogram(Arrays.stream(bucketCounts).boxed().toList(), totalNanos);
        }
    }

    /** Returns the inclusive upper bound of a bucket other than the last. */
    public static long getUpperBoundNanos(int bucketIndex) {
        return FIRST_BOUND_NANOS << bucketIndex;
    }

    public long countRequests() {
        return bucketCounts.stream().mapToLong(Long::longValue).sum();
    }

    public LatencyHistogram add(LatencyHistogram other) {
        return addMultiple(other, 1);
    }

    public LatencyHistogram subtract(LatencyHistogram earlier) {
        return addMultiple(earlier, -1);
    }

    /** Interpolates within the bucket, as Prometheus does, or returns the mean of the unbounded one. Returns 0 if there are no requests. */
    public long estimateQuantileNanos(double quantile) {
        double remainingCount = quantile * countRequests();
        long lowerBoundNanos = 0;
        for (int index = 0; index < BUCKET_COUNT - 1 && remainingCount > 0; index++) {
            long count = bucketCounts.get(index);
            long upperBoundNanos = getUpperBoundNanos(index);
            if (count >= remainingCount) {
                return lowerBoundNanos + (long) ((upperBoundNanos - lowerBoundNanos) * (remainingCount / count));
            }
            remainingCount -= count;
            lowerBoundNanos = upperBoundNanos;
        }
        return remainingCount > 0 ? Math.max(lowerBoundNanos, estimateLastBucketMeanNanos()) : 0;
    }

    /** The other buckets count with their upper bounds, so the true mean is not lower. */
    private long estimateLastBucketMeanNanos() {
        long boundedNanos = IntStream.range(0, BUCKET_COUNT - 1)
                .mapToLong(index -> bucketCounts.get(index) * getUpperBoundNanos(index))
                .sum();
        return (totalNanos - boundedNanos) / Math.max(1, bucketCounts.getLast());
    }

    private LatencyHistogram addMultiple(LatencyHistogram other, int factor) {
        List<Long> sums = IntStream.range(0, BUCKET_COUNT)
                .mapToObj(index -> bucketCounts.get(index) + factor * other.bucketCounts.get(index))
                .toList();
        return new LatencyHistogram(sums, totalNanos + factor * other.totalNanos);
    }
}
