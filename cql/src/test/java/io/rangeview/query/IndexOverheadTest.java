package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Statements that read or wait more than their indexes require. */
final class IndexOverheadTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE stops (route int, stop int, status int, carrier int, PRIMARY KEY (route, stop))");

    @Test
    @ExpectedFailure(message = "[reads after rows without a match were added]")
    void queryDoesNotScanTheRestOfAPartition() {
        fixture.executeQuery("CREATE INDEX ON stops (status) USING 'sai'");
        fixture.executeQuery("CREATE INDEX ON stops (carrier) USING 'sai'");
        insertStops(0, 300, 1);
        int readCount = countReads();

        insertStops(300, 3300, 2);

        assertThat(countReads())
                .as("reads after rows without a match were added")
                .isLessThan(readCount + 100);
    }

    @Test
    @ExpectedFailure(message = "[waits for all nodes]")
    void dropOfAnAbsentIndexWaitsForNoNode() {
        fixture.executeQuery("CREATE INDEX ON stops (status) WITH OPTIONS = {'max_staleness': '1h'}");
        fixture.executeQuery("DROP TABLE stops");
        fixture.executeQuery("CREATE TABLE stops (route int PRIMARY KEY)");
        fixture.database.awaitedViewNames.clear();

        fixture.executeQuery("DROP INDEX IF EXISTS absent");

        assertThat(fixture.database.awaitedViewNames).as("waits for all nodes").isEmpty();
    }

    private void insertStops(int firstStop, int endStop, int value) {
        for (int stop = firstStop; stop < endStop; stop++) {
            fixture.executeQuery("INSERT INTO stops (route, stop, status, carrier) VALUES (1, %d, %d, %d)"
                    .formatted(stop, value, value));
        }
    }

    private int countReads() {
        fixture.database.reads.clear();
        assertThat(fixture.selectValues("SELECT stop FROM stops WHERE status = 1 AND carrier = 1"))
                .hasSize(300);
        return fixture.database.reads.size();
    }
}
