package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.client.stream.PartitionSubscription;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubscriptionIT {
    private static ProcessCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("subscription", 3, 8);
        session = cluster.openSession();
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE k.notes (id int PRIMARY KEY, depot text, note text, size int)");
        createView("notes_by_depot AS SELECT * FROM k.notes WHERE depot IS NOT NULL PRIMARY KEY (depot, id)"
                + " WITH large_cells = 'reference'");
        session.execute("CREATE TABLE k.prices (id decimal PRIMARY KEY, depot text)");
        createView("prices_by_depot AS SELECT * FROM k.prices WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void followsRowsAndTotalsThroughWritesAndSchemaChanges() throws Exception {
        session.execute("CREATE TABLE k.parcels (id int PRIMARY KEY, depot text, price decimal, note text)");
        createView("board AS SELECT * FROM k.parcels WHERE depot IS NOT NULL PRIMARY KEY (depot, price, id)");
        createView("totals AS SELECT depot, count(*) AS parcels FROM k.parcels WHERE depot IS NOT NULL"
                + " GROUP BY depot PRIMARY KEY (depot)");
        session.execute("INSERT INTO k.parcels (id, depot, price, note) VALUES (1, 'oslo', 1.50, 'a')");
        session.execute("INSERT INTO k.parcels (id, depot) VALUES (2, 'bergen')");
        PartitionSubscription board = createSubscription("board");
        PartitionSubscription totals = createSubscription("totals");
        assertChanges(board, "reset", "upsert oslo 1.5 1 1.50 a");
        assertChanges(totals, "reset", "upsert oslo 1");

        session.execute("UPDATE k.parcels SET price = null WHERE id = 1");
        session.execute("UPDATE k.parcels SET note = 'b' WHERE id = 2");
        assertChanges(board, "delete oslo 1.5 1 null null", "upsert oslo null 1 null a");
        assertChanges(totals);

        session.execute("ALTER TABLE k.parcels ADD size int");
        assertChanges(board, "reset", "upsert oslo null 1 null a null");

        session.execute("DELETE FROM k.parcels WHERE id = 1");
        assertChanges(totals, "delete oslo null");

        session.execute("TRUNCATE k.parcels");
        assertChanges(board, "reset");
        assertChanges(totals, "reset");
    }

    @Test
    void followsBucketsOfACompoundPartitionThroughASwap() throws Exception {
        session.execute("CREATE TABLE k.docks (id int PRIMARY KEY, depot text, hall int, tags set<int>)");
        String definition = " AS SELECT * FROM k.docks WHERE depot IS NOT NULL AND hall IS NOT NULL";
        createView("halls" + definition + " PRIMARY KEY ((depot, hall), id) WITH buckets = 4");
        createView("tagged" + definition + " AND tags CONTAINS 2 PRIMARY KEY ((depot, hall), id)");
        session.execute("UPDATE k.docks SET depot = 'oslo', hall = 3, tags = {1} WHERE id IN (1, 2, 3)");
        var halls = new PartitionSubscription(
                session, "k", "halls", List.of(), "hall = ? AND depot = ?", List.of(3, "oslo"));
        assertChanges(halls, "reset", "upsert oslo 3 1 [1]", "upsert oslo 3 2 [1]", "upsert oslo 3 3 [1]");

        session.execute("UPDATE k.docks SET tags = tags + {2} WHERE id = 2");
        session.execute("UPDATE k.docks SET hall = 4 WHERE id = 3");
        assertChanges(halls, "upsert oslo 3 2 [1, 2]", "delete oslo 3 3 []");

        session.execute("ALTER MATERIALIZED VIEW k.halls SWAP WITH k.tagged");
        assertChanges(halls, "reset", "upsert oslo 3 2 [1, 2]");
    }

    @Test
    void tellsEqualValuesOfTheBasePartitionKeyApart() throws Exception {
        session.execute("UPDATE k.prices SET depot = 'oslo' WHERE id = 1.0");
        session.execute("UPDATE k.prices SET depot = 'oslo' WHERE id = 1.00");
        PartitionSubscription prices = createSubscription("prices_by_depot");
        assertChanges(prices, "reset", "upsert oslo 1.0 1.0", "upsert oslo 1.00 1.00");

        session.execute("DELETE FROM k.prices WHERE id = 1.00");

        assertChanges(prices, "delete oslo 1.00 null");
    }

    @Test
    void followsUndroppedTables() throws Exception {
        session.execute("CREATE TABLE k.crates (id int PRIMARY KEY, depot text)");
        createView("crates_by_depot AS SELECT * FROM k.crates WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
        session.execute("INSERT INTO k.crates (id, depot) VALUES (1, 'oslo')");
        PartitionSubscription crates = createSubscription("crates_by_depot");
        assertChanges(crates, "reset", "upsert oslo 1");
        session.execute("TRUNCATE k.crates");
        assertChanges(crates, "reset");

        cluster.runCommand("undrop", "--table=k.crates").assertSuccess();

        assertChanges(crates, "reset", "upsert oslo 1");
    }

    @Test
    void commandPrintsAPartition() throws Exception {
        session.execute("INSERT INTO k.notes (id, depot, size) VALUES (1, 'oslo', 5)");

        String output = Launcher.runProcess(Launcher.buildCommand(
                        "changes",
                        "--host",
                        cluster.getNode(1).getCqlAddress().getHostString(),
                        "--table=k.notes_by_depot",
                        "--columns=size",
                        "--partition=depot = 'oslo'"))
                .assertSuccess()
                .output();

        assertThat(output).isEqualTo("""
                {"operation":"reset"}
                {"operation":"upsert","key":{"depot":"oslo","id":1},"new":{"size":5}}
                {"operation":"end"}
                """);
    }

    @Test
    void benchmarkChecksTheCopiesOfItsSubscribers() throws Exception {
        CommandResult result = Launcher.runCommand(
                        "bench",
                        "--contact-points=" + cluster.getNode(1).getCqlAddress().getHostString() + ":9042",
                        "--profile=small",
                        "--rows=1200",
                        "--rate=300",
                        "--warm-up-seconds=0",
                        "--seconds=3",
                        "--subscriptions=10",
                        "--no-final-check")
                .assertSuccess();

        assertThat(result.output() + result.errorOutput()).contains("10 subscriptions: ");
    }

    @Test
    void manyQueriesRepeatOneCursor() {
        PreparedStatement query =
                session.prepare("SELECT size FROM changes(k.notes_by_depot) WHERE depot = 'narvik' AND cursor = ?");
        String cursor = session.execute(query.bind("snapshot")).all().getLast().getString("cursor");
        session.execute("INSERT INTO k.notes (id, depot, size) VALUES (2, 'narvik', 7)");

        List<CompletableFuture<AsyncResultSet>> results = IntStream.range(0, 300)
                .mapToObj(_ -> session.executeAsync(query.bind(cursor).setConsistencyLevel(ConsistencyLevel.SERIAL))
                        .toCompletableFuture())
                .toList();

        assertThat(results)
                .allSatisfy(result -> assertThat(result.join().currentPage())
                        .extracting(SubscriptionIT::formatRow)
                        .containsExactly("upsert narvik 2 7", "end"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            size FROM changes(k.notes_by_depot) WHERE cursor = 'snapshot'                               | each partition key column
            size FROM changes(k.notes_by_depot) WHERE depot = 'a'                                       | each partition key column
            size FROM changes(k.notes_by_depot) WHERE depot IN ('a', 'b') AND cursor = 'snapshot'       | each partition key column
            size FROM changes(k.notes_by_depot) WHERE depot = 'a' AND id = 1 AND cursor = 'snapshot'    | each partition key column
            size FROM changes(k.notes_by_depot) WHERE depot = 'a' AND cursor = 'latest'                 | malformed
            size FROM changes(k.notes_by_depot) WHERE depot = 'a' AND cursor = null                     | must not be null
            """)
    void refusesInvalidQueries(String query, String expectedMessage) {
        assertThatThrownBy(() -> session.execute("SELECT " + query))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static void createView(String definition) throws Exception {
        session.execute("CREATE MATERIALIZED VIEW k." + definition);
        cluster.waitUntilHealthy();
    }

    private static PartitionSubscription createSubscription(String view) {
        return new PartitionSubscription(session, "k", view, List.of(), "depot = ?", List.of("oslo"));
    }

    private static void assertChanges(PartitionSubscription subscription, String... expectedChanges)
            throws InterruptedException {
        List<String> changes = new ArrayList<>();
        do {
            subscription
                    .pollRows(ConsistencyLevel.SERIAL, ProcessCluster.TIMEOUT)
                    .forEach(row -> changes.add(formatRow(row)));
        } while (!subscription.isAtEnd());
        changes.removeIf("end"::equals);
        assertThat(changes).containsExactlyInAnyOrder(expectedChanges);
    }

    private static String formatRow(Row row) {
        String operation = row.getString("operation");
        return row.isNull("key_depot")
                ? operation
                : IntStream.range(2, row.size())
                        .mapToObj(index -> String.valueOf(row.getObject(index)))
                        .collect(Collectors.joining(" ", operation + " ", ""));
    }
}
