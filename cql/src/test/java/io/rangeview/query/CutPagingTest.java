package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** Paged reads of depot 1, with the rows 1 to 4, and of depot 2, with the rows 5 to 8. */
final class CutPagingTest {
    private static final String QUERY = "SELECT id FROM by_depot WHERE depot IN (1, 2)";
    private static final String SCAN = "SELECT id FROM by_depot";
    private static final Duration LONG_PAUSE = Duration.ofSeconds(9);
    private static final List<Object> ALL_IDS = List.of(1, 2, 3, 4, 5, 6, 7, 8);

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int, arrival int)",
            "CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)",
            "CREATE MATERIALIZED VIEW by_arrival AS SELECT * FROM loads WHERE depot IS NOT NULL AND arrival IS NOT NULL PRIMARY KEY (depot, arrival, id)");
    private final List<Object> ids = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private String query = QUERY;
    private byte[] pagingState;

    @BeforeEach
    void insertRows() {
        IntStream.rangeClosed(1, 8).forEach(id -> moveRow(id, id <= 4 ? 1 : 2));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                QUERY,
                QUERY + " PER PARTITION LIMIT 7",
                QUERY + " AND arrival >= 0 ALLOW FILTERING",
                QUERY + " GROUP BY depot, id",
                SCAN,
                SCAN + " WHERE token(depot) > -9223372036854775808",
                SCAN + " WHERE arrival >= 0 ALLOW FILTERING",
                SCAN + " PER PARTITION LIMIT 7",
                SCAN + " GROUP BY depot, id",
                "SELECT id FROM by_arrival",
                "SELECT id FROM by_arrival WHERE token(depot) > -9223372036854775808",
                "SELECT id FROM by_arrival WHERE arrival >= 0 ALLOW FILTERING",
                "SELECT id FROM by_arrival PER PARTITION LIMIT 7",
                "SELECT id FROM by_arrival WHERE depot IN (1, 2)",
                "SELECT id FROM by_arrival WHERE depot IN (1, 2) AND arrival IN (0, 1)"
            })
    void returnsEachRowOnceWhileRowsCrossEachPageBoundary(String statement) {
        assertEachRowIsReadOnceWhileRowsCross(statement);

        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    /** Its snapshots outlast it, for the other token ranges of its scan. */
    @ParameterizedTest
    @ValueSource(strings = {SCAN, "SELECT id FROM by_arrival"})
    void tokenRangeReturnsEachRowOnceWhileRowsCrossEachPageBoundary(String scan) {
        assertEachRowIsReadOnceWhileRowsCross(scan + " WHERE token(depot) > -9223372036854775807");
    }

    private void assertEachRowIsReadOnceWhileRowsCross(String statement) {
        query = statement;
        do {
            readPage(1);
            IntStream.rangeClosed(1, 8).forEach(id -> moveRow(id, 1 + (id + ids.size()) % 2));
        } while (pagingState != null);

        assertThat(ids).containsExactlyInAnyOrderElementsOf(ALL_IDS);
    }

    @ParameterizedTest(name = "row {0} to depot {1}, lost snapshots: {2}")
    @CsvSource({"1, 2, false", "0, 1, false", "1, 2, true", "0, 1, true"})
    void mustStartAgainIfARowHasCrossedAndTheCutHasExpired(int id, int depot, boolean losesSnapshots) {
        moveRow(0, 2);
        readPage(4);
        moveRow(id, depot);
        expireCut(losesSnapshots);

        assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
    }

    @Test
    void continuesInANewCutAfterWritesThatCrossNoBoundary() {
        readPage(2);
        moveRow(0, 1);
        moveRow(1, 3);
        moveRow(3, 2);
        moveRow(8, 3);
        expireCut(false);
        readPage(2);
        expireCut(true);
        readPage(100);

        assertThat(ids).containsExactly(1, 2, 4, 3, 5, 6, 7);
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @Test
    void doesNotRepeatARowThatHasLeftTheSelectedPartitionsAndReturned() {
        readPage(2);
        moveRow(1, 3);
        expireCut(false);
        readPage(1);
        moveRow(1, 2);
        expireCut(false);

        assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
    }

    @Test
    void answersARepeatedRequestForAnEarlierPage() {
        readPage(2);
        byte[] firstState = pagingState;
        readPage(100);
        pagingState = firstState;
        ids.clear();

        readPage(100);

        assertThat(ids).containsExactly(3, 4, 5, 6, 7, 8);
    }

    @ParameterizedTest(name = "row {0} to depot {1}")
    @CsvSource({"1, 2", "0, 1"})
    void historyShowsACrossing(int id, int depot) {
        moveRow(0, 2);
        startHistory();
        readPage(4);
        moveRow(id, depot);
        expireCut(false);

        assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
    }

    @Test
    void continuesWithoutItsSnapshotsAfterDeletesAndInsertsThatCrossNoBoundary() {
        startHistory();
        readPage(2);
        fixture.executeQuery("DELETE FROM loads WHERE id = 1");
        moveRow(0, 1);
        moveRow(9, 2);
        moveRow(3, 2);
        expireCut(true);

        readPage(100);

        assertThat(ids).containsExactly(1, 2, 4, 3, 5, 6, 7, 8, 9);
        assertThat(fixture.database.fullChangeListCount).isZero();
    }

    @ParameterizedTest(name = "a row has crossed: {0}")
    @ValueSource(booleans = {false, true})
    void takesASerialCutIfTheSnapshotsAreLostAndTheReplicasMayLag(boolean hasCrossing) {
        fixture.database.mayReplicasLag = true;
        startHistory();
        readPage(2);
        moveRow(hasCrossing ? 1 : 0, hasCrossing ? 2 : 1);
        expireCut(true);

        if (hasCrossing) {
            assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
        } else {
            readPage(100);
            assertThat(ids).isEqualTo(ALL_IDS);
        }
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @Test
    @ExpectedFailure(message = "start again from the first page")
    void continuesWithoutHistoryAndSnapshotsAfterAnInsertAmongTheEarlierKeys() {
        readPage(2);
        moveRow(0, 1);
        expireCut(true);

        readPage(100);

        assertThat(ids).isEqualTo(ALL_IDS);
    }

    @ParameterizedTest(name = "a processed row returns: {0}")
    @ValueSource(booleans = {false, true})
    void workerRemovesMoreRowsThanAPagingStateLists(boolean hasReturn) {
        removeMoreRowsThanAPagingStateLists();
        moveRow(hasReturn ? -1 : 9, 2);
        expireCut(false);

        if (hasReturn) {
            assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
        } else {
            readPage(100);
            assertThat(ids).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {QUERY, "SELECT id FROM by_arrival WHERE depot IN (1, 2)"})
    void historyShowsTheReturnOfARowThatAComparisonHasFoundRemoved(String statement) {
        query = statement;
        readPage(3);
        moveRow(1, 3);
        expireCut(false);
        readPage(1);
        startHistory();
        moveRow(1, 2);
        expireCut(true);

        assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
    }

    @Test
    void laterPageReadsTheCurrentRowsIfNoRowHasCrossed() {
        startHistory();
        readPage(2);
        moveRow(9, 2);
        fixture.database.clusterTime = QueryFixture.NOW.plusSeconds(3);

        readPage(100);

        assertThat(ids).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @Test
    void workerContinuesWithoutHistoryIfNoRowHasEnteredTheLaterKeys() {
        removeMoreRowsThanAPagingStateLists();
        fixture.database.hasKeyHistory = false;
        moveRow(1, 3);
        moveRow(8, 3);
        expireCut(false);

        readPage(100);

        assertThat(ids).containsExactly(1, 2, 3, 4, 5, 6, 7);
    }

    @ParameterizedTest(name = "row {0} to depot {1}, lost snapshots: {2}")
    @CsvSource({"-1, 2, false", "-1, 2, true", "1, 2, false", "0, 1, false"})
    void comparisonShowsACrossingAfterUnlistedRemovals(int id, int depot, boolean losesSnapshots) {
        moveRow(0, 2);
        removeMoreRowsThanAPagingStateLists();
        fixture.database.hasKeyHistory = false;
        moveRow(id, depot);
        expireCut(losesSnapshots);

        assertThatThrownBy(() -> readPage(100)).hasMessageContaining("start again from the first page");
    }

    @Test
    @ExpectedFailure(message = "start again from the first page")
    void workerContinuesWithoutHistoryAfterAnInsert() {
        removeMoreRowsThanAPagingStateLists();
        fixture.database.hasKeyHistory = false;
        moveRow(9, 2);
        expireCut(false);

        readPage(100);

        assertThat(ids).containsExactly(1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @ParameterizedTest(name = "lost snapshots: {0}")
    @ValueSource(booleans = {false, true})
    void scanThatOutlastsItsCutAfterACrossingWarnsOnceAndReadsTheCurrentRows(boolean losesSnapshots) {
        query = SCAN;
        startHistory();
        readPage(2);
        moveRow(1, 2);
        expireCut(losesSnapshots);

        readPage(2);
        assertThat(warnings).singleElement().asString().contains("missing or repeated");
        fixture.executeQuery("DELETE FROM loads WHERE id = 8");
        readPage(100);

        assertThat(ids).contains(2, 3, 4, 5, 6, 7).doesNotContain(8);
        assertThat(warnings).hasSize(1);
        assertThat(fixture.database.fullChangeListCount).isZero();
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @Test
    void scanTakesANewCutWithoutAWarningIfNoRowHasCrossed() {
        query = SCAN;
        startHistory();
        readPage(2);
        moveRow(9, 2);
        fixture.executeQuery("DELETE FROM loads WHERE id = 8");
        expireCut(false);
        readPage(2);
        moveRow(1, 2);
        readPage(100);

        assertThat(ids).containsExactly(1, 2, 3, 4, 5, 6, 7, 9);
        assertThat(warnings).isEmpty();
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @Test
    @ExpectedFailure(message = "[ids of a scan that outlasts its cut]")
    void scanThatOutlastsItsCutReturnsEachRowOnce() {
        query = SCAN;
        readPage(2);
        moveRow(1, 2);
        expireCut(false);

        readPage(100);

        assertThat(ids).as("ids of a scan that outlasts its cut").containsExactlyInAnyOrderElementsOf(ALL_IDS);
    }

    @Test
    void scanOfAViewWithAMutableClusteringKeyReturnsEachRowOnce() {
        query = "SELECT id FROM by_arrival";
        readPage(4);
        moveRow(1, 2);

        readPage(100);

        assertThat(ids).as("ids of a scan with a mutable clustering key").containsExactlyInAnyOrderElementsOf(ALL_IDS);
    }

    @Test
    void scanOfDistinctPartitionsKeepsItsCut() {
        query = "SELECT DISTINCT depot FROM by_depot";
        readPage(1);
        IntStream.rangeClosed(5, 8).forEach(id -> moveRow(id, 1));
        readPage(100);

        assertThat(ids).containsExactly(1, 2);
    }

    @Test
    void scanOfAViewWithAMutableClusteringKeyWarnsAndNeverStartsAgainAfterItsCut() {
        query = "SELECT id FROM by_arrival";
        readPage(1);
        for (int arrival = 2; pagingState != null && arrival < 100; arrival++) {
            fixture.executeQuery(
                    "UPDATE loads SET arrival = %d WHERE id = %s".formatted(arrival < 5 ? arrival : -1, ids.getLast()));
            expireCut(false);
            readPage(1);
        }

        assertThat(pagingState).isNull();
        assertThat(ids).containsAll(ALL_IDS);
        assertThat(warnings).isNotEmpty().allMatch(warning -> warning.contains("missing or repeated"));
    }

    @ParameterizedTest(name = "the row moves before the second page: {0}")
    @ValueSource(booleans = {false, true})
    void doesNotRepeatARowThatWasHiddenWhileItCrossed(boolean movesEarly) {
        fixture.executeQuery("ALTER TABLE loads ADD hold int");
        fixture.executeQuery("CREATE MATERIALIZED VIEW unheld AS SELECT * FROM loads WHERE depot IS NOT NULL"
                + " AND hold IS NULL PRIMARY KEY (depot, id)");
        query = "SELECT id FROM unheld WHERE depot IN (1, 2)";
        startHistory();
        readPage(2);
        fixture.executeQuery("UPDATE loads USING TTL 3600 SET hold = 1 WHERE id = 1");

        assertThatThrownBy(() -> {
                    if (movesEarly) {
                        moveRow(1, 2);
                    }
                    expireCut(false);
                    readPage(1);
                    moveRow(1, 2);
                    fixture.executeQuery("DELETE hold FROM loads WHERE id = 1");
                    expireCut(false);
                    readPage(100);
                })
                .hasMessageContaining("start again from the first page");
    }

    /** Ends with a page that has only row 1. */
    private void removeMoreRowsThanAPagingStateLists() {
        fixture.database.maxRowsPerRead = Integer.MAX_VALUE;
        IntStream.range(-2100, 0).forEach(id -> moveRow(id, 1));
        startHistory();
        readPage(2100);
        ids.forEach(id -> moveRow((int) id, 3));
        expireCut(false);
        ids.clear();
        readPage(1);
    }

    private void startHistory() {
        fixture.database.hasKeyHistory = true;
        fixture.database.advanceTime(Duration.ofSeconds(1));
    }

    private void expireCut(boolean losesSnapshots) {
        if (losesSnapshots) {
            fixture.database.loseSnapshots();
        } else {
            fixture.database.advanceTime(LONG_PAUSE);
        }
    }

    private void moveRow(int id, int depot) {
        fixture.executeQuery("UPDATE loads SET depot = %d, arrival = %d WHERE id = %d".formatted(depot, id % 2, id));
    }

    private void readPage(int pageSize) {
        QueryResult.Rows page = fixture.selectPage(query, pageSize, pagingState);
        QueryFixture.decodeRows(page).forEach(row -> ids.add(row.getFirst()));
        warnings.addAll(page.warnings());
        pagingState = page.pagingState();
    }
}
