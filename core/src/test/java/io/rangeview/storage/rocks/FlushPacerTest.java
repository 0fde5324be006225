package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FlushPacerTest {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final long INCOMING_BYTES_PER_INTERVAL = 20_000_000;

    private FlushPacer pacer;

    @BeforeEach
    void settleAtTwiceTheIncomingRate() {
        RocksLibrary.load();
        pacer = new FlushPacer();
        updateRate(50, false);
        assertThat(getRate()).isBetween(199_000_000L, 200_000_000L);
    }

    @AfterEach
    void closePacer() {
        pacer.close();
    }

    @Test
    void growsWhileItsLimitCausesBacklogAndThenDecays() {
        pacer.waitForBlobWrite(2 * INCOMING_BYTES_PER_INTERVAL);
        updateRate(1, true);
        assertThat(getRate()).isGreaterThan(240_000_000L);

        updateRate(10, false);
        assertThat(getRate()).isLessThanOrEqualTo(200_000_000L);
    }

    @Test
    void doesNotGrowForBacklogOfAnotherCause() {
        updateRate(20, true);

        assertThat(getRate()).isLessThanOrEqualTo(200_000_000L);
    }

    @Test
    void removesTheLimitWhenIdleButNotInShortPauses() {
        pacer.updateRate(0, Duration.ofSeconds(1), false, false);
        assertThat(getRate()).isLessThanOrEqualTo(200_000_000L);

        pacer.updateRate(0, Duration.ofSeconds(1), false, false);
        assertThat(getRate()).isGreaterThan(10_000_000_000L);
    }

    private void updateRate(int updateCount, boolean isBehind) {
        for (int index = 0; index < updateCount; index++) {
            pacer.updateRate(INCOMING_BYTES_PER_INTERVAL, INTERVAL, true, isBehind);
        }
    }

    private long getRate() {
        return pacer.getFileLimiter().getBytesPerSecond();
    }
}
