package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.PartitionWrite;
import io.rangeview.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One unpaged read of two view partitions, while rows move between them. */
final class RowMovingBetweenPartitionsTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int PRIMARY KEY, depot int)",
            "CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");

    @Test
    @ExpectedFailure(message = "[ids in both depots]")
    void returnsEachRowOnce() {
        fixture.executeQuery("UPDATE loads SET depot = 2 WHERE id = 1");
        fixture.executeQuery("UPDATE loads SET depot = 1 WHERE id = 2");
        List<PartitionWrite> pendingMoves = new ArrayList<>(fixture.database.writes);
        fixture.executeQuery("UPDATE loads SET depot = 1 WHERE id = 1");
        fixture.executeQuery("UPDATE loads SET depot = 2 WHERE id = 2");
        fixture.database.readListener = () -> {
            pendingMoves.forEach(fixture.database::applyWrite);
            pendingMoves.clear();
        };

        assertThat(fixture.selectValues("SELECT id FROM by_depot WHERE depot IN (1, 2)"))
                .as("ids in both depots")
                .containsExactlyInAnyOrder(1, 2);
    }
}
