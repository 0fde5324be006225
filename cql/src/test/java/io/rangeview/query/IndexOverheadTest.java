package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.IndexedTerm;
import io.rangeview.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements must not read or wait more than their indexes require. */
final class IndexOverheadTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE stops (route int, stop int, status int, carrier int, PRIMARY KEY (route, stop))");

    @Test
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

    @ParameterizedTest
    @ValueSource(ints = {3, 200, 10_000})
    void findsEachRowOnceInPartitionsWithMoreMatchesThanOneBatch(int maxRowsPerRead) {
        fixture.executeQuery("ALTER TABLE stops ADD region int STATIC");
        for (String column : List.of("status", "region")) {
            fixture.executeQuery("CREATE INDEX ON stops (%s) USING 'sai'".formatted(column));
        }
        insertStops(0, 8300, 1);
        for (int route = 1; route < 30; route++) {
            fixture.executeQuery(
                    "INSERT INTO stops (route, stop, region, status) VALUES (%d, 0, 1, %d)".formatted(route, route));
        }
        fixture.database.maxRowsPerRead = maxRowsPerRead;

        assertThat(List.of("status = 1", "status = 1 AND region = 1"))
                .flatMap(filter -> fixture.selectValues("SELECT count(*) FROM stops WHERE " + filter))
                .containsExactly(8300L, 8300L);
    }

    @Test
    void dropOfAnAbsentIndexWaitsForNoNode() {
        fixture.executeQuery("CREATE INDEX ON stops (status) WITH OPTIONS = {'max_staleness': '1h'}");
        fixture.executeQuery("DROP TABLE stops");
        fixture.executeQuery("CREATE TABLE stops (route int PRIMARY KEY)");
        fixture.database.awaitedViewNames.clear();

        fixture.executeQuery("DROP INDEX IF EXISTS absent");

        assertThat(fixture.database.awaitedViewNames).as("waits for all nodes").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP INDEX IF EXISTS by_status",
                "CREATE INDEX IF NOT EXISTS strict ON stops (status)",
                "ALTER TABLE stops ADD IF NOT EXISTS status int"
            })
    void retryWaitsForThePendingDecreaseOfItsColumn(String statement) {
        dropLaggingIndex();
        fixture.executeQuery(statement);
        fixture.database.awaitedViewNames.clear();

        fixture.executeQuery(statement);

        assertThat(fixture.database.awaitedViewNames).containsExactly("library.stops(status)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP INDEX IF EXISTS absent",
                "CREATE TABLE IF NOT EXISTS stops (route int PRIMARY KEY)",
                "ALTER TABLE stops ADD IF NOT EXISTS carrier int"
            })
    void unrelatedStatementWaitsForNoPendingDecrease(String statement) {
        dropLaggingIndex();

        fixture.executeQuery(statement);

        assertThat(fixture.database.awaitedViewNames).isEmpty();
    }

    @Test
    void changeWaitsOnlyOnceAColumnHasTheNameOfALaggingOne() {
        fixture.executeQuery("CREATE INDEX ON stops (status) WITH OPTIONS = {'max_staleness': '1h'}");
        fixture.executeQuery("CREATE INDEX ON stops (stop) WITH OPTIONS = {'max_staleness': '1h'}");

        assertThat(executeChange("ALTER TABLE stops RENAME stop TO sequence")).isEmpty();
        assertThat(executeChange("ALTER TABLE stops RENAME sequence TO stop")).isEmpty();
        assertThat(executeChange("DROP TABLE stops")).isEmpty();
        assertThat(executeChange("CREATE TABLE stops (route int PRIMARY KEY)")).isEmpty();
        assertThat(executeChange("ALTER TABLE stops ADD status int")).containsExactly("library.stops(status)");
        assertThat(executeChange("CREATE INDEX ON stops (status)")).containsExactly("library.stops(status)");
        assertThat(executeChange("DROP TABLE stops")).isEmpty();
        assertThat(executeChange("CREATE TABLE stops (route int PRIMARY KEY, stop int)"))
                .containsExactly("library.stops(stop)");
    }

    private void dropLaggingIndex() {
        fixture.executeQuery("CREATE INDEX by_status ON stops (status) WITH OPTIONS = {'max_staleness': '1h'}");
        assertThat(executeChange("DROP INDEX by_status")).containsExactly("library.stops(status)");
    }

    /** Returns the keys of the decreases that the change awaits. */
    private List<String> executeChange(String statement) {
        Schema oldSchema = fixture.database.getMetadata().schema();
        fixture.executeQuery(statement);
        return IndexedTerm.listAwaitedDecreaseKeys(
                oldSchema, fixture.database.getMetadata().schema());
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
