package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.table.row.UnprovenExpiryException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A result row depends on the expiry of another stored row: its static cells, or for a static-only row, all its partition's rows. */
final class StaticExpiryTest {
    @ParameterizedTest
    @CsvSource({"1, 0", "0, 1"})
    void readFailsAtAnUnprovenExpiry(int staticTtlSeconds, int rowTtlSeconds) {
        QueryFixture fixture = new QueryFixture(
                "CREATE TABLE t (k int, c int, s int STATIC, PRIMARY KEY (k, c))",
                "INSERT INTO t (k, s) VALUES (1, 1) USING TTL " + staticTtlSeconds,
                "INSERT INTO t (k, c) VALUES (1, 1) USING TTL " + rowTtlSeconds);
        InMemoryDatabase database = fixture.database;
        database.advanceTime(Duration.ofSeconds(2));
        fixture.executeQuery("SELECT * FROM t WHERE k = 1");

        var read = database.read(database.reads.getLast().withProvenSeconds(0).withRowLimit(1));
        database.runPendingTasks();

        assertThat(read).isCompletedExceptionally();
        assertThat(read.exceptionNow()).isInstanceOf(UnprovenExpiryException.class);
    }
}
