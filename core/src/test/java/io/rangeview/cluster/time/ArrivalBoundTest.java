package io.rangeview.cluster.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArrivalBoundTest {
    private static final long WRITER = 5;
    private static final long ARRIVAL_MICROS = 1_000_000_000;
    private static final long TIMESTAMP_MICROS = ARRIVAL_MICROS + 1_500_000;
    private static final long KNOWN_MICROS = TIMESTAMP_MICROS - 2_000_000;

    /** The coordinator's clock runs slow, and a leader's runs fast. The leader replies last. */
    @Test
    void precedesTheArrivalAtTheHighestToleratedDrift() {
        ArrivalLog log = new ArrivalLog(0);
        log.recordArrival(WRITER, TIMESTAMP_MICROS, ARRIVAL_MICROS);
        long ageMicros = 80_000;
        long roundTripMicros = 8_000;
        ArrivalBound leader = ArrivalBound.fromReply(
                ARRIVAL_MICROS + (ageMicros + roundTripMicros) * 9 / 8, 0, Long.MAX_VALUE, roundTripMicros * 7 / 8);
        ArrivalBound coordinator = new ArrivalBound(
                Long.MAX_VALUE, log.computeClientMicros(WRITER, ARRIVAL_MICROS + ageMicros * 7 / 8), Long.MAX_VALUE);

        assertThat(leader.mergeBound(coordinator).computeEarliestMicros(TIMESTAMP_MICROS, KNOWN_MICROS))
                .isEqualTo(ARRIVAL_MICROS);
    }

    @Test
    void nodeThatHasJustRestartedGivesNoBound() {
        ArrivalLog log = new ArrivalLog(ARRIVAL_MICROS + 1);

        assertThat(computeEarliestMicros(log, ARRIVAL_MICROS + 500_000)).isEqualTo(KNOWN_MICROS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 9_999_999})
    void retainsAnArrivalAcrossTheStartOfAGeneration(long generationAgeMicros) {
        ArrivalLog log = new ArrivalLog(0);
        log.recordArrival(WRITER + 1, 0, ARRIVAL_MICROS - generationAgeMicros);
        log.recordArrival(WRITER, TIMESTAMP_MICROS, ARRIVAL_MICROS);
        log.recordArrival(WRITER, TIMESTAMP_MICROS - 1, ARRIVAL_MICROS + 70_000);

        assertThat(computeEarliestMicros(log, ARRIVAL_MICROS + 70_000)).isEqualTo(ARRIVAL_MICROS - 20_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, Long.MAX_VALUE})
    void extremeTimestampHidesNoArrival(long timestampMicros) {
        ArrivalLog log = new ArrivalLog(0);
        log.recordArrival(WRITER, TIMESTAMP_MICROS, ARRIVAL_MICROS);
        log.recordArrival(WRITER, timestampMicros, ARRIVAL_MICROS);

        assertThat(computeEarliestMicros(log, ARRIVAL_MICROS + 70_000)).isBetween(KNOWN_MICROS, ARRIVAL_MICROS);
    }

    private static long computeEarliestMicros(ArrivalLog log, long nowMicros) {
        return ArrivalBound.fromReply(
                        nowMicros, log.computeClientMicros(WRITER, nowMicros), log.computeRetentionMicros(nowMicros), 0)
                .computeEarliestMicros(TIMESTAMP_MICROS, KNOWN_MICROS);
    }
}
