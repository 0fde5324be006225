package io.rangeview.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.request.RequestException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports a view from one node process, while its rows move, or every later page of the view is told to start again. */
class BusyViewExportIT {
    private static final int MOVING_ROW_COUNT = 60;
    private static final int TTL_UNIT_SECONDS = 100_000;
    private static final Pattern EXPIRY_PATTERN = Pattern.compile("\\d{10}");
    private static final String LONG_LIST =
            IntStream.range(0, 110).mapToObj(Integer::toString).collect(Collectors.joining(", ", "(", ")"));
    private static final List<String> FILTERS = List.of(
            "day IN (0, 2) AND (day, stop) > (0, 1)",
            "(day, stop) > (0, 1) AND day IN (0, 1 + 1) AND (day) >= (1)",
            "stop < 4 AND (day, stop) IN ((0, 0), (1, 1), (1, 2), (2, 3), (2, 4))",
            "eta > -150 AND eta >= -100 AND eta < -3",
            "region IN " + LONG_LIST + " AND id IN " + LONG_LIST,
            "origin > {x: 0} AND origin > {x: 50, y: 1}",
            "tags CONTAINS 'a'",
            "tags CONTAINS 'a' AND tags CONTAINS 'b'",
            "tags IS NOT NULL",
            "fees CONTAINS 1",
            "fees CONTAINS KEY 'b'",
            "region = 1 AND id IN " + LONG_LIST + " AND stop != 2",
            "id >= 40 AND day NOT IN (1)",
            "target IS NOT NULL");

    private CqlSession session;
    private boolean scansView = true;
    private TablePart part = TablePart.WHOLE;

