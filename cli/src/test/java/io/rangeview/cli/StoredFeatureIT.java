package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.Directories;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the clusters that {@code scripts/record-stored-features} recorded with a released version. */
class StoredFeatureIT {
    private static final Path LOCATION = Path.of("/tmp/rangeview-stored-archive");

    @ParameterizedTest
    @ValueSource(strings = {"format-5", "format-6"})
    void continuesIndexesCountersStreamsAndTheArchive(String fixtureName) throws Exception {
        Path fixture = StoredDataIT.RESOURCE_DIRECTORY.resolve(fixtureName + "-features.tar.gz");
        try (var lockChannel =
                        FileChannel.open(StoredDataIT.LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lockChannel.lock()) {
            Directories.deleteRecursively(LOCATION);
            Files.createDirectory(LOCATION);
            Launcher.runProcess(new ProcessBuilder(
                            "tar",
                            "-xzf",
                            fixture.toString(),
                            "-C",
                            LOCATION.toString(),
                            "--strip-components=2",
                            "./archive"))
                    .assertSuccess();
            try (var cluster = ProcessCluster.startFromArchive("stored-features", fixture, false);
                    var session = cluster.openSession()) {
                assertRecordedState(cluster, session);
                cluster.runCommand("upgrade", "--finalize").assertSuccess();
                assertRecordedState(cluster, session);
                assertNewWrites(cluster, session);
                assertRestores(cluster, session);
                cluster.assertNoDrift();
            } finally {
                Directories.deleteRecursively(LOCATION);
            }
        }
    }

    private static void assertRecordedState(ProcessCluster cluster, CqlSession session) throws Exception {
        assertThat(selectIds(session, "parcels WHERE depot = 'bergen'")).containsExactly(1, 2);
        assertThat(selectIds(session, "parcels WHERE tags CONTAINS 'fragile'")).containsExactly(2, 5);
        assertThat(selectTotals(session, "scans")).containsExactly(13L, 6L);
        assertThat(readChanges(cluster, "--from-start"))
                .containsExactlyInAnyOrderElementsOf(
                        Files.readAllLines(cluster.getDirectory().resolve("changes.jsonl")));
    }

    /** The recorded cursor follows the inserts. */
    private static void assertNewWrites(ProcessCluster cluster, CqlSession session) throws Exception {
        String cursorOption = "--cursor-file=" + cluster.getDirectory().resolve("cursor");
        assertThat(readChanges(cluster, cursorOption))
                .hasSize(5)
                .noneMatch(change -> change.contains("\"operation\":\"insert\""));

        session.execute("UPDATE k.parcels SET depot = 'bergen' WHERE id = 6");
        session.execute("UPDATE k.scans SET total = total + 1 WHERE id = 1");

        assertThat(readChanges(cluster, cursorOption))
                .singleElement()
                .asString()
                .contains("\"key\":{\"id\":6}");
        assertThat(selectIds(session, "parcels WHERE depot = 'bergen'")).containsExactly(1, 2, 6);
        assertThat(selectTotals(session, "scans")).containsExactly(14L, 6L);
    }

    private static void assertRestores(ProcessCluster cluster, CqlSession session) throws Exception {
        String recordedTime =
                Files.readString(cluster.getDirectory().resolve("restore-time")).strip();
        restoreTable(cluster, recordedTime, "parcels", "old_parcels");
        restoreTable(cluster, recordedTime, "scans", "old_scans");
        restoreTable(cluster, Instant.now().toString(), "parcels", "new_parcels");
        cluster.runCommand("undrop", "--table=k.dropped").assertSuccess();

        assertThat(selectIds(session, "old_parcels WHERE depot = 'oslo'")).containsExactly(4, 5, 6);
        assertThat(selectIds(session, "old_parcels")).containsExactly(1, 2, 4, 5, 6);
        assertThat(selectTotals(session, "old_scans")).containsExactly(3L, 5L);
        assertThat(session.execute("SELECT JSON * FROM k.new_parcels")
                        .map(row -> row.getString(0))
                        .all())
                .isEqualTo(session.execute("SELECT JSON * FROM k.parcels")
                        .map(row -> row.getString(0))
                        .all());
        assertThat(session.execute("SELECT manifest FROM k.dropped").one().getString(0))
                .hasSize(2000);
    }

    private static void restoreTable(ProcessCluster cluster, String time, String table, String newName)
            throws Exception {
        cluster.runCommand("restore", "--from", LOCATION, "--at", time, "--table=k." + table, "--as=k." + newName)
                .assertSuccess();
    }

    private static List<String> readChanges(ProcessCluster cluster, String option) throws Exception {
        return cluster.runCommand("changes", "--table=k.parcels", option)
                .assertSuccess()
                .output()
                .lines()
                .toList();
    }

    private static List<Integer> selectIds(CqlSession session, String tableAndRestriction) {
        return session.execute("SELECT id FROM k." + tableAndRestriction).map(row -> row.getInt(0)).all().stream()
                .sorted()
                .toList();
    }

    private static List<Long> selectTotals(CqlSession session, String table) {
        return session.execute("SELECT total FROM k." + table + " WHERE id IN (1, 2)")
                .map(row -> row.getLong(0))
                .all();
    }
}
