package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ChangesIT {
    private static ProcessCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("changes", 3, 8);
        session = cluster.openSession();
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void printsEachKindOfChangeOnceAcrossRuns() throws Exception {
        session.execute(
                "CREATE TABLE k.stops (id int, stop int, driver text STATIC, status text, PRIMARY KEY (id, stop)) WITH cdc = true");
        session.execute("INSERT INTO k.stops (id, stop, driver, status) VALUES (1, 2, 'd', 'new')");
        assertThat(readChanges("stops"))
                .containsExactly(
                        "insert {id:1,stop:null} null {id:1,stop:null,driver:d}",
                        "insert {id:1,stop:2} null {id:1,stop:2,status:new}");

        session.execute("UPDATE k.stops SET status = 'lost' WHERE id = 1 AND stop = 2 IF status = 'old'");
        session.execute("ALTER TABLE k.stops ADD tags set<int>");
        session.execute("UPDATE k.stops SET tags = tags + {7} WHERE id = 1 AND stop = 2");
        session.execute("DELETE FROM k.stops WHERE id = 1 AND stop > 0");
        assertThat(readChanges("stops"))
                .containsExactly(
                        "update {id:1,stop:2} {id:1,stop:2,status:new,tags:null} {id:1,stop:2,status:new,tags:[7]}",
                        "delete {id:1,stop:2} {id:1,stop:2,status:new,tags:[7]} null");
        assertThat(readChanges("stops")).isEmpty();
    }

    @Test
    void escapesTextAndPrintsAnUnchangedLargeValue() throws Exception {
        session.execute("CREATE TABLE k.notes (id int PRIMARY KEY, \"a\"\"b\" text, photo blob) WITH cdc = true");
        session.execute("UPDATE k.notes SET photo = ? WHERE id = 1", ByteBuffer.allocate(2000));
        session.execute("UPDATE k.notes SET \"a\"\"b\" = ? WHERE id = 1", "\"Tromsø\"\n\\");
        session.execute("DELETE FROM k.notes WHERE id = 1");

        JsonNode newRow = new ObjectMapper()
                .readTree(runChanges("notes")
                        .assertSuccess()
                        .output()
                        .lines()
                        .toList()
                        .get(1))
                .get("new");

        assertThat(newRow.get("a\"b").asText()).isEqualTo("\"Tromsø\"\n\\");
        assertThat(newRow.get("photo").asText()).isEqualTo("0x" + "00".repeat(2000));
    }

    @Test
    void continuesWithinAPageAfterASignal() throws Exception {
        session.execute("CREATE TABLE k.scans (id int, scan int, note text, PRIMARY KEY (id, scan)) WITH cdc = true");
        session.execute(
                "UPDATE k.scans SET note = ? WHERE id = 1 AND scan IN ?",
                "x".repeat(200),
                IntStream.range(0, 1000).boxed().toList());
        Process process = Launcher.buildCommand(
                        "changes",
                        "--host",
                        cluster.getNode(1).getCqlAddress().getHostString(),
                        "--table=k.scans",
                        "--from-start",
                        "--follow",
                        "--cursor-file",
                        cluster.getDirectory().resolve("scans.cursor"))
                .start();
        long lineCount;
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.readLine()).contains("insert");
            process.toHandle().destroy();
            lineCount = 1 + output.lines().count();
        }

        assertThat(readChanges("scans")).hasSize(1000 - (int) lineCount);
    }

    @Test
    void printsOneTruncationBetweenTheChangesOfAllRanges() throws Exception {
        session.execute("CREATE TABLE k.loads (id int PRIMARY KEY) WITH cdc = true");
        for (int id = 0; id < 60; id++) {
            if (id > 0 && id % 20 == 0) {
                session.execute("TRUNCATE k.loads");
            }
            session.execute("INSERT INTO k.loads (id) VALUES (?)", id);
        }

        List<String> changes = readChanges("loads");

        assertThat(changes).hasSize(62);
        assertThat(List.of(changes.get(20), changes.get(41))).containsOnly("truncate null null null");
        assertThat(changes.subList(21, 41)).allMatch(change -> change.matches("insert .id:[23][0-9].*"));
    }

    @Test
    void thePartsOfALoggedBatchShareAnId() {
        session.execute("CREATE TABLE k.parts (id int PRIMARY KEY, a int, b int) WITH cdc = true");
        List<Row> starts = session.execute("SELECT * FROM changes(k.parts) WHERE cursor = 'latest'")
                .all();
        session.execute(
                "BEGIN BATCH UPDATE k.parts SET a = 1 WHERE id = 1; UPDATE k.parts SET a = 2 WHERE id = 3; APPLY BATCH");
        var query = session.prepare("SELECT a FROM changes(k.parts) WHERE cursor = ?");

        List<Row> changes = starts.stream()
                .flatMap(start -> session.execute(query.bind(start.getString("cursor"))).all().stream())
                .filter(row -> !row.getString("operation").equals("end"))
                .toList();

        assertThat(changes).extracting(row -> row.getInt("new_a")).containsExactlyInAnyOrder(1, 2);
        assertThat(changes.getFirst().getLong("batch_id"))
                .isNotZero()
                .isEqualTo(changes.getLast().getLong("batch_id"));
        assertThat(changes.getFirst().getColumnDefinitions().contains("new_b")).isFalse();
    }

    @Test
    void aCursorExpiresOnlyWithAChangeThatItHasNotPassed() throws Exception {
        for (String table : List.of("idle", "behind")) {
            session.execute("CREATE TABLE k." + table + " (id int PRIMARY KEY) WITH cdc = true");
            session.execute("INSERT INTO k." + table + " (id) VALUES (1)");
            assertThat(readChanges(table)).hasSize(1);
            session.execute("ALTER TABLE k." + table + " WITH cdc_retention_seconds = 1");
        }
        List<Row> starts = session.execute("SELECT * FROM changes(k.behind) WHERE cursor = 'earliest'")
                .all();
        session.execute("DELETE FROM k.behind WHERE id = 1");

        cluster.waitUntil("a cursor expires", () -> starts.stream().anyMatch(start -> hasExpired("behind", start)));

        runChanges("behind").assertFailure(1, "The cursor has expired");
        assertThat(readChanges("idle")).isEmpty();
    }

    @Test
    void aCursorDoesNotContinueAcrossATimeWithoutAStream() throws Exception {
        session.execute("CREATE TABLE k.paused (id int PRIMARY KEY) WITH cdc = true");
        assertThat(readChanges("paused")).isEmpty();
        assertThat(session.execute("DESCRIBE TABLE k.paused").one().getString("create_statement"))
                .contains("cdc = true")
                .doesNotContain("cdc_stream_id");

        session.execute("ALTER TABLE k.paused WITH cdc = false");
        runChanges("paused").assertFailure(1, "has no change stream");
        session.execute("ALTER TABLE k.paused WITH cdc = true");
        runChanges("paused").assertFailure(1, "The cursor has expired");
        assertThatThrownBy(() -> session.execute("SELECT * FROM changes(k.paused) WHERE cursor = 'AAAA'"))
                .hasMessageContaining("malformed");
    }

    @Test
    void followWaitsForItsStartPositionWhileRangesHaveNoMajority() throws Exception {
        session.execute("CREATE TABLE k.outage (id int PRIMARY KEY) WITH cdc = true");
        session.execute("INSERT INTO k.outage (id) VALUES (1)");
        String host = cluster.getNode(1).getCqlAddress().getHostString();
        cluster.killNodes(cluster.getNode(2), cluster.getNode(3));
        Process process = Launcher.buildCommand(
                        "changes", "--host", host, "--table=k.outage", "--from-start", "--follow")
                .start();
        try (BufferedReader output = process.inputReader();
                BufferedReader errorOutput = process.errorReader()) {
            String message = errorOutput.readLine();
            cluster.startNode(cluster.getNode(2));
            cluster.startNode(cluster.getNode(3));
            cluster.waitUntilHealthy();

            assertThat(message).contains("Waiting until every range answers");
            assertThat(output.readLine()).contains("insert");
        } finally {
            process.destroy();
        }
    }

    private static boolean hasExpired(String table, Row start) {
        try {
            session.execute("SELECT * FROM changes(k." + table + ") WHERE cursor = ?", start.getString("cursor"));
            return false;
        } catch (DriverException failure) {
            return failure.getMessage().contains("expired");
        }
    }

    private static CommandResult runChanges(String table) throws Exception {
        return cluster.runCommand(
                "changes",
                "--table",
                "k." + table,
                "--from-start",
                "--cursor-file",
                cluster.getDirectory().resolve(table + ".cursor"));
    }

    private static List<String> readChanges(String table) throws Exception {
        List<String> changes = new ArrayList<>();
        for (String line : runChanges(table).assertSuccess().output().lines().toList()) {
            JsonNode change = new ObjectMapper().readTree(line);
            changes.add(Stream.of("operation", "key", "old", "new")
                    .map(field -> change.get(field).toString().replace("\"", ""))
                    .collect(Collectors.joining(" ")));
        }
        return changes;
    }
}
