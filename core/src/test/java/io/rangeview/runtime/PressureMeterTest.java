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

    @ParameterizedTest
    @CsvSource({"100, 0", "160, 0.5", "200, 1", "900, 1"})
    void risesWithTheDurationOfTheTasksInAWindow(long busyMillis, double expectedPressure) {
        meter.recordTask(MILLISECONDS.toNanos(busyMillis / 2), WINDOW_NANOS / 2);
        meter.recordTask(MILLISECONDS.toNanos(busyMillis / 2), WINDOW_NANOS);

        assertThat(meter.getPressure(WINDOW_NANOS)).isCloseTo(expectedPressure, within(1e-9));
    }

    @Test
    void fallsToZeroWithoutFurtherTasks() {
        meter.recordTask(WINDOW_NANOS, WINDOW_NANOS);

        assertThat(meter.getPressure(2 * WINDOW_NANOS)).isOne();
        assertThat(meter.getPressure(3 * WINDOW_NANOS)).isZero();
    }
}
