package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan that its client divides into one statement for each quarter of the token ring. */
final class TokenRangeScanTest {
    private static final List<Integer> ALL_IDS = IntStream.range(0, 40).boxed().toList();
    private static final long[] BOUNDS = {Long.MIN_VALUE, Long.MIN_VALUE / 2, 0, Long.MAX_VALUE / 2, Long.MAX_VALUE};

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int, arrival int)",
            "CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)",
            "CREATE MATERIALIZED VIEW by_arrival AS SELECT * FROM loads WHERE depot IS NOT NULL AND arrival IS NOT NULL PRIMARY KEY (depot, arrival, id)");
    private final List<Object> values = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private int moveCount;

    @BeforeEach
    void moveAllRows() {
        moveCount++;
        for (int id : ALL_IDS) {
            fixture.executeQuery("UPDATE loads SET depot = %d, arrival = %d WHERE id = %d"
                    .formatted(id + 7 * moveCount, moveCount, id));
        }
    }

    @ParameterizedTest
    @CsvSource({"by_depot, 100", "by_depot, 3", "by_depot, 0", "by_arrival, 100", "by_arrival, 3"})
    void returnsEachRowOnceWhileRowsMoveBetweenItsStatements(String view, int pageSize) {
        for (List<Integer> quarters : List.of(List.of(0, 1, 2, 3), List.of(2, 0, 3, 1))) {
            values.clear();
            for (int quarter : quarters) {
                readQuarter("id FROM " + view, quarter, pageSize);
                moveAllRows();
            }

            assertThat(values).containsExactlyInAnyOrderElementsOf(ALL_IDS);
        }
        assertThat(warnings).isEmpty();
    }

    @Test
    @ExpectedFailure(message = "[ids of the second complete scan]")
    void scansAfterAnUnfinishedOneReturnEachRowOnceOrWarn() {
        readQuarter("id FROM by_depot", 2, 100);
        for (int scanIndex = 0; scanIndex < 2; scanIndex++) {
            values.clear();
            warnings.clear();
            for (int quarter = 0; quarter < 4; quarter++) {
                readQuarter("id FROM by_depot", quarter, 100);
                moveAllRows();
            }
        }

        if (warnings.isEmpty()) {
            assertThat(values).as("ids of the second complete scan").containsExactlyInAnyOrderElementsOf(ALL_IDS);
        }
    }

    @Test
    void countsEachRowOnce() {
        for (int quarter = 0; quarter < 4; quarter++) {
            readQuarter("count(*) FROM by_depot", quarter, 100);
            moveAllRows();
        }

        assertThat(values.stream().mapToLong(Long.class::cast).sum()).isEqualTo(ALL_IDS.size());
    }

    @Test
    void repeatedRangeReadsTheCurrentRowsAndReleasesThePreviousCut() {
        readQuarter("arrival FROM by_depot", 0, 100);
        readQuarter("arrival FROM by_depot", 1, 100);
        moveAllRows();
        values.clear();

        readQuarter("arrival FROM by_depot", 1, 100);

        assertThat(values).containsOnly(moveCount);
        assertThat(warnings).isEmpty();
        assertThat(fixture.database.getSnapshotCount()).isOne();
    }

    @Test
    void anotherClientReadsTheCurrentRows() {
        readQuarter("arrival FROM by_depot", 0, 100);
        moveAllRows();
        values.clear();
        fixture.client = new ClientState("library", 99, null).withSuperuser("admin");

        readQuarter("arrival FROM by_depot", 1, 100);

        assertThat(values).containsOnly(moveCount);
    }

    @Test
    void serialStatementReadsTheCurrentRowsWithAWarning() {
        readQuarter("arrival FROM by_depot", 0, 100);
        moveAllRows();

        QueryResult result = fixture.executeQuery(
                createQuery("arrival FROM by_depot", 1), QueryOptions.DEFAULT.withSerialConsistency());

        assertThat(QueryFixture.decodeRows(result)).containsOnly(List.of(moveCount));
        assertThat(((QueryResult.Rows) result).warnings()).hasSize(1);
    }

    @ParameterizedTest(name = "lost snapshots: {0}")
    @ValueSource(booleans = {false, true})
    void scanThatOutlastsItsCutWarnsOnceAndContinuesInANewOne(boolean losesSnapshots) {
        readQuarter("arrival FROM by_depot", 0, 100);
        moveAllRows();
        if (losesSnapshots) {
            fixture.database.loseSnapshots();
        } else {
            fixture.database.advanceTime(Duration.ofSeconds(9));
        }
        values.clear();

        readQuarter("arrival FROM by_depot", 1, 3);
        moveAllRows();
        readQuarter("arrival FROM by_depot", 2, 3);

        assertThat(values).containsOnly(moveCount - 1);
        assertThat(warnings).singleElement().asString().contains("missing or repeated");
    }

    @Test
    void answersWithAWarningIfTheNodeOfItsScanIsDown() {
        fixture.database.isScanTableDown = true;

        IntStream.range(0, 4).forEach(quarter -> readQuarter("id FROM by_depot", quarter, 3));

        assertThat(values).containsExactlyInAnyOrderElementsOf(ALL_IDS);
        assertThat(warnings).hasSize(4);
    }

    private static String createQuery(String selection, int quarter) {
        return "SELECT %s WHERE token(depot) > %d AND token(depot) <= %d"
                .formatted(selection, BOUNDS[quarter], BOUNDS[quarter + 1]);
    }

    private void readQuarter(String selection, int quarter, int pageSize) {
        byte[] pagingState = null;
        do {
            QueryResult.Rows page = fixture.selectPage(createQuery(selection, quarter), pageSize, pagingState);
            QueryFixture.decodeRows(page).forEach(row -> values.add(row.getFirst()));
            warnings.addAll(page.warnings());
            pagingState = page.pagingState();
        } while (pagingState != null);
    }
}
