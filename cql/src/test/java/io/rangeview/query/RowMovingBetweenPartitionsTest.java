package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.SnapshotRetention;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of two view partitions, while two rows exchange them after the first read that has found a row. */
final class RowMovingBetweenPartitionsTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int, arrival int)",
            "CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)",
            "CREATE MATERIALIZED VIEW by_arrival AS SELECT * FROM loads WHERE depot IS NOT NULL AND arrival IS NOT NULL PRIMARY KEY (depot, arrival, id)");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM by_depot WHERE depot IN (1, 2)",
                "SELECT id FROM by_depot WHERE depot IN (1, 2) LIMIT 2",
                "SELECT id FROM by_depot WHERE depot IN (1, 2) ORDER BY id DESC",
                "SELECT max(id) FROM by_depot WHERE depot IN (1, 2) GROUP BY depot",
                "SELECT id FROM by_depot",
                "SELECT id FROM by_arrival WHERE depot IN (1, 2) AND arrival IN (0, 1)",
                "SELECT id FROM by_arrival WHERE arrival = 0 ALLOW FILTERING"
            })
    void returnsEachRowOnce(String query) {
        for (int pageSize : List.of(0, 100)) {
            scheduleExchange();

            assertThat(QueryFixture.decodeRows(fixture.selectPage(query, pageSize, null)))
                    .as("ids in both depots")
                    .containsExactlyInAnyOrder(List.of(1), List.of(2));
            assertThat(fixture.database.getSnapshotCount()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "WHERE depot IN (1, 2)"})
    void aggregatesEachRowOnce(String restriction) {
        scheduleExchange();

        assertThat(fixture.selectValues("SELECT sum(id) FROM by_depot " + restriction))
                .containsExactly(3);
    }

    @Test
    void pagesReturnEachRowOnce() {
        scheduleExchange();

        assertThat(fixture.selectAllPages("SELECT id FROM by_depot WHERE depot IN (1, 2)", 1))
                .as("ids of all pages")
                .containsExactlyInAnyOrder(List.of(1), List.of(2));
    }

    @Test
    void pagesOfAScanReturnEachRowOnce() {
        scheduleExchange();

        assertThat(fixture.selectAllPages("SELECT id FROM by_depot", 1))
                .as("ids of all pages of the scan")
                .containsExactlyInAnyOrder(List.of(1), List.of(2));
    }

    @Test
    void readsOnePartitionWithoutACut() {
        scheduleExchange();

        assertThat(fixture.selectValues("SELECT id FROM by_arrival WHERE depot IN (1, 1) AND arrival IN (0, 1)"))
                .containsExactly(1);
        assertThat(fixture.database.reads).noneMatch(read -> read.retention() == SnapshotRetention.CUT);
    }

    private void scheduleExchange() {
        fixture.database.writes.clear();
        fixture.executeQuery("UPDATE loads SET depot = 2 WHERE id = 1");
        fixture.executeQuery("UPDATE loads SET depot = 1 WHERE id = 2");
        List<PartitionWrite> pendingMoves = new ArrayList<>(fixture.database.writes);
        fixture.executeQuery("UPDATE loads SET depot = 1, arrival = 0 WHERE id = 1");
        fixture.executeQuery("UPDATE loads SET depot = 2, arrival = 0 WHERE id = 2");
        fixture.database.readResultBytes = 0;
        fixture.database.readListener = () -> {
            if (fixture.database.readResultBytes > 0) {
                pendingMoves.forEach(fixture.database::applyWrite);
                pendingMoves.clear();
            }
        };
    }
}
