package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No log entry removes expired values here, so only the rows that a view stores in advance can move one. */
class NullableClusteringTest {
    private static final String PARTITION = "SELECT id FROM manifest WHERE driver = 1";

    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE parcels (id int PRIMARY KEY, driver int, eta int, dock int, note text)");
    private final List<Object> ids = new ArrayList<>();
    private final List<String> warnings = new ArrayList<>();
    private byte[] pagingState;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ASC  |                                          | [1, 5, 2, 3, 4]
            DESC |                                          | [4, 3, 2, 1, 5]
            ASC  | ORDER BY eta DESC                        | [4, 3, 2, 5, 1]
            ASC  | AND eta IS NULL                          | [1, 5]
            DESC | AND eta IS NULL AND id > 1               | [5]
            ASC  | AND eta IS NULL ORDER BY id DESC         | [5, 1]
            ASC  | AND eta IS NOT NULL                      | [2, 3, 4]
            DESC | AND eta IS NOT NULL                      | [4, 3, 2]
            ASC  | AND eta IS NOT NULL AND eta < 9          | [2, 3]
            ASC  | AND eta = blobAsInt(0x)                  | [2]
            ASC  | AND eta <= 9                             | [2, 3, 4]
            DESC | AND eta < 9                              | [3, 2]
            ASC  | AND eta >= blobAsInt(0x)                 | [2, 3, 4]
            ASC  | AND (eta, id) < (9, 4)                   | [2, 3]
            DESC | AND (eta, id) <= (9, 4)                  | [4, 3, 2]
            DESC | AND eta IN (9, -7)                       | [4, 3]
            ASC  | AND eta != 9 ALLOW FILTERING             | [2, 3]
            ASC  | AND id > 0 ALLOW FILTERING               | [1, 5, 2, 3, 4]
            ASC  | GROUP BY eta                             | [1, 2, 3, 4]
            DESC | PER PARTITION LIMIT 4                    | [4, 3, 2, 1]
            """)
    void sortsNullFirstAndOutsideEachSlice(String order, String clause, String expectedIds) {
        createView("PRIMARY KEY (driver, eta, id) WITH CLUSTERING ORDER BY (eta " + order + ")");
        List<String> etas = List.of("null", "blobAsInt(0x)", "-7", "9", "null");
        IntStream.range(0, etas.size()).forEach(index -> insertRow(index + 1, etas.get(index)));
        String query = PARTITION + " " + (clause == null ? "" : clause);

        assertThat(fixture.selectValues(query)).hasToString(expectedIds);
        assertThat(fixture.selectAllPages(query, 1).stream().map(List::getFirst).toList())
                .hasToString(expectedIds);
    }

    @ParameterizedTest
    @CsvSource({"ASC, '[2, 1, 3]'", "DESC, '[3, 1, 2]'"})
    void sortsNullAcrossPartitions(String order, String expectedIds) {
        createView("PRIMARY KEY (driver, eta, id) WITH CLUSTERING ORDER BY (eta DESC)");
        insertRow(1, "4");
        fixture.executeQuery("INSERT INTO parcels (id, driver) VALUES (2, 2)");
        fixture.executeQuery("INSERT INTO parcels (id, driver, eta) VALUES (3, 2, 5)");

        assertThat(fixture.selectValues("SELECT id FROM manifest WHERE driver IN (1, 2) ORDER BY eta " + order))
                .hasToString(expectedIds);
    }

    @Test
    void sortsNullFirstInTheLaterColumnsOfATuple() {
        createView("PRIMARY KEY (driver, dock, eta, id)");
        fixture.executeQuery("INSERT INTO parcels (id, driver, eta) VALUES (1, 1, 0)");
        fixture.executeQuery("INSERT INTO parcels (id, driver, dock) VALUES (2, 1, 1)");
        fixture.executeQuery("INSERT INTO parcels (id, driver, dock) VALUES (3, 1, 2)");

        for (String query : List.of(PARTITION + " AND %s", "SELECT id FROM manifest WHERE %s ALLOW FILTERING")) {
            assertThat(fixture.selectValues(query.formatted("(dock, eta) < (1, 5)")))
                    .containsExactly(2);
            assertThat(fixture.selectValues(query.formatted("(dock, eta) > (1, 5)")))
                    .containsExactly(3);
        }
    }

    @Test
    void refusesRestrictionsThatCannotSelectKeys() {
        fixture.assertInvalid(
                "CREATE MATERIALIZED VIEW other AS SELECT * FROM parcels PRIMARY KEY (driver, id)",
                "partition key column driver must be restricted");
        createView("PRIMARY KEY (driver, eta, id)");

        fixture.assertInvalid(PARTITION + " AND eta = null", "invalid null value for eta");
        fixture.assertInvalid(PARTITION + " AND eta IS NULL AND eta > 1", "another restriction");
        fixture.assertInvalid("SELECT id FROM manifest WHERE eta IS NULL", "ALLOW FILTERING");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'copy'", "'reference'"})
    void movesARowAtTheSecondOfEachExpiry(String largeCells) {
        createView("PRIMARY KEY (driver, eta, dock, id) WITH large_cells = " + largeCells);
        String note = "n".repeat(2000);
        fixture.executeQuery("UPDATE parcels USING TTL 30 SET driver = 1, note = '" + note + "' WHERE id = 1");
        fixture.executeQuery("UPDATE parcels USING TTL 10 SET eta = 5 WHERE id = 1");
        fixture.executeQuery("UPDATE parcels USING TTL 20 SET dock = 6 WHERE id = 1");

        for (int second = 0; second <= 30; second++) {
            List<Object> row = createRow(second < 10 ? 5 : null, second < 20 ? 6 : null, note);
            String restriction = second < 10 ? "eta = 5" : "eta IS NULL AND dock " + (second < 20 ? "= 6" : "IS NULL");
            String query = "SELECT eta, dock, note FROM manifest WHERE driver = 1";
            assertThat(fixture.selectRows(query))
                    .isEqualTo(second < 30 ? List.of(row) : List.of())
                    .isEqualTo(fixture.selectRows(query + " AND " + restriction));
            assertThat(fixture.selectValues("SELECT view_ttl('manifest') FROM parcels"))
                    .isEqualTo(second < 30 ? List.of(30 - second) : List.of());
            advanceSeconds(1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void equalsItsSelectOverTheBaseTable(int seed) {
        String filter = List.of("", " AND note IS NULL", " AND note = 'a'").get(seed % 3);
        fixture.executeQuery("CREATE MATERIALIZED VIEW manifest AS SELECT * FROM parcels WHERE driver IS NOT NULL"
                + filter + " PRIMARY KEY (driver, eta, dock, id) WITH CLUSTERING ORDER BY (eta DESC, dock ASC)");
        Random random = new Random(seed);
        List<String> assignments =
                List.of("driver = 1", "eta = 1", "eta = 2", "eta = null", "dock = 1", "note = 'a'", "note = null");
        List<String> restrictions = List.of(
                "",
                " AND eta IS NULL",
                " AND eta < 2",
                " AND eta = 1 AND dock IS NULL",
                " AND eta IS NULL AND dock < 5");
        int rowCount = 0;
        for (int step = 0; step < 400; step++) {
            fixture.executeQuery("UPDATE parcels USING TTL %d SET %s WHERE id = %d"
                    .formatted(
                            10 * random.nextInt(6),
                            assignments.get(random.nextInt(assignments.size())),
                            random.nextInt(4)));
            advanceSeconds(random.nextInt(3));
            String query =
                    "SELECT id, eta, dock FROM %s WHERE driver = 1" + restrictions.get(step % restrictions.size());
            List<List<Object>> expectedRows =
                    fixture.selectRows(query.formatted("parcels") + filter + " ALLOW FILTERING");
            assertThat(fixture.selectAllPages(query.formatted("manifest"), 2))
                    .containsExactlyInAnyOrderElementsOf(expectedRows);
            rowCount += expectedRows.size();
        }
        assertThat(rowCount).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                PARTITION,
                PARTITION + " ORDER BY eta DESC",
                "SELECT id FROM manifest WHERE driver IN (1, 2)",
                "SELECT id FROM manifest"
            })
    void pagesReturnARowOnceIfItsExpiryCrossesTheirBoundary(String query) {
        createExpiringRows();
        List<Object> expectedIds = fixture.selectValues(query);

        readPage(query);
        advanceSeconds(4);
        while (pagingState != null) {
            readPage(query);
        }

        assertThat(ids).isEqualTo(expectedIds);
        assertThat(warnings).isEmpty();
        assertThat(fixture.selectValues(PARTITION)).containsExactly(4, 1, 2, 3);
    }

    @Test
    void holdsNoRowBackForLongerThanMaxStaleness() {
        createExpiringRows();
        readPage(PARTITION);
        byte[] partitionState = pagingState;
        pagingState = null;
        readPage("SELECT id FROM manifest");
        advanceSeconds(2 + 8);

        QueryFixture.assertRefused(
                () -> fixture.selectPage(PARTITION, 10, partitionState),
                QueryException.Kind.INVALID,
                "start again from the first page");
        readPage("SELECT id FROM manifest");
        assertThat(warnings).singleElement().asString().contains("missing or repeated");
    }

    @Test
    void firstPageHoldsNoRowBack() {
        createExpiringRows();
        fixture.database.advanceTime(Duration.ofSeconds(2));
        fixture.database.failureRule = _ -> {
            fixture.database.clusterTime = QueryFixture.NOW.plusSeconds(2);
            return null;
        };

        readPage(PARTITION);

        assertThat(ids).containsExactly(4, 1);
    }

    /** The value of row 4 expires after 2 s. */
    private void createExpiringRows() {
        createView("PRIMARY KEY (driver, eta, id)");
        IntStream.rangeClosed(1, 4).forEach(id -> insertRow(id, String.valueOf(id)));
        fixture.executeQuery("UPDATE parcels USING TTL 2 SET eta = 4 WHERE id = 4");
    }

    private void createView(String keyAndOptions) {
        fixture.executeQuery(
                "CREATE MATERIALIZED VIEW manifest AS SELECT * FROM parcels WHERE driver IS NOT NULL " + keyAndOptions);
    }

    private void insertRow(int id, String eta) {
        fixture.executeQuery("INSERT INTO parcels (id, driver, eta) VALUES (" + id + ", 1, " + eta + ")");
    }

    private void advanceSeconds(int seconds) {
        fixture.database.advanceTime(Duration.ofSeconds(seconds));
        fixture.database.clusterTime = fixture.database.clusterTime.plusSeconds(seconds);
    }

    private void readPage(String query) {
        QueryResult.Rows page = fixture.selectPage(query, 2, pagingState);
        QueryFixture.decodeRows(page).forEach(row -> ids.add(row.getFirst()));
        warnings.addAll(page.warnings());
        pagingState = page.pagingState();
    }
}
