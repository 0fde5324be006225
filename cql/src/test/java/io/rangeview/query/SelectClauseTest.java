package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.DriverTraits;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters, groups, aggregates and selectors. Cassandra 5.0.9 gives the same rows for the statements on base tables. */
class SelectClauseTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE place (street text, \"Zip\" int)",
            "CREATE TABLE t (p int, c int, d int, s int STATIC, v int, m map<text, int>, l list<int>, u place, f float,"
                    + " n decimal, PRIMARY KEY (p, c, d)) WITH CLUSTERING ORDER BY (c DESC)",
            "INSERT INTO t (p, c, d, s, v, m, l, u, f, n) VALUES (1, 1, 1, 10, 1, {'a': 1}, [1, 2], {street: 'x'}, 0.1, 1.50) USING TIMESTAMP 5",
            "INSERT INTO t (p, c, d, v, f, n) VALUES (1, 1, 2, 2, 0.2, 2)",
            "INSERT INTO t (p, c, d, v, f, n) VALUES (1, 2, 1, 4, 0.3, 2.1)",
            "INSERT INTO t (p, s) VALUES (2, 20)",
            "INSERT INTO t (p, c, d, v) VALUES (3, 1, 1, 2147483647)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            p, c, s FROM t WHERE c = 1 ALLOW FILTERING               | [1, 1, 10] [1, 1, 10] [3, 1, null]
            p, c, s FROM t WHERE s = 20 ALLOW FILTERING              | [2, null, 20]
            p, c, s FROM t WHERE p = 2 AND c > 0                     | ``
            p, c FROM t WHERE p > 1 ALLOW FILTERING                  | [2, null] [3, 1]
            p, c FROM t WHERE (c, d) > (1, 1) ALLOW FILTERING        | [1, 2] [1, 1]
            p, c FROM t WHERE (c, d) IN ((1, 1)) ALLOW FILTERING     | [1, 1] [3, 1]
            v FROM t WHERE l CONTAINS 2 AND m CONTAINS KEY 'a' AND m CONTAINS 1 AND m['a'] = 1 ALLOW FILTERING | [1]
            v FROM t WHERE l CONTAINS 1 AND l CONTAINS 3 ALLOW FILTERING | ``
            DISTINCT p, s FROM t                                     | [1, 10] [2, 20] [3, null]
            DISTINCT s FROM t WHERE p = 1                            | [10]
            DISTINCT p FROM t WHERE s = 20 ALLOW FILTERING           | [2]
            DISTINCT count(p) FROM t                                 | [3]
            p, c, count(*) FROM t GROUP BY p, c PER PARTITION LIMIT 1 | [1, 2, 1] [2, null, 1] [3, 1, 1]
            p, c, count(*) FROM t GROUP BY p, c LIMIT 2              | [1, 2, 1] [1, 1, 2]
            p, c, d FROM t GROUP BY p, c                             | [1, 2, 1] [1, 1, 1] [2, null, null] [3, 1, 1]
            c, count(*) FROM t WHERE p = 1 AND c = 1 GROUP BY d      | [1, 1] [1, 1]
            count(*) FROM t WHERE p = 9 GROUP BY p                   | ``
            p, count(*), min(v), sum(v), avg(f), avg(n) FROM t WHERE p = 9 | [null, 0, null, 0, 0.0, 0]
            v, count(*), count(s), count(null), min(v), max(v) FROM t LIMIT 1 | [4, 5, 4, 0, 1, 2147483647]
            sum(v), avg(v), sum(f), avg(f), sum(n), avg(n) FROM t    | [-2147483642, 536870913, 0.6, 0.2, 5.60, 1.87]
            max(v) + 1, cast(avg(v) AS text), max(v + 1), max(l) FROM t WHERE p = 1 | [5, 2, 5, [1, 2]]
            u.street, m['a'], ttl(v), writetime(v), writetime(s), writetime(m) FROM t WHERE p = 1 AND c = 1 LIMIT 1 | [x, 1, null, 5, 5, [5]]
            JSON p AS "X", u.street, count(*) FROM t WHERE p = 1     | [{"\\"X\\"": 1, "u.street": null, "count": 3}]
            JSON n, m, u FROM t WHERE p = 1 AND c = 1 LIMIT 1        | [{"n": 1.50, "m": {"a": 1}, "u": {"street": "x", "\\"Zip\\"": null}}]
            number FROM system.numbers WHERE number > 5 AND label = 'even' | [6] [8]
            DISTINCT number FROM system.numbers LIMIT 2              | [0] [1]
            max(number), count(label) FROM system.numbers            | [9, 5]
            """)
    void returnsRowsWithAnyPageSize(String query, String expectedRows) {
        for (int pageSize : new int[] {1, 2, 100}) {
            List<String> rows = fixture.selectAllPages("SELECT " + query, pageSize).stream()
                    .map(List::toString)
                    .toList();

            assertThat(String.join(" ", rows)).isEqualTo(expectedRows);
        }
    }

    @Test
    void namesResultColumnsAndMarkersAsCassandraDoes() {
        PreparedStatement select = fixture.prepareStatement(
                "SELECT max(v) + 1, u.street, m['a'], ttl(v), cast(v AS text), (v, c) FROM t"
                        + " WHERE (c, d) IN ? AND l CONTAINS ? AND m CONTAINS KEY ? AND m[?] = ? GROUP BY p PER PARTITION LIMIT ? LIMIT ? ALLOW FILTERING");

        assertThat(select.resultColumns())
                .extracting(ColumnSpecification::name)
                .containsExactly("system.max(v) + 1", "u.street", "m['a']", "ttl(v)", "cast(v as text)", "(v, c)");
        assertThat(select.variables())
                .extracting(ColumnSpecification::name)
                .containsExactly(
                        "in(c,d)", "value(l)", "key(m)", "key(m)", "value(m)", "[per_partition_limit]", "[limit]");
    }

    @Test
    void bindsOneMarkerToSeveralClusteringColumns() {
        byte[] tuple = Values.encodeFields(List.of(Values.encodeInt(1), Values.encodeInt(2)));
        PreparedStatement slice = fixture.prepareStatement("SELECT v FROM t WHERE p = 1 AND (c, d) >= ?");
        PreparedStatement list = fixture.prepareStatement("SELECT v FROM t WHERE p = 1 AND (c, d) IN ?");

        assertThat(decodeRows(fixture.executePrepared(slice, tuple))).containsExactly(List.of(4), List.of(2));
        assertThat(decodeRows(fixture.executePrepared(list, Values.encodeElements(List.of(tuple)))))
                .containsExactly(List.of(2));
        assertRefused(() -> fixture.executePrepared(slice, Arrays.copyOf(tuple, 8)), Kind.INVALID, "null value for d");
    }

    @Test
    void readsViewThatFiltersACollectionAndGainsAColumn() {
        fixture.executeQuery("CREATE TABLE parcels (id int PRIMARY KEY, depot int, tags set<text>)");
        fixture.executeQuery(
                "CREATE MATERIALIZED VIEW cold AS SELECT * FROM parcels WHERE depot IS NOT NULL AND tags CONTAINS 'cold' PRIMARY KEY (depot, id)");
        fixture.executeQuery("UPDATE parcels SET depot = 1, tags = tags + {'cold', 'wet'} WHERE id IN (1, 2)");
        fixture.executeQuery("ALTER TABLE parcels ADD weight int");
        fixture.executeQuery("UPDATE parcels USING TTL 50 SET weight = 7 WHERE id = 1");
        fixture.executeQuery("UPDATE parcels SET tags = tags - {'cold'} WHERE id = 2");

        assertThat(fixture.selectRows("SELECT id, weight, ttl(weight) FROM cold"))
                .containsExactly(List.of(1, 7, 50));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "* FROM t",
                "DISTINCT p, s FROM t",
                "s FROM t WHERE p = 1 ORDER BY c PER PARTITION LIMIT 2",
                "count(s) FROM t GROUP BY p, c"
            })
    void answersOrRefusesEveryForgedPagingState(String query) {
        Random random = new Random(1);
        byte[] state = fixture.selectPage("SELECT " + query, 1, null).pagingState();
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 1000; iteration++) {
            ByteBuffer forgedState = ByteBuffer.wrap(state.clone());
            int checksumOffset = state.length - Integer.BYTES;
            forgedState.put(random.nextInt(checksumOffset), (byte) random.nextInt());
            CRC32C checksum = new CRC32C();
            checksum.update(forgedState.array(), 0, checksumOffset);
            forgedState.putInt(checksumOffset, (int) checksum.getValue());
            try {
                fixture.selectPage("SELECT " + query, 1, forgedState.array());
                acceptedCount++;
            } catch (QueryException exception) {
                assertThat(exception).hasMessageContaining("paging state");
            }
        }
        assertThat(acceptedCount).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"1800, 1400, true", "1800, 2400, false", "6000, 4900, true", "6000, 8000, false"})
    void fillsAFilteredOrGroupedPageThatCanFinishWithinItsTimeout(int timeoutMillis, int scanMillis, boolean isFull) {
        insertPartition(4, 100);
        fixture.client = fixture.client.withDriverTraits(
                new DriverTraits(true, false, false, true, Duration.ofMillis(timeoutMillis)));
        for (String select : List.of(
                "SELECT v FROM t WHERE p = 4 AND v IN (0, 99) ALLOW FILTERING",
                "SELECT c, count(*) FROM t WHERE p = 4 GROUP BY p, c")) {
            AtomicInteger readCount = new AtomicInteger();
            fixture.database.failureRule = _ -> {
                readCount.incrementAndGet();
                return null;
            };
            fixture.selectPage(select, 1000, null);
            fixture.database.failureRule = _ -> {
                fixture.monotonicNanos += TimeUnit.MILLISECONDS.toNanos(scanMillis) / readCount.get();
                return null;
            };
            long startNanos = fixture.monotonicNanos;

            QueryResult.Rows page = fixture.selectPage(select, 1000, null);

            assertThat(page.pagingState() == null).as(select).isEqualTo(isFull);
            assertThat(Duration.ofNanos(fixture.monotonicNanos - startNanos))
                    .isLessThan(Duration.ofMillis(timeoutMillis));
        }
    }

    @Test
    void endsASlowPageEarlyButNeverWithoutARow() {
        insertPartition(4, 100);
        fixture.database.failureRule = _ -> {
            fixture.monotonicNanos += DriverTraits.UNKNOWN.pageTimeout().toNanos();
            return null;
        };
        String select = "SELECT v FROM t WHERE p = 4 AND v IN (10, 50) ALLOW FILTERING";

        QueryResult.Rows firstPage = fixture.selectPage(select, 100, null);
        QueryResult.Rows secondPage = fixture.selectPage(select, 100, firstPage.pagingState());

        assertThat(decodeRows(firstPage)).containsExactly(List.of(50));
        assertThat(decodeRows(secondPage)).containsExactly(List.of(10));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DISTINCT p FROM t WHERE p IN (4, 5)",
                "v FROM t WHERE p IN (4, 5) PER PARTITION LIMIT 1",
                "v FROM t WHERE p IN (4, 5) ORDER BY c PER PARTITION LIMIT 1"
            })
    void seeksPastTheRestOfAPartition(String query) {
        insertPartition(4, 100);
        insertPartition(5, 100);

        assertThat(fixture.selectRows("SELECT " + query)).hasSize(2);
        assertThat(fixture.database.reads).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            * FROM t WHERE p = 2 AND s = 20                        | s needs ALLOW FILTERING
            * FROM t WHERE v = 1 AND v = 2 ALLOW FILTERING         | another restriction
            * FROM t WHERE v > 1 AND v > 2 ALLOW FILTERING         | more than one
            * FROM t WHERE v = null ALLOW FILTERING                | null value for v
            * FROM t WHERE l = [1] ALLOW FILTERING                 | needs a frozen value
            * FROM t WHERE v CONTAINS 1 ALLOW FILTERING            | needs a collection
            * FROM t WHERE l CONTAINS KEY 1 ALLOW FILTERING        | needs a map
            * FROM t WHERE v = c ALLOW FILTERING                   | got the column name c
            DISTINCT s FROM t                                      | whole partition key
            DISTINCT p, c FROM t                                   | got c
            DISTINCT p FROM t WHERE c = 1 ALLOW FILTERING          | can restrict
            DISTINCT p FROM t GROUP BY p, c                        | group by only
            DISTINCT p FROM t PER PARTITION LIMIT 1                | cannot be used
            count(*) FROM t PER PARTITION LIMIT 1                  | cannot be used
            * FROM t PER PARTITION LIMIT 0                         | positive
            c FROM t WHERE p IN (1, 3) GROUP BY c                  | key order
            c FROM t GROUP BY v                                    | key order
            sum(max(v)) FROM t                                     | not in another aggregate
            sum(m) FROM t                                          | cannot take type
            ttl(c) FROM t                                          | has no TTL
            """)
    void refusesSelectBeforeReading(String query, String expectedText) {
        fixture.assertInvalid("SELECT " + query, expectedText);

        assertThat(fixture.database.reads).isEmpty();
    }

    private void insertPartition(int partition, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            fixture.executeQuery("INSERT INTO t (p, c, d, v) VALUES (%d, %d, 0, %2$d)".formatted(partition, index));
        }
    }
}
