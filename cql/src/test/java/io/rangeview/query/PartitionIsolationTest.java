package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that take several reads of a base partition, whose rows are all rewritten by one write between any two reads. */
final class PartitionIsolationTest {
    private static final int DEPOT_COUNT = 4;
    private static final String BAYS =
            IntStream.range(0, 40).mapToObj(String::valueOf).collect(Collectors.joining(", "));

    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE stock (depot int, bay int, revisions list<int>, PRIMARY KEY (depot, bay))");
    private final InMemoryDatabase database = fixture.database;
    private final List<PartitionWrite> appends = new ArrayList<>();

    @BeforeEach
    void insertRows() {
        for (int depot = 0; depot < DEPOT_COUNT; depot++) {
            fixture.executeQuery("UPDATE stock SET revisions = revisions + [1] WHERE depot = %d AND bay IN (%s)"
                    .formatted(depot, BAYS));
            appends.add(database.writes.getLast());
        }
    }

    @AfterEach
    void assertSnapshotsAreReleased() {
        assertThat(database.getSnapshotCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "WHERE depot = 0",
                "WHERE depot = 0 ORDER BY bay DESC",
                "WHERE depot = 0 AND bay IN (1, 5)",
                "WHERE depot = 0 AND revisions CONTAINS 1 ALLOW FILTERING",
                "WHERE depot IN (0, 1, 2, 3) AND bay IN (1, 5, 9)",
                "WHERE depot IN (0, 1, 2, 3) AND bay IN (1, 5, 9) ORDER BY bay",
                "PER PARTITION LIMIT 30"
            })
    void returnsOneStateOfEachPartition(String clauses) {
        assertOneStateOfEachPartition(clauses, 0);
    }

    @Test
    void returnsOneStateOfAPartitionWhoseFirstReadIsRepeated() {
        assertOneStateOfEachPartition("WHERE depot IN (0, 1, 2, 3) AND bay IN (1, 5, 9)", 600);
    }

    @Test
    void returnsOneStateOfAPartitionThatHasSeveralBatchesOfIndexCandidates() {
        fixture.executeQuery("CREATE INDEX ON stock (revisions)");

        assertOneStateOfEachPartition("WHERE revisions CONTAINS 1", 0);
    }

    @Test
    void restartsThePageIfItsSnapshotIsLost() {
        AtomicInteger continuationCount = new AtomicInteger();
        database.failureRule = request -> isContinuation(request) && continuationCount.incrementAndGet() == 2
                ? RequestException.Kind.UNAVAILABLE
                : null;

        assertThat(fixture.selectValues("SELECT count(*) FROM stock WHERE depot = 0"))
                .containsExactly(40L);
        assertThat(continuationCount).hasValueGreaterThan(2);
    }

    @Test
    void failsIfEverySnapshotIsLost() {
        database.failureRule = request -> isContinuation(request) ? RequestException.Kind.UNAVAILABLE : null;

        QueryFixture.assertRefused(
                () -> fixture.selectRows("SELECT bay FROM stock WHERE depot = 0"),
                QueryException.Kind.UNAVAILABLE,
                "injected failure");
    }

    private void assertOneStateOfEachPartition(String clauses, int readMillis) {
        String query = "SELECT depot, revisions FROM stock " + clauses;
        List<List<Object>> initialRows = fixture.selectRows(query);
        database.reads.clear();
        database.readListener = () -> {
            appends.forEach(database::applyWrite);
            fixture.monotonicNanos += TimeUnit.MILLISECONDS.toNanos(readMillis);
        };

        List<List<Object>> rows = fixture.selectRows(query);

        assertThat(database.reads).hasSizeGreaterThan(1);
        assertThat(rows).hasSameSizeAs(initialRows);
        assertThat(rows.stream().distinct())
                .hasSameSizeAs(initialRows.stream().distinct().toList());
        assertThat(fixture.selectRows(query)).isNotEqualTo(initialRows);
    }

    private static boolean isContinuation(Object request) {
        return request instanceof ReadRequest read && !read.snapshotIds().isEmpty();
    }
}
