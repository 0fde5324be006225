package io.rangeview.coordinator.admission;

import static io.rangeview.coordinator.admission.DispatchWindow.HOLD_NANOS;
import static io.rangeview.coordinator.admission.DispatchWindow.MAX_DELAY_NANOS;
import static io.rangeview.coordinator.admission.DispatchWindow.MAX_SERIAL_DELAY_NANOS;
import static io.rangeview.coordinator.admission.DispatchWindow.MIN_LIMIT_BYTES;
import static io.rangeview.coordinator.admission.DispatchWindow.SATURATED_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DispatchWindowTest {
    private static final int WRITE_BYTES = 1024;
    private static final int MAX_WRITE_COUNT = 10_000;

    private final DispatchWindow window = new DispatchWindow();
    private int writeCount;

    @Test
    void limitsTheNumberOfWritesUntilTheCpusAreSeenToHaveIdleTime() {
        window.limitWriteCount(50, () -> false);
        assertThat(addWrites(MAX_WRITE_COUNT)).isEqualTo(50);

        window.limitWriteCount(50, () -> true);
        assertThat(window.hasRoom()).isFalse();
        assertThat(window.isNearCountLimit()).isTrue();

        window.limitWriteCount(50, () -> false);
        assertThat(window.hasRoom()).isTrue();
        assertThat(window.isNearCountLimit()).isFalse();
    }

    @Test
    void timeoutsWithoutSaturatedLoopsSetNoLimit() {
        addWrites(100);
        window.recordLoopDelay(SATURATED_DELAY_NANOS, 0);
        finishWrites(true);

        assertThat(addWrites(MAX_WRITE_COUNT)).isEqualTo(MAX_WRITE_COUNT);
    }

    @Test
    void saturationLimitsTheWindowToItsUseUntilTheHoldTimeHasPassed() {
        addWrites(100);
        window.recordLoopDelay(SATURATED_DELAY_NANOS + 1, 0);
        assertThat(window.hasRoom()).isFalse();

        finishWrites(false);
        window.recordLoopDelay(0, HOLD_NANOS - 1);
        assertThat(addWrites(MAX_WRITE_COUNT)).isBetween(101, 113);

        finishWrites(false);
        window.recordLoopDelay(0, HOLD_NANOS);
        assertThat(addWrites(MAX_WRITE_COUNT)).isEqualTo(MAX_WRITE_COUNT);
    }

    @Test
    void anExcessiveDelayHalvesTheLimitInEachRoundTripDownToItsMinimum() {
        addWrites(48);
        window.recordLoopDelay(MAX_DELAY_NANOS + 1, 0);

        finishWrites(false);
        assertThat(addWrites(MAX_WRITE_COUNT)).isEqualTo(24);

        finishWrites(false);
        assertThat(addWrites(MAX_WRITE_COUNT)).isEqualTo(MIN_LIMIT_BYTES / WRITE_BYTES);
    }

    @Test
    void aSerialReadShrinksTheLimitAtOnce() {
        addWrites(100);
        window.recordLoopDelay(2 * MAX_SERIAL_DELAY_NANOS, 0);
        assertThat(window.hasRoom()).isTrue();

        window.recordSerialRead(0);
        window.removeWrite(50 * WRITE_BYTES);
        assertThat(window.hasRoom()).isFalse();

        window.removeWrite(WRITE_BYTES);
        assertThat(window.hasRoom()).isTrue();
    }

    /** Adds writes until the window is full or has {@code maxWriteCount}, and returns their number. */
    private int addWrites(int maxWriteCount) {
        for (; writeCount < maxWriteCount && window.hasRoom(); writeCount++) {
            window.addWrite(WRITE_BYTES);
        }
        return writeCount;
    }

    private void finishWrites(boolean hasTimedOut) {
        for (; writeCount > 0; writeCount--) {
            window.recordOutcome(WRITE_BYTES, hasTimedOut);
            window.removeWrite(WRITE_BYTES);
        }
    }
}
