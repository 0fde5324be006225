package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Values;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CounterTest {
    private static final String INCREMENT = "UPDATE t SET a = a + 1 WHERE k = 1 AND c = 1";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (k int, c int, s counter STATIC, a counter, b counter, PRIMARY KEY (k, c))",
            "CREATE TABLE plain (k int PRIMARY KEY, v bigint)");

    @Test
    void addsAndSubtractsFromZeroAndWrapsAround() {
        fixture.executeQuery("UPDATE t SET a += 2, a = a + 3, b = b - 4, s = s + 1 WHERE k = 1 AND c IN (1, 2)");
        fixture.executePrepared(
                fixture.prepareStatement("UPDATE t SET a = a + ?, b = b + ? WHERE k = 1 AND c = 2"),
                Values.encodeBigint(Long.MAX_VALUE),
                QueryOptions.UNSET);

        assertThat(fixture.selectRows("SELECT s, a, b FROM t"))
                .containsExactly(createRow(2L, 5L, -4L), createRow(2L, Long.MIN_VALUE + 4, -4L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"%1$s; %2$s", "%2$s; %1$s"})
    void addsTheIncrementsOfABatchToItsInsert(String statements) {
        fixture.executeQuery("UPDATE t SET a = a + 500 WHERE k = 1 AND c = 1");

        fixture.executeQuery("BEGIN COUNTER BATCH %s APPLY BATCH"
                .formatted(statements.formatted(INCREMENT, "INSERT INTO t (k, c, a) VALUES (1, 1, (counter) 100)")));

        assertThat(fixture.selectValues("SELECT a FROM t")).containsExactly(101L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t"})
    void reportsATimeoutIfItsTableIsRemovedAfterSomeIncrements(String removal) {
        fixture.database.failureRule = request -> {
            if (!(request instanceof PartitionWrite write)
                    || Values.decodeInteger(write.partitionKey().getFirst()) != 2) {
                return null;
            }
            fixture.database.runPendingTasks();
            fixture.database.failureRule = _ -> null;
            fixture.executeQuery(removal);
            return RequestException.Kind.STALE_SCHEMA;
        };

        QueryFixture.assertRefused(
                () -> fixture.executeQuery("UPDATE t SET a = a + 1 WHERE k IN (1, 2) AND c = 1"),
                QueryException.Kind.WRITE_TIMEOUT,
                "confirmed in 1 of 2");
    }

    @Test
    void countsIncrementsWithEqualOrFallingTimestamps() {
        for (long timestampMicros : new long[] {Long.MAX_VALUE / 2, 2000, 2000, 1000}) {
            fixture.executeQuery(INCREMENT, new QueryOptions(List.of(), null, false, 0, null, timestampMicros));
        }

        assertThat(fixture.selectValues("SELECT a FROM t")).containsExactly(4L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a FROM t WHERE k = 1 AND c = 1",
                "FROM t WHERE k = 1 AND c = 1",
                "FROM t WHERE k = 1 AND c > 0",
                "FROM t WHERE k = 1"
            })
    void restartsFromZeroAfterADeleteThatBeatsTheIncrementsOfItsBatch(String target) {
        fixture.executeQuery(INCREMENT);
        fixture.executeQuery("BEGIN COUNTER BATCH %1$s; DELETE %2$s; %1$s APPLY BATCH".formatted(INCREMENT, target));
        assertThat(fixture.selectRows("SELECT * FROM t")).isEmpty();

        fixture.executeQuery(INCREMENT);

        assertThat(fixture.selectValues("SELECT a FROM t")).containsExactly(1L);
    }

    @Test
    void appliesEveryStatementOfABatch() {
        fixture.executeQuery("BEGIN COUNTER BATCH %1$s; %1$s; UPDATE t SET a = a + 5 WHERE k = 2 AND c = 1 APPLY BATCH"
                .formatted(INCREMENT));

        assertThat(fixture.selectValues("SELECT a FROM t WHERE k IN (1, 2)")).containsExactly(2L, 5L);
        assertThat(fixture.selectValues("SELECT sum(a) FROM t")).containsExactly(7L);
    }

    @Test
    void insertWithTypeHintsReplacesTheCountAndLeavesNoRowMarker() {
        fixture.executeQuery(INCREMENT);
        fixture.executeQuery("INSERT INTO t (k, c, a) VALUES (1, 1, (counter) 40)");
        fixture.executeQuery(INCREMENT);
        assertThat(fixture.selectValues("SELECT a FROM t")).containsExactly(41L);

        fixture.executeQuery("DELETE a FROM t WHERE k = 1 AND c = 1");

        assertThat(fixture.selectRows("SELECT * FROM t")).isEmpty();
    }

    @Test
    void describesTheType() {
        assertThat(fixture.selectRows("DESCRIBE TABLE t").toString()).contains("s counter static", "a counter");
    }

    @Test
    void remainsACounterTableWithoutColumns() {
        fixture.executeQuery("ALTER TABLE t DROP (s, a, b)");

        QueryFixture.assertRefused(
                () -> fixture.executeQuery("ALTER TABLE t ADD v int"),
                QueryException.Kind.CONFIGURATION,
                "all counters or none");
        fixture.assertInvalid("ALTER TABLE t ADD a counter", "was dropped");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE u (k counter PRIMARY KEY)                        | cannot have type counter
            CREATE TABLE u (k int PRIMARY KEY, n counter, v int)          | all counters or none
            CREATE TABLE u (k int PRIMARY KEY, n list<counter>)           | cannot hold a counter
            CREATE TYPE u (n counter)                                     | cannot hold a counter
            ALTER TABLE t WITH default_time_to_live = 1                   | must be 0
            CREATE INDEX ON t (c)                                         | cannot index counter table
            CREATE MATERIALIZED VIEW u AS SELECT * FROM t WHERE c IS NOT NULL PRIMARY KEY (c, k) | the counter table
            INSERT INTO t (k, c, a) VALUES (1, 1, 1)                      | use UPDATE
            INSERT INTO t (k, c) VALUES (1, 1)                            | use UPDATE
            UPDATE plain SET v = v -1 WHERE k = 1                         | only counters
            UPDATE t SET a = 1 WHERE k = 1 AND c = 1                      | only by a = a + N
            UPDATE t SET a = a + null WHERE k = 1 AND c = 1               | must not be null
            UPDATE t SET s = s - -9223372036854775808 WHERE k = 1         | overflows
            UPDATE t USING TTL 1 SET s = s + 1 WHERE k = 1                | cannot have USING
            UPDATE t USING TIMESTAMP 1 SET s = s + 1 WHERE k = 1          | cannot have USING
            UPDATE t SET s = s + 1 WHERE k = 1 IF EXISTS                  | IF condition
            BEGIN BATCH UPDATE t SET s = s + 1 WHERE k = 1 APPLY BATCH    | use BEGIN COUNTER BATCH
            BEGIN COUNTER BATCH DELETE FROM plain WHERE k = 1 APPLY BATCH | has no counters
            """)
    void refusesStatement(String statement, String expectedText) {
        fixture.assertInvalid(statement, expectedText);
    }
}
