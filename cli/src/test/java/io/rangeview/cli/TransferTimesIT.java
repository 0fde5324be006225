package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Write times, TTLs and row markers in {@code export}, {@code import} and {@code compare}, against one node process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TransferTimesIT {
    private ProcessCluster cluster;
    private CqlSession session;
    private String host;
    private int testCount;
    private String source;
    private String target;
    private Path file;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("transfer-times", 1, 2);
        host = cluster.getNode(1).address();
        session = openSession();
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
    }

    @AfterAll
    void stopCluster() throws IOException {
        if (session != null) {
            session.close();
        }
        cluster.close();
    }

    @BeforeEach
    void chooseNames(@TempDir Path directory) {
        testCount++;
        source = "k.source" + testCount;
        target = "k.target" + testCount;
        file = directory.resolve("rows.csv");
    }

    @Test
    void truncatesTheTimestampOfAKeyOnlyWithTheOption() throws IOException {
        executeOnBothTables("CREATE TABLE %s (at timestamp PRIMARY KEY, due timestamp, id int)");
        Files.writeString(
                file,
                "at,due,id\n2030-05-06 07:08:09.123000,2030-05-06 07:08:09.1237,1\n2030-05-06 07:08:09.1237,,2\n");

        assertThat(runTransfer("import", target).errorOutput())
                .contains("line 3: column at", "--truncate-key-timestamps");
        assertThat(readRows("id", target)).containsExactly("[id:1]");

        runTransfer("import", target, "--truncate-key-timestamps").assertSuccess();
        assertThat(readRows("id", target)).containsExactly("[id:2]");
    }

    @Test
    void listWriteWithUsingTimestampThatFollowsItsCopyIsStoredOnce() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, stops list<int>)");
        String update = "UPDATE %s USING TIMESTAMP " + createTimestampMicros() + " SET stops ";
        List<String> writes = List.of(
                update + "+= [1, 1] WHERE id = 1",
                update + "= [2, 2] WHERE id = 2",
                update + "= [3] + stops WHERE id = 3");
        writes.forEach(write -> session.execute(write.replace("%s", source)));

        copyWithWriteTimes();
        writes.forEach(write -> session.execute(write.replace("%s", target)));

        assertThat(readRows("stops", target))
                .containsExactlyInAnyOrder("[stops:[1,1]]", "[stops:[2,2]]", "[stops:[3]]");
    }

    /** The target gets the same requests as from the constant append of {@link #distinctAppendsWithOneUsingTimestampAreAllStored}. */
    @Test
    @ExpectedFailure(message = "[list after the dual write]")
    void listWriteWithADistantTimestampThatFollowsItsCopyIsStoredOnce() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, stops list<int>)");
        String append = "UPDATE %s USING TIMESTAMP 5 SET stops += [1] WHERE id = 1";
        session.execute(append.replace("%s", source));

        copyWithWriteTimes();
        session.execute(append.replace("%s", target));

        assertThat(readRows("stops", target)).as("list after the dual write").containsExactly("[stops:[1]]");
    }

    @Test
    void distinctAppendsWithOneUsingTimestampAreAllStored() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, stops list<int>)");
        String constantAppend = "UPDATE %s USING TIMESTAMP 5 SET stops += [1] WHERE id = 1";
        String recentAppend = "UPDATE %s USING TIMESTAMP " + createTimestampMicros() + " SET stops += [2] WHERE id = 1";
        session.execute(constantAppend.replace("%s", source));
        copyWithWriteTimes();

        List.of(constantAppend, recentAppend, recentAppend).forEach(this::executeOnBothTables);

        assertThat(readRows("stops", target)).containsExactly("[stops:[1,1,2,2]]");
    }

    @Test
    void copiesAndComparesATableWithTheMostColumns() {
        var columns = new StringBuilder();
        for (int index = 1; index < 1024; index++) {
            columns.append(", c").append(index).append(" int");
        }
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY" + columns + ")");
        session.execute("INSERT INTO " + source + " (id, c1, c1023) VALUES (1, 2, 3) USING TTL 9000");

        copyWithWriteTimes();

        assertThat(readRows("c1, c1023", target)).containsExactly("[c1:2, c1023:3]");
        compareTables().assertSuccess();
    }

    @Test
    void comparesUserTypesOfTwoKeyspacesByTheirFields() {
        session.execute("CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy'}");
        session.execute("CREATE TYPE k.dock (gate int)");
        session.execute("CREATE TYPE other.dock (gate int)");
        target = "other.target";
        executeOnBothTables(
                "CREATE TABLE %s (hub int, id frozen<dock>, docks list<frozen<dock>>, PRIMARY KEY (hub, id))");
        executeOnBothTables("INSERT INTO %s (hub, id, docks) VALUES (1, {gate: 1}, [{gate: 2}])");

        compareTables().assertSuccess();

        session.execute("ALTER TYPE other.dock ADD lane int");
        assertThat(compareTables().errorOutput()).contains("differ in the definition of column id, docks");
    }

    @Test
    void rowWithOnlyAKeyBeatsOnlyEarlierDeletes() {
        executeOnBothTables("CREATE TABLE %s (id int, leg int, PRIMARY KEY (id, leg))");
        session.execute("DELETE FROM " + target + " WHERE id = 1");
        session.execute("INSERT INTO " + source + " (id, leg) VALUES (1, 1)");
        session.execute("INSERT INTO " + source + " (id, leg) VALUES (2, 1)");
        session.execute("DELETE FROM " + target + " WHERE id = 2");

        copyWithWriteTimes();

        assertThat(readRows("id", target)).containsExactly("[id:1]");
    }

    @Test
    @ExpectedFailure(message = "[rows from Cassandra]")
    void rowFromCassandraWithOnlyAKeyBeatsAnEarlierDelete() throws IOException {
        session.execute("CREATE TABLE " + target + " (id int PRIMARY KEY)");
        session.execute("DELETE FROM " + target + " WHERE id = 1");

        importKeyOnlyRow();

        assertThat(readRows("id", target)).as("rows from Cassandra").containsExactly("[id:1]");
    }

    @Test
    void importUndoesNoWriteThatBeatAFastClock() throws IOException {
        session.execute("CREATE TABLE " + source
                + " (id int, leg int, depot text, stops list<int>, tags set<int>, PRIMARY KEY (id, leg))");
        List<String> laterWrites = List.of(
                "UPDATE %s SET depot = 'new', stops = [2], tags = {2} WHERE id = %d AND leg = 1",
                "UPDATE %s SET depot = null, tags = tags - {1} WHERE id = %d AND leg = 1",
                "UPDATE %s SET depot = 'new', stops = [2] WHERE id = %d AND leg = 1 IF EXISTS",
                "UPDATE %s USING TTL 9000 SET depot = 'new' WHERE id = %d AND leg = 1 IF EXISTS",
                "DELETE FROM %s WHERE id = %d AND leg = 1",
                "DELETE FROM %s WHERE id = %d");
        try (CqlSession fastClient = openSession()) {
            for (int id = 0; id < laterWrites.size(); id++) {
                fastClient.execute(SimpleStatement.newInstance(
                                "INSERT INTO " + source
                                        + " (id, leg, depot, stops, tags) VALUES (?, 1, 'old', [1], {1})",
                                id)
                        .setQueryTimestamp(createTimestampMicros() + TimeUnit.HOURS.toMicros(1)));
            }
        }
        runTransfer("export", source, "--keep-writetime").assertSuccess();
        for (int id = 0; id < laterWrites.size(); id++) {
            session.execute(laterWrites.get(id).formatted(source, id));
        }
        List<String> expectedRows = readRows("*", source);
        assertThat(expectedRows).hasSize(4).noneMatch(row -> row.contains("old"));

        runTransfer("import", source, "--keep-writetime", "--append-only-lists").assertSuccess();

        assertThat(readRows("*", source)).isEqualTo(expectedRows);
    }

    @Test
    void laterExportOfAFastClockBeatsTheEarlierOne() throws IOException {
        session.execute("CREATE TABLE " + target + " (id int PRIMARY KEY, depot int)");
        long firstReadMillis = System.currentTimeMillis() - 600_000;
        for (int version = 1; version <= 2; version++) {
            long readMillis = firstReadMillis + 10_000L * version;
            Files.writeString(
                    file,
                    "id,depot,writetime(depot),readtime()\n1,%d,%d,%d\n"
                            .formatted(version, (readMillis + 60_000) * 1000, readMillis));
            runTransfer("import", target, "--keep-writetime", "--ignore-export-age")
                    .assertSuccess();
        }

        assertThat(readRows("depot", target)).containsExactly("[depot:2]");
    }

    @Test
    void repeatedImportKeepsEqualListElementsAroundOverwrittenOnes() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, stops list<int>)");
        session.execute("UPDATE " + source + " SET stops = [" + "7, ".repeat(250) + "7] WHERE id = 1");
        for (int index = 1; index < 250; index += 2) {
            session.execute("UPDATE " + source + " SET stops[?] = 8 WHERE id = 1", index);
        }

        for (int attempt = 0; attempt < 2; attempt++) {
            copyWithWriteTimes();
            assertThat(readRows("stops, writetime(stops)", target))
                    .isEqualTo(readRows("stops, writetime(stops)", source));
        }
    }

    @Test
    void dualAppendThatFollowsItsCopyIsStoredOnce() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, stops list<int>)");
        long micros = createTimestampMicros();
        String assignment = " SET stops = stops + [1, 1] WHERE id = 1";
        session.execute(
                SimpleStatement.newInstance("UPDATE " + source + assignment).setQueryTimestamp(micros));

        copyWithWriteTimes();
        session.execute(
                SimpleStatement.newInstance("UPDATE " + target + assignment).setQueryTimestamp(micros));

        assertThat(readRows("stops", target)).containsExactly("[stops:[1,1]]");
    }

    @Test
    void copiesValuesWhoseTypeHasGainedAField() {
        session.execute("CREATE TYPE k.scan (depot int)");
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, last scan, scans list<frozen<scan>>)");
        executeOnBothTables("UPDATE %s SET scans = [{depot: 1}, {depot: 2}] WHERE id = 1");
        session.execute("UPDATE " + source + " USING TTL 9000 SET last = {depot: 2} WHERE id = 2");
        session.execute("ALTER TYPE k.scan ADD weight int");

        copyWithWriteTimes();

        assertThat(readRows("*", target)).isEqualTo(readRows("*", source));
        assertThat(readRows("collection_count(writetime(last)) AS a, collection_count(ttl(last)) AS b", source))
                .contains("[a:2, b:2]");
        compareTables().assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--keep-ttl", "--keep-writetime"})
    void keepsTheTtlOfTheRowItself(String option) {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, depot int) WITH default_time_to_live = 500");
        session.execute("INSERT INTO " + source + " (id) VALUES (1) USING TTL 9500");
        session.execute("INSERT INTO " + source + " (id) VALUES (2) USING TTL 0");
        session.execute("INSERT INTO " + source + " (id) VALUES (3) USING TTL 0");
        session.execute("UPDATE " + source + " USING TTL 5500 SET depot = 1 WHERE id IN (3, 4)");

        runTransfer("export", source, option).assertSuccess();
        runTransfer("import", target, option).assertSuccess();

        assertThat(readRows("id, row_ttl() / 1000 AS t", target))
                .containsExactlyInAnyOrder("[id:1, t:9]", "[id:2, t:NULL]", "[id:3, t:NULL]", "[id:4, t:5]");
    }

    @Test
    void plainExportStopsAtARowWhoseTtlWouldChange() {
        session.execute("CREATE TABLE " + source + " (id int PRIMARY KEY, depot int)");
        session.execute("INSERT INTO " + source + " (id) VALUES (1) USING TTL 9000");
        runTransfer("export", source).assertFailure(1, "a row has a TTL");
    }

    @Test
    void plainExportStopsAtAPermanentValueUnderADefaultTtl() {
        session.execute("CREATE TABLE " + source + " (id int PRIMARY KEY, depot int) WITH default_time_to_live = 9000");
        session.execute("INSERT INTO " + source + " (id, depot) VALUES (1, 1) USING TTL 0");

        runTransfer("export", source).assertFailure(1, "column depot has no TTL");
        runTransfer("export", source, "--drop-ttl").assertSuccess();
    }

    @Test
    void exportsTheExpiryOfAViewRow() throws IOException {
        session.execute("CREATE TABLE " + source + " (id int PRIMARY KEY, depot int)");
        session.execute("CREATE MATERIALIZED VIEW " + target + " AS SELECT * FROM " + source
                + " WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
        session.execute("UPDATE " + source + " USING TTL 9000 SET depot = 2 WHERE id = 1");
        session.execute(
                SimpleStatement.newInstance("SELECT * FROM " + target).setConsistencyLevel(ConsistencyLevel.SERIAL));

        runTransfer("export", target, "--keep-ttl").assertSuccess();

        assertThat(Files.readAllLines(file).getLast()).matches("2,1,\\d{10}");
    }

    @Test
    void fixKeepsTheTtlOfARowThatLosesItsLastValue() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, note text) WITH default_time_to_live = 1");
        executeOnBothTables("INSERT INTO %s (id, note) VALUES (1, 'fragile') USING TTL 0");
        session.execute("DELETE note FROM " + source + " WHERE id = 1");

        compareTables("--fix").assertExitCode(1);

        assertThat(readRows("note, row_ttl() AS t", target)).containsExactly("[note:NULL, t:NULL]");
    }

    @Test
    void comparesAndFixesTheTtlOfARowWithOnlyAKey() {
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY)");
        executeOnBothTables("INSERT INTO %s (id) VALUES (1) USING TTL 9000");
        session.execute("INSERT INTO " + source + " (id) VALUES (1)");

        assertThat(compareTables("--fix").assertExitCode(1).output()).contains("id = 1: different TTL of the row");

        compareTables().assertSuccess();
    }

    @Test
    void transfersColumnsAndFieldsThatAreNamedLikeBooleans() {
        session.execute("CREATE TYPE k.flags (\"true\" int)");
        executeOnBothTables("CREATE TABLE %s (\"true\" int PRIMARY KEY, \"false\" flags)");
        session.execute("INSERT INTO " + source + " (\"true\", \"false\") VALUES (1, {\"true\": 2})");

        runTransfer("export", source).assertSuccess();
        copyWithWriteTimes();

        assertThat(readRows("*", target)).isEqualTo(readRows("*", source));
        compareTables().assertSuccess();
    }

    @Test
    void importResumesOnlyWithTheOptionsOfItsCheckpoint() throws IOException {
        session.execute("CREATE TABLE " + target + " (id int PRIMARY KEY, due date)");
        Files.writeString(file, "id,due\n1,01/02/2030\n2,never\n3,01/02/2030\n");
        runTransfer("import", target, "--date-order=dmy", "--max-errors=0").assertExitCode(1);

        runTransfer("import", target, "--date-order=mdy", "--resume").assertFailure(1, "an option has changed");
        assertThat(runTransfer("import", target, "--date-order=dmy", "--resume").output())
                .startsWith("Imported 2 rows");
    }

    @Test
    void keepsTheTtlOfAUserTypeWithNullFields() {
        session.execute("CREATE TYPE k.berth (pier int, slot int)");
        executeOnBothTables("CREATE TABLE %s (id int PRIMARY KEY, expiring berth, mixed berth)");
        session.execute(
                "INSERT INTO " + source + " (id, expiring, mixed) VALUES (1, {slot: 1}, {slot: 1}) USING TTL 5900");
        session.execute("UPDATE " + source + " SET mixed.pier = 2 WHERE id = 1");
        session.execute("ALTER TYPE k.berth ADD depth int");

        runTransfer("export", source, "--keep-ttl").assertSuccess();
        runTransfer("import", target, "--keep-ttl").assertSuccess();

        assertThat(readRows("toJson(ttl(expiring)) AS t", target))
                .singleElement()
                .asString()
                .containsPattern("null, ?5[0-9]{3}, ?null");
        assertThat(readRows("toJson(ttl(mixed)) AS t", target))
                .singleElement()
                .asString()
                .doesNotContainPattern("[0-9]");
    }

    @Test
    void comparesAndFixesTheExpiryOfARowWithValues() {
        executeOnBothTables("CREATE TABLE %s (id int, leg int, lease int, PRIMARY KEY (id, leg))");
        session.execute("INSERT INTO " + source + " (id, leg) VALUES (1, 1)");
        session.execute("INSERT INTO " + target + " (id, leg) VALUES (1, 2)");
        session.execute("INSERT INTO " + target + " (id, leg) VALUES (1, 3) USING TTL 2000");
        executeOnBothTables("UPDATE %s USING TTL 5900 SET lease = 7 WHERE id = 1 AND leg IN (1, 2, 3)");

        CommandResult comparison = compareTables();
        comparison.assertExitCode(1);
        assertThat(comparison.output())
                .contains("leg = 1: different TTL of the row", "leg = 2: different TTL of the row")
                .doesNotContain("leg = 3");
        compareTables("--fix");

        compareTables().assertSuccess();
        assertThat(readRows("lease, row_ttl() / 1000 AS t", target))
                .containsExactly("[lease:7, t:NULL]", "[lease:7, t:5]", "[lease:7, t:5]");
    }

    /** The source row was inserted with {@code USING TTL 0}. */
    @Test
    @ExpectedFailure(message = "[TTL of the row from Cassandra]")
    void permanentRowFromCassandraWithOnlyAKeyGetsNoDefaultTtl() throws IOException {
        session.execute("CREATE TABLE " + target + " (id int PRIMARY KEY) WITH default_time_to_live = 9000");
        importKeyOnlyRow();

        assertThat(session.execute("SELECT row_ttl() FROM " + target).one().getObject(0))
                .as("TTL of the row from Cassandra")
                .isNull();
    }

    private void importKeyOnlyRow() throws IOException {
        long readMillis = System.currentTimeMillis();
        Files.writeString(file, "id,readtime(),exporttime()\n1," + readMillis + "," + readMillis / 1000);
        runTransfer("import", target, "--keep-writetime").assertSuccess();
    }

    private CqlSession openSession() throws IOException {
        return CqlSessions.openSession(List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null);
    }

    private long createTimestampMicros() {
        return session.getContext().getTimestampGenerator().next();
    }

    private void executeOnBothTables(String template) {
        long micros = createTimestampMicros();
        for (String table : List.of(source, target)) {
            session.execute(
                    SimpleStatement.newInstance(template.replace("%s", table)).setQueryTimestamp(micros));
        }
    }

    private List<String> readRows(String selectors, String table) {
        return session.execute("SELECT " + selectors + " FROM " + table)
                .map(Row::getFormattedContents)
                .all();
    }

    private void copyWithWriteTimes() {
        runTransfer("export", source, "--keep-writetime").assertSuccess();
        runTransfer("import", target, "--keep-writetime", "--append-only-lists").assertSuccess();
    }

    private CommandResult runTransfer(String command, String table, String... options) {
        return runCommand(List.of(command, "--table", table, file.toString()), options);
    }

    private CommandResult compareTables(String... options) {
        return runCommand(
                List.of(
                        "compare",
                        "--source-host",
                        host,
                        "--source-table",
                        source,
                        "--table",
                        target,
                        "--settle-time=1"),
                options);
    }

    private CommandResult runCommand(List<String> arguments, String... options) {
        List<String> allArguments = new ArrayList<>(arguments);
        allArguments.add("--host=" + host);
        allArguments.addAll(List.of(options));
        return TransferIT.executeCommandLine(allArguments);
    }
}