    @Test
    void readsTheBusyPartitionsFromTheBaseTableAndResumesThere(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("busy-view-export", 1, 2);
                CqlSession openSession = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session = openSession;
            createRows();
            List<String> expectedLines = exportView("by_eta", directory.resolve("expected.csv"), false, _ -> null);
            Path path = directory.resolve("actual.csv");
            AtomicInteger baseRequestCount = new AtomicInteger();
            Function<BoundStatement, String> refusalRule = request -> {
                if (request.getPreparedStatement().getQuery().contains("FROM k.loads")) {
                    return baseRequestCount.incrementAndGet() == 500 ? "injected" : null;
                }
                return request.getPagingState() == null ? null : RequestException.EXPIRED_PAGE_MESSAGE;
            };

            assertThatThrownBy(() -> exportView("by_eta", path, false, refusalRule))
                    .hasMessageContaining("injected");
            assertThat(exportView("by_eta", path, true, refusalRule))
                    .hasSize(1 + 300)
                    .isEqualTo(expectedLines)
                    .filteredOn(line -> line.contains("TIME"))
                    .hasSize(1);
        }
    }

    @Test
    void baseTableScanReturnsTheRowsAndExpiriesOfEachFilter(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("busy-view-filters", 1, 2);
                CqlSession openSession = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session = openSession;
            createFilteredViews();
            for (int index = 0; index < FILTERS.size(); index++) {
                String name = "view_" + index;
                awaitView(name);
                List<String> expectedLines =
                        exportView(name, directory.resolve(name + "_expected.csv"), false, _ -> null);
                List<String> actualLines = exportView(
                        name, directory.resolve(name + ".csv"), false, BusyViewExportIT::refuseLaterViewPage);

                assertThat(actualLines)
                        .as(FILTERS.get(index))
                        .hasSizeGreaterThan(1 + 20)
                        .isEqualTo(expectedLines);
                scansView = false;
                assertThat(exportView(name, directory.resolve(name + "_derived.csv"), false, _ -> null))
                        .as(FILTERS.get(index))
                        .isEqualTo(expectedLines);
                scansView = true;
            }
        }
    }

    @Test
    void baseTableScanAppliesAnEmptyNotIn(@TempDir Path directory) throws Exception {
        assertBaseTableScanReturnsViewRows("stop NOT IN ()", directory);
    }

    @Test
    void baseTableScanAppliesTwoRestrictionsOfADecimalKey(@TempDir Path directory) throws Exception {
        assertBaseTableScanReturnsViewRows("weight IN (1.0, 2) AND weight IN (1.00, 2)", directory);
    }

    private void assertBaseTableScanReturnsViewRows(String filter, Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("rare-filter-export", 1, 2);
                CqlSession openSession = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session = openSession;
            session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE k.loads (weight decimal PRIMARY KEY, stop int, depot int)");
            session.execute("CREATE MATERIALIZED VIEW k.by_depot AS SELECT * FROM k.loads WHERE depot IS NOT NULL AND "
                    + filter + " PRIMARY KEY (depot, weight)");
            for (String weight : List.of("1.0", "2")) {
                session.execute("INSERT INTO k.loads (weight, stop, depot) VALUES (" + weight + ", 1, 7)");
            }
            awaitView("by_depot");
            List<String> expectedLines = exportView("by_depot", directory.resolve("expected.csv"), false, _ -> null);
            assertThat(expectedLines).hasSizeGreaterThan(1);
            scansView = false;

            assertThat(exportView("by_depot", directory.resolve("actual.csv"), false, _ -> null))
                    .as("lines from the base table")
                    .isEqualTo(expectedLines);
        }
    }

    @Test
    void partsAndResumedRunsHaveEachMovingRowOnce(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("moving-view-export", 1, 2);
                CqlSession openSession = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session = openSession;
            scansView = false;
            session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE k.loads (id int PRIMARY KEY, depot int)");
            session.execute("CREATE MATERIALIZED VIEW k.by_depot AS SELECT * FROM k.loads WHERE depot IS NOT NULL"
                    + " PRIMARY KEY (depot, id)");
            AtomicInteger requestCount = new AtomicInteger();
            moveRows(0);
            Function<BoundStatement, String> refusalRule = _ -> {
                int requestNumber = requestCount.incrementAndGet();
                if (requestNumber % 5 == 0 && requestNumber < 50) {
                    moveRows(requestNumber);
                }
                return requestNumber == 12 ? "injected" : null;
            };
            Path path = directory.resolve("rows.csv");

            part = new TablePart(1, 2);
            assertThatThrownBy(() -> exportView("by_depot", path, false, refusalRule))
                    .hasMessageContaining("injected");
            List<String> lines = new ArrayList<>(exportView("by_depot", path, true, refusalRule));
            moveRows(1);
            part = new TablePart(2, 2);
            lines.addAll(exportView("by_depot", path, false, refusalRule));

            assertThat(lines)
                    .filteredOn(line -> !line.contains("depot"))
                    .extracting(line -> Integer.valueOf(line.split(",", -1)[1]))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, MOVING_ROW_COUNT).boxed().toList());
        }
    }

    @Test
    void eachRequestForASelectiveViewScansOnePageOfTheBaseTable(@TempDir Path directory) throws Exception {
        try (ProcessCluster cluster = ProcessCluster.startCluster("selective-view-export", 1, 2);
                CqlSession openSession = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session = openSession;
            scansView = false;
            session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
            session.execute("CREATE TABLE k.loads (id int, stop int, depot int, state text, PRIMARY KEY (id, stop))");
            session.execute("CREATE MATERIALIZED VIEW k.by_depot AS SELECT * FROM k.loads WHERE depot IS NOT NULL"
                    + " AND state IS NULL PRIMARY KEY (depot, id, stop)");
            for (int stop = 0; stop < 210; stop++) {
                session.execute("INSERT INTO k.loads (id, stop) VALUES (1, " + stop + ")");
            }
            session.execute("UPDATE k.loads SET depot = 7, state = 'closed' WHERE id = 1 AND stop = 208");
            session.execute("UPDATE k.loads SET depot = 7 WHERE id = 1 AND stop = 209");
            awaitView("by_depot");
            AtomicInteger laterPageCount = new AtomicInteger();

            List<String> lines = exportView("by_depot", directory.resolve("rows.csv"), false, request -> {
                laterPageCount.addAndGet(request.getPagingState() == null ? 0 : 1);
                return null;
            });

            assertThat(lines)
                    .hasSize(2)
                    .filteredOn(line -> line.contains("7,1,209"))
                    .hasSize(1);
            assertThat(laterPageCount).hasValue(210 / 20);
        }
    }

    @Test
    void roleWithoutAGrantOnTheBaseTableReadsTheView(@TempDir Path directory) throws Exception {
        Path path = directory.resolve("rows.csv");
        Path passwordFile = Files.writeString(directory.resolve("password"), "secret");
        try (ProcessCluster cluster =
                ProcessCluster.startCluster("view-grant-export", 1, 2, ProcessCluster.REQUIRE_CREDENTIALS)) {
            cluster.runCommand("shell", "--cluster-directory", cluster.getClusterDirectory(), "-e", """
                    CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'};
                    CREATE TABLE k.loads (id int PRIMARY KEY, depot int);
                    INSERT INTO k.loads (id, depot) VALUES (1, 2);
                    CREATE MATERIALIZED VIEW k.by_depot AS SELECT * FROM k.loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id);
                    CREATE ROLE reader WITH PASSWORD = 'secret' AND LOGIN = true;
                    GRANT SELECT ON k.by_depot TO reader;
                    """)
                    .assertSuccess();

            CommandResult result = cluster.runCommand(
                    "export",
                    "--trusted-certificate=" + cluster.getClusterDirectory().resolve("ca.crt"),
                    "--username=reader",
                    "--password-file",
                    passwordFile,
                    "--table=k.by_depot",
                    path);

            assertThat(result.assertSuccess().errorOutput()).contains("without SELECT on the base table");
            assertThat(Files.readAllLines(path)).hasSize(2).endsWith("2,1");
        }
    }

    private synchronized void moveRows(int depotOffset) {
        session.execute(IntStream.range(0, MOVING_ROW_COUNT)
                .mapToObj(id -> "UPDATE k.loads SET depot = %d WHERE id = %d;".formatted(id + depotOffset, id))
                .collect(Collectors.joining(" ", "BEGIN UNLOGGED BATCH ", " APPLY BATCH")));
        awaitView("by_depot");
    }

    private static String refuseLaterViewPage(BoundStatement request) {
        boolean isBaseScan = request.getPreparedStatement().getQuery().contains("FROM k.loads");
        return isBaseScan || request.getPagingState() == null ? null : RequestException.EXPIRED_PAGE_MESSAGE;
    }

    private void createFilteredViews() {
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
        session.execute("CREATE TYPE k.point (x int, y int)");
        session.execute(
                "CREATE TABLE k.loads (region int, id int, day int, stop int, depot int, eta int, tags set<text>,"
                        + " fees map<text, int>, origin frozen<point>, target point, PRIMARY KEY ((region, id), day, stop))");
        for (int index = 0; index < FILTERS.size(); index++) {
            session.execute("CREATE MATERIALIZED VIEW k.view_" + index
                    + " AS SELECT eta FROM k.loads WHERE depot IS NOT NULL" + " AND eta IS NOT NULL AND "
                    + FILTERS.get(index) + " PRIMARY KEY (depot, eta, region, id, day, stop)");
        }
        List<String> assignments =
                List.of("tags = tags + {'a'}", "tags = tags + {'b'}", "fees['a'] = 1", "fees['b'] = 1", "target.y = 1");
        for (int id = 0; id < 160; id++) {
            String key = " WHERE region = 1 AND id = %d AND day = %d AND stop = %d".formatted(id, id % 3, id % 5);
            session.execute("UPDATE k.loads SET depot = 1, tags = {'a', 'b'}, fees = {'a': 1, 'b': 1}, target = {y: 1},"
                    + " eta = %d, origin = {x: %d, y: 1}".formatted(-id, id) + key);
            for (int index = 0; index < assignments.size(); index++) {
                if ((id & (1 << index)) != 0) {
                    session.execute("UPDATE k.loads USING TTL " + ((index + 1) * TTL_UNIT_SECONDS) + " SET "
                            + assignments.get(index) + key);
                }
            }
        }
    }

    /** The partitions of depots 0 and 1 exceed a page, and the others have one row. */
    private void createRows() {
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
        session.execute(
                "CREATE TABLE k.loads (id int, stop int, owner int STATIC, depot int, dock frozen<tuple<int, int>>,"
                        + " eta int, state text, note text, PRIMARY KEY (id, stop))");
        session.execute("CREATE MATERIALIZED VIEW k.by_eta AS SELECT note FROM k.loads WHERE depot IS NOT NULL"
                + " AND dock IS NOT NULL AND eta IS NOT NULL AND id IS NOT NULL AND stop IS NOT NULL AND state = 'open'"
                + " PRIMARY KEY ((depot, dock), eta, id, stop)");
        for (int id = 0; id < 400; id++) {
            session.execute(
                    "INSERT INTO k.loads (id, stop, depot, dock, eta, state, note) VALUES (%d, 0, %d, (1), %d, '%s', 'x')"
                            .formatted(id, id < 360 ? id % 2 : id, -id, id % 4 == 0 ? "closed" : "open"));
        }
        session.execute("UPDATE k.loads USING TTL 100000 SET state = 'open' WHERE id = 1 AND stop = 0");
        session.execute("INSERT INTO k.loads (id, owner) VALUES (-1, 1)");
        awaitView("by_eta");
    }

    private void awaitView(String viewName) {
        new RetryingSession(session, ProcessCluster.TIMEOUT)
                .executeStatement(SimpleStatement.newInstance("SELECT count(*) FROM k." + viewName)
                        .setConsistencyLevel(ConsistencyLevel.SERIAL))
                .join();
    }

    /** Returns the sorted lines. {@code refusalRule} gives a request's error message, or null to send it for 20 rows. */
    private List<String> exportView(
            String viewName, Path path, boolean isResumed, Function<BoundStatement, String> refusalRule)
            throws Exception {
        Node node = session.getMetadata().getNodes().values().iterator().next();
        InvocationHandler handler = (_, method, arguments) -> {
            if (method.getName().equals("executeAsync") && arguments[0] instanceof BoundStatement request) {
                String message = refusalRule.apply(request);
                return message == null
                        ? session.executeAsync(request.setPageSize(20))
                        : CompletableFuture.failedFuture(new InvalidQueryException(node, message));
            }
            return method.invoke(session, arguments);
        };
        var proxy = (CqlSession)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {CqlSession.class}, handler);
        var exporter = new Exporter(
                new RetryingSession(proxy, ProcessCluster.TIMEOUT),
                TableLayout.loadLayout(session, "k", viewName).withExpiryColumns(),
                new ExportOptions(FileFormat.CSV, List.of(), part, false, false, scansView),
                new PrintWriter(new StringWriter()));
        try (ExportOutput output = ExportOutput.openFile(path)) {
            exporter.exportRows(output, 2, isResumed);
        }
        long nowSeconds = Instant.now().getEpochSecond();
        return Files.readAllLines(path).stream()
                .map(line -> EXPIRY_PATTERN
                        .matcher(line)
                        .replaceAll(expiry -> "TIME"
                                + Math.round(
                                        (double) (Long.parseLong(expiry.group()) - nowSeconds) / TTL_UNIT_SECONDS)))
                .sorted()
                .toList();
    }
}
