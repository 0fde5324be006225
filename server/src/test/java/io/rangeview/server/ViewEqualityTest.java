package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.bench.differential.Outcome;
import io.rangeview.bench.differential.RandomTotals;
import io.rangeview.bench.differential.RandomView;
import io.rangeview.bench.differential.Scenario;
import io.rangeview.bench.differential.Server;
import io.rangeview.bench.differential.Step;
import io.rangeview.server.config.NodeConfiguration;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every view equals its {@code SELECT} over the base table, on three whole nodes. The random tables have collections,
 * user types and static columns, and take writes with timestamps, TTLs, conditions, batches and JSON, and schema changes.
 * One view of each scenario is built over existing rows. {@code -Dviews.seed} and {@code -Dviews.count} vary the run.
 */
@Timeout(value = 30, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ViewEqualityTest {
    private static final long FIRST_SEED = Long.getLong("views.seed", 1);
    private static final int SEED_COUNT = Integer.getInteger("views.count", 12);
    private static final int THREAD_COUNT = 12;
    private static final int WRITE_COUNT = 100;
    private static final int WRITES_PER_CHECK = 10;
    private static final int NOTE_COUNT = 8;
    private static final Duration SETTLING_TIMEOUT = Duration.ofSeconds(60);

    private final AtomicInteger subscribedRowCount = new AtomicInteger();
    private EmbeddedCluster cluster;
    private Server server;

    @BeforeAll
    void startCluster(@TempDir Path root) throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of());
        server = new Server(new InetSocketAddress(cluster.getAddress(1), NodeConfiguration.DEFAULT_CQL_PORT), "views");
    }

    @AfterAll
    void stopCluster() {
        server.close();
        cluster.close();
    }

    @Test
    void everyViewEqualsItsSelectOverTheBaseTable() {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<CompletableFuture<Integer>> rowCounts = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runScenario(seed), executor))
                    .toList();

            assertThat(rowCounts.stream().mapToInt(CompletableFuture::join).sum())
                    .isGreaterThan(10 * SEED_COUNT);
            assertThat(subscribedRowCount.getAndSet(0)).isGreaterThan(5 * SEED_COUNT);
        }
    }

    @Test
    void everyAggregateViewEqualsTheGroupsOfItsRows() {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<CompletableFuture<Integer>> groupCounts = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runTotalsScenario(seed), executor))
                    .toList();
            assertThat(groupCounts.stream().mapToInt(CompletableFuture::join).sum())
                    .isGreaterThan(5 * SEED_COUNT);
            assertThat(subscribedRowCount.getAndSet(0)).isGreaterThan(5 * SEED_COUNT);
        }
    }

    /** The expected ids are stated, so that the test does not rely on the filters of a SELECT. */
    @Test
    void rowsEnterViewsWhenTheirValuesExpire() {
        executeStatement("CREATE TABLE loads (id int PRIMARY KEY, depot int, driver int, holds set<int>, state int)");
        RandomView followingView = createUnassignedView("unassigned");
        for (int id = 0; id < 6; id++) {
            executeStatement("INSERT INTO loads (id, depot, driver, state) VALUES (" + id + ", 1, 7, " + id + ")");
        }
        executeStatement("UPDATE loads USING TTL 100000 SET holds += {1} WHERE id IN (2, 5)");
        executeStatement("UPDATE loads USING TTL 1 SET holds += {2}, driver = 7 WHERE id IN (0, 1, 2, 3, 5)");
        List<RandomView> views = List.of(followingView, createUnassignedView("unassigned_built"));

        views.forEach(view -> waitForIds(view, List.of(1, 3)));
        executeStatement("UPDATE loads USING TTL 1 SET holds += {1} WHERE id = 2");
        executeStatement("UPDATE loads USING TTL 100000 SET driver = 8 WHERE id = 3");
        views.forEach(view -> waitForIds(view, List.of(1, 2)));
    }

    @Test
    void reportsMissingExtraAndStaleRows() {
        executeStatement("CREATE TABLE parcels (id int PRIMARY KEY, number int, tags set<int>)");
        executeStatement("INSERT INTO parcels (id, number, tags) VALUES (1, 1, {1})");
        executeStatement("CREATE TABLE copies (id int PRIMARY KEY, tags set<int>)");
        RandomView copy = new RandomView("copies", "parcels", "", List.of("id", "tags"), 1, "number = 1");

        assertThatThrownBy(() -> checkView(copy, "missing")).isInstanceOf(AssertionError.class);
        executeStatement("INSERT INTO copies (id, tags) VALUES (1, {1, 2})");
        assertThatThrownBy(() -> checkView(copy, "stale")).isInstanceOf(AssertionError.class);
        executeStatement("DELETE tags[2] FROM copies WHERE id = 1");
        assertThat(checkView(copy, "equal")).isEqualTo(1);
        executeStatement("UPDATE parcels SET number = 2 WHERE id = 1");
        assertThatThrownBy(() -> checkView(copy, "extra")).isInstanceOf(AssertionError.class);
    }

    @Test
    void viewWithReferencesReturnsWholeRowsDuringWritesAndAnswersEveryKindOfRead() {
        executeStatement("CREATE TABLE notes (id int PRIMARY KEY, depot int, version int, note text)");
        String definition = "CREATE MATERIALIZED VIEW notes_by_depot AS SELECT * FROM notes WHERE depot IS NOT NULL"
                + " AND version IS NOT NULL AND note > '' PRIMARY KEY (depot, version, id) WITH large_cells = 'reference'";
        RandomView view = createView(new RandomView(
                "notes_by_depot", "notes", definition, List.of("id", "version", "note"), 1, "note > ''"));
        IntStream.range(0, NOTE_COUNT).forEach(this::writeNote);

        CompletableFuture<Void> writes = CompletableFuture.runAsync(
                () -> IntStream.range(NOTE_COUNT, 50 * NOTE_COUNT).forEach(this::writeNote));
        while (!writes.isDone()) {
            assertThat(selectRows(view, view.name() + " WHERE depot = 1"))
                    .hasSize(NOTE_COUNT)
                    .allMatch(row -> formatNote(row.getInt("version")).equals(row.getString("note")));
        }
        writes.join();
        executeStatement("UPDATE notes SET note = '' WHERE id = 0");

        assertThat(checkView(view, "after the writes")).isEqualTo(NOTE_COUNT - 1);
        String filter = " WHERE note = '" + formatNote(50 * NOTE_COUNT - 1) + "' ALLOW FILTERING";
        assertThat(selectRows(view, view.name() + filter)).hasSize(1);
        assertThat(selectRows(view, view.name() + " LIMIT 3")).hasSize(3);
        String aggregate = "SELECT count(note), max(note), count(ttl(note)) FROM ";
        assertThat(Server.formatRow(
                        server.getSession().execute(aggregate + view.name()).one()))
                .isEqualTo(Server.formatRow(server.getSession()
                        .execute(aggregate + "notes WHERE id > 0 ALLOW FILTERING")
                        .one()));
    }

    @ParameterizedTest(name = "key ({0}), {1} buckets")
    @CsvSource({"'version, id', 1", "'version, id', 3", "id, 1"})
    void subscriberToReferencesHasWholeRowsDuringWrites(String clustering, int bucketCount) {
        String table = "memos_" + clustering.length() + "_" + bucketCount;
        String viewName = table + "_by_depot";
        executeStatement("CREATE TABLE " + table + " (id int PRIMARY KEY, depot int, version int, note text)");
        String definition = "CREATE MATERIALIZED VIEW " + viewName + " AS SELECT * FROM " + table
                + " WHERE depot IS NOT NULL PRIMARY KEY (depot, " + clustering + ")"
                + " WITH large_cells = 'reference' AND buckets = " + bucketCount;
        createView(new RandomView(viewName, table, definition, List.of("id"), 1, ""));
        IntStream.range(0, NOTE_COUNT).forEach(version -> writeNote(table, version));
        ViewSubscribers subscribers = new ViewSubscribers(server.getSession(), viewName);
        assertThat(subscribers.compareCopies("before the writes").join()).isEqualTo(NOTE_COUNT);

        CompletableFuture<Void> writes = CompletableFuture.runAsync(
                () -> IntStream.range(NOTE_COUNT, 100 * NOTE_COUNT).forEach(version -> writeNote(table, version)));
        String versionName = clustering.contains("version") ? "key_version" : "new_version";
        while (!writes.isDone()) {
            assertThat(subscribers.followCopies())
                    .hasSize(NOTE_COUNT)
                    .allMatch(row -> formatNote(row.getInt(versionName)).equals(row.getString("new_note")));
        }
        writes.join();
        executeStatement("DELETE FROM " + table + " WHERE id = 0");
        executeStatement("UPDATE " + table + " SET note = 'short' WHERE id = 1");

        assertThat(subscribers.compareCopies("after the writes").join()).isEqualTo(NOTE_COUNT - 1);
    }

    @Test
    void equalDecimalsFormOneGroupWithOneKey() {
        executeStatement("CREATE TABLE fees (id int PRIMARY KEY, depot int, fee decimal)");
        String definition = "CREATE MATERIALIZED VIEW fee_counts AS SELECT count(*) AS total FROM fees"
                + " WHERE depot IS NOT NULL GROUP BY depot, fee PRIMARY KEY (depot, fee)";
        createView(new RandomView("fee_counts", "fees", definition, List.of("total"), 0, ""));
        for (int id = 0; id < 8; id++) {
            executeStatement("INSERT INTO fees (id, depot, fee) VALUES (" + id + ", 1, 10.0" + "0".repeat(id) + ")");
        }

        for (String order : List.of("ASC", "DESC")) {
            assertThat(selectSerially(
                            "SELECT CAST(fee AS text), CAST(total AS text) FROM fee_counts WHERE depot = 1 ORDER BY fee "
                                    + order))
                    .isEqualTo(selectSerially("SELECT (text) '10', (text) '8' FROM fees LIMIT 1"));
        }
    }

    @ParameterizedTest(name = "{0} buckets")
    @ValueSource(ints = {1, 4})
    void pageOfSeveralMebibytesHasEachMovingRowOnce(int bucketCount) {
        String table = "arrivals_" + bucketCount;
        String viewName = table + "_by_eta";
        List<Integer> ids = IntStream.range(0, 50).boxed().toList();
        executeStatement("CREATE TABLE " + table + " (id int PRIMARY KEY, depot int, eta int, note text)");
        for (int id : ids) {
            server.getSession()
                    .execute(
                            "INSERT INTO " + table + " (id, depot, eta, note) VALUES (?, 1, 0, ?)",
                            id,
                            "n".repeat(50_000));
        }
        String definition = "CREATE MATERIALIZED VIEW " + viewName + " AS SELECT * FROM " + table
                + " WHERE depot IS NOT NULL AND eta IS NOT NULL PRIMARY KEY (depot, eta, id) WITH buckets = "
                + bucketCount;
        RandomView view = createView(new RandomView(viewName, table, definition, List.of("id", "note"), 1, ""));

        CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
            for (int eta = 1; eta < 300; eta++) {
                executeStatement("UPDATE " + table + " SET eta = " + eta + " WHERE id = " + eta % ids.size());
            }
        });
        do {
            for (String restriction : List.of(" WHERE depot = 1", "")) {
                assertThat(selectRows(view, viewName + restriction).map(row -> row.getInt("id")))
                        .containsExactlyInAnyOrderElementsOf(ids);
            }
        } while (!writes.isDone());
        writes.join();
    }

    private void writeNote(int version) {
        writeNote("notes", version);
    }

    private void writeNote(String table, int version) {
        server.getSession()
                .execute(
                        "INSERT INTO " + table + " (id, depot, version, note) VALUES (?, 1, ?, ?) USING TTL 10000",
                        version % NOTE_COUNT,
                        version,
                        formatNote(version));
    }

    private static String formatNote(int version) {
        return version + "long".repeat(300);
    }

    /** Returns the number of view rows that were compared. */
    private int runScenario(long seed) {
        Scenario scenario = new Scenario(seed, 2);
        scenario.generateTableDefinitions().forEach(this::executeStatement);
        List<RandomView> views = new ArrayList<>(List.of(createView(scenario), createView(scenario)));
        Map<String, ViewSubscribers> subscribersByView = new HashMap<>();
        int rowCount = 0;
        for (int index = 1; index <= WRITE_COUNT; index++) {
            Step step = scenario.generateWrite();
            String location = "-Dviews.seed=" + seed + " -Dviews.count=1, write " + index + ": " + step;
            Outcome outcome = server.executeStep(step);
            assertThat(!outcome.isError() || outcome.isRefusal())
                    .as("%s: %s", location, outcome)
                    .isTrue();
            step.waitForExpiry();
            if (index == WRITE_COUNT / 2) {
                views.add(createView(scenario));
            }
            if (step.expiresAfterSeconds() > 0) {
                views.forEach(view -> waitUntil(() -> selectViewRows(view).equals(selectExpectedRows(view)), location));
            }
            if (index % WRITES_PER_CHECK == 0) {
                rowCount += views.stream()
                        .mapToInt(view -> checkView(view, location))
                        .sum();
                compareSubscribers(views.stream().map(RandomView::name), subscribersByView, location);
            }
        }
        views.forEach(view -> executeStatement("DROP MATERIALIZED VIEW " + view.name()));
        scenario.listDropStatements().forEach(this::executeStatement);
        return rowCount;
    }

    /** Returns the number of groups that were compared. */
    private int runTotalsScenario(long seed) {
        Scenario scenario = new Scenario(seed, 2);
        scenario.generateTableDefinitions().forEach(this::executeStatement);
        List<RandomTotals> views = new ArrayList<>(List.of(createTotals(scenario), createTotals(scenario)));
        Map<String, ViewSubscribers> subscribersByView = new HashMap<>();
        int groupCount = 0;
        for (int index = 1; index <= WRITE_COUNT; index++) {
            Step step = scenario.generateWrite();
            String location = "-Dviews.seed=" + seed + " -Dviews.count=1, write " + index + ": " + step;
            Outcome outcome = server.executeStep(step);
            assertThat(!outcome.isError() || outcome.isRefusal())
                    .as("%s: %s", location, outcome)
                    .isTrue();
            step.waitForExpiry();
            if (index == WRITE_COUNT / 2) {
                views.add(createTotals(scenario));
            }
            if (step.expiresAfterSeconds() > 0 || index % WRITES_PER_CHECK == 0) {
                for (RandomTotals view : views) {
                    List<String> expectedGroups = selectSerially(view.groupQuery());
                    assertThat(selectSerially(view.query()))
                            .as("%s, %s", location, view.definition())
                            .isEqualTo(expectedGroups);
                    groupCount += expectedGroups.size();
                }
                compareSubscribers(views.stream().map(RandomTotals::name), subscribersByView, location);
            }
        }
        for (RandomTotals view : views) {
            executeStatement("DROP MATERIALIZED VIEW " + view.name());
            executeStatement("DROP MATERIALIZED VIEW " + view.rowView().name());
        }
        scenario.listDropStatements().forEach(this::executeStatement);
        return groupCount;
    }

    private void compareSubscribers(
            Stream<String> viewNames, Map<String, ViewSubscribers> subscribersByView, String location) {
        viewNames
                .map(name -> subscribersByView
                        .computeIfAbsent(name, _ -> new ViewSubscribers(server.getSession(), name))
                        .compareCopies(location))
                .toList()
                .forEach(rowCount -> subscribedRowCount.addAndGet(rowCount.join()));
    }

    private RandomTotals createTotals(Scenario scenario) {
        RandomTotals totals = scenario.generateTotals();
        executeStatement(totals.definition());
        createView(totals.rowView());
        waitUntil(
                () -> isReadable(new RandomView(totals.name(), "", "", List.of("total0"), 0, "")), totals.definition());
        return totals;
    }

    private List<String> selectSerially(String query) {
        return server.getSession()
                .execute(SimpleStatement.newInstance(query)
                        .setConsistencyLevel(ConsistencyLevel.SERIAL)
                        .setPageSize(3))
                .map(Server::formatRow)
                .all();
    }

    private RandomView createUnassignedView(String name) {
        String filter = "driver IS NULL AND holds IS NULL AND state NOT IN (0, 9)";
        String definition = "CREATE MATERIALIZED VIEW " + name
                + " AS SELECT driver FROM loads WHERE depot IS NOT NULL AND " + filter + " PRIMARY KEY (depot, id)";
        return createView(new RandomView(name, "loads", definition, List.of("depot", "id", "driver"), 2, filter));
    }

    private void waitForIds(RandomView view, List<Integer> expectedIds) {
        waitUntil(
                () -> selectRows(view, view.name())
                        .map(row -> row.getInt("id"))
                        .toList()
                        .equals(expectedIds),
                "the ids " + expectedIds + " in " + view.name());
        waitUntil(() -> selectViewRows(view).equals(selectExpectedRows(view)), view.definition());
    }

    private RandomView createView(Scenario scenario) {
        return createView(scenario.generateView());
    }

    private RandomView createView(RandomView view) {
        executeStatement(view.definition());
        waitUntil(() -> isReadable(view), view.definition());
        return view;
    }

    private int checkView(RandomView view, String location) {
        List<String> expectedRows = selectExpectedRows(view);
        assertThat(selectViewRows(view))
                .as("%s, %s", location, view.definition())
                .isEqualTo(expectedRows);
        return expectedRows.size();
    }

    private List<String> selectViewRows(RandomView view) {
        return selectRows(view, view.name()).map(Server::formatRow).sorted().toList();
    }

    /** A partition with only static cells has null clustering values, so the test of the key also excludes it. */
    private List<String> selectExpectedRows(RandomView view) {
        String where = view.filter().isEmpty() ? "" : " WHERE " + view.filter() + " ALLOW FILTERING";
        return selectRows(view, view.tableName() + where)
                .filter(row -> IntStream.range(0, view.keyColumnCount()).noneMatch(row::isNull))
                .map(Server::formatRow)
                .sorted()
                .toList();
    }

    private Stream<Row> selectRows(RandomView view, String source) {
        SimpleStatement query =
                SimpleStatement.newInstance("SELECT " + String.join(", ", view.columnNames()) + " FROM " + source);
        return server
                .getSession()
                .execute(query.setConsistencyLevel(ConsistencyLevel.SERIAL).setPageSize(100))
                .all()
                .stream();
    }

    private boolean isReadable(RandomView view) {
        try {
            selectViewRows(view);
            return true;
        } catch (DriverException stillBuilding) {
            return false;
        }
    }

    private void executeStatement(String text) {
        server.getSession().execute(text);
    }

    private static void waitUntil(BooleanSupplier condition, String description) {
        long deadlineNanos = System.nanoTime() + SETTLING_TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("the time left for %s", description)
                    .isPositive();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
    }
}
