package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TurnPacerTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final TurnPacer pacer = new TurnPacer(0);

    @Test
    void doesNotDelayTurnsAtTheRateOfFewClients() {
        finishWindow(1, 1000);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isZero();
    }

    @Test
    void delaysTheRestOfTheIntervalUnderLoadAndStopsWhenTheLoadEnds() {
        finishWindow(1, 10_000);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS + 100_000)).isEqualTo(400_000);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS + 600_000)).isZero();
        finishWindow(2, 0);
        assertThat(pacer.getDelayNanos(2 * WINDOW_NANOS)).isZero();
    }

    @Test
    void delaysTurnsWhileFewMessagesCarryManyEntries() {
        pacer.recordEntries(1200);
        finishWindow(1, 200);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isEqualTo(500_000);
    }

    @Test
    void pacesALargeClusterFromALowerRateAndWithABoundedInterval() {
        pacer.setNodeCount(300);
        finishWindow(1, 90);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isZero();
        finishWindow(2, 1200);
        assertThat(pacer.getDelayNanos(2 * WINDOW_NANOS)).isEqualTo(1_000_000);
    }

    @Test
    void pacesAtALowMessageRateWhileTheWorkersAreUnderPressure() {
        pacer.setWorkerPressure(() -> 0.5);
        finishWindow(1, 1000);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isEqualTo(250_000);
    }

    private void finishWindow(int windowNumber, int messageCount) {
        for (int index = 0; index < messageCount; index++) {
            pacer.recordMessage();
        }
        pacer.recordTurnStart(windowNumber * WINDOW_NANOS);
    }
}
