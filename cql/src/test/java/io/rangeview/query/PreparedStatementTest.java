package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.QueryFixture.decodeRows;
import static io.rangeview.schema.Values.encodeInt;
import static io.rangeview.schema.Values.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.memory.MemoryUse;
import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.DriverTraits;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Removals;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Preparing, and following schema changes. */
class PreparedStatementTest {
    private static final String CREATE_TABLE =
            "CREATE TABLE copies (city text, branch int, copy int, state text, PRIMARY KEY ((city, branch), copy))";
    private static final String INSERT = "INSERT INTO copies (city, branch, copy) VALUES ('a', 1, ?)";

    private final QueryFixture fixture = new QueryFixture(CREATE_TABLE);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO wide JSON ? USING TTL ",
                "INSERT INTO wide (id) VALUES (?) IF NOT EXISTS USING TTL ",
                "SELECT JSON * FROM wide WHERE id = "
            })
    void countsTheColumnsOfAWideTableTowardTheCacheLimit(String prefix) {
        String columns = IntStream.range(0, 1000)
                .mapToObj(index -> ", c" + index + " int")
                .collect(Collectors.joining());
        fixture.executeQuery("CREATE TABLE wide (id int PRIMARY KEY" + columns + ")");

        List<PreparedStatement> statements = IntStream.range(1, 600)
                .mapToObj(number -> fixture.prepareStatement(prefix + number))
                .toList();

        assertThat(statements)
                .anySatisfy(statement ->
                        assertRefused(() -> fixture.executePrepared(statement), Kind.UNPREPARED, "not prepared"));
    }

    @Test
    void countsAStatementOnceInItsMemoryAccount() {
        fixture.prepareStatement("USE library");
        long usedBytes = fixture.memory.sumUsedBytes(MemoryUse.CACHED_STATEMENTS);

        fixture.prepareStatement("USE library");

        assertThat(fixture.memory.sumUsedBytes(MemoryUse.CACHED_STATEMENTS))
                .isPositive()
                .isEqualTo(usedBytes);
    }

    @Test
    void releasesADroppedTable() {
        fixture.executeQuery("CREATE TABLE dropped (id int PRIMARY KEY)");
        fixture.prepareStatement("INSERT INTO dropped (id) VALUES (?)");
        var table = new WeakReference<>(fixture.getTable("dropped"));

        fixture.executeQuery("DROP TABLE dropped");
        fixture.waitForResult(fixture.database.changeSchema(schema -> Removals.releaseTables(
                schema, Set.of(schema.listRetainedTables().getLast().id()))));
        fixture.executeQuery("CREATE TABLE replacement (id int PRIMARY KEY)");
        System.gc();

        assertThat(table.get()).isNull();
    }

    @Test
    void describesVariablesInMarkerOrderWithPartitionKeyIndexes() {
        PreparedStatement update = fixture.prepareStatement(
                "UPDATE copies USING TIMESTAMP ? SET state = :s WHERE copy IN ? AND branch = ? AND city = ?");
        PreparedStatement scan = fixture.prepareStatement("SELECT * FROM copies WHERE token(city, branch) > ? LIMIT ?");

        assertThat(formatVariables(update))
                .containsExactly("[timestamp] bigint", "s text", "in(copy) list<int>", "branch int", "city text");
        assertThat(update.partitionKeyIndexes()).containsExactly(4, 3);
        assertThat(formatVariables(scan)).containsExactly("partition key token bigint", "[limit] int");
        assertThat(scan.partitionKeyIndexes()).isEmpty();
        assertThat(scan.resultColumns()).hasSize(4);
    }

    @Test
    void bindsNamedValuesToEveryMarkerOfThatName() {
        QueryOptions options = new QueryOptions(
                List.of(encodeInt(3), encodeText("a")),
                List.of("n", "city"),
                false,
                0,
                null,
                QueryOptions.NO_TIMESTAMP);
        fixture.executeQuery("INSERT INTO copies (city, branch, copy) VALUES (?, :n, :n)", options);

        assertThat(fixture.selectRows("SELECT * FROM copies")).containsExactly(createRow("a", 3, 3, null));
        assertRefused(() -> fixture.executeQuery(INSERT, options), Kind.INVALID, "no value is named copy");
    }

    @Test
    void derivesIdFromTextAndOnlyTheKeyspaceThatItUses() {
        String qualifiedSelect = "SELECT * FROM library.copies";
        byte[] insertId = fixture.prepareStatement(INSERT).id();
        byte[] selectId = fixture.prepareStatement(qualifiedSelect).id();
        QueryFixture otherNode =
                new QueryFixture(CREATE_TABLE, "CREATE KEYSPACE other WITH replication = {'class': 'Any'}");
        assertThat(otherNode.prepareStatement(INSERT).id()).isEqualTo(insertId);

        otherNode.client = otherNode.client.withKeyspace("other");
        otherNode.executeQuery(CREATE_TABLE);
        assertThat(otherNode.prepareStatement(INSERT).id()).isNotEqualTo(insertId);
        assertThat(otherNode.prepareStatement(qualifiedSelect).id()).isEqualTo(selectId);
    }

    @Test
    void evictsStatementsBeyondTheCacheSize() {
        String padding = " ".repeat(500_000);
        List<PreparedStatement> statements = IntStream.range(0, 20)
                .mapToObj(index -> fixture.prepareStatement("SELECT * FROM system.numbers LIMIT 1" + index + padding))
                .toList();

        assertRefused(() -> statements.forEach(fixture::executePrepared), Kind.UNPREPARED, "not prepared");
    }

    @Test
    void plansAgainWhenTableWasTruncatedThroughAnotherNode() {
        PreparedStatement insert = fixture.prepareStatement(INSERT);
        PreparedStatement select = fixture.prepareStatement("SELECT copy FROM copies");
        fixture.executePrepared(insert, encodeInt(1));
        ClusterMetadata oldMetadata = fixture.database.getMetadata();
        fixture.executeQuery("TRUNCATE copies");

        fixture.database.setLocalMetadata(oldMetadata);
        fixture.executePrepared(insert, encodeInt(2));
        fixture.database.setLocalMetadata(oldMetadata);

        assertThat(decodeRows(fixture.executePrepared(select))).containsExactly(createRow(2));
    }

    @Test
    void requiresNewPreparationWhenVariableTypeChanges() {
        PreparedStatement insert = fixture.prepareStatement(INSERT);
        fixture.executeQuery("DROP TABLE copies");
        assertRefused(() -> fixture.executePrepared(insert, encodeInt(1)), Kind.INVALID, "does not exist");

        fixture.executeQuery(CREATE_TABLE.replace("copy int", "copy float"));
        assertRefused(() -> fixture.executePrepared(insert, encodeInt(1)), Kind.UNPREPARED, "changed");
        fixture.executePrepared(fixture.prepareStatement(INSERT), encodeInt(1));
    }

    @Test
    void refusesAnOldStatementOfAKnownDriverAfterAnotherClientPreparedItForOtherTypes() {
        fixture.client = fixture.client.withDriverTraits(new DriverTraits(true, false, false, true));
        PreparedStatement insert = fixture.prepareStatement(INSERT);
        fixture.executeQuery("DROP TABLE copies");
        fixture.executeQuery(CREATE_TABLE.replace("copy int", "copy float"));
        fixture.prepareStatement(INSERT);
        BatchRequest batch = new BatchRequest(
                BatchKind.LOGGED, List.of(new BatchRequest.PreparedEntry(insert.id(), List.of(encodeInt(1000)))));

        assertRefused(() -> fixture.executePrepared(insert, encodeInt(1000)), Kind.INVALID, "other types");
        assertRefused(
                () -> fixture.waitForResult(
                        fixture.processor.executeBatch(batch, QueryOptions.DEFAULT, fixture.client)),
                Kind.INVALID,
                "other types");
        assertThat(fixture.database.writes).isEmpty();
    }

    @Test
    void keepsTheIdOfAKnownDriverAcrossAddedColumnsAndFieldsButNotAcrossANewType() {
        String select = "SELECT * FROM sized WHERE size = ? ALLOW FILTERING";
        String createTable = "CREATE TABLE sized (id int PRIMARY KEY, size frozen<size>)";
        fixture.client = fixture.client.withDriverTraits(new DriverTraits(true, false, false, true));
        List.of("CREATE TYPE size (width int)", createTable).forEach(fixture::executeQuery);
        byte[] id = fixture.prepareStatement(select).id();

        List.of("ALTER TYPE size ADD height int", "ALTER TABLE sized ADD added int", "TRUNCATE sized")
                .forEach(fixture::executeQuery);
        assertThat(fixture.prepareStatement(select).id()).isEqualTo(id);

        List.of("DROP TABLE sized", "DROP TYPE size", "CREATE TYPE size (width float)", createTable)
                .forEach(fixture::executeQuery);
        assertThat(fixture.prepareStatement(select).id()).isNotEqualTo(id);
    }

    @Test
    void refreshesMetadataOnceBeforeReportingMissingTable() {
        ClusterMetadata oldMetadata = fixture.database.getMetadata();
        fixture.executeQuery("CREATE TABLE recent (id int PRIMARY KEY)");
        fixture.database.setLocalMetadata(oldMetadata);

        assertThat(fixture.prepareStatement("SELECT * FROM recent").resultColumns())
                .hasSize(1);
        fixture.assertInvalid("SELECT * FROM missing", "table library.missing does not exist");
        assertThat(fixture.database.refreshCount).isEqualTo(2);
    }

    @Test
    void needsMetadataGroupOnlyForUnknownNames() {
        fixture.database.isMetadataGroupDown = true;

        assertThat(fixture.selectRows("SELECT * FROM copies")).isEmpty();
        fixture.assertInvalid("SELECT * FROM system.missing", "does not exist");
        assertRefused(() -> fixture.executeQuery("SELECT * FROM missing"), Kind.UNAVAILABLE, "latest schema");
    }

    @Test
    void stopsRetryingWhenSchemaStaysStale() {
        fixture.database.failureRule = _ -> RequestException.Kind.STALE_SCHEMA;

        assertRefused(() -> fixture.executeQuery("SELECT * FROM copies"), Kind.UNAVAILABLE, "injected");
    }

    private static List<String> formatVariables(PreparedStatement statement) {
        return statement.variables().stream()
                .map(variable -> variable.name() + " " + variable.type().getCqlName())
                .toList();
    }
}
