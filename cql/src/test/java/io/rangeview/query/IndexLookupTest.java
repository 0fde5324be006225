package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Values;
import io.rangeview.table.row.IndexFunction;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexLookupTest {
    private static final String QUERY = "SELECT id FROM t WHERE v = 1";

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
        String elements = IntStream.rangeClosed(0, IndexFunction.MAX_TERMS_PER_ROW)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", "));
        String payload = "0x" + "ab".repeat(100_000);
        long oldDeltaCount = database.getViewDeltaCount();

        fixture.executeQuery("UPDATE t SET tags = {" + elements + "}, payload = " + payload + " WHERE id = 3");
        fixture.executeQuery("UPDATE t SET tags = {-1, 7} WHERE id = 4");

        assertThat(database.getViewDeltaCount() - oldDeltaCount).isEqualTo(4);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE tags CONTAINS 7"))
                .containsExactlyInAnyOrder(3, 4);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE tags CONTAINS -1"))
                .containsExactly(4);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE payload = " + payload))
                .containsExactly(3);
    }

    @Test
    void smallTableIsScannedWhileItsIndexBuilds() {
        List<Object> expectedIds = fixture.selectValues(QUERY);
        startBuild();

        assertThat(fixture.selectValues(QUERY)).hasSize(4).isEqualTo(expectedIds);
    }

    @Test
    void largeTableIsScannedDuringTheBuildOnlyWithAllowFiltering() {
        PreparedStatement update = fixture.prepareStatement("UPDATE t SET payload = ? WHERE id = ?");
        IntStream.range(0, 40).forEach(id -> fixture.executePrepared(update, new byte[600_000], Values.encodeInt(id)));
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
