package io.rangeview.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SlownessDetectorTest {
    private static final int SAMPLES_PER_SECOND = 4;

    private final SlownessDetector detector = new SlownessDetector();
    private long nowNanos;

    @Test
    void ignoresAShortStallASmallDelayAndADelayThatPeersShare() {
        assertThat(countSlowSeconds(1, 900, 1)).isZero();
        assertThat(countSlowSeconds(5, 1, 1)).isZero();
        assertThat(countSlowSeconds(5, 9, 0)).isZero();
        assertThat(countSlowSeconds(5, 900, 300)).isZero();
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

    private int countSlowSeconds(int seconds, int delayMillis, int peerDelayMillis) {
        int slowSampleCount = 0;
        for (int index = 0; index < seconds * SAMPLES_PER_SECOND; index++) {
            nowNanos += MILLISECONDS.toNanos(1_000 / SAMPLES_PER_SECOND);
            detector.addSample(nowNanos, MILLISECONDS.toNanos(delayMillis), MILLISECONDS.toNanos(peerDelayMillis));
            slowSampleCount += detector.isSlow() ? 1 : 0;
        }
        return slowSampleCount / SAMPLES_PER_SECOND;
    }
}
