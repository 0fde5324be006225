package io.rangeview.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ConcurrencyLimiterTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ConcurrencyLimiter readLimiter = ConcurrencyLimiter.createForReads(1, 0);
    private final ConcurrencyLimiter limiter = ConcurrencyLimiter.createForWrites(1, 0, readLimiter);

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

    @Test
    void givesWayToReadsExceptForAReserve() {
        readLimiter.tryAcquirePermits(1000);
        assertThat(measureLimit()).isEqualTo(3096);
        readLimiter.tryAcquirePermits(3096);
        assertThat(measureLimit()).isEqualTo(256);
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
