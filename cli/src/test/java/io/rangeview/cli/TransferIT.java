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
import io.rangeview.cli.command.TablePart;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.transfer.ExportOptions;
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
import org.junit.jupiter.params.provider.CsvSource;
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
        runCommand("export", "--table", table, "--columns=id,lasting", file).assertFailure(1, "default_time_to_live");
        session.execute("ALTER TABLE " + table + " WITH default_time_to_live = 0");
        runCommand("export", "--table", table, "--columns=id,lasting", file).assertSuccess();
        session.execute("ALTER TABLE " + table + " WITH default_time_to_live = 90000");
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

    @ParameterizedTest
    @ValueSource(strings = {"rows.csv", "rows.jsonl"})
    void keepsTheWriteTimesOfEveryTypeThroughRepeatedImports(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        String timeQuery = "SELECT writetime(shared), writetime(c_date), writetime(c_list), writetime(c_map),"
                + " writetime(c_address), writetime(c_frozen) FROM k.all_types";
        List<String> expectedRows = readEncodedRows("SELECT * FROM k.all_types");
        List<String> expectedTimes = readEncodedRows(timeQuery);

        runCommand("export", "--table=k.all_types", "--keep-writetime", file).assertSuccess();
        session.execute("TRUNCATE k.all_types");
        runCommand("import", "--table=k.all_types", "--keep-writetime", file).assertFailure(1, "--append-only-lists");
        importWithWriteTimes("k.all_types", file);
        importWithWriteTimes("k.all_types", file);

        assertThat(readEncodedRows("SELECT * FROM k.all_types")).isEqualTo(expectedRows);
        assertThat(readEncodedRows(timeQuery)).isEqualTo(expectedTimes);
    }

    @Test
    void undoesNoWriteThatFollowsTheExportOnlyIfItKeepsWriteTimes() throws IOException {
        List<String> laterWrites = List.of(
                "UPDATE T SET status = 'delivered' WHERE id = ? AND leg = 1",
                "UPDATE T USING TTL 5000 SET status = 'booked' WHERE id = ? AND leg = 1",
                "UPDATE T SET tags = {9}, scans = {9: 9}, stops = [9], target = {zip: 9} WHERE id = ? AND leg = 1",
                "UPDATE T SET tags = tags - {1}, stops = stops + [1], target.zip = 9 WHERE id = ? AND leg = 1",
                "UPDATE T SET owners = [9] WHERE id = ?",
                "DELETE status, scans[1], stops FROM T WHERE id = ? AND leg = 1",
                "DELETE owners FROM T WHERE id = ?",
                "DELETE FROM T WHERE id = ? AND leg = 1",
                "DELETE FROM T WHERE id = ? AND leg = 2",
                "DELETE FROM T WHERE id = ? AND leg >= 1",
                "DELETE FROM T WHERE id = ?");
        executeOnBothTables("CREATE TABLE T (id int, leg int, owners list<int> STATIC, status text, tags set<int>,"
                + " scans map<int, int>, stops list<int>, target address, PRIMARY KEY (id, leg))");
        for (int id = 0; id < laterWrites.size(); id++) {
            session.execute(
                    "INSERT INTO k.source (id, leg, owners, status, tags, scans, stops, target)"
                            + " VALUES (?, 1, [1], 'booked', {1, 2}, {1: 1, 2: 2}, [1, 1, 2], {street: 'a', zip: 1})",
                    id);
            session.execute("INSERT INTO k.source (id, leg) VALUES (?, 2)", id);
            executeOnBothTables("UPDATE T USING TTL 9000 SET stops = stops + [2] WHERE id = ? AND leg = 1", id);
        }
        Path plainFile = directory.resolve("plain.jsonl");
        runCommand("export", "--table=k.source", "--keep-ttl", plainFile).assertSuccess();
        List<Path> partFiles = List.of(directory.resolve("1.jsonl"), directory.resolve("2.jsonl"));
        for (int part = 1; part <= 2; part++) {
            runCommand("export", "--table=k.source", "--keep-writetime", "--part", part + "/2", partFiles.get(part - 1))
                    .assertSuccess();
        }
        for (int id = 0; id < laterWrites.size(); id++) {
            executeOnBothTables(laterWrites.get(id), id);
        }
        List<String> expectedRows = readEncodedRows("SELECT * FROM k.source");

        for (Path file : partFiles) {
            importWithWriteTimes("k.target", file);
        }
        assertThat(Files.readAllLines(partFiles.get(0)))
                .isNotEmpty()
                .hasSize(2 * laterWrites.size()
                        - Files.readAllLines(partFiles.get(1)).size());
        assertThat(readEncodedRows("SELECT * FROM k.target")).isEqualTo(expectedRows);
        compareTables("k.source", "k.target").assertSuccess();

        runCommand("import", "--table=k.target", "--keep-ttl", plainFile).assertSuccess();
        session.execute("DELETE FROM k.target WHERE id = 0");
        assertThat(compareTables("k.source", "k.target", "--fix")
                        .assertExitCode(1)
                        .output())
                .contains(
                        "id = 0, leg = 2: only in the source",
                        "id = 1, leg = 1: different value or TTL in status",
                        "id = 4: different value or TTL in owners",
                        "id = 7, leg = 1: only in the target");
        assertThat(readEncodedRows("SELECT * FROM k.target")).isEqualTo(expectedRows);
        compareTables("k.source", "k.target").assertSuccess();
        compareTables("k.source", "k.source").assertFailure(1, "the same cluster");
        compareTables("k.source", "k.all_types").assertFailure(1, "differ in the definition of column");
    }

    @Test
    void refusesAnExportThatIsOlderThanTombstonesLast() throws IOException {
        session.execute("CREATE TABLE k.aged (id int PRIMARY KEY, a int, s set<int>)");
        Path file = Files.writeString(directory.resolve("rows.jsonl"), """
                {"id": 1, "a": 1, "writetime(a)": 5, "exporttime()": 1000}
                {"id": 2, "a": 1, "writetime(a)": 5, "expiry(a)": 2000}
                {"id": 3, "a": 1}
                {"id": 4, "s": [1, 2], "writetime(s)": [5]}
                """);

        runCommand("import", "--table=k.aged", "--keep-writetime", file).assertFailure(1, "more than 9 days ago");
        assertThat(runCommand("import", "--table=k.aged", "--max-errors=0", "--concurrency=1", file)
                        .assertExitCode(1)
                        .errorOutput())
                .contains("needs --keep-writetime");
        assertThat(session.execute("SELECT * FROM k.aged")).isEmpty();
        CommandResult forced = runCommand(
                "import", "--table=k.aged", "--keep-writetime", "--ignore-export-age", "--no-row-markers", file);

        assertThat(forced.assertExitCode(1).errorOutput())
                .contains("line 3: column a has a value but no write time", "line 4: column writetime(s): expected 2");
        assertThat(session.execute("SELECT id FROM k.aged").map(row -> row.getInt(0)))
                .containsExactly(1);
        session.execute("DELETE a FROM k.aged WHERE id = 1");
        assertThat(session.execute("SELECT * FROM k.aged")).isEmpty();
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
    void importReplacesCountersAndBackupKeepsThem() throws IOException {
        session.execute(
                "CREATE TABLE k.counts (id int, day int, total counter STATIC, hits counter, misses counter, PRIMARY KEY (id, day))");
        session.execute("UPDATE k.counts SET hits = hits + 5, total = total - 2 WHERE id = 1 AND day IN (1, 2)");
        session.execute("UPDATE k.counts SET total = total + 9223372036854775807 WHERE id = 2");
        List<String> expectedRows = readEncodedRows("SELECT * FROM k.counts");
        Path file = directory.resolve("counts.csv");
        runCommand("export", "--table=k.counts", file).assertSuccess();
        session.execute("TRUNCATE k.counts");

        runCommand("import", "--table=k.counts", file).assertSuccess();
        runCommand("import", "--table=k.counts", file).assertSuccess();
        assertThat(readEncodedRows("SELECT * FROM k.counts")).hasSize(3).isEqualTo(expectedRows);

        runCommand("backup", "--to", directory.resolve("backup")).assertSuccess();
        session.execute("DROP TABLE k.counts");
        runCommand("restore", "--from", directory.resolve("backup"), "--table=k.counts")
                .assertSuccess();
        session.execute("UPDATE k.counts SET hits = hits + 1 WHERE id = 1 AND day = 1");
        assertThat(session.execute("SELECT sum(hits) FROM k.counts").one().getLong(0))
                .isEqualTo(11);
    }

    @Test
    void shellReportsEveryFailureWithContinueOnError() throws IOException {
        String script = """
                CREATE CUSTOM INDEX ON k.all_types (c_date) USING 'lucene';
                CREATE TRIGGER audit ON k.all_types USING 'Audit';
                CREATE TABLE k.later (id int PRIMARY KEY);
                """;

        assertThat(runCommand("shell", "--continue-on-error", "-e", script)
                        .assertExitCode(1)
                        .errorOutput())
                .contains("line 1: unsupported feature: custom index", "line 2: unsupported", "2 statements failed");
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
    void exportsAnAggregateView() throws IOException {
        session.execute("CREATE TABLE k.loads (id int PRIMARY KEY, depot int, weight int)");

        Path file = writeLines("id,depot,weight", 3000, index -> index + "," + index % 2 + ",5");
        runCommand("import", "--table=k.loads", file).assertSuccess();
        session.execute("CREATE MATERIALIZED VIEW k.load_totals AS SELECT count(*) AS loads, sum(weight) AS mass"
                + " FROM k.loads WHERE depot IS NOT NULL GROUP BY depot PRIMARY KEY (depot)");
        Path exportedFile = file.resolveSibling("load_totals.csv");

        runCommand("export", "--table=k.load_totals", exportedFile).assertSuccess();

        assertThat(Files.readAllLines(exportedFile))
                .containsExactlyInAnyOrder("\"depot\",loads,mass", "0,1500,7500", "1,1500,7500");
    }

    /** In one batch the greater value would win, so the values fall. */
    @ParameterizedTest
    @CsvSource({"equal_keys, int, int, 1", "static_cells, int, int STATIC, 2", "decimal_keys, decimal, int, 1.00"})
    void keepsTheLastValueOfACellThatAdjacentLinesShare(String table, String keyType, String valueType, String firstKey)
            throws IOException {
        session.execute("CREATE TABLE k.%s (id int, position %s, amount %s, PRIMARY KEY (id, position))"
                .formatted(table, keyType, valueType));
        Path file = writeLines(
                "id,position,amount", 200, index -> index / 2 + "," + (index % 2 == 0 ? firstKey + ",9" : "1,7"));

        runCommand("import", "--table=k." + table, file).assertSuccess();

        assertThat(session.execute("SELECT amount FROM k." + table).map(row -> row.getInt(0)))
                .containsOnly(7);
    }

    @Test
    void rejectsOnlyTheInvalidLineOfABatch() throws IOException {
        session.execute("CREATE TABLE k.labels (id int PRIMARY KEY, label ascii)");
        Path file = writeLines("id,label", 500, index -> index + (index == 200 ? ",å" : ",a"));

        CommandResult result = runCommand("import", "--table=k.labels", file).assertExitCode(1);

        assertThat(result.errorOutput()).contains("line 202: ", "1 line was rejected");
        assertThat(readEncodedRows("SELECT id FROM k.labels")).hasSize(499);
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
                new ExportOptions(FileFormat.CSV, List.of(), TablePart.WHOLE, true, false, false),
                log);

        try (ExportOutput output = ExportOutput.openFile(file)) {
            assertThatThrownBy(() -> exporter.exportRows(output, 1, false))
                    .hasMessageContaining("continue with --resume");
        }
        assertThat(file).hasContent("an earlier export");
        Files.writeString(Path.of(file + ".partial"), "written after the checkpoint", StandardOpenOption.APPEND);
        runCommand("export", "--table=k.numbers", "--format=tsv", "--resume", file)
                .assertFailure(1, "has changed");
        runCommand("export", "--table=k.numbers", "--keep-ttl", "--resume", file)
                .assertFailure(1, "has changed");
        CommandResult resumed = runCommand("export", "--table=k.numbers", "--resume", file);

        assertThat(resumed.assertSuccess().errorOutput())
                .containsPattern("Resuming after [1-9]")
                .contains("2,000 rows");
        assertThat(Files.readAllLines(file)).containsExactlyInAnyOrderElementsOf(Files.readAllLines(input));
    }

    private void importWithWriteTimes(String table, Path file) throws IOException {
        runCommand("import", "--table", table, "--keep-writetime", "--append-only-lists", file)
                .assertSuccess();
    }

    private CommandResult compareTables(String sourceTable, String targetTable, String... options) throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("compare", "--source-table", sourceTable, "--table", targetTable, "--settle-time=1"));
        arguments.add("--source-host=" + cluster.getNode(1).address());
        arguments.addAll(List.of(options));
        return runCommand(arguments.toArray());
    }

    /** Executes {@code statement} with one timestamp on {@code k.source} and {@code k.target}, in place of {@code T}. */
    private void executeOnBothTables(String statement, Object... values) {
        long micros = session.getContext().getTimestampGenerator().next();
        for (String table : List.of(" k.source ", " k.target ")) {
            session.execute(SimpleStatement.newInstance(statement.replace(" T ", table), values)
                    .setQueryTimestamp(micros));
        }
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

    static CommandResult executeCommandLine(List<String> allArguments) {
        var output = new StringWriter();
        var errorOutput = new StringWriter();
        int exitCode = RangeviewCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(allArguments.toArray(String[]::new));
        return new CommandResult(exitCode, output.toString(), errorOutput.toString());
    }
}
