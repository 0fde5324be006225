package io.rangeview.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlownessDetectorTest {
    private static final int SAMPLES_PER_SECOND = 4;

    private final SlownessDetector detector = new SlownessDetector();
    private long nowNanos;
    private boolean isCpuSaturated;

    @Test
    void ignoresAShortStallASmallDelayAndADelayThatPeersShare() {
        assertThat(countSlowSeconds(1, 900, 1)).isZero();
        assertThat(countSlowSeconds(5, 1, 1)).isZero();
        assertThat(countSlowSeconds(5, 9, 0)).isZero();
        assertThat(countSlowSeconds(5, 900, 300)).isZero();
    }

    @Test
    void findsANodeWithSaturatedCpusWithinASecondUnlessItsPeersShareTheDelay() {
        isCpuSaturated = true;
        assertThat(countSlowSeconds(60, 900, 400)).isZero();

        countSlowSeconds(1, 40, 1);

        assertThat(detector.isSlow()).isTrue();
    }

    @Test
    void doublesTheRecoveryIntervalOnlyIfTheNodeIsSlowAgainSoon() {
        assertThat(countSlowSeconds(3, 100, 1)).isPositive();
        assertThat(countSlowSeconds(15, 1, 1)).isEqualTo(10);
        countSlowSeconds(3, 100, 1);
        assertThat(countSlowSeconds(100, 1, 1)).isEqualTo(20);
        countSlowSeconds(3, 100, 1);
        assertThat(countSlowSeconds(100, 1, 1)).isEqualTo(10);
    }

    /** The delays have a median of 20 ms and a 99th percentile of 200 ms. Each is held for a second with a probability of a tenth. */
    @ParameterizedTest
    @CsvSource({"1, 0, 0", "4, 0.9, 1", "8, 0.95, 1"})
    void findsOnlyTheSlowNodeAmongNoisyOnes(int slowdown, double minSlowShare, double maxSlowShare) {
        var random = new SplittableRandom(1);
        List<SlownessDetector> nodes =
                Stream.generate(SlownessDetector::new).limit(60).toList();
        long[] delaysNanos = new long[nodes.size()];
        int[] heldSampleCounts = new int[nodes.size()];
        int[] slowSampleCounts = new int[nodes.size()];
        int roundCount = 600 * SAMPLES_PER_SECOND;
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < nodes.size(); index++) {
                if (--heldSampleCounts[index] <= 0) {
                    heldSampleCounts[index] = random.nextInt(10) == 0 ? SAMPLES_PER_SECOND : 1;
                    delaysNanos[index] = (long) (20e6 * Math.exp(random.nextGaussian()) * (index == 0 ? slowdown : 1));
                }
                nodes.get(index).updateTypicalDelay(delaysNanos[index]);
            }
            for (int index = 0; index < nodes.size(); index++) {
                long peerDelayNanos = random.ints(2, 1, nodes.size())
                        .mapToLong(peerIndex -> nodes.get(peerIndex).getTypicalDelayNanos())
                        .max()
                        .orElseThrow();
                nodes.get(index)
                        .addSample(round * MILLISECONDS.toNanos(250), delaysNanos[index], peerDelayNanos, () -> false);
                slowSampleCounts[index] += nodes.get(index).isSlow() ? 1 : 0;
            }
        }

        assertThat((double) slowSampleCounts[0] / roundCount).isBetween(minSlowShare, maxSlowShare);
        assertThat(Arrays.stream(slowSampleCounts).skip(1).sum())
                .as("slow samples of the others")
                .isLessThan(roundCount / 20);
    }

    private int countSlowSeconds(int seconds, int delayMillis, int peerDelayMillis) {
        int slowSampleCount = 0;
        for (int index = 0; index < seconds * SAMPLES_PER_SECOND; index++) {
            nowNanos += MILLISECONDS.toNanos(1_000 / SAMPLES_PER_SECOND);
            detector.addSample(
                    nowNanos,
                    MILLISECONDS.toNanos(delayMillis),
                    MILLISECONDS.toNanos(peerDelayMillis),
                    () -> isCpuSaturated);
            slowSampleCount += detector.isSlow() ? 1 : 0;
        }
        return slowSampleCount / SAMPLES_PER_SECOND;
    }
}
