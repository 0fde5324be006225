package io.rangeview.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangeview.runtime.Clock;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionSamplerTest {
    private long nowNanos;
    private int sampleCount;
    private final PartitionSampler sampler = new PartitionSampler(
            new Clock() {
                @Override
                public long getMonotonicNanos() {
                    return nowNanos;
                }

                @Override
                public long getWallClockMicros() {
                    return 0;
                }
            },
            1);

    @Test
    void countsFewAccessesExactly() {
        IntStream.range(0, 30).forEach(index -> accessPartition(index % 3 == 0 ? 1 : 2));

        assertThat(sampler.estimateRates()).isEqualTo(Map.of(createId(1), 1.0, createId(2), 2.0));
    }

    @Test
    void findsOnlyTheHotPartitionAmongAMillionWithFewSamples() {
        // Every 20th access is to the hot partition, which a fixed sample distance could miss.
        IntStream.range(0, 1_000_000).forEach(index -> accessPartition(index % 20 == 0 ? -1 : index));

        assertThat(sampler.estimateRates()).containsOnlyKeys(createId(-1));
        assertThat(sampler.estimateRates().get(createId(-1))).isCloseTo(5000, withinPercentage(30));
        assertThat(sampleCount).isLessThan(10_000);
    }

    @Test
    void forgetsAccessesAfterTwoWindows() {
        accessPartition(1);

        nowNanos += PartitionSampler.WINDOW_NANOS;
        assertThat(sampler.estimateRates()).containsOnlyKeys(createId(1));
        nowNanos += PartitionSampler.WINDOW_NANOS;
        assertThat(sampler.estimateRates()).isEmpty();
    }

    private void accessPartition(int key) {
        if (sampler.countAccess()) {
            sampleCount++;
            sampler.addSample(createId(key));
        }
    }

    private static PartitionId createId(int key) {
        return PartitionId.fromPartitionKey(1, List.of(Values.encodeInt(key)));
    }
}
