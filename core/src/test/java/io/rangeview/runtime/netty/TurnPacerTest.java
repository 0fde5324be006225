package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnPacerTest {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private TurnPacer pacer = new TurnPacer(2, 0);

    @Test
    void doesNotDelayTurnsAtTheRateOfFewClients() {
        pacer.setLoad(0.9, 1, 0);
        finishWindow(1, 800);

        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isZero();
        assertThat(pacer.hasBatchableRate()).isFalse();
    }

    @Test
    void delaysTheRestOfTheIntervalUnderLoadAndStopsWhenTheLoadEnds() {
        pacer.setLoad(0.9, 1, 0);
        finishWindow(1, 10_000);

        assertThat(pacer.getDelayNanos(WINDOW_NANOS + 100_000)).isEqualTo(900_000);
        assertThat(pacer.getDelayNanos(WINDOW_NANOS + 1_100_000)).isZero();

        finishWindow(2, 0);
        assertThat(pacer.getDelayNanos(2 * WINDOW_NANOS)).isZero();
    }

    @Test
    void delaysTurnsWhileFewMessagesCarryManyEntries() {
        pacer.setLoad(0.9, 1, 0);
        pacer.recordEntries(1200);
        finishWindow(1, 200);

        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isEqualTo(1_000_000);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 0.25, 0",
        "1, 0.36, 1300",
        "2, 1, 1300",
        "2, 0.33, 0",
        "2, 0.6167, 250",
        "2, 0.9, 1000",
        "8, 0.6167, 250"
    })
    void followsTheBusyShareOfTheCpus(int cpuCount, double busyShare, long expectedMicros) {
        pacer = new TurnPacer(cpuCount, 0);
        pacer.setLoad(busyShare, 0.3, 0);
        finishWindow(1, 10_000);

        assertThat(pacer.getIntervalNanos()).isCloseTo(expectedMicros * 1000, within(1000L));
    }

    @Test
    void pacesABusyLoopBrieflyWhileOtherCpusAreIdle() {
        pacer.setLoad(0.1, 0.9, 0);
        finishWindow(1, 10_000);

        assertThat(pacer.getIntervalNanos()).isEqualTo(300_000);
    }

    @Test
    void pacesAtALowMessageRateWhileTheWorkersAreUnderPressure() {
        pacer.setLoad(0, 0, 0.5);
        finishWindow(1, 500);

        assertThat(pacer.getDelayNanos(WINDOW_NANOS)).isEqualTo(250_000);
    }

    private void finishWindow(int windowNumber, int messageCount) {
        for (int index = 0; index < messageCount; index++) {
            pacer.recordMessage();
        }
        pacer.recordTurnStart(windowNumber * WINDOW_NANOS);
    }
}
