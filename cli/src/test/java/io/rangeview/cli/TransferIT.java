package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.transfer.ExportOutput;
import io.rangeview.cli.transfer.Exporter;
import io.rangeview.cli.transfer.FileFormat;
import io.rangeview.cli.transfer.RetryingSession;
import io.rangeview.cli.transfer.TableLayout;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code import}, {@code export} and {@code shell} in this JVM against one node process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TransferIT {
    private ProcessCluster cluster;
    private CqlSession session;

    @TempDir
    Path directory;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("transfer", 1, 4);
        runCommand(
                        "shell",
                        "-f",
                        Path.of(getClass().getResource("/all-types.cql").toURI()))
                .assertSuccess();
        var address = new InetSocketAddress(cluster.getNode(1).address(), 9042);
        session = CqlSessions.openSession(List.of(address), null, ProcessCluster.TIMEOUT, null);
    }

    @AfterAll
    void stopCluster() throws IOException {
        if (session != null) {
            session.close();
        }
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows.csv", "rows.tsv", "rows.jsonl"})
    void importsAnExportOfEveryTypeToEqualRows(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        List<String> expectedRows = readEncodedRows("SELECT * FROM k.all_types");
        assertThat(expectedRows).hasSize(6);

        runCommand("export", "--table=k.all_types", file).assertSuccess();
        session.execute("TRUNCATE k.all_types");
        runCommand("import", "--table=k.all_types", file).assertSuccess();

        assertThat(readEncodedRows("SELECT * FROM k.all_types")).isEqualTo(expectedRows);
        assertThat(directory.toFile().list()).containsExactly(fileName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "jsonl"})
    void keepsTheTtlOfEachValue(String format) throws IOException {
        String table = "k.expiring_" + format;
        session.execute("CREATE TABLE " + table + " (id int, position int, shared int STATIC, brief int, lasting int,"
                + " tags set<int>, PRIMARY KEY (id, position)) WITH default_time_to_live = 90000");
        runCommand("shell", "-e", """
                INSERT INTO T (id, position, lasting) VALUES (1, 1, 1) USING TTL 0;
                UPDATE T USING TTL 10000 SET brief = 1, tags = {1} WHERE id = 1 AND position = 1;
                UPDATE T USING TTL 20000 SET tags = tags + {2} WHERE id = 1 AND position = 1;
                UPDATE T USING TTL 30000 SET shared = 1 WHERE id = 1;
                UPDATE T USING TTL 40000 SET shared = 2 WHERE id = 2;
                INSERT INTO T (id, position) VALUES (3, 1);
                """.replace(" T ", " " + table + " ")).assertSuccess();
        List<String> expectedRows = readEncodedRows("SELECT * FROM " + table);
        Path file = directory.resolve("rows." + format);

        for (String columns : List.of("id,brief", "id,shared", "id,tags")) {
            assertThat(runCommand("export", "--table", table, "--columns", columns, file)
                            .assertExitCode(1)
                            .errorOutput())
                    .contains("has a TTL", "--keep-ttl", "--drop-ttl");
            assertThat(directory).isEmptyDirectory();
        }
        runCommand("export", "--table", table, "--columns=id,lasting", file).assertSuccess();
        runCommand("export", "--table", table, "--drop-ttl", file).assertSuccess();
        runCommand("export", "--table", table, "--keep-ttl", file).assertSuccess();
        session.execute("TRUNCATE " + table);
        assertThat(runCommand("import", "--table", table, file)
                        .assertExitCode(1)
                        .errorOutput())
                .contains("needs --keep-ttl");
        runCommand("import", "--table", table, "--keep-ttl", file).assertSuccess();

        assertThat(readEncodedRows("SELECT * FROM " + table)).isEqualTo(expectedRows);
        Row row = session.execute(
                        "SELECT ttl(brief), ttl(lasting), ttl(shared), ttl(tags) FROM " + table + " WHERE id = 1")
                .all()
                .getFirst();
        assertThat(row.getInt(0)).isBetween(9000, 10_001);
        assertThat(row.isNull(1)).isTrue();
        assertThat(row.getInt(2)).isBetween(29_000, 30_001);
        assertThat(row.getList(3, Integer.class)).hasSize(2).allMatch(ttl -> ttl > 19_000 && ttl <= 20_001);
    }

    @Test
    void omitsExpiredValuesAndUsesTheDefaultTtlForAnAbsentExpiry() throws IOException {
        session.execute("CREATE TABLE k.expired (id int PRIMARY KEY, a int, b int) WITH default_time_to_live = 90000");
        Path file = Files.writeString(directory.resolve("rows.jsonl"), """
                {"id": 1, "a": 1, "expiry(a)": 1000, "b": null}
                {"id": 2, "a": 1, "expiry(a)": 1000, "b": 2}
                """);

        runCommand("import", "--table=k.expired", "--keep-ttl", file).assertSuccess();

        assertThat(session.execute("SELECT id, a, ttl(b) FROM k.expired"))
                .singleElement()
                .satisfies(row -> {
                    assertThat(row.getInt(0)).isEqualTo(2);
                    assertThat(row.isNull(1)).isTrue();
                    assertThat(row.getInt(2)).isBetween(89_000, 90_000);
                });
    }

    @Test
    void shellPrintsEveryType() throws IOException {
        assertThat(runCommand("shell", "-e", "SELECT * FROM k.all_types")
                        .assertSuccess()
                        .output())
                .contains("{street: '=1', zip: null}", "(6 rows)");
    }

    @Test
    void shellPrintsExpandedRowsAndTellsNullFromEmptyCollections() throws IOException {
        session.execute("CREATE TABLE k.pairs (id int PRIMARY KEY, pair tuple<list<int>, list<int>>)");
        session.execute("INSERT INTO k.pairs (id, pair) VALUES (1, (null, []))");

        assertThat(runCommand("shell", "-e", "EXPAND ON; SELECT * FROM k.pairs")
                        .assertSuccess()
                        .output())
                .contains(" row 1 |", " id    | 1\n pair  | (null, [])\n");
    }

    @Test
    void shellReportsEveryFailureWithContinueOnError() throws IOException {
        String script = """
                CREATE INDEX ON k.all_types (c_date);
                CREATE TABLE k.hits (page text PRIMARY KEY, total counter);
                CREATE TABLE k.later (id int PRIMARY KEY);
                """;

        assertThat(runCommand("shell", "--continue-on-error", "-e", script)
                        .assertExitCode(1)
                        .errorOutput())
                .contains("line 1: unsupported feature: secondary", "line 2: unsupported", "2 statements failed");
        assertThat(session.execute("SELECT * FROM k.later")).isEmpty();
    }

    @Test
    void findsHostAndCredentialsInTheDirectoryOfALocalCluster() throws IOException {
        String option = "--cluster-directory=" + cluster.getNode(1).directory().getParent();

        executeCommandLine(List.of("status", option)).assertSuccess();
        executeCommandLine(List.of("shell", option, "-e", "SELECT * FROM system.size_estimates"))
                .assertSuccess();
    }

    @Test
    void explainsThatTheNodeDoesNotUseTls() throws IOException {
        runCommand("shell", "--cluster-directory", cluster.getClusterDirectory(), "-e", "HELP")
                .assertFailure(1, "does not use TLS");
    }

    @Test
    void explainsThatTheCqlPortIsNotAnAdminPort() throws IOException {
        runCommand("status", "--port=9042").assertFailure(1, "not an admin port");
    }

    @Test
    void keepsTheLastOfDuplicateKeysInTableAndView() throws IOException {
        session.execute("CREATE TABLE k.moves (id int PRIMARY KEY, driver int, stops list<int>)");
        session.execute("CREATE MATERIALIZED VIEW k.by_driver AS SELECT * FROM k.moves WHERE driver IS NOT NULL"
                + " AND id IS NOT NULL PRIMARY KEY (driver, id)");
        Path file = writeLines("id,driver,stops", 3000, index -> index % 3 + "," + index + ",[" + index + "]");

        runCommand("import", "--table=k.moves", file).assertSuccess();

        for (String table : List.of("k.moves", "k.by_driver")) {
            var select = SimpleStatement.newInstance("SELECT * FROM " + table)
                    .setConsistencyLevel(DefaultConsistencyLevel.SERIAL);
            assertThat(session.execute(select).map(row -> row.getInt("driver") + " " + row.getObject("stops")))
                    .containsExactlyInAnyOrder("2997 [2997]", "2998 [2998]", "2999 [2999]");
        }
        runCommand("import", "--table=k.by_driver", file).assertFailure(1, "is a view");
    }

    @Test
    void reportsRejectedLinesAndResumesTheImportAfterThem() throws IOException {
        session.execute("CREATE TABLE k.codes (id int PRIMARY KEY, code ascii)");
        Path file = writeLines("id,code", 500, index -> index == 100 ? ",a" : index + (index == 200 ? ",å" : ",a"));

        CommandResult stopped = runCommand("import", "--table=k.codes", "--max-errors=1", "--concurrency=4", file);
        assertThat(stopped.assertExitCode(1).errorOutput())
                .contains("line 102: the key column id has no value", "line 202: ", "continue with --resume");
        session.execute("DELETE FROM k.codes WHERE id = 0");
        CommandResult resumed = runCommand("import", "--table=k.codes", "--resume", file);

        assertThat(resumed.assertExitCode(1).errorOutput()).contains("Resuming at line 203", "2 lines were rejected");
        assertThat(resumed.output()).startsWith("Imported 498 rows");
        assertThat(readEncodedRows("SELECT id FROM k.codes")).hasSize(497);

        runCommand("import", "--table=k.codes", "--checkpoint", file, file).assertFailure(1, "is not a checkpoint");
        runCommand("import", "--table=k.codes", "--max-errors=0", file).assertExitCode(1);
        Files.writeString(file, "id,code\n");
        runCommand("import", "--table=k.codes", "--resume", file).assertFailure(1, "has changed since the checkpoint");
    }

    @Test
    void resumesAnExportWithoutLosingOrRepeatingRows() throws Exception {
        session.execute("CREATE TABLE k.numbers (id int PRIMARY KEY)");
        Path input = writeLines("id", 2000, Integer::toString);
        runCommand("import", "--table=k.numbers", input).assertSuccess();
        Path file = Files.writeString(directory.resolve("output.csv"), "an earlier export");
        var log = new PrintWriter(new StringWriter());
        var exporter = new Exporter(
                new RetryingSession(failAfterRequests(3), Duration.ZERO),
                TableLayout.loadLayout(session, "k", "numbers"),
                List.of(),
                FileFormat.CSV,
                true,
                log);

        try (ExportOutput output = ExportOutput.openFile(file)) {
            assertThatThrownBy(() -> exporter.exportRows(output, 1, false))
                    .hasMessageContaining("continue with --resume");
        }
        assertThat(file).hasContent("an earlier export");
        Files.writeString(Path.of(file + ".partial"), "written after the checkpoint", StandardOpenOption.APPEND);
        runCommand("export", "--table=k.numbers", "--format=tsv", "--resume", file)
                .assertFailure(1, "has changed");
        CommandResult resumed = runCommand("export", "--table=k.numbers", "--resume", file);

        assertThat(resumed.assertSuccess().errorOutput())
                .containsPattern("Resuming after [1-9]")
                .contains("2,000 rows");
        assertThat(Files.readAllLines(file)).containsExactlyInAnyOrderElementsOf(Files.readAllLines(input));
    }

    private CqlSession failAfterRequests(int requestCount) {
        var remainingCount = new AtomicInteger(requestCount);
        InvocationHandler handler = (_, method, arguments) ->
                method.getName().equals("executeAsync") && remainingCount.getAndDecrement() <= 0
                        ? CompletableFuture.failedFuture(new DriverTimeoutException("injected"))
                        : method.invoke(session, arguments);
        return (CqlSession)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {CqlSession.class}, handler);
    }

    private Path writeLines(String header, int rowCount, IntFunction<String> formatter) throws IOException {
        String lines = IntStream.range(0, rowCount).mapToObj(formatter).collect(Collectors.joining("\n"));
        return Files.writeString(directory.resolve("input.csv"), header + "\n" + lines);
    }

    private List<String> readEncodedRows(String query) {
        List<String> rows = new ArrayList<>();
        for (Row row : session.execute(query)) {
            rows.add(IntStream.range(0, row.size())
                    .mapToObj(index -> row.getColumnDefinitions().get(index).getName() + "="
                            + ByteUtils.toHexString(row.getBytesUnsafe(index)))
                    .collect(Collectors.joining(" ")));
        }
        return rows;
    }

    private CommandResult runCommand(Object... arguments) throws IOException {
        List<String> allArguments = new ArrayList<>(
                List.of(arguments).stream().map(Object::toString).toList());
        allArguments.add("--host=" + cluster.getNode(1).address());
        return executeCommandLine(allArguments);
    }

    private static CommandResult executeCommandLine(List<String> allArguments) {
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitCode = RangeviewCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(allArguments.toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }
}
