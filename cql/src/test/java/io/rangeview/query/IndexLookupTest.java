package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.Values;
import io.rangeview.table.row.IndexFunction;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexLookupTest {
    private static final String QUERY = "SELECT id FROM t WHERE v = 1";
    private static final String LARGE_SET = IntStream.rangeClosed(0, IndexFunction.MAX_TERMS_PER_ROW)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(", ", "{", "}"));

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (id int PRIMARY KEY, v int, code int, tags set<int>, payload blob)",
            "CREATE INDEX by_v ON t (v) USING 'sai'");
    private final InMemoryDatabase database = fixture.database;

    IndexLookupTest() {
        IntStream.range(0, 40)
                .forEach(id -> fixture.executeQuery(
                        "INSERT INTO t (id, v, code) VALUES (%d, %d, %d)".formatted(id, id % 10, id)));
    }

    @Test
    void lookupOfOneRowTakesOneSerialReadOfEachIndexAndOneBaseRead() {
        fixture.executeQuery("CREATE INDEX ON t (code) USING 'sai'");

        assertThat(fixture.selectValues(QUERY + " AND code = 21")).containsExactly(21);

        assertThat(database.reads).extracting(ReadRequest::isSerial).containsExactly(true, true, false);
        assertThat(database.reads.getLast().isScan()).isFalse();
    }

    @Test
    void indexWithMaxStalenessIsReadSeriallyOnlyOnRequest() {
        fixture.executeQuery("CREATE INDEX ON t (code) WITH OPTIONS = {'max_staleness': '3s'}");

        fixture.executeQuery("SELECT id FROM t WHERE code = -1");
        fixture.executeQuery("SELECT id FROM t WHERE code = -1", QueryOptions.DEFAULT.withSerialConsistency());

        assertThat(database.reads).extracting(ReadRequest::isSerial).containsExactly(false, true);
    }

    @Test
    void queryWithPartitionKeyReadsNoIndex() {
        failIndexReads();

        assertThat(fixture.selectValues(QUERY + " AND id IN (1, 2, 11)")).containsExactly(1, 11);
    }

    @Test
    void nodeThatLacksTheIndexRefreshesItsSchema() {
        ClusterMetadata oldMetadata = database.getMetadata();
        fixture.executeQuery("CREATE INDEX ON t (code)");
        database.setLocalMetadata(oldMetadata);

        assertThat(fixture.selectValues("SELECT id FROM t WHERE code = 7")).containsExactly(7);
    }

    @Test
    void findsRowsWhoseValuesExceedTheLimitsOfKeys() {
        fixture.executeQuery("CREATE INDEX ON t (tags)");
        fixture.executeQuery("CREATE INDEX ON t (payload)");

        String payload = "0x" + "ab".repeat(100_000);
        long oldDeltaCount = database.getViewDeltaCount();

        fixture.executeQuery("UPDATE t SET tags = " + LARGE_SET + ", payload = " + payload + " WHERE id = 3");
        fixture.executeQuery("UPDATE t SET tags = {-1, 7} WHERE id = 4");

        assertThat(database.getViewDeltaCount() - oldDeltaCount).isEqualTo(IndexKeys.GROUP_COUNT + 3);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE tags CONTAINS 7"))
                .containsExactlyInAnyOrder(3, 4);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE tags CONTAINS -1"))
                .containsExactly(4);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE payload = " + payload))
                .containsExactly(3);
    }

    @Test
    void findsARowWhoseSetCrossesTheLimitOfTermsBetweenReads() {
        fixture.executeQuery("CREATE INDEX ON t (tags)");
        fixture.executeQuery("UPDATE t SET tags = {7} WHERE id = 3");
        fixture.executeQuery("UPDATE t SET tags = " + LARGE_SET + " WHERE id = 3");
        List<PartitionWrite> writes = database.writes.reversed().subList(0, 2);
        Random random = new Random(1);
        database.readListener = () -> database.applyWrite(writes.get(random.nextInt(2)));

        for (int iteration = 0; iteration < 30; iteration++) {
            assertThat(fixture.selectValues("SELECT id FROM t WHERE tags CONTAINS 7"))
                    .containsExactly(3);
        }
    }

    @Test
    void findsARowThatChangesBetweenTheValuesOfAnInList() {
        fixture.executeQuery("UPDATE t SET v = 11 WHERE id = 3");
        fixture.executeQuery("UPDATE t SET v = 12 WHERE id = 3");
        List<PartitionWrite> writes = database.writes.reversed().subList(0, 2);
        Random random = new Random(1);
        database.readListener = () -> database.applyWrite(writes.get(random.nextInt(2)));

        for (int iteration = 0; iteration < 30; iteration++) {
            assertThat(fixture.selectValues("SELECT id FROM t WHERE v IN (11, 12) ALLOW FILTERING"))
                    .containsExactly(3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100})
    void pagesThroughRowsWithLargeSetsAndLongKeys(int maxRowsPerRead) {
        fixture.executeQuery("CREATE TABLE u (p text, c text, s int STATIC, tags set<int>, PRIMARY KEY (p, c))");
        for (int id = 0; id < 60; id++) {
            fixture.executeQuery("INSERT INTO u (p, c, s, tags) VALUES ('%s', '%s', %d, %s)"
                    .formatted(
                            "p".repeat(id % 4 * 245) + id % 12,
                            "c".repeat(id % 5 * 200) + id,
                            id % 3,
                            id % 7 < 2 ? LARGE_SET : "{" + id % 7 % 3 + ", -1}"));
        }
        List<String> queries = Stream.of("s = 1", "tags CONTAINS 1", "tags CONTAINS -1")
                .map(restriction -> "SELECT p, c FROM u WHERE " + restriction)
                .toList();
        var expectedResults = queries.stream()
                .map(query -> fixture.selectRows(query + " ALLOW FILTERING"))
                .toList();
        fixture.executeQuery("CREATE INDEX ON u (s)");
        fixture.executeQuery("CREATE INDEX ON u (tags)");
        database.maxRowsPerRead = maxRowsPerRead;

        assertThat(queries)
                .map(query -> fixture.selectAllPages(query, 3))
                .isEqualTo(expectedResults)
                .noneMatch(List::isEmpty);
    }

    @Test
    void smallTableIsScannedWhileItsIndexBuilds() {
        List<Object> expectedIds = fixture.selectValues(QUERY);
        startBuild();

        assertThat(fixture.selectValues(QUERY)).hasSize(4).isEqualTo(expectedIds);
    }

    @Test
    void largeTableIsScannedDuringTheBuildOnlyWithAllowFiltering() {
        enlargeRows();
        startBuild();

        PreparedStatement query = fixture.prepareStatement("SELECT * FROM t WHERE v = 1");

        assertRefused(() -> fixture.executePrepared(query), QueryException.Kind.UNAVAILABLE, "injected failure");
        database.reads.clear();
        assertRefused(() -> fixture.executePrepared(query), QueryException.Kind.UNAVAILABLE, "injected failure");
        assertThat(database.reads).as("reads of the second execution").noneMatch(ReadRequest::isScan);
        assertThat(fixture.selectRows("SELECT * FROM t WHERE v = 1 ALLOW FILTERING"))
                .hasSize(4);
    }

    @Test
    void unavailableIndexFailsOnlyQueriesWithoutAllowFiltering() {
        failIndexReads();

        assertRefused(() -> fixture.executeQuery(QUERY), QueryException.Kind.UNAVAILABLE, "injected failure");
        assertThat(fixture.selectValues(QUERY + " ALLOW FILTERING")).containsExactlyInAnyOrder(1, 11, 21, 31);
    }

    @Test
    void scanAfterALateLookupIsAbandonedOnceTheIndexAnswers() {
        database.maxRowsPerRead = 100;
        var result = fixture.processor.executeQuery(QUERY + " ALLOW FILTERING", QueryOptions.DEFAULT, fixture.client);

        database.runScheduledTasks();

        assertThat(database.reads.getLast().isScan()).isTrue();
        assertThat(decodeRows(fixture.waitForResult(result))).hasSize(4);
        assertThat(database.reads)
                .hasSizeLessThan(database.getMetadata().getLayout().rangeCount());
    }

    @Test
    void limitsTheScansOfALargeTableThatReplaceFailedLookups() {
        enlargeRows();
        failIndexReads();
        PreparedStatement query = fixture.prepareStatement("SELECT count(payload) FROM t WHERE v = 1 ALLOW FILTERING");

        var results = IntStream.range(0, 11)
                .mapToObj(_ -> fixture.processor.executePrepared(query.id(), QueryOptions.DEFAULT, fixture.client))
                .toList();
        database.runPendingTasks();

        assertThat(results)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(3);
        assertThat(decodeRows(fixture.executePrepared(query))).containsExactly(List.of(4L));
    }

    @Test
    void pagingContinuesAcrossTheDropAndCreationOfTheIndex() {
        String query = QUERY + " ALLOW FILTERING";

        QueryResult.Rows first = fixture.selectPage(query, 1, null);
        fixture.executeQuery("DROP INDEX by_v");
        QueryResult.Rows second = fixture.selectPage(query, 1, first.pagingState());
        fixture.executeQuery("CREATE INDEX ON t (v)");
        QueryResult.Rows third = fixture.selectPage(query, 10, second.pagingState());

        assertThat(Stream.of(first, second, third).flatMap(page -> decodeRows(page).stream()))
                .hasSize(4)
                .isEqualTo(fixture.selectRows(query));
    }

    private void enlargeRows() {
        PreparedStatement update = fixture.prepareStatement("UPDATE t SET payload = ? WHERE id = ?");
        IntStream.range(0, 40).forEach(id -> fixture.executePrepared(update, new byte[600_000], Values.encodeInt(id)));
    }

    private void startBuild() {
        database.setBuildingViewIds(getIndexId());
        failIndexReads();
    }

    private void failIndexReads() {
        int indexId = getIndexId();
        database.failureRule = request -> request instanceof ReadRequest read && read.tableId() == indexId
                ? RequestException.Kind.UNAVAILABLE
                : null;
    }

    private int getIndexId() {
        return database.getMetadata().schema().findIndex("library", "by_v").id();
    }
}
