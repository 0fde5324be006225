package io.rangeview.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.ServiceLimits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConcurrencyLimiterTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ConcurrencyLimiter limiter = ConcurrencyLimiter.createForWrites(1, 0);
    private long nowNanos;
    private long latencyNanos;

    @Test
    void doesNotCountTheTransitBetweenSitesAsQueueing() {
        long latencyNanos = ServiceLimits.MAX_QUEUE_DELAY_NANOS + 50_000_000;
        for (long transitNanos : new long[] {0, 90_000_000}) {
            ConcurrencyLimiter siteLimiter = ConcurrencyLimiter.createForWrites(1, 0);
            siteLimiter.setTransitNanos(transitNanos);
            assertThat(siteLimiter.tryAcquirePermits(1024)).isTrue();

            siteLimiter.recordLatency(1, 0, latencyNanos);

            assertThat(siteLimiter.isAtLimit()).isEqualTo(transitNanos == 0);
        }
    }

    @Test
    void fallsToWhatFinishesWithinTheTargetWhenEveryRequestIsSlow() {
        limiter.recordLatency(2000, 0, 2 * WINDOW_NANOS);
        assertThat(measureLimit()).isEqualTo(1000);
    }

    @Test
    void staysWhileSomeRequestIsFast() {
        limiter.recordLatency(1, 0, 1);
        limiter.recordLatency(2000, 0, 2 * WINDOW_NANOS);
        assertThat(measureLimit()).isEqualTo(4096);
    }

    @Test
    void keepsTheMinimumWhenOnlyLatencyIsHigh() {
        limiter.recordLatency(1, 0, 4 * WINDOW_NANOS);
        assertThat(measureLimit()).isEqualTo(512);
    }

    @ParameterizedTest
    @CsvSource({"0, 512", "40, 800", "200, 1000"})
    void shortensItsQueueOnlyWhileItRefusesMuchAndTheCpusAreSaturated(int latencyMillis, int expectedLimit) {
        latencyNanos = TimeUnit.MILLISECONDS.toNanos(latencyMillis);
        runWindows(8, 100, true);
        assertThat(limiter.getLimit()).isGreaterThanOrEqualTo(4096);

        runWindows(8, 5000, false);
        assertThat(limiter.getLimit()).isGreaterThanOrEqualTo(4096);

        runWindows(2, 5000, true);
        assertThat(limiter.getLimit()).isBetween(expectedLimit - 1, expectedLimit);
    }

    @Test
    void admitsAClosedLoopAgainThatTheShortQueueRefuses() {
        runWindows(2, 5000, true);
        assertThat(limiter.getLimit()).isLessThan(2000);

        for (int window = 0; window < 60; window++) {
            runWindows(1, limiter.getLimit() < 2000 ? 5000 : 0, true);
        }

        assertThat(limiter.getLimit()).isGreaterThan(2000);
    }

    /** In each, 10,000 requests a second succeed after {@link #latencyNanos}. */
    private void runWindows(int windowCount, int refusalCount, boolean areCpusSaturated) {
        for (int window = 0; window < windowCount; window++) {
            var _ = limiter.checkOverload(nowNanos, () -> areCpusSaturated);
            nowNanos += WINDOW_NANOS;
            for (int index = 0; index < refusalCount; index++) {
                limiter.recordRefusal();
            }
            limiter.recordLatency(2500, nowNanos - latencyNanos, nowNanos);
        }
    }

    private int measureLimit() {
        int permitCount = 0;
        while (limiter.tryAcquirePermits(1)) {
            permitCount++;
        }
        limiter.releasePermits(permitCount);
        return permitCount;
    }
}
