package io.rangeview.table.apply;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.IssueTime;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Writes with a TTL and equal timestamps, which resolve as in Cassandra 5.0. */
class ExpiringTieTest {
    private static final long MICROS = 50;

    private final ExtendedRange range = new ExtendedRange();

    @ParameterizedTest
    @CsvSource(textBlock = """
            # first value, TTL, seconds between, second value, TTL, expected value
            zed, 61, 1, amy, 60, amy
            amy, 61, 1, zed, 60, zed
            zed, 60, 0, amy, 60, zed
            amy, 60, 0, zed, 60, zed
            amy, 62, 1, zed, 60, amy
            amy, 60, 1, zed,  0, amy
            zed,  0, 1, amy,  0, zed
            zed,  1, 2, amy, 60, amy
            zed,  1, 2, amy,  0,
               ,  0, 2, amy, 60,
            """)
    void resolvesATie(String first, int firstTtl, int gapSeconds, String second, int secondTtl, String expected) {
        range.write(MICROS, update(first, firstTtl));
        range.advanceTime(Duration.ofSeconds(gapSeconds));
        range.write(MICROS, update(second, secondTtl));
        assertThat(range.range.readValue(1, DEPOT)).isEqualTo(expected);
    }

    @Test
    void lowerTtlBeatsADriversValueButNotItsDeletion() {
        write(WriteTimestamp.ofDriver(MICROS, 1), update("zed", 61));
        range.advanceTime(Duration.ofSeconds(1));
        range.write(MICROS, update("amy", 60));
        assertThat(range.range.readValue(1, DEPOT)).isEqualTo("amy");

        write(WriteTimestamp.ofDriver(MICROS, 1), update(null, 0));
        range.advanceTime(Duration.ofSeconds(1));
        range.write(MICROS, update("bob", 60));
        assertThat(range.range.readValue(1, DEPOT)).isNull();
    }

    @Test
    void replaysATieOfFormat1AsItsReleaseDid() {
        var timestamp = new WriteTimestamp(WriteTimestamp.Source.EXPLICIT, MICROS, 0, IssueTime.EARLIEST, true);
        write(timestamp, update("zed", 61));
        range.advanceTime(Duration.ofSeconds(1));
        write(timestamp, update("amy", 60));
        assertThat(range.range.readValue(1, DEPOT)).isEqualTo("zed");

        range.write(MICROS, update("amy", 60));
        assertThat(range.range.readValue(1, DEPOT)).isEqualTo("amy");
    }

    private void write(WriteTimestamp timestamp, RowOperation operation) {
        range.write(WriteKind.PLAIN, range.createWrite(timestamp, operation));
    }

    private static RowOperation update(String value, int ttlSeconds) {
        var assignment = new RowOperation.Assignment(DEPOT, value == null ? null : Values.encodeText(value));
        return new RowOperation.Upsert(List.of(Values.encodeInt(1)), false, List.of(assignment), List.of(), ttlSeconds);
    }
}
