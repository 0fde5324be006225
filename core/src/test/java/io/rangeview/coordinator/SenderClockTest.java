package io.rangeview.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SenderClockTest {
    private static final long SECOND = 1_000_000_000;
    private static final long SENDER_ORIGIN = -777 * SECOND;

    private final SenderClock clock = new SenderClock(0);

    @Test
    void countsTheTimeInQueuesAgainstARequest() {
        assertThat(clock.translateDeadline(SENDER_ORIGIN, SECOND, 0)).isEqualTo(SECOND);
        assertThat(clock.translateDeadline(SENDER_ORIGIN, SECOND, 3 * SECOND)).isEqualTo(SECOND);
    }

    @Test
    void recoversFromASenderClockThatHasStalled() {
        clock.translateDeadline(SENDER_ORIGIN, SECOND, 0);
        long deadlineNanos = 0;
        for (long nowNanos = SECOND; nowNanos <= 4 * SECOND; nowNanos += SECOND) {
            deadlineNanos = clock.translateDeadline(SENDER_ORIGIN + nowNanos - 10 * SECOND, SECOND, nowNanos);
        }
        assertThat(deadlineNanos).isEqualTo(5 * SECOND);
    }
}
