package io.rangeview.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimiterTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(1, 0);

    @Test
    void throttlesToBelowThePermitsInUseButNeverToZero() {
        limiter.tryAcquirePermits(200);
        limiter.throttleLimit();
        limiter.releasePermits(200);
        assertThat(measureLimit()).isEqualTo(180);
        limiter.throttleLimit();
        assertThat(measureLimit()).isEqualTo(32);
    }

    @Test
    void growsGraduallyAfterThrottlingUntilTheMinimumIsRestored() {
        limiter.throttleLimit();
        limiter.recordLatency(1, WINDOW_NANOS - 1, WINDOW_NANOS);
        assertThat(measureLimit()).isEqualTo(36);
        limiter.restoreMinimumLimit();
        assertThat(measureLimit()).isEqualTo(512);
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
