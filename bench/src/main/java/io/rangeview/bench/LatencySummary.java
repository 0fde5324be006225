package io.rangeview.bench;

import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution; all zero without samples. */
public record LatencySummary(
        long sampleCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {
    private static final double MICROS_PER_MILLI = 1_000;

    static LatencySummary summarizeMicros(Histogram histogram) {
        return new LatencySummary(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / MICROS_PER_MILLI,
                histogram.getValueAtPercentile(99) / MICROS_PER_MILLI,
                histogram.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                histogram.getMaxValue() / MICROS_PER_MILLI);
    }
}
