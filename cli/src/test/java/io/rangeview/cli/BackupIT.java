package io.rangeview.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupIT {
    private static final int ROW_COUNT = 100;
    private static final String SCHEMA = """
            CREATE KEYSPACE freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
            CREATE TYPE freight.address (city text, zip int);
            CREATE TABLE freight.stops (id int, stop int, driver int, address frozen<address>, tags set<text>,
                manifest text, PRIMARY KEY (id, stop)) WITH CLUSTERING ORDER BY (stop DESC) AND comment = 'routes';
            CREATE MATERIALIZED VIEW freight.by_driver AS SELECT * FROM freight.stops
                WHERE driver IS NOT NULL AND id IS NOT NULL AND stop IS NOT NULL PRIMARY KEY (driver, id, stop);
            CREATE ROLE dispatcher WITH PASSWORD = 'dispatcher-password' AND LOGIN = true;
            GRANT SELECT ON KEYSPACE freight TO dispatcher""";

    private static ProcessCluster cluster;
    private static ClientCredentials adminCredentials;
    private static CqlSession session;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("backup", 3, 4, ProcessCluster.REQUIRE_CREDENTIALS);
        adminCredentials = new ClusterDirectory(cluster.getClusterDirectory()).readClientCredentials();
        session = openSession(adminCredentials);
        executeScript(SCHEMA);
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute("""
                    INSERT INTO freight.stops (id, stop, driver, address, tags, manifest)
                    VALUES (%d, 1, %d, {city: 'Oslo', zip: 150}, {'cold'}, '%s') USING TTL 5000 AND TIMESTAMP %d
                    """.formatted(id, id % 7, "m".repeat(2000 + id), 1000 + id));
        }
        cluster.waitUntilHealthy();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (var _ = cluster) {
            session.close();
        }
    }

    @Test
    void restoresSchemaRolesWriteTimesAndTtlsAfterDrop() throws Exception {
        List<String> expectedRows = readRows(session, "stops");
        List<String> expectedSchema = formatRows(session, "DESCRIBE KEYSPACE freight");
        runCommand("backup", "--to", directory).assertSuccess();
        runCommand("restore", "--from", directory).assertFailure(1, "freight.stops already exists");
        session.execute("DROP ROLE dispatcher");
        session.execute("DROP KEYSPACE freight");

        runCommand("restore", "--from", directory).assertSuccess();

        assertThat(formatRows(session, "DESCRIBE KEYSPACE freight")).isEqualTo(expectedSchema);
        for (Row row : session.execute("SELECT id, WRITETIME(manifest), TTL(manifest) FROM freight.stops")) {
            assertThat(row.getLong(1)).isEqualTo(1000L + row.getInt(0));
            assertThat(row.getInt(2)).isBetween(1, 5000);
        }
        var credentials = new ClientCredentials(adminCredentials.sslContext(), "dispatcher", "dispatcher-password");
        try (CqlSession roleSession = openSession(credentials)) {
            assertThat(readRows(roleSession, "stops")).isNotEmpty().isEqualTo(expectedRows);
            assertThat(readRows(roleSession, "by_driver")).isEqualTo(expectedRows);
        }
        var client = new AdminClient(cluster.getNode(1).address(), NodeConfiguration.DEFAULT_ADMIN_PORT, credentials);
        assertThatThrownBy(() -> client.startBackup(BackupRequest.ofLocation(directory.toString())))
                .hasMessageContaining("role dispatcher needs");
    }

    @Test
    void refusesBackupIntoUnmountedDirectoryOfArchive() throws Exception {
        Path location = directory.resolve("mount");
        runCommand("backup", "--to", location, "--continuous").assertSuccess();
        long jobId = runCommand("status", "--json")
                .parseJson()
                .at("/backup/archive/job_id")
                .asLong();
        try {
            Files.move(location, directory.resolve("mounted"));
            Files.createDirectories(location);

            runCommand("backup", "--to", location).assertFailure(1, "mount the location");
            runCommand("backup", "--to", location, "--continuous").assertFailure(1, "mount the location");
            assertThat(location.resolve("backups")).doesNotExist();
        } finally {
            runCommand("jobs", "cancel", jobId).assertSuccess();
        }
        runCommand("backup", "--to", location, "--new-location").assertSuccess();
    }

    @Test
    void refusesBackupIntoUnmountedDirectoryOfEndedBackup() throws Exception {
        Path mountPoint = directory.resolve("disk");
        runCommand("backup", "--to", mountPoint.resolve("nightly")).assertSuccess();
        Path link = Files.createSymbolicLink(directory.resolve("disk-link"), mountPoint);
        Files.move(mountPoint, directory.resolve("mounted-disk"));
        Files.createDirectories(mountPoint);

        runCommand("backup", "--to", mountPoint.resolve("nightly")).assertFailure(1, "--new-location");
        runCommand("backup", "--to", link.resolve("nightly")).assertFailure(1, "--new-location");
        assertThat(mountPoint).isEmptyDirectory();

        runCommand("backup", "--to", mountPoint.resolve("nightly"), "--new-location")
                .assertSuccess();
        runCommand("backup", "--to", link.resolve("nightly")).assertSuccess();
    }

    /** A shell's completion appends the slash, which {@link Path} cannot express. */
    @ParameterizedTest
    @ValueSource(strings = {"/", "/.", "/../rangeview", "/.././rangeview"})
    void refusesBackupIntoTargetOfDanglingLinkWithASuffix(String suffix) throws Exception {
        Path parent = Files.createTempDirectory(directory, "suffix");
        Path mountPoint = parent.resolve("volume");
        Path target = Files.createDirectories(mountPoint.resolve("rangeview"));
        Path link = parent.resolve("backups");
        assertThat(new ProcessBuilder("ln", "-s", target + suffix, link.toString())
                        .start()
                        .waitFor())
                .isZero();
        runCommand("backup", "--to", link).assertSuccess();
        Files.move(mountPoint, parent.resolve("mounted-volume"));
        Files.createDirectories(mountPoint);

        runCommand("backup", "--to", target).assertFailure(1, "--new-location");
    }

    @Test
    void refusesBackupIntoTargetOfDanglingLinkOfEndedBackup() throws Exception {
        Path mountPoint = directory.resolve("volume");
        Path target = Files.createDirectories(mountPoint.resolve("rangeview"));
        Path link = Files.createSymbolicLink(directory.resolve("volume-backups"), directory.relativize(target));
        runCommand("backup", "--to", link).assertSuccess();
        Files.move(mountPoint, directory.resolve("mounted-volume"));
        Files.createDirectories(mountPoint);

        runCommand("backup", "--to", target).assertFailure(1, "--new-location");
        assertThat(mountPoint).isEmptyDirectory();
    }

    @Test
    @ExpectedFailure(message = "[exit code of the backup into the unused directory]")
    void acceptsBackupIntoUnusedTargetOfRepointedLink() throws Exception {
        Path link = Files.createSymbolicLink(
                directory.resolve("current"), Files.createDirectories(directory.resolve("first-target")));
        runCommand("backup", "--to", link).assertSuccess();
        Path unusedTarget = Files.createDirectories(directory.resolve("second-target"));
        Files.delete(link);
        Files.createSymbolicLink(link, unusedTarget);

        assertThat(runCommand("backup", "--to", unusedTarget).exitCode())
                .as("exit code of the backup into the unused directory")
                .isZero();
    }

    @Test
    void refusesBackupThroughLinkToUnmountedDirectoryOfArchive() throws Exception {
        Path location = directory.resolve("mount");
        runCommand("backup", "--to", location, "--continuous").assertSuccess();
        long jobId = runCommand("status", "--json")
                .parseJson()
                .at("/backup/archive/job_id")
                .asLong();
        try {
            Path link = Files.createSymbolicLink(directory.resolve("link"), location);
            Files.move(location, directory.resolve("mounted"));
            Files.createDirectories(location);

            assertThat(runCommand("backup", "--to", link).exitCode())
                    .as("exit code of the backup through the link")
                    .isOne();
        } finally {
            runCommand("jobs", "cancel", jobId).assertSuccess();
        }
    }

    @Test
    void undoesDeleteFromEarlierBackupAndRefusesDamagedOne() throws Exception {
        Path location = directory.resolve("weekly");
        List<String> expectedRows = readRows(session, "stops");
        double previousEndSeconds = readLastBackupEndSeconds();
        String firstName = runCommand("backup", "--to", location, "--json")
                .assertSuccess()
                .parseJson()
                .get("backup")
                .asText();
        session.execute("DELETE FROM freight.stops WHERE id = 1 AND stop = 1");
        var secondBackup =
                runCommand("backup", "--to", location, "--json").assertSuccess().parseJson();
        assertThat(secondBackup.get("copied_rows").asInt()).isOne();
        assertThat(readLastBackupEndSeconds()).isGreaterThan(previousEndSeconds);

        runCommand("restore", "--from", location, "--backup", firstName, "--table=freight.stops", "--as=freight.old")
                .assertSuccess();

        assertThat(readRows(session, "old")).isEqualTo(expectedRows).isEqualTo(readRows(session, "old_by_driver"));
        session.execute("DROP MATERIALIZED VIEW freight.old_by_driver");
        session.execute("DROP TABLE freight.old");
        try (Stream<Path> paths = Files.walk(location)) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .endsWith("------");
                if (path.toString().endsWith(".rows")) {
                    Files.writeString(path, "damaged");
                }
            }
        }
        assertThat(runCommand("restore", "--from", location, "--verify-only")
                        .assertExitCode(1)
                        .errorOutput())
                .contains("the backup is damaged");
    }

    @Test
    void undoesTruncateAndDropUntilRowsAreReleased() throws Exception {
        List<String> expectedRows = readRows(session, "stops");
        List<String> expectedSchema = formatRows(session, "DESCRIBE KEYSPACE freight");
        runCommand("undrop", "--release", "--all").assertSuccess();

        session.execute("TRUNCATE freight.stops");
        runCommand("undrop", "--table=freight.stops").assertSuccess();
        session.execute("DROP KEYSPACE freight");
        assertThat(runCommand("status").assertSuccess().output()).containsPattern("freight.stops[ |]+DROP KEYSPACE");
        runCommand("undrop", "--keyspace=freight").assertSuccess();
        session.execute("GRANT SELECT ON KEYSPACE freight TO dispatcher");

        assertThat(formatRows(session, "DESCRIBE KEYSPACE freight")).isEqualTo(expectedSchema);
        assertThat(readRows(session, "stops")).isEqualTo(expectedRows).isEqualTo(readRows(session, "by_driver"));

        session.execute("CREATE TABLE freight.scratch (id int PRIMARY KEY)");
        session.execute("DROP TABLE freight.scratch");
        runCommand("undrop", "--release", "--table=freight.scratch").assertSuccess();
        runCommand("undrop", "--table=freight.scratch").assertFailure(1, "no dropped or truncated rows");
    }

    @Test
    void undoesTruncateAfterFieldsWereAddedAndRenamed() throws Exception {
        executeScript("""
                CREATE KEYSPACE typed WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
                CREATE TYPE typed.point (x int);
                CREATE TYPE typed.route (points frozen<list<point>>);
                CREATE TABLE typed.tours (id int PRIMARY KEY, route route);
                INSERT INTO typed.tours (id, route) VALUES (1, {points: [{x: 5}]});
                TRUNCATE typed.tours;
                ALTER TYPE typed.point ADD y int;
                ALTER TYPE typed.point RENAME x TO east""");

        runCommand("undrop", "--table=typed.tours").assertSuccess();

        assertThat(session.execute("SELECT toJson(route) FROM typed.tours")
                        .one()
                        .getString(0))
                .isEqualTo("{\"points\": [{\"east\": 5, \"y\": null}]}");
        executeScript("""
                DROP TABLE typed.tours;
                DROP TYPE typed.route;
                CREATE TYPE typed.route (points text);
                CREATE TABLE typed.tours (id int PRIMARY KEY, route route)""");
        runCommand("undrop", "--table=typed.tours").assertFailure(1, "has other columns now");
        runCommand("undrop", "--table=typed.tours", "--as=typed.former").assertSuccess();
        assertThat(session.execute("SELECT toJson(route) FROM typed.former")
                        .one()
                        .getString(0))
                .contains("\"east\": 5");
        session.execute("DROP KEYSPACE typed");
    }

    @Test
    void undropsTableWhosePartitionKeyTypeHasGainedField() throws Exception {
        executeScript("""
                CREATE KEYSPACE keyed WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
                CREATE TYPE keyed.point (x int);
                CREATE TYPE keyed.route (points frozen<list<point>>);
                CREATE TABLE keyed.tours (route frozen<route> PRIMARY KEY, driver int);
                INSERT INTO keyed.tours (route, driver) VALUES ({points: [{x: 5}]}, 7);
                DROP TABLE keyed.tours;
                ALTER TYPE keyed.point ADD y int""");

        assertThat(runCommand("undrop", "--table=keyed.tours").assertSuccess().output())
                .contains("keyed.point_old, keyed.route_old");

        assertThat(formatRows(session, "SELECT driver FROM keyed.tours WHERE route = {points: [{x: 5}]}"))
                .containsExactly("[driver:7]");
        session.execute("DROP KEYSPACE keyed");
    }

    @Test
    void undoesDropOfTableThatWasCreatedAgainWithOtherColumnIds() throws Exception {
        executeScript("""
                CREATE KEYSPACE again WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3};
                CREATE TABLE again.loads (id int PRIMARY KEY, a text, c text, d int);
                ALTER TABLE again.loads DROP a;
                ALTER TABLE again.loads ADD b int;
                INSERT INTO again.loads (id, b, c, d) VALUES (1, 10, 'cold', 5);
                INSERT INTO again.loads (id, b, c, d) VALUES (2, 0, 'dry', 6);
                DROP TABLE again.loads;
                CREATE TABLE again.loads (id int PRIMARY KEY, b int, c text, d int);
                CREATE INDEX ON again.loads (b);
                CREATE MATERIALIZED VIEW again.by_b AS SELECT * FROM again.loads WHERE b > 0 AND id IS NOT NULL PRIMARY KEY (b, id)""");

        runCommand("undrop", "--table=again.loads").assertSuccess();

        assertThat(formatRows(session, "SELECT * FROM again.by_b")).containsExactly("[b:10, id:1, c:'cold', d:5]");
        assertThat(formatRows(session, "SELECT * FROM again.loads WHERE b = 0"))
                .containsExactly("[id:2, b:0, c:'dry', d:6]");
        session.execute("DROP KEYSPACE again");
    }

    @Test
    void restoresStateBeforeUpdateFromContinuousBackup() throws Exception {
        Instant beforeArchive = Instant.now().minusSeconds(100);
        runCommand("backup", "--to", directory, "--continuous", "--keep=7d").assertSuccess();
        session.execute("UPDATE freight.stops SET driver = 70 WHERE id = 5 AND stop = 1");
        List<String> expectedRows = readRows(session, "stops");
        Thread.sleep(1000);
        Instant beforeUpdate = Instant.now();
        Thread.sleep(1000);
        session.execute("UPDATE freight.stops SET driver = 71 WHERE id IN (5, 6) AND stop = 1");

        runCommand(
                        "restore",
                        "--from",
                        directory,
                        "--at",
                        beforeUpdate,
                        "--table=freight.stops",
                        "--as=freight.earlier")
                .assertSuccess();

        assertThat(readRows(session, "earlier"))
                .isEqualTo(expectedRows)
                .isEqualTo(readRows(session, "earlier_by_driver"));
        runCommand("restore", "--from", directory, "--at", beforeArchive).assertFailure(1, "is outside the archive");
        assertThat(runCommand("backup", "--list", "--from", directory, "--json")
                        .assertSuccess()
                        .parseJson()
                        .get("restorable_intervals"))
                .hasSize(1);
        var status = runCommand("status", "--json").assertSuccess().parseJson();
        runCommand("jobs", "cancel", status.at("/backup/archive/job_id").asLong())
                .assertSuccess();
        session.execute("DROP MATERIALIZED VIEW freight.earlier_by_driver");
        session.execute("DROP TABLE freight.earlier");
    }

    @Test
    void restoresNewerOfLatestBackupAndArchiveByDefault() throws Exception {
        String firstName = runCommand("backup", "--to", directory, "--continuous", "--json")
                .assertSuccess()
                .parseJson()
                .get("backup")
                .asText();
        List<String> backupRows = readRows(session, "stops");
        session.execute("UPDATE freight.stops SET driver = 80 WHERE id = 8 AND stop = 1");
        List<String> archivedRows = readRows(session, "stops");
        // This waits until the archive has the write.
        runCommand("restore", "--from", directory, "--at", Instant.now(), "--verify-only")
                .assertSuccess();
        var status = runCommand("status", "--json").assertSuccess().parseJson();
        runCommand("jobs", "cancel", status.at("/backup/archive/job_id").asLong())
                .assertSuccess();

        assertThat(restoreCopy(archivedRows)).contains(firstName + " and its changes up to 2");
        assertThat(restoreCopy(archivedRows, "--at=latest")).contains("and its changes up to");
        assertThat(restoreCopy(backupRows, "--backup=" + firstName)).doesNotContain("changes");

        session.execute("UPDATE freight.stops SET driver = 81 WHERE id = 8 AND stop = 1");
        runCommand("backup", "--to", directory).assertSuccess();
        assertThat(restoreCopy(readRows(session, "stops")))
                .contains("Backup 00000002")
                .doesNotContain("changes");
        assertThat(restoreCopy(readRows(session, "stops"), "--at=latest")).doesNotContain("changes");
    }

    /** Restores the table under another name, compares it with {@code expectedRows}, and returns the command's output. */
    private String restoreCopy(List<String> expectedRows, String... options) throws Exception {
        Stream<Object> arguments = Stream.of(
                "restore", "--from", directory, "--table=freight.stops", "--as=freight.latest", "--skip-views");
        String output = runCommand(Stream.concat(arguments, Stream.of(options)).toArray())
                .assertSuccess()
                .output();
        assertThat(readRows(session, "latest")).isEqualTo(expectedRows);
        session.execute("DROP TABLE freight.latest");
        return output;
    }

    @Test
    void refusesBackupToLocationOfAnotherClusterAndRestoresFromIt() throws Exception {
        runCommand("backup", "--to", directory).assertSuccess();
        Path manifestDirectory = directory.resolve("backups");
        UUID clusterId = new ClusterDirectory(cluster.getClusterDirectory())
                .readIdentity()
                .clusterId();
        Path ownerFile = manifestDirectory.resolve(clusterId + ".owner");
        Files.move(ownerFile, manifestDirectory.resolve(new UUID(1, 1) + ".owner"));

        runCommand("backup", "--to", directory).assertFailure(1, "belongs to another cluster");

        assertThat(ownerFile).doesNotExist();
        runCommand("restore", "--from", directory, "--verify-only").assertSuccess();
    }

    @Test
    void loadsS3ClientFromDistributionAndRequiresItsEndpoint() throws Exception {
        runCommand("backup", "--to", "s3://bucket").assertFailure(1, "needs AWS_ENDPOINT_URL");
    }

    private static CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
        String login = "--cluster-directory=" + cluster.getClusterDirectory();
        return cluster.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of(login)).toArray());
    }

    private static double readLastBackupEndSeconds() throws IOException, InterruptedException {
        String prefix = "rangeview_last_backup_end_timestamp_seconds ";
        String login = adminCredentials.userName() + ":" + adminCredentials.password();
        URI uri = URI.create(
                "https://%s:%d/metrics".formatted(cluster.getNode(1).address(), NodeConfiguration.DEFAULT_ADMIN_PORT));
        HttpRequest request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)))
                .build();
        try (HttpClient client = HttpClient.newBuilder()
                .sslContext(adminCredentials.sslContext())
                .build()) {
            return client.send(request, HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .filter(line -> line.startsWith(prefix))
                    .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                    .sum();
        }
    }

    private static CqlSession openSession(ClientCredentials credentials) throws IOException {
        return CqlSessions.openSession(
                List.of(cluster.getNode(1).getCqlAddress()), credentials, ProcessCluster.TIMEOUT, null);
    }

    private static List<String> readRows(CqlSession reader, String table) {
        return formatRows(reader, "SELECT id, stop, driver, address, tags, manifest FROM freight." + table);
    }

    private static void executeScript(String script) {
        Stream.of(script.split(";")).forEach(session::execute);
    }

    private static List<String> formatRows(CqlSession reader, String cql) {
        return reader.execute(SimpleStatement.newInstance(cql).setConsistencyLevel(ConsistencyLevel.ALL)).all().stream()
                .map(Row::getFormattedContents)
                .sorted()
                .toList();
    }
}
