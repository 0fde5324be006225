package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class InflightWindowTest {
    /** Two of three appends stay, so the ring grows while it has wrapped around. */
    @Test
    void countsTheAppendsAfterTheAcknowledgedIndex() {
        InflightWindow window = new InflightWindow();
        for (int appendNumber = 1; appendNumber <= 100; appendNumber++) {
            int removedCount = appendNumber / 3;
            window.addAppend(2L * appendNumber, 2, 1000);
            window.removeUpTo(2L * removedCount + 1);

            assertThat(window.getEntryCount()).isEqualTo(2 * (appendNumber - removedCount));
            assertThat(window.getByteCount()).isEqualTo(1000L * (appendNumber - removedCount));
        }
    }
}
