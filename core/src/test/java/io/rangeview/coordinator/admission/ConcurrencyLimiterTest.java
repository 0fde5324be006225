package io.rangeview.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.ServiceLimits;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimiterTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ConcurrencyLimiter limiter = ConcurrencyLimiter.createForWrites(1, 0);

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

    private int measureLimit() {
        int permitCount = 0;
        while (limiter.tryAcquirePermits(1)) {
            permitCount++;
        }
        limiter.releasePermits(permitCount);
        return permitCount;
    }
}
