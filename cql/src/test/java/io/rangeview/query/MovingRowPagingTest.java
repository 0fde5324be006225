package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** Several pages of a view whose rows move within their partition. */
final class MovingRowPagingTest {
    private static final int ROW_COUNT = 12;
    private static final int PAGE_SIZE = 2;
    private static final List<String> QUERIES = List.of(
            "SELECT id FROM by_eta WHERE depot = 0",
            "SELECT id FROM by_eta WHERE depot = 0 ORDER BY eta DESC",
            "SELECT id FROM by_eta WHERE depot = 0 AND weight = 1 ALLOW FILTERING",
            "SELECT id FROM by_eta WHERE depot = 0 AND weight = 1 ORDER BY eta DESC ALLOW FILTERING",
            "SELECT eta, count(*) FROM by_eta WHERE depot = 0 GROUP BY eta",
            "SELECT id FROM by_eta WHERE depot = 0 AND eta IN (0, 2, 4, 7, 9, 11)",
            "SELECT id FROM by_eta WHERE depot = 0 AND eta IN (0, 2, 4, 7, 9, 11) ORDER BY eta DESC",
            "SELECT id FROM by_eta WHERE depot IN (-1, 0, 1)",
            "SELECT id FROM by_eta PER PARTITION LIMIT 9",
            "SELECT id FROM by_eta WHERE token(depot) > -9223372036854775808 LIMIT 1000");

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int, eta int, weight int)",
            "CREATE MATERIALIZED VIEW by_eta AS SELECT * FROM loads WHERE depot IS NOT NULL AND eta IS NOT NULL"
                    + " PRIMARY KEY (depot, eta, id)");
    private final List<List<Object>> rows = new ArrayList<>();
    private byte[] pagingState;

    @BeforeEach
    void insertRows() {
        fixture.database.maxRowsPerRead = Integer.MAX_VALUE;
        setEtas(id -> id);
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void returnsEachRowOnceAndReleasesItsSnapshots(String query) {
        List<List<Object>> expectedRows = fixture.selectRows(query);
        readPage(query);
        setEtas(id -> ROW_COUNT - 1 - id);
        while (pagingState != null) {
            readPage(query);
        }

        assertThat(rows).isEqualTo(expectedRows);
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void continuesWithoutSnapshotsIfTheEarlierRowsAreTheSame(String query) {
        do {
            readPage(query);
            expireSnapshots();
        } while (pagingState != null);

        assertThat(rows).isEqualTo(fixture.selectRows(query));
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void requiresARestartOrWarnsAScanIfRowsHaveCrossedAndTheSnapshotHasExpired(String query) {
        readPage(query);
        readPage(query);
        setEtas(id -> id % (ROW_COUNT - 1) == 0 ? ROW_COUNT - 1 - id : id);
        expireSnapshots();

        if (isScan(query)) {
            assertThat(fixture.selectPage(query, PAGE_SIZE, pagingState).warnings())
                    .singleElement()
                    .asString()
                    .contains("missing or repeated");
        } else {
            QueryFixture.assertRefused(
                    () -> readPage(query), QueryException.Kind.INVALID, "start again from the first page");
        }
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    /** Its snapshots outlast it, for the other token ranges of its scan. */
    @ParameterizedTest
    @CsvSource({"false, ''", "true, ''", "false, LIMIT 1000", "true, LIMIT 1000"})
    void tokenRangeReturnsEachRowOnce(boolean expiresSnapshots, String limit) {
        String query = "SELECT id FROM by_eta WHERE token(depot) >= token(0) " + limit;
        List<List<Object>> expectedRows = fixture.selectRows(query);
        readPage(query);
        if (!expiresSnapshots) {
            setEtas(id -> ROW_COUNT - 1 - id);
        }
        while (pagingState != null) {
            if (expiresSnapshots) {
                expireSnapshots();
            }
            readPage(query);
        }

        assertThat(rows).hasSize(ROW_COUNT).isEqualTo(expectedRows);
    }

    private static boolean isScan(String query) {
        return !query.contains("WHERE depot");
    }

    /** This database has no move history, like replicas that have restarted. */
    @Test
    @ExpectedFailure(message = "start again from the first page")
    void continuesWithoutSnapshotsAndMoveHistoryAfterAnEarlierRowIsDeleted() {
        readPage(QUERIES.getFirst());
        fixture.executeQuery("DELETE FROM loads WHERE id = 0");
        expireSnapshots();
        readPage(QUERIES.getFirst());

        assertThat(rows.stream().map(List::getFirst)).containsExactly(0, 1, 2, 3);
    }

    @Test
    void groupsOfWholePartitionsNeedNoSnapshotOfAnEarlierPage() {
        String query = "SELECT depot, count(*) FROM by_eta GROUP BY depot";
        for (int id = 0; id < ROW_COUNT; id++) {
            fixture.executeQuery("UPDATE loads SET depot = %d WHERE id = %d".formatted(id % 4, id));
        }
        List<List<Object>> expectedRows = fixture.selectRows(query);

        readPage(query);
        for (int id = 0; id < ROW_COUNT; id++) {
            fixture.executeQuery("UPDATE loads SET eta = -1 WHERE id = " + id);
        }
        expireSnapshots();
        readPage(query);

        assertThat(rows).isEqualTo(expectedRows);
    }

    @Test
    void failedPageCanBeRepeated() {
        String query = QUERIES.getFirst();
        readPage(query);
        setEtas(id -> -id);
        fixture.database.failureRule = request ->
                request instanceof ReadRequest read && read.retention().endsPage()
                        ? RequestException.Kind.OVERLOADED
                        : null;
        QueryFixture.assertRefused(() -> readPage(query), QueryException.Kind.OVERLOADED, "injected failure");
        fixture.database.failureRule = _ -> null;
        readPage(query);

        assertThat(rows.stream().map(List::getFirst)).containsExactly(0, 1, 2, 3);
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void pageStartsAgainIfItLosesItsSnapshot(String query) {
        List<List<Object>> expectedRows = fixture.selectRows(query);
        do {
            AtomicBoolean hasFailed = new AtomicBoolean();
            fixture.database.failureRule = request -> request instanceof ReadRequest read
                            && !read.snapshotIds().isEmpty()
                            && !read.retention().startsPage()
                            && !hasFailed.getAndSet(true)
                    ? RequestException.Kind.UNAVAILABLE
                    : null;
            readPage(query);
        } while (pagingState != null);

        assertThat(rows).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @FieldSource("QUERIES")
    void laterPageAsksForASnapshotWithinMaxStaleness(String query) {
        readPage(query);
        fixture.database.reads.clear();
        readPage(query);

        assertThat(fixture.database.reads.getFirst().retention())
                .isEqualTo(
                        query.contains("depot IN") || isScan(query)
                                ? SnapshotRetention.CUT
                                : SnapshotRetention.PAGE_START);
    }

    @Test
    void laterPageOfSeveralPartitionsShowsTheWritesFromBeforeMaxStaleness() {
        String query = "SELECT weight FROM by_eta WHERE depot IN (-1, 0, 1)";
        readPage(query);
        fixture.executeQuery("UPDATE loads SET weight = 2 WHERE id = 2");
        fixture.database.advanceTime(Duration.ofSeconds(8));

        readPage(query);

        assertThat(rows.stream().map(List::getFirst)).containsExactly(1, 1, 2, 1);
    }

    private void setEtas(IntUnaryOperator etaOfId) {
        for (int id = 0; id < ROW_COUNT; id++) {
            fixture.executeQuery("UPDATE loads SET depot = 0, weight = 1, eta = %d WHERE id = %d"
                    .formatted(etaOfId.applyAsInt(id), id));
        }
    }

    private void readPage(String query) {
        QueryResult.Rows page = fixture.selectPage(query, PAGE_SIZE, pagingState);
        rows.addAll(QueryFixture.decodeRows(page));
        pagingState = page.pagingState();
    }

    private void expireSnapshots() {
        fixture.database.reads.forEach(read -> fixture.database.releaseSnapshots(read.snapshotIds()));
    }
}
