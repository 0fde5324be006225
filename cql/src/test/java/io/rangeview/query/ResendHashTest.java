package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResendHashTest {
    private static final String UPDATE = "UPDATE t SET tags = tags + {1} WHERE id = 1";
    private static final long MICROS = QueryFixture.NOW.toEpochMilli() * 1000;

    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE t (id int PRIMARY KEY, tags set<int>, stops list<int>)");
    private long connectionCount;

    @Test
    void dependsOnHostTimestampAndContentButNotOnTheConnection() {
        assertThat(sendWrite(UPDATE, 1, MICROS))
                .isEqualTo(sendWrite(UPDATE, 1, MICROS))
                .isNotIn(
                        0L,
                        sendWrite(UPDATE, 2, MICROS),
                        sendWrite(UPDATE, 1, MICROS + 1),
                        sendWrite(UPDATE.replace("{1}", "{2}"), 1, MICROS),
                        sendWrite(UPDATE.replace("id = 1", "id = 2"), 1, MICROS));
    }

    @Test
    void isAbsentForOtherDriversAndWithoutADriverTimestamp() {
        assertThat(sendWrite(UPDATE, 0, MICROS)).isZero();
        assertThat(sendWrite(UPDATE, 1, QueryOptions.NO_TIMESTAMP)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"UPDATE t SET stops = stops + [1] WHERE id = 1", "INSERT INTO t (id) VALUES (1) IF NOT EXISTS"})
    void isAbsentForAWriteThatIsNotIdempotent(String statement) {
        assertThat(sendWrite(statement, 1, MICROS)).isZero();
    }

    /** Returns the hash of the write. */
    private long sendWrite(String statement, long hostHash, long timestampMicros) {
        fixture.client = new ClientState("library", ++connectionCount, "admin", true, hostHash, false);
        fixture.executeQuery(statement, new QueryOptions(List.of(), null, false, 0, null, timestampMicros));
        return fixture.database.writes.getLast().resendHash();
    }
}
