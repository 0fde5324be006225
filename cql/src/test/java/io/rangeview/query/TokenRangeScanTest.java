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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void scansAfterAnUnfinishedOneReturnEachRowOnce(int unfinishedQuarter) {
        selectClient(0);
        readQuarter("id FROM by_depot", unfinishedQuarter, 100);
        for (int scanIndex = 0; scanIndex < 2; scanIndex++) {
            assertScanReturnsEachRowOnce(1);
        }
        assertThat(warnings).isEmpty();
    }

    /** Its first three statements complete the ring, so the server takes the fourth for the start of the next scan. */
    @Test
    @ExpectedFailure(message = "[ids of the complete scan]")
    void scanAfterAStatementOnItsLastRangeReturnsEachRowOnceOrWarns() {
        selectClient(0);
        readQuarter("id FROM by_depot", 3, 100);

        scanQuarters(1);

        if (warnings.isEmpty()) {
            assertThat(values).as("ids of the complete scan").containsExactlyInAnyOrderElementsOf(ALL_IDS);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void clientsThatDivideTheRangesReadEachRowOnce(int clientCount) {
        assertScanReturnsEachRowOnce(clientCount);
        assertThat(warnings).isEmpty();

        assertScanReturnsEachRowOnce(clientCount);
    }

    @Test
    void overlappingScansOfOneClientReturnEachRowOnce() {
        List<List<Object>> idsByScan = List.of(new ArrayList<>(), new ArrayList<>());
        int[] nextQuarters = {0, 0};
        for (int scanIndex : List.of(0, 0, 1, 0, 1, 0, 1, 1)) {
            values.clear();
            readQuarter("id FROM by_depot", nextQuarters[scanIndex]++, 3);
            idsByScan.get(scanIndex).addAll(values);
            moveAllRows();
        }

        assertThat(idsByScan).allSatisfy(ids -> assertThat(ids).containsExactlyInAnyOrderElementsOf(ALL_IDS));
        assertThat(warnings).isEmpty();
    }

    @Test
    void warnsTwoClientsWhoseUnfinishedScansTogetherCoverTheRing() {
        for (int quarter = 0; quarter < 4; quarter++) {
            selectClient(quarter / 2);
            readQuarter("id FROM by_depot", quarter, 100);
        }
        moveAllRows();

        selectClient(0);
        readQuarter("id FROM by_depot", 2, 100);
        selectClient(1);
        readQuarter("id FROM by_depot", 0, 100);

        assertThat(warnings).hasSize(2);
    }

    @Test
    void statementsWithALimitReturnEachRowOnce() {
        for (int quarter = 0; quarter < 4; quarter++) {
            readStatement(createQuery("id FROM by_depot", quarter) + " LIMIT 1000", 100);
            moveAllRows();
        }

        assertThat(values).containsExactlyInAnyOrderElementsOf(ALL_IDS);
        assertThat(warnings).isEmpty();
    }

    @Test
    void statementThatContinuesAfterALimitReadsTheSameCut() {
        for (int quarter : List.of(1, 2, 3)) {
            readQuarter("token(depot), arrival FROM by_depot", quarter, 100);
        }
        readStatement(createQuery("token(depot), arrival FROM by_depot", 0) + " LIMIT 2", 100);
        moveAllRows();

        assertThat(fixture.selectRows(
                        "SELECT token(depot), arrival FROM by_depot WHERE token(depot) > %s AND token(depot) <= %d"
                                .formatted(values.getLast(), BOUNDS[1])))
                .extracting(List::getLast)
                .containsOnly(moveCount - 1);
    }

    @Test
    void warnsAStatementThatMayContinueAfterTheLimitOfAWholeScan() {
        readStatement("SELECT token(depot) FROM by_depot LIMIT 30", 100);
        moveAllRows();

        readStatement(
                "SELECT token(depot) FROM by_depot WHERE token(depot) > %s LIMIT 30".formatted(values.getLast()), 100);

        assertThat(warnings).hasSize(1);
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
    void nextScanReadsTheCurrentRowsAndReleasesThePreviousCut() {
        IntStream.range(0, 4).forEach(quarter -> readQuarter("arrival FROM by_depot", quarter, 100));
        moveAllRows();
        values.clear();

        readQuarter("arrival FROM by_depot", 1, 100);

        assertThat(values).containsOnly(moveCount);
        assertThat(warnings).isEmpty();
        assertThat(fixture.database.getSnapshotCount()).isOne();
    }

    @Test
    void repeatedRangeReadsTheCurrentRowsAfterASecondIfNoRowHasMoved() {
        fixture.database.hasKeyHistory = true;
        fixture.executeQuery("DROP MATERIALIZED VIEW by_arrival");
        readQuarter("arrival FROM by_depot", 1, 100);
        ALL_IDS.forEach(id -> fixture.executeQuery("UPDATE loads SET arrival = 99 WHERE id = " + id));
        fixture.database.advanceTime(Duration.ofSeconds(1));
        values.clear();

        readQuarter("arrival FROM by_depot", 1, 100);

        assertThat(values).containsOnly(99);
        assertThat(warnings).isEmpty();
        assertThat(fixture.database.getSnapshotCount()).isOne();
    }

    @Test
    void statementOnOneTokenReadsTheCurrentRows() {
        String query = "SELECT id FROM by_depot WHERE token(depot) = token(20)";
        assertThat(fixture.selectValues(query)).containsExactly(13);
        moveAllRows();

        assertThat(fixture.selectValues(query)).containsExactly(6);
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
    void scanThatOutlastsItsCutWarnsEachClientAndContinuesInANewOne(boolean losesSnapshots) {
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
        selectClient(1);
        readQuarter("arrival FROM by_depot", 2, 3);

        assertThat(values).containsOnly(moveCount - 1);
        assertThat(warnings).hasSize(2).allMatch(warning -> warning.contains("missing or repeated"));
    }

    @Test
    void scansAfterOneThatLostItsCutReturnEachRowOnceAndLaterHaveNoWarning() {
        for (int quarter = 0; quarter < 4; quarter++) {
            readQuarter("id FROM by_depot", quarter, 100);
            moveAllRows();
            if (quarter == 1) {
                fixture.database.loseSnapshots();
            }
        }
        assertScanReturnsEachRowOnce(1);
        assertScanReturnsEachRowOnce(1);

        fixture.database.advanceTime(Duration.ofMinutes(10));
        warnings.clear();
        assertScanReturnsEachRowOnce(1);

        assertThat(warnings).isEmpty();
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

    private void selectClient(int clientIndex) {
        fixture.client = new ClientState("library", 100 + clientIndex, null).withSuperuser("admin");
    }

    private void assertScanReturnsEachRowOnce(int clientCount) {
        scanQuarters(clientCount);
        assertThat(values).containsExactlyInAnyOrderElementsOf(ALL_IDS);
    }

    /** Each quarter takes over a second, so each statement attempts to refresh the cut. */
    private void scanQuarters(int clientCount) {
        values.clear();
        for (int quarter = 0; quarter < 4; quarter++) {
            selectClient(quarter % clientCount);
            readQuarter("id FROM by_depot", quarter, 100);
            moveAllRows();
            fixture.database.advanceTime(Duration.ofMillis(1010));
        }
    }

    private void readQuarter(String selection, int quarter, int pageSize) {
        readStatement(createQuery(selection, quarter), pageSize);
    }

    private void readStatement(String query, int pageSize) {
        byte[] pagingState = null;
        do {
            QueryResult.Rows page = fixture.selectPage(query, pageSize, pagingState);
            QueryFixture.decodeRows(page).forEach(row -> values.add(row.getFirst()));
            warnings.addAll(page.warnings());
            pagingState = page.pagingState();
        } while (pagingState != null);
    }
}
