package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.admin.JobRequest;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.storage.ChecksummedFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes with {@code experimental_tablets}. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TabletStoreTest {
    private static final int NODE_NUMBER = 3;
    private static final int ROW_COUNT = 400;
    private static final Map<String, Object> SETTINGS =
            Map.of("require_credentials", true, "experimental_tablets", true);

    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void keepsTheOldFormatWhileAnEarlierBuildMayOpenTheStores() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(
                root, 3, SETTINGS, new FeatureVersions(FeatureVersions.FIRST, FeatureVersions.CORRECTED_APPLY));

        storeRowsAndStopNode();

        assertThat(List.of(readFormat("base"), readFormat("view"))).containsOnly(3);
        assertThat(getStoreDirectory("base").resolve("tablets-0")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"base", "view"})
    void replacesADamagedBlockWithoutCopyingTheStore(String storeName) throws IOException, InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, SETTINGS);
        storeRowsAndStopNode();
        assertThat(readFormat(storeName)).isEqualTo(4);
        try (var file = new RandomAccessFile(
                getStoreDirectory(storeName).resolve("tablets-0").toFile(), "rw")) {
            file.seek(20_000);
            long intactBytes = file.readLong();
            file.seek(20_000);
            file.writeLong(~intactBytes);
        }
        cluster.startNode(NODE_NUMBER);

        runRepair(false);

        assertReplacedInPlace(storeName);
    }

    private void assertReplacedInPlace(String storeName) throws InterruptedException {
        Map<String, Long> counters =
                cluster.getClient(NODE_NUMBER).getLocalStatus().counters();
        assertThat(counters.get(storeName.equals("base") ? "restored_bytes" : "copied_view_bytes"))
                .isPositive();
        assertThat(cluster.getDataDirectory(NODE_NUMBER))
                .isDirectoryNotContaining(
                        entry -> entry.getFileName().toString().startsWith("set-aside"));
        runRepair(true);
        assertThat(cluster.getClient(1).listJobs()).allMatch(job -> job.driftedSegments() == 0);
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
            assertThat(session.execute("SELECT * FROM k.t").all()).hasSize(ROW_COUNT);
            assertThat(session.execute("SELECT * FROM k.v").all()).hasSize(ROW_COUNT);
        }
    }

    @Test
    void aRepairFindsAFileThatWasDeletedWhileItIsOpen() throws IOException, InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, SETTINGS);
        storeRowsAndStopNode();
        cluster.startNode(NODE_NUMBER);
        cluster.waitUntilHealthy();
        Files.delete(getStoreDirectory("view").resolve("tablets-0"));

        runRepair(false);

        assertReplacedInPlace("view");
    }

    @ParameterizedTest
    @CsvSource({"base, true", "base, false", "view, true", "view, false"})
    void replacesTheRowsOfAMissingOrTruncatedFile(String storeName, boolean isMissing)
            throws IOException, InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, SETTINGS);
        storeRowsAndStopNode();
        Path file = getStoreDirectory(storeName).resolve("tablets-0");
        if (isMissing) {
            Files.delete(file);
        } else {
            Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 20_000));
        }
        cluster.startNode(NODE_NUMBER);

        runRepair(false);

        assertReplacedInPlace(storeName);
    }

    private void storeRowsAndStopNode() throws InterruptedException {
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY, name text)");
            session.execute(
                    "CREATE MATERIALIZED VIEW k.v AS SELECT * FROM k.t WHERE name IS NOT NULL AND id IS NOT NULL PRIMARY KEY (id, name)");
            cluster.waitUntilHealthy();
            PreparedStatement insert = session.prepare("INSERT INTO k.t (id, name) VALUES (?, ?)");
            for (int id = 0; id < ROW_COUNT; id++) {
                session.execute(insert.bind(id, "n".repeat(500)));
            }
        }
        cluster.waitUntilHealthy();
        cluster.stopNode(NODE_NUMBER);
    }

    private void runRepair(boolean isDryRun) throws InterruptedException {
        cluster.waitUntilHealthy();
        cluster.getClient(1).startRepair(new JobRequest(null, null, null, isDryRun));
        cluster.waitUntil(() -> cluster.getClient(1).listJobs().stream().allMatch(job -> job.endTimeMillis() != 0));
        cluster.waitUntilHealthy();
    }

    private int readFormat(String storeName) {
        return new ChecksummedFile(getStoreDirectory(storeName).resolve("FORMAT")).read()[0];
    }

    private Path getStoreDirectory(String storeName) {
        return cluster.getDataDirectory(NODE_NUMBER).resolve(storeName);
    }
}
