package io.rangeview.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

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
