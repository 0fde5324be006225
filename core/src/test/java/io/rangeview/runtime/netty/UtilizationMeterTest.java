package io.rangeview.runtime.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class UtilizationMeterTest {
    private final UtilizationMeter meter = new UtilizationMeter(0);

    @Test
    void approachesTheBusyShareAndForgetsItAfterAnIdleTime() {
        for (int millis = 1; millis <= 2000; millis++) {
            meter.recordWork(600_000, MILLISECONDS.toNanos(millis));
        }
        assertThat(meter.getUtilization()).isCloseTo(0.6, within(0.01));
        assertThat(meter.getMeanTurnNanos()).isCloseTo(600_000, within(1000.0));

        meter.recordWork(0, MILLISECONDS.toNanos(3000));
        assertThat(meter.getUtilization()).isZero();
    }

    @Test
    void smoothsOneBusyWindow() {
        meter.recordWork(MILLISECONDS.toNanos(50), MILLISECONDS.toNanos(50));

        assertThat(meter.getUtilization()).isEqualTo(0.25);
    }
}
