package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SyncPacerTest {
    private final SyncPacer pacer = new SyncPacer(2_000_000);

    @Test
    void neverDelaysLoneWriter() {
        recordSyncs(1);

        assertThat(pacer.getDelayNanos(1)).isZero();
    }

    @Test
    void delaysUntilIntervalEndsUnderLoad() {
        recordSyncs(50);

        assertThat(pacer.getDelayNanos(500_000)).isEqualTo(1_500_000);
        assertThat(pacer.getDelayNanos(2_000_000)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0, 500000", "300000, 900000", "1000000, 2000000"})
    void followsTheTurnIntervalWithinItsBounds(long turnIntervalNanos, long expectedNanos) {
        recordSyncs(50);
        pacer.setTurnIntervalNanos(turnIntervalNanos);

        assertThat(pacer.getDelayNanos(0)).isEqualTo(expectedNanos);
    }

    @Test
    void stopsDelayingWhenLoadEnds() {
        recordSyncs(50);
        recordSyncs(1);

        assertThat(pacer.getDelayNanos(1)).isZero();
    }

    private void recordSyncs(int entriesPerSync) {
        for (int count = 0; count < 40; count++) {
            pacer.recordSyncStart(0, entriesPerSync);
        }
    }
}
