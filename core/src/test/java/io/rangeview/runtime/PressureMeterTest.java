package io.rangeview.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PressureMeterTest {
    private static final int CPU_COUNT = 2;
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(200);

    private final PressureMeter meter = new PressureMeter(CPU_COUNT, 0);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"150, 0", "190, 0.5", "230, 1", "900, 1"})
    void risesWithTheSustainedDurationOfTheTasksInAWindow(long busyMillis, double expectedPressure) {
        recordWindows(100, busyMillis);

        assertThat(meter.getPressure(nowNanos)).isCloseTo(expectedPressure, within(1e-3));
    }

    @Test
    void staysZeroThroughAShortStall() {
        recordWindows(100, 120);
        recordWindows(1, 900);

        assertThat(meter.getPressure(nowNanos)).isZero();
    }

    @Test
    void fallsToZeroWithoutFurtherTasks() {
        recordWindows(10, 400);

        assertThat(meter.getPressure(nowNanos + WINDOW_NANOS)).isOne();
        assertThat(meter.getPressure(nowNanos + 2 * WINDOW_NANOS)).isZero();
    }

    private void recordWindows(int windowCount, long busyMillis) {
        for (int index = 0; index < 2 * windowCount; index++) {
            nowNanos += WINDOW_NANOS / 2;
            meter.recordTask(MILLISECONDS.toNanos(busyMillis / 2), nowNanos);
        }
    }
}
