package io.rangeview.table.edit;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.WriteTimestamp;
import io.rangeview.table.row.Stamp;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The time in a {@link StampOrigin} wraps around, so an old value can appear to follow the read of a copy. */
final class WrappedOriginTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final long PERIOD_MICROS = StampOrigin.TICK_MICROS << 40;

    @Test
    void copyLosesToARecentWriteButNotToAnOldOneWithTheSameOrigin() {
        long readMicros = NOW_MICROS - 2 * MINUTE_MICROS;
        WriteOrder copy = new WriteOrder(
                WriteTimestamp.ofExplicit(readMicros),
                NOW_MICROS,
                WriteOrder.Refusals.NONE,
                Overtake.NONE,
                readMicros,
                null);
        long logMicros = NOW_MICROS - MINUTE_MICROS;
        long origin = StampOrigin.createOrigin(7, logMicros - PERIOD_MICROS);

        assertThat(copy.overrides(new Stamp(readMicros - 1, origin, 0, false))).isFalse();
        assertThat(copy.overrides(new Stamp(logMicros - PERIOD_MICROS, origin, 0, false)))
                .isTrue();
    }
}
