package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rangeview.schema.CqlType;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Literals and functions. */
class ValueTest {
    private final QueryFixture fixture = new QueryFixture();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ascii     | 'a''b'                          | 'a''b'
            varchar   | $$grüß '😀$$                     | 'grüß ''😀'
            text      | ''                              | ''
            tinyint   | -128                            | -128
            smallint  | 32767                           | 32767
            int       | -2147483648                     | -2147483648
            bigint    | 9223372036854775807             | 9223372036854775807
            varint    | -123456789012345678901234567890 | -123456789012345678901234567890
            decimal   | 1.50E-3                         | 0.00150
            float     | -Infinity                       | -Infinity
            double    | NaN                             | NaN
            double    | 2                               | 2.0
            boolean   | TRUE                            | true
            blob      | 0xCAFE                          | 0xcafe
            blob      | 0x                              | 0x
            inet      | '127.0.15.1'                    | '127.0.15.1'
            inet      | '::1'                           | '0:0:0:0:0:0:0:1'
            uuid      | 1E234567-e89b-42d3-a456-426614174000 | 1e234567-e89b-42d3-a456-426614174000
            timeuuid  | 12345678-1234-1234-8234-123456789012 | 12345678-1234-1234-8234-123456789012
            date      | '1969-12-31'                    | '1969-12-31'
            date      | 2147483649                      | '1970-01-02'
            time      | '08:12:54.5'                    | '08:12:54.500000000'
            timestamp | -1                              | -1
            timestamp | '1970-01-02'                    | 86400000
            timestamp | '1970-01-01 01:00+0100'         | 0
            timestamp | '1970-01-01T00:00:01.25Z'       | 1250
            timestamp | '1970-01-01 00:00:00 -02:00'    | 7200000
            duration  | 1y2mo1w3d4h5m6s7ms8us9ns        | 14mo10d4h5m6s7ms8us9ns
            duration  | -90m                            | -1h30m
            duration  | P1Y2DT3M                        | 12mo2d3m
            bigint    | blobAsBigint(0x0000000000000102) | 258
            blob      | int_as_blob(3)                  | 0x00000003
            date      | toDate('1970-01-02 23:59')      | '1970-01-02'
            bigint    | toUnixTimestamp((date) '1970-01-02') | 86400000
            """)
    void storesTheValueThatTheDriverParses(String typeName, String expression, String driverText) {
        fixture.executeQuery("CREATE TABLE samples (id int PRIMARY KEY, value " + typeName + ")");
        fixture.executeQuery("INSERT INTO samples (id, value) VALUES (1, " + expression + ")");

        Object expectedValue = CodecRegistry.DEFAULT
                .codecFor(QueryFixture.getDriverType(CqlType.parseName(typeName)))
                .parse(driverText);
        assertThat(fixture.selectValues("SELECT value FROM samples")).containsExactly(expectedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ascii     | 'é'                                  | above 127
            text      | 1                                    | kind integer
            int       | '1'                                  | kind string
            int       | 1.5                                  | kind float
            int       | 2147483648                           | out of range
            tinyint   | 128                                  | out of range
            decimal   | NaN                                  | malformed
            decimal   | 1e9999999999                         | out of range
            blob      | 0xabc                                | malformed
            inet      | 'not an address'                     | malformed
            timeuuid  | 12345678-1234-4234-8234-123456789012 | version 1
            date      | '2023-02-29'                         | leap year
            date      | '9999999-01-01'                      | outside the range
            time      | 86400000000000                       | from 0 to
            timestamp | '2023-01-01 25:00'                   | HourOfDay
            timestamp | 'noon'                               | expected the format
            duration  | 1s1h                                 | in that order
            duration  | 9999999999mo                         | out of range
            int       | now()                                | got timeuuid
            int       | blobAsInt(0x01)                      | expected 4 bytes
            timeuuid  | minTimeuuid(9223372036854775807)     | outside the range
            date      | toDate(?)                            | type hint
            int       | other                                | column name
            int       | unknown(1)                           | function unknown
            """)
    void refusesValueOutsideItsType(String typeName, String expression, String expectedText) {
        fixture.executeQuery("CREATE TABLE samples (id int PRIMARY KEY, value " + typeName + ")");

        fixture.assertInvalid("INSERT INTO samples (id, value) VALUES (1, " + expression + ")", expectedText);
        assertThat(fixture.database.writes).isEmpty();
    }

    @Test
    void generatesDistinctTimeuuidsWhileTheClockIsConstant() {
        fixture.executeQuery("CREATE TABLE events (id int, time timeuuid, nonce uuid, PRIMARY KEY (id, time))");
        for (int count = 0; count < 3; count++) {
            fixture.executeQuery("INSERT INTO events (id, time, nonce) VALUES (1, now(), uuid())");
        }
        long millis = QueryFixture.NOW.toEpochMilli();

        List<List<Object>> rows = fixture.selectRows("SELECT time, nonce, toTimestamp(time) FROM events WHERE id = 1"
                + " AND time >= minTimeuuid(" + millis + ") AND time <= maxTimeuuid(" + millis + ")");

        assertThat(rows).hasSize(3).allSatisfy(row -> {
            assertThat(Uuids.unixTimestamp((UUID) row.get(0))).isEqualTo(millis);
            assertThat(((UUID) row.get(1)).version()).isEqualTo(4);
            assertThat(row.get(2)).isEqualTo(QueryFixture.NOW);
        });
        assertThat(fixture.selectRows("SELECT * FROM events WHERE id = 1 AND time > maxTimeuuid(" + millis + ")"))
                .isEmpty();
    }

    @Test
    void readsCurrentTimeFromTheClock() {
        Instant now = QueryFixture.NOW;
        assertThat(fixture.selectRows(
                        "SELECT currentTimestamp(), current_date(), currentTime() FROM system.numbers LIMIT 1"))
                .containsExactly(createRow(now, LocalDate.of(2030, 5, 6), LocalTime.of(7, 8, 9, 123_000_000)));
    }
}
