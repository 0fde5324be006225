package io.rangeview.bench.report;

import io.rangeview.bench.history.WorkloadException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * Percentiles of a latency distribution; all zero without samples.
 *
 * @param histogram all samples in microseconds, in HdrHistogram's compressed encoding and Base64
 */
public record LatencySummary(
        long sampleCount, double p50Millis, double p99Millis, double p999Millis, double maxMillis, String histogram) {
    private static final double MICROS_PER_MILLI = 1_000;

    public static LatencySummary summarizeMicros(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int byteCount = histogram.encodeIntoCompressedByteBuffer(buffer);
        return new LatencySummary(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50) / MICROS_PER_MILLI,
                histogram.getValueAtPercentile(99) / MICROS_PER_MILLI,
                histogram.getValueAtPercentile(99.9) / MICROS_PER_MILLI,
                histogram.getMaxValue() / MICROS_PER_MILLI,
                Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), byteCount)));
    }

    /** Returns the summary of the samples of both distributions. */
    LatencySummary add(LatencySummary other) {
        Histogram sum = decodeHistogram();
        sum.add(other.decodeHistogram());
        return summarizeMicros(sum);
    }

    private Histogram decodeHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(
                    ByteBuffer.wrap(Base64.getDecoder().decode(histogram)), 0);
        } catch (DataFormatException exception) {
            throw new WorkloadException("cannot decode a latency histogram", exception);
        }
    }
}
