package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.admin.AdminClient;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.testing.S3Server;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyIT {
    private static final int ROW_COUNT = 60;
    private static final String SCHEMA = """
            CREATE KEYSPACE freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
            USE freight;
            CREATE TYPE address (city text);
            CREATE TABLE stops (id int, stop int, driver int, weight int, note text, address frozen<address>, manifest text,
                PRIMARY KEY (id, stop)) WITH cdc = true;
            CREATE MATERIALIZED VIEW by_driver AS SELECT driver, id, stop, weight, address, manifest FROM stops
                WHERE driver IS NOT NULL AND id IS NOT NULL AND stop IS NOT NULL PRIMARY KEY (driver, id, stop);
            CREATE MATERIALIZED VIEW totals AS SELECT driver, count(*) AS stop_count, sum(weight) AS grams FROM stops
                WHERE driver IS NOT NULL GROUP BY driver PRIMARY KEY (driver);
            CREATE TABLE visits (id int PRIMARY KEY, total counter);
            CREATE TABLE drafts (id int PRIMARY KEY, body text);
            CREATE TABLE tickets (id int PRIMARY KEY, body text);
            CREATE ROLE former WITH PASSWORD = 'former-password' AND LOGIN = true;
            UPDATE visits SET total = total + 2 WHERE id = 1;
            INSERT INTO drafts (id, body) VALUES (1, 'truncated');
            CREATE TABLE notes (id int PRIMARY KEY, body text);
            INSERT INTO notes (id, body) VALUES (1, 'retained before the backup') USING TTL 5000;
            DROP TABLE notes;
            INSERT INTO tickets (id, body) VALUES (1, 'dropped')""";
    private static final String CHANGES = """
            ALTER TABLE stops DROP note;
            ALTER TABLE stops ADD priority int;
            ALTER TYPE address ADD zip int;
            CREATE INDEX ON stops (weight);
            UPDATE stops SET driver = 9, priority = 1, address = {city: 'Oslo', zip: 150} WHERE id = 1 AND stop = 1;
            UPDATE stops USING TTL 1 SET weight = 500 WHERE id = 2 AND stop = 1;
            DELETE FROM stops WHERE id = 3;
            UPDATE visits SET total = total + 3 WHERE id = 1;
            TRUNCATE drafts;
            INSERT INTO drafts (id, body) VALUES (2, 'expiring') USING TTL 5000;
            DROP TABLE tickets;
            DROP ROLE former;
            CREATE ROLE dispatcher WITH PASSWORD = 'dispatcher-password' AND LOGIN = true;
            GRANT SELECT ON KEYSPACE freight TO dispatcher""";
    private static final String LARGE_ROW_SCHEMA = """
            CREATE KEYSPACE freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
            USE freight;
            CREATE TABLE scans (id int PRIMARY KEY, depot int, gate int, a blob, b blob, c blob, d blob, e blob, f blob, g blob, h blob);
            CREATE MATERIALIZED VIEW scans_by_depot AS SELECT * FROM scans WHERE depot IS NOT NULL PRIMARY KEY (depot, gate, id);
            CREATE MATERIALIZED VIEW scan_totals AS SELECT depot, count(*) AS scan_count, sum(gate) AS gates FROM scans
              WHERE depot IS NOT NULL GROUP BY depot PRIMARY KEY (depot)""";
    private static final String EXPIRIES = """
            INSERT INTO scans (id, depot) VALUES (3, 2);
            UPDATE scans USING TTL 2 SET gate = 7 WHERE id = 3;
            INSERT INTO scans (id, depot, gate) VALUES (4, 2, 8) USING TTL 2;
            INSERT INTO scans (id, depot, gate) VALUES (5, 2, 9) USING TTL 5000""";
    private static final List<String> QUERIES = List.of(
            "SELECT JSON * FROM freight.stops",
            "SELECT id, WRITETIME(manifest) FROM freight.stops",
            "SELECT JSON * FROM freight.by_driver",
            "SELECT * FROM freight.totals",
            "SELECT id FROM freight.stops WHERE weight = 4",
            "SELECT * FROM freight.visits",
            "SELECT * FROM freight.drafts",
            "SELECT * FROM freight.tickets",
            "SELECT * FROM freight.notes",
            "LIST ROLES",
            "DESCRIBE KEYSPACE freight");

    @TempDir
    Path directory;

    @Test
    void switchesOverToTwiceTheRangesThroughDirectory() throws Exception {
        String location = directory.toString();
        try (var primary = ProcessCluster.startCluster("primary", 3, 4);
                var standby = ProcessCluster.startCluster("standby", 3, 8);
                CqlSession primarySession = primary.openSession()) {
            startStandby(primary, primarySession, standby, location);
            primary.runCommand("standby", "start", "--from", location).assertFailure(1, "needs a new cluster");
            standby.runCommand("standby", "promote").assertFailure(1, "is not fenced, and the standby has reached 20");
            changePrimary(primary, primarySession, standby);
            standby.killNodes(standby.getNode(2));
            standby.startNode(standby.getNode(2));

            try (CqlSession session = standby.openSession()) {
                assertChangesAreRefused(session, "is a standby");
                assertThatThrownBy(() -> session.execute(SimpleStatement.newInstance("SELECT * FROM freight.visits")
                                .setConsistencyLevel(ConsistencyLevel.SERIAL)))
                        .hasMessageContaining("serves no read at SERIAL");
                assertThat(standby.waitUntilHealthy().backup().standby().lagSeconds())
                        .isPositive();
                assertThat(readLagMetric(standby)).isBetween(0.001, 60.0);
                assertThat(readLagMetric(primary)).isZero();
                standby.runCommand("repair").assertSuccess();
                standby.runCommand("rebuild", "--view", "freight.by_driver").assertSuccess();

                primary.runCommand("fence").assertSuccess();
                assertChangesAreRefused(primarySession, "is fenced");
                primary.runCommand("fence", "--lift").assertSuccess();
                primarySession.execute("UPDATE freight.visits SET total = total + 1 WHERE id = 1");
                primary.runCommand("fence").assertSuccess();
                standby.runCommand("standby", "promote").assertSuccess();

                standby.waitUntilHealthy();
                assertThat(readResults(session)).isEqualTo(readResults(primarySession));
                assertThat(session.execute("SELECT TTL(body) FROM freight.drafts")
                                .one()
                                .getInt(0))
                        .isBetween(1, 5000);
                session.execute("UPDATE freight.visits SET total = total + 1 WHERE id = 1");
                assertThat(session.execute("SELECT total FROM freight.visits")
                                .one()
                                .getLong(0))
                        .isEqualTo(7);
                session.execute("UPDATE freight.stops SET driver = 1 WHERE id = 1 AND stop = 1");
            }
            primary.runCommand("fence", "--lift").assertFailure(1, "a standby has replaced this cluster");
            standby.runCommand("repair").assertSuccess();
            standby.assertNoDrift();
        }
    }

    @Test
    void failsOverThroughS3() throws Exception {
        try (var server = new S3Server(
                        Files.createDirectories(directory.resolve("bucket")).getParent());
                var primary = ProcessCluster.startCluster("primary", 3, 4, server.getEnvironment());
                var standby = ProcessCluster.startCluster("standby", 3, 2, server.getEnvironment())) {
            List<List<String>> expectedResults;
            try (CqlSession session = primary.openSession()) {
                startStandby(primary, session, standby, "s3://bucket/primary");
                changePrimary(primary, session, standby);
                expectedResults = readResults(session);
            }
            primary.killNodes(primary.getNode(1), primary.getNode(2), primary.getNode(3));

            CommandResult result = standby.runCommand("standby", "promote", "--accept-data-loss")
                    .assertSuccess();

            assertThat(result.output()).contains("promoted with the state of " + readAppliedTime(standby));
            standby.waitUntilHealthy();
            try (CqlSession session = standby.openSession()) {
                assertThat(readResults(session)).isEqualTo(expectedResults);
            }
            primary.runClusterCommand("start").assertSuccess();
            primary.runCommand("backup", "--to", "s3://bucket/primary").assertFailure(1, "belongs to another cluster");
        }
    }

    @Test
    void followsRowsNearLimitRestoreAndExpiries() throws Exception {
        String location = directory.toString();
        try (var primary = ProcessCluster.startCluster("primary", 3, 4);
                var standby = ProcessCluster.startCluster("standby", 3, 8);
                CqlSession primarySession = primary.openSession()) {
            executeScript(primarySession, LARGE_ROW_SCHEMA);
            writeLargeRow(primarySession, 1);
            primary.runCommand("backup", "--to", location, "--continuous").assertSuccess();
            standby.runCommand("standby", "start", "--from", location).assertSuccess();

            writeLargeRow(primarySession, 2);
            executeScript(primarySession, EXPIRIES);
            primary.runCommand(
                            "restore",
                            "--from",
                            location,
                            "--table",
                            "freight.scans",
                            "--as",
                            "freight.copy",
                            "--skip-views")
                    .assertSuccess();
            waitUntilApplied(standby);
            primary.runCommand("fence").assertSuccess();
            standby.runCommand("standby", "promote").assertSuccess();

            standby.waitUntilHealthy();
            try (CqlSession session = standby.openSession()) {
                for (String query : List.of(
                        "SELECT * FROM freight.scans WHERE id = 1",
                        "SELECT * FROM freight.scans WHERE id = 2",
                        "SELECT * FROM freight.copy WHERE id = 1",
                        "SELECT * FROM freight.scans_by_depot WHERE depot = 1 LIMIT 1",
                        "SELECT depot, gate, id FROM freight.scans_by_depot",
                        "SELECT * FROM freight.scan_totals")) {
                    assertThat(hashRows(session, query))
                            .as(query)
                            .isNotEmpty()
                            .isEqualTo(hashRows(primarySession, query));
                }
            }
            standby.assertNoDrift();
        }
    }

    @Test
    void requiresOwnPasswordOfEachCluster() throws Exception {
        String location = directory.toString();
        try (var primary = ProcessCluster.startCluster("primary", 3, 4, ProcessCluster.REQUIRE_CREDENTIALS);
                var standby = ProcessCluster.startCluster("standby", 3, 4, ProcessCluster.REQUIRE_CREDENTIALS)) {
            String primaryOption = "--cluster-directory=" + primary.getClusterDirectory();
            String standbyOption = "--cluster-directory=" + standby.getClusterDirectory();
            primary.runCommand("shell", primaryOption, "-e", SCHEMA).assertSuccess();
            primary.runCommand("backup", "--to", location, "--continuous", primaryOption)
                    .assertSuccess();
            assertThat(standby.runCommand("standby", "start", "--from", location)
                            .exitCode())
                    .isNotZero();
            standby.runCommand("standby", "start", "--from", location, standbyOption)
                    .assertSuccess();
            String certificateOption =
                    "--trusted-certificate=" + standby.getClusterDirectory().resolve("ca.crt");
            Path passwordFile =
                    Files.writeString(Files.createTempFile(standby.getDirectory(), "role", ""), "former-password");

            standby.runCommand(
                            "shell",
                            certificateOption,
                            "--username=former",
                            "--password-file=" + passwordFile,
                            "-e",
                            "SELECT release_version FROM system.local")
                    .assertSuccess();
            standby.runCommand(
                            "standby",
                            "promote",
                            "--accept-data-loss",
                            certificateOption,
                            "--username=former",
                            "--password-file=" + passwordFile)
                    .assertFailure(1, "former");
            assertThat(primary.runCommand("fence").exitCode()).isNotZero();
            primary.runCommand("fence", primaryOption).assertSuccess();
            standby.runCommand("standby", "promote", standbyOption).assertSuccess();

            assertThat(standby.runCommand("shell", standbyOption, "-e", "SELECT body FROM freight.tickets")
                            .assertSuccess()
                            .output())
                    .contains("dropped");
        }
    }

    /** The row has 99% of the limit, and exceeds the request size of these nodes. */
    private static void writeLargeRow(CqlSession session, int id) {
        for (String column : List.of("a", "b", "c", "d", "e", "f", "g", "h")) {
            byte[] value = new byte[(2 << 20) - (16 << 10)];
            new Random(id).nextBytes(value);
            session.execute("UPDATE scans SET depot = 1, " + column + " = ? WHERE id = " + id, ByteBuffer.wrap(value));
        }
    }

    private static List<Integer> hashRows(CqlSession session, String query) {
        return session.execute(query).all().stream()
                .map(row -> IntStream.range(0, row.size())
                        .mapToObj(row::getBytesUnsafe)
                        .toList()
                        .hashCode())
                .sorted()
                .toList();
    }

    private static void startStandby(
            ProcessCluster primary, CqlSession session, ProcessCluster standby, String location) throws Exception {
        executeScript(session, SCHEMA);
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute(
                    "INSERT INTO stops (id, stop, driver, weight, note, manifest) VALUES (%d, 1, %d, %d, 'n', '%s')"
                            .formatted(id, id % 7, id % 5, "m".repeat(2000 + id)));
        }
        standby.runCommand("standby", "start", "--from", location).assertFailure(1, "holds no complete backup");
        primary.runCommand("backup", "--to", location, "--continuous").assertSuccess();
        standby.runCommand("standby", "start", "--from", location).assertSuccess();
        try (CqlSession standbySession = standby.openSession()) {
            assertThat(standbySession
                            .execute("SELECT id FROM freight.by_driver")
                            .all())
                    .hasSize(ROW_COUNT);
        }
    }

    /** The standby applies the drop before the undrop. */
    private static void changePrimary(ProcessCluster primary, CqlSession session, ProcessCluster standby)
            throws Exception {
        executeScript(session, CHANGES);
        waitUntilApplied(standby);
        primary.runCommand("undrop", "--table", "freight.tickets").assertSuccess();
        primary.runCommand("undrop", "--table", "freight.notes").assertSuccess();
        waitUntilApplied(standby);
    }

    private static void waitUntilApplied(ProcessCluster standby) throws Exception {
        Instant now = Instant.now();
        AdminClient client = standby.createClient().connectToLiveNode();
        standby.waitUntil(
                "the standby has applied " + now,
                () -> Instant.parse(client.getStandbyStatus().appliedTime()).isAfter(now));
    }

    private static double readLagMetric(ProcessCluster cluster) throws Exception {
        var uri = URI.create(
                "http://%s:%d/metrics".formatted(cluster.getNode(1).address(), NodeConfiguration.DEFAULT_ADMIN_PORT));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .filter(line -> line.startsWith("rangeview_standby_lag_seconds"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .max()
                    .orElseThrow();
        }
    }

    private static String readAppliedTime(ProcessCluster standby) throws Exception {
        return standby.runCommand("standby", "status", "--json")
                .assertSuccess()
                .parseJson()
                .get("applied_time")
                .asText();
    }

    private static void assertChangesAreRefused(CqlSession session, String cause) {
        for (String statement : List.of(
                "INSERT INTO freight.drafts (id) VALUES (3)",
                "INSERT INTO freight.drafts (id) VALUES (3) IF NOT EXISTS",
                "BEGIN BATCH DELETE FROM freight.drafts WHERE id = 2; DELETE FROM freight.stops WHERE id = 1; APPLY BATCH",
                "UPDATE freight.visits SET total = total + 1 WHERE id = 1",
                "TRUNCATE freight.drafts",
                "CREATE TABLE freight.other (id int PRIMARY KEY)",
                "DROP ROLE dispatcher")) {
            assertThatThrownBy(() -> session.execute(statement), statement).hasMessageContaining(cause);
        }
    }

    private static void executeScript(CqlSession session, String script) {
        Pattern.compile(";\n").splitAsStream(script).forEach(session::execute);
    }

    private static List<List<String>> readResults(CqlSession session) {
        return QUERIES.stream()
                .map(
                        query -> session
                                .execute(SimpleStatement.newInstance(query).setConsistencyLevel(ConsistencyLevel.ALL))
                                .all()
                                .stream()
                                .map(Row::getFormattedContents)
                                .sorted()
                                .toList())
                .toList();
    }
}
