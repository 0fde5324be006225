package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Logged batches with conditions on several partitions. */
final class ConditionalBatchTest {
    private static final String REASSIGNMENT = """
            UPDATE drivers SET load = 2 WHERE name = 'ana' IF load = %d;
            UPDATE drivers SET load = 6 WHERE name = 'bo' IF load = %d;
            UPDATE shipments SET driver = 'bo' WHERE id = 1 %s;
            """;

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE drivers (name text PRIMARY KEY, load int)",
            "CREATE TABLE shipments (id int PRIMARY KEY, driver text, load double, stops list<text>)",
            "INSERT INTO drivers (name, load) VALUES ('ana', 3)",
            "INSERT INTO drivers (name, load) VALUES ('bo', 5)",
            "INSERT INTO shipments (id, driver, load, stops) VALUES (1, 'ana', 0.5, ['oslo'])");

    @Test
    void appliesAllWritesIfAllConditionsHold() {
        QueryResult result = executeBatch(REASSIGNMENT.formatted(3, 5, "IF driver = 'ana'"));

        assertThat(listColumnNames(result)).containsExactly("[applied]");
        assertThat(decodeRows(result)).containsExactly(createRow(true));
        assertThat(fixture.selectValues("SELECT load FROM drivers")).containsExactlyInAnyOrder(2, 6);
        assertThat(fixture.selectValues("SELECT driver FROM shipments")).containsExactly("bo");
    }

    @Test
    void sendsEachPartitionOnlyItsOwnConditions() {
        executeBatch(REASSIGNMENT.formatted(3, 5, "") + "UPDATE drivers SET load = 6 WHERE name = 'bo' IF load > 0;");

        assertThat(fixture.database.loggedBatches.getLast())
                .extracting(part -> part.conditions() == null
                        ? 0
                        : part.conditions().conditions().size())
                .containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void showsTheFailedPartitionsUnderPlainNamesIfOneTableIsTested() {
        QueryResult result = executeBatch(REASSIGNMENT.formatted(3, 4, ""));

        assertThat(listColumnNames(result)).containsExactly("[applied]", "name", "load");
        assertThat(decodeRows(result)).containsExactly(createRow(false, "bo", 5));
        assertThat(fixture.selectValues("SELECT driver FROM shipments")).containsExactly("ana");
    }

    @Test
    void namesTheTableOfEachRowAndColumnIfSeveralAreTested() {
        QueryResult result = executeBatch(REASSIGNMENT.formatted(1, 1, "IF load = 1"));

        assertThat(listColumnNames(result))
                .containsExactly(
                        "[applied]", "[table]", "drivers.name", "drivers.load", "shipments.id", "shipments.load");
        assertThat(decodeRows(result))
                .containsExactlyInAnyOrder(
                        createRow(false, "drivers", "ana", 3, null, null),
                        createRow(false, "drivers", "bo", 5, null, null),
                        createRow(false, "shipments", null, null, 1, 0.5));
    }

    @Test
    void namesTheKeyspacesIfSeveralAreTested() {
        createArchive();

        QueryResult result = executeBatch("DELETE FROM drivers WHERE name = 'ana' IF load = 3;"
                + " INSERT INTO archive.drivers (name) VALUES ('ana') IF NOT EXISTS;");

        assertThat(listColumnNames(result))
                .containsExactly(
                        "[applied]", "[table]", "library.drivers.name", "library.drivers.load", "archive.drivers.name");
        assertThat(decodeRows(result)).containsExactly(createRow(false, "archive.drivers", null, null, "ana"));
    }

    @Test
    void showsOnlyAppliedIfNoFailedPartitionHasATestedRow() {
        QueryResult result = executeBatch(
                "DELETE FROM drivers WHERE name = 'cy' IF EXISTS; DELETE FROM shipments WHERE id = 1 IF EXISTS;");

        assertThat(listColumnNames(result)).containsExactly("[applied]");
        assertThat(decodeRows(result)).containsExactly(createRow(false));
    }

    @Test
    void testsAPartitionWhoseOnlyAssignmentIsUnset() {
        byte[] id = fixture.prepareStatement("UPDATE drivers SET load = ? WHERE name = ? IF load = 0")
                .id();
        BatchRequest batch = new BatchRequest(
                BatchKind.LOGGED,
                List.of(
                        new BatchRequest.PreparedEntry(id, List.of(QueryOptions.UNSET, Values.encodeText("ana"))),
                        new BatchRequest.TextEntry("DELETE FROM shipments WHERE id = 1", List.of())));

        QueryResult result =
                fixture.waitForResult(fixture.processor.executeBatch(batch, QueryOptions.DEFAULT, fixture.client));

        assertThat(decodeRows(result)).containsExactly(createRow(false, "ana", 3));
    }

    @Test
    void changesAListByIndex() {
        executeBatch("UPDATE drivers SET load = 4 WHERE name = 'ana' IF load = 3;"
                + " UPDATE shipments SET stops[0] = 'alta' WHERE id = 1;");

        assertThat(fixture.selectValues("SELECT stops FROM shipments")).containsExactly(List.of("alta"));
    }

    @Test
    void refusesAnUnloggedBatch() {
        fixture.assertInvalid(
                "BEGIN UNLOGGED BATCH " + REASSIGNMENT.formatted(3, 5, "") + " APPLY BATCH",
                "must write to one partition, got 3; use a logged batch");
    }

    @Test
    void limitsTheResultColumnsOfSeveralTables() {
        String columns =
                IntStream.range(0, 512).mapToObj(", c%d int"::formatted).collect(Collectors.joining());
        fixture.executeQuery("CREATE TABLE a (id int PRIMARY KEY" + columns + ")");
        fixture.executeQuery("CREATE TABLE b (id int PRIMARY KEY" + columns + ")");

        fixture.assertInvalid(
                "BEGIN BATCH DELETE FROM a WHERE id = 1 IF EXISTS; DELETE FROM b WHERE id = 1 IF EXISTS APPLY BATCH",
                "result columns of a batch with conditions on several tables");
    }

    @Test
    void requiresTheReadPermissionOnlyForTestedTables() {
        createArchive();
        fixture.executeQuery("CREATE ROLE clerk WITH PASSWORD = 'x' AND LOGIN = true");
        fixture.executeQuery("GRANT WRITE ON ALL KEYSPACES TO clerk");
        fixture.executeQuery("GRANT READ ON KEYSPACE library TO clerk");
        fixture.client = QueryFixture.SUPERUSER.withRole("clerk", 0);
        String statements =
                "DELETE FROM drivers WHERE name = 'ana' IF load = 0; INSERT INTO archive.drivers (name) VALUES ('ana')";

        assertThat(listColumnNames(executeBatch(statements))).containsExactly("[applied]", "name", "load");
        assertRefused(
                () -> executeBatch(statements + " IF NOT EXISTS"), QueryException.Kind.UNAUTHORIZED, "READ permission");
    }

    private void createArchive() {
        fixture.executeQuery(
                "CREATE KEYSPACE archive WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        fixture.executeQuery("CREATE TABLE archive.drivers (name text PRIMARY KEY)");
        fixture.executeQuery("INSERT INTO archive.drivers (name) VALUES ('ana')");
    }

    private QueryResult executeBatch(String statements) {
        return fixture.executeQuery("BEGIN BATCH " + statements + " APPLY BATCH");
    }

    private static List<String> listColumnNames(QueryResult result) {
        return ((QueryResult.Rows) result)
                .columns().stream().map(ColumnSpecification::name).toList();
    }
}
