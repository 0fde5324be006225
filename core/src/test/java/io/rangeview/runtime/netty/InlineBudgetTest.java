package io.rangeview.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangeview.runtime.Urgency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InlineBudgetTest {
    @ParameterizedTest
    @CsvSource({
        "LOW, 0.3, 2, 500",
        "LOW, 0.4, 2, 250",
        "LOW, 0.5, 2, 0",
        "HIGH, 0.75, 2, 2000",
        "HIGH, 0.95, 2, 0",
        "LOW, 1, 1, 2000"
    })
    void shrinksAsTheLoopFillsUpUnlessTheWorkersShareItsCpu(
            Urgency urgency, double utilization, double cpuCount, long expectedMicros) {
        assertThat(InlineBudget.computeBudgetNanos(urgency, utilization, 1_000_000, cpuCount))
                .isCloseTo(expectedMicros * 1000, within(1L));
    }

    @ParameterizedTest
    @CsvSource({"250, 500", "375, 250", "500, 0"})
    void remainsOnABusyLoopWhileItsTurnsAreShort(long turnMicros, long expectedMicros) {
        assertThat(InlineBudget.computeBudgetNanos(Urgency.LOW, 0.8, turnMicros * 1000.0, 2))
                .isCloseTo(expectedMicros * 1000, within(1L));
    }
}
