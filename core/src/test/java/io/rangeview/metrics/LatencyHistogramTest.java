package io.rangeview.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
    private final LatencyHistogram.Recorder recorder = new LatencyHistogram.Recorder();

    @Test
    void bucketsIncludeTheirUpperBound() {
        LongStream.of(0, 250_000, 250_001, 500_000, 500_001, 1_000_000_000_000L).forEach(recorder::recordLatency);

        assertThat(recorder.toHistogram().bucketCounts())
                .startsWith(2L, 2L, 1L, 0L)
                .endsWith(0L, 1L);
    }

    @Test
    void interpolatesAQuantileWithinItsBucket() {
        IntStream.range(0, 100).forEach(index -> recorder.recordLatency(index < 50 ? 100_000 : 3_000_000));

        assertThat(recorder.toHistogram().estimateQuantileNanos(0.75)).isEqualTo(3_000_000);
        assertThat(LatencyHistogram.EMPTY.estimateQuantileNanos(0.75)).isZero();
    }
}
