package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotRetention;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that take several reads of a view whose rows can move within their partition. */
final class MovingViewRowTest {
    private static final int ROW_COUNT = 40;

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int, eta int, weight int)",
            "CREATE MATERIALIZED VIEW by_eta AS SELECT * FROM loads WHERE depot IS NOT NULL AND eta IS NOT NULL"
                    + " PRIMARY KEY (depot, eta, id)",
            "CREATE MATERIALIZED VIEW by_id AS SELECT * FROM loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
    private final InMemoryDatabase database = fixture.database;

    @BeforeEach
    void insertRows() {
        for (int id = 0; id < 4 * ROW_COUNT; id++) {
            fixture.executeQuery("INSERT INTO loads (id, depot, eta, weight) VALUES (%d, %d, %d, 1)"
                    .formatted(id, id / ROW_COUNT, id % ROW_COUNT));
        }
    }

    @AfterEach
    void assertSnapshotsAreReleased() {
        assertThat(database.getSnapshotCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM by_eta WHERE depot = 0",
                "SELECT id FROM by_eta WHERE depot = 0 ORDER BY eta DESC",
                "SELECT id FROM by_eta WHERE depot = 0 AND weight = 1 ALLOW FILTERING",
                "SELECT count(*) FROM by_eta WHERE depot = 0",
                "SELECT eta, count(*) FROM by_eta WHERE depot = 0 GROUP BY eta",
                "SELECT id FROM by_eta WHERE depot = 0 AND eta IN (0, 1, 2, 3, 4, 39)",
                "SELECT id FROM by_eta WHERE depot IN (0, 1, 2) AND eta IN (0, 1, 39)",
                "SELECT id FROM by_eta WHERE depot IN (0, 1, 2, 3) LIMIT 50"
            })
    void returnsTheRowsOfTheFirstSnapshot(String query) {
        fixture.executeQuery("UPDATE loads SET eta = 39 WHERE id = 0");
        List<PartitionWrite> pendingWrites = new ArrayList<>(List.of(database.writes.getLast()));
        fixture.executeQuery("UPDATE loads SET eta = 0 WHERE id = 0");
        List<List<Object>> expectedRows = fixture.selectRows(query);
        database.readListener = () -> {
            pendingWrites.forEach(database::applyWrite);
            pendingWrites.clear();
        };

        assertThat(fixture.selectRows(query)).isEqualTo(expectedRows);
        assertThat(fixture.selectValues("SELECT eta FROM loads WHERE id = 0")).containsExactly(39);
    }

    @Test
    void repeatsAReadAheadWhoseSnapshotMayHaveExpired() {
        database.supportsViewCuts = false;
        String query = "SELECT id FROM by_eta WHERE depot IN (0, 1, 2)";
        List<Object> expectedIds = fixture.selectValues(query);
        int readCount = database.reads.size();
        database.reads.clear();
        database.readListener = () -> fixture.monotonicNanos += TimeUnit.MILLISECONDS.toNanos(200);

        assertThat(fixture.selectValues(query)).isEqualTo(expectedIds);
        assertThat(database.reads).hasSize(readCount + 1);
    }

    /** A cut retains its snapshots until it is closed, so a read-ahead of any age is valid. */
    @Test
    void keepsADelayedReadAheadOfACut() {
        String query = "SELECT id FROM by_eta WHERE depot IN (0, 1, 2)";
        List<Object> expectedIds = fixture.selectValues(query);
        int readCount = database.reads.size();
        fixture.executeQuery("UPDATE loads SET depot = 0 WHERE id = " + 2 * ROW_COUNT);
        PartitionWrite move = database.writes.getLast();
        fixture.executeQuery("UPDATE loads SET depot = 2 WHERE id = " + 2 * ROW_COUNT);
        database.reads.clear();
        database.readListener = () -> {
            fixture.monotonicNanos += TimeUnit.MILLISECONDS.toNanos(200);
            database.applyWrite(move);
        };

        assertThat(fixture.selectValues(query)).hasSize(3 * ROW_COUNT).isEqualTo(expectedIds);
        assertThat(database.reads).hasSize(readCount).allMatch(read -> read.retention() == SnapshotRetention.CUT);
        assertThat(fixture.selectValues("SELECT depot FROM loads WHERE id = " + 2 * ROW_COUNT))
                .containsExactly(0);
    }

    @Test
    void readsThePageAgainAsSerialIfItsSnapshotIsOlderThanAnExpiry() {
        database.failureRule = request ->
                request instanceof ReadRequest read && !read.snapshotIds().isEmpty() && !read.isSerial()
                        ? RequestException.Kind.UNPROVEN_EXPIRY
                        : null;

        assertThat(fixture.selectValues("SELECT id FROM by_eta WHERE depot = 0"))
                .hasSize(ROW_COUNT)
                .doesNotHaveDuplicates();
        assertThat(database.reads.getLast().isSerial()).isTrue();
    }

    @Test
    void failsIfTheSnapshotIsLost() {
        database.failureRule = request ->
                request instanceof ReadRequest read && !read.snapshotIds().isEmpty()
                        ? RequestException.Kind.UNAVAILABLE
                        : null;

        QueryFixture.assertRefused(
                () -> fixture.selectRows("SELECT id FROM by_eta"), QueryException.Kind.UNAVAILABLE, "injected failure");
    }

    @Test
    void retainsNoSnapshotIfRowsCannotMove() {
        fixture.selectRows("SELECT id FROM by_id WHERE depot = 0");
        fixture.selectRows("SELECT id FROM loads");

        assertThat(database.reads).isNotEmpty().allMatch(read -> read.retention() == SnapshotRetention.NEVER);
    }
}
