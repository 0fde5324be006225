package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.storage.range.RangeDirectories;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directories that {@code scripts/record-stored-data} recorded with a released version. */
class StoredDataIT {
    static final Path RESOURCE_DIRECTORY = Path.of("src/test/resources/stored-data");

    /** A fixture has fixed addresses, so the test runs of one machine take turns. */
    static final Path LOCK_FILE = Path.of("/tmp/rangeview-stored-data.lock");

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-2", "format-3", "format-4", "format-5", "format-6"})
    void servesAllRecordedDataAndAcceptsNewWrites(String fixtureName) throws Exception {
        Path archive = RESOURCE_DIRECTORY.resolve(fixtureName + ".tar.gz");
        try (var lockChannel = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockChannel.lock();
                var cluster = ProcessCluster.startFromArchive("stored-data", archive, true)) {
            assertThat(cluster.createClient().getStatus().nodes()).hasSize(3);
            assertRecordedAnswers(cluster);
            runAsAdmin(cluster, "repair", "--dry-run").assertSuccess();
            assertRecordedRole(cluster);

            var client = cluster.createClient();
            // The clusters of earlier formats finalize by themselves.
            if (fixtureName.compareTo("format-5") >= 0) {
                runAsAdmin(cluster, "upgrade", "--finalize").assertSuccess();
            }
            cluster.waitUntil(
                    "the upgrade is finalized",
                    () -> client.getUpgradeStatus().activeFeatureVersion() == FeatureVersions.SUPPORTED.latest());

            // The second start reads what the first one has migrated, and moves it to range stores.
            cluster.runClusterCommand("stop").assertSuccess();
            cluster.runClusterCommand("start", "--set", "range_store_min_size=1k")
                    .assertSuccess();
            var nodes = cluster.listNodes();
            cluster.waitUntil(
                    "each node has moved a range to its own store",
                    () -> nodes.stream()
                            .allMatch(node -> RangeDirectories.listEntries(
                                                    node.getDataDirectory().resolve("base/ranges"))
                                            .size()
                                    > 1));
            cluster.waitUntilHealthy();
            assertRecordedAnswers(cluster);
            assertNewWrites(cluster);
            runAsAdmin(cluster, "repair", "--dry-run").assertSuccess();
            for (var node : cluster.listNodes()) {
                assertThat(node.getDataDirectory().resolve("set-aside-1")).doesNotExist();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-3", "format-4", "format-5", "format-6"})
    void restoresTheRecordedBackup(String fixtureName) throws Exception {
        String archive = RESOURCE_DIRECTORY.resolve(fixtureName + ".tar.gz").toString();
        try (var cluster = ProcessCluster.startCluster("stored-backup", 1, 2, ProcessCluster.REQUIRE_CREDENTIALS)) {
            String directory = cluster.getDirectory().toString();
            Launcher.runProcess(new ProcessBuilder("tar", "-xzf", archive, "-C", directory, "backup", "answers.txt"))
                    .assertSuccess();

            runAsAdmin(
                            cluster,
                            "restore",
                            "--from",
                            cluster.getDirectory().resolve("backup").toAbsolutePath())
                    .assertSuccess();

            assertRecordedAnswers(cluster);
            assertRecordedRole(cluster);
            assertNewWrites(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-3", "format-4", "format-5", "format-6"})
    void continuesTheRecordedBackup(String fixtureName) throws Exception {
        Path archive = RESOURCE_DIRECTORY.resolve(fixtureName + ".tar.gz");
        try (var lockChannel = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockChannel.lock();
                var cluster = ProcessCluster.startFromArchive("continued-backup", archive, true)) {
            Path location = cluster.getDirectory().resolve("backup").toAbsolutePath();

            assertThat(runAsAdmin(cluster, "backup", "--to", location)
                            .assertSuccess()
                            .output())
                    .contains("Backup 00000003-");

            runAsAdmin(cluster, "shell", "-e", "DROP KEYSPACE k").assertSuccess();
            runAsAdmin(cluster, "restore", "--from", location).assertSuccess();
            assertRecordedAnswers(cluster);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"format-3", "format-4", "format-5", "format-6"})
    void finishesAnInterruptedDeleteAndInterruptedBatches(String fixtureName) throws Exception {
        Path archive = RESOURCE_DIRECTORY.resolve(fixtureName + "-interrupted.tar.gz");
        try (var lockChannel = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockChannel.lock();
                var cluster = ProcessCluster.startFromArchive("interrupted-writes", archive, false);
                var session = cluster.openSession()) {
            cluster.waitUntil(
                    "only route 2 has a row",
                    () -> session.execute("SELECT id FROM k.by_depot").all().size() == 1);
            assertThat(session.execute("SELECT route FROM k.parcels")
                            .map(row -> row.getInt(0))
                            .all())
                    .containsExactly(2);

            cluster.waitUntil(
                    "all partitions have the same batches",
                    () -> Set.copyOf(listBatchIds(session)).size() == 1);
            assertThat(listBatchIds(session))
                    .hasSize(8)
                    .allSatisfy(ids -> assertThat(ids).contains(0, 1).doesNotHaveDuplicates());
            cluster.assertNoDrift();
        }
    }

    private static List<List<Integer>> listBatchIds(CqlSession session) {
        return session.execute("SELECT batch_ids FROM k.batches")
                .map(row -> row.getList(0, Integer.class).stream().sorted().toList())
                .all();
    }

    private static void assertRecordedAnswers(ProcessCluster cluster) throws Exception {
        List<String> expectedRows = listJsonRows(
                addWriteTimeOfAddedField(Files.readString(cluster.getDirectory().resolve("answers.txt"))));
        CommandResult result = runAsAdmin(cluster, "shell", "-f", RESOURCE_DIRECTORY.resolve("queries.cql"));

        assertThat(expectedRows).hasSizeGreaterThan(100);
        assertThat(listJsonRows(result.assertSuccess().output())).containsExactlyElementsOf(expectedRows);
    }

    /** Up to release 0.2.0, {@code writetime()} omitted the null of the third field, which the type gained after the write. */
    private static String addWriteTimeOfAddedField(String answers) {
        return answers.replaceAll("(\"writetime\\(receiver\\)\": \\[\\w+, \\w+)]", "$1, null]");
    }

    private static void assertRecordedRole(ProcessCluster cluster) throws Exception {
        Path passwordFile = Files.writeString(cluster.getDirectory().resolve("reader-password"), "reader-password");
        CommandResult result = cluster.runCommand(
                "shell",
                "--username=reader",
                "--password-file=" + passwordFile,
                "--trusted-certificate=" + cluster.getClusterDirectory().resolve("ca.crt"),
                "--execute=SELECT JSON code FROM k.codes WHERE id = 2; DELETE FROM k.codes WHERE id = 2");

        assertThat(listJsonRows(result.output())).containsExactly("{\"code\": \"no TTL\"}");
        assertThat(result.assertExitCode(1).errorOutput()).contains("reader");
    }

    /** The first write must lose to a recorded tombstone, whose timestamp is in the future. */
    private static void assertNewWrites(ProcessCluster cluster) throws Exception {
        CommandResult result = runAsAdmin(cluster, "shell", "-k", "k", "-e", """
                CONSISTENCY SERIAL;
                UPDATE parcels USING TIMESTAMP 3999999999999999 SET depot = 'new' WHERE route = 11 AND id = 1;
                UPDATE parcels SET depot = 'new', events = events + ['new'] WHERE route = 1 AND id = 3;
                UPDATE parcels SET depot = 'new', sender = {name: 'di'} WHERE route = 3 AND id = 1 IF depot = 'bergen';
                BEGIN BATCH
                  INSERT INTO parcels (route, id, depot) VALUES (4, 1, 'new');
                  DELETE FROM parcels WHERE route = 2;
                APPLY BATCH;
                SELECT JSON route, id FROM by_depot WHERE depot = 'new';
                SELECT JSON route, id FROM by_depot WHERE depot = 'bergen';
                SELECT JSON route, id FROM by_sender WHERE route = 3 AND sender = {name: 'di'};
                SELECT JSON events FROM parcels WHERE route = 1 AND id = 3;
                """);

        assertThat(listJsonRows(result.assertSuccess().output()))
                .containsExactly(
                        "{\"route\": 1, \"id\": 3}",
                        "{\"route\": 3, \"id\": 1}",
                        "{\"route\": 4, \"id\": 1}",
                        "{\"route\": 3, \"id\": 1}",
                        "{\"events\": [\"booked\", \"moved\", \"new\"]}");
    }

    private static CommandResult runAsAdmin(ProcessCluster cluster, Object... arguments) throws Exception {
        Object[] allArguments = Arrays.copyOf(arguments, arguments.length + 1);
        allArguments[arguments.length] = "--cluster-directory=" + cluster.getClusterDirectory();
        return cluster.runCommand(allArguments);
    }

    private static List<String> listJsonRows(String shellOutput) {
        return shellOutput
                .lines()
                .map(String::strip)
                .filter(line -> line.startsWith("{"))
                .toList();
    }
}
