package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.JobRequest;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.Family;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.TableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The third of three nodes loses its whole view store, and then single table files. The view has four ranges. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ViewStoreSalvageTest {
    private static final int NODE_NUMBER = 3;
    private static final int ROW_COUNT = 400;
    private static final String LONG_KEY = "k".repeat(15_000);

    @TempDir
    Path root;

    private EmbeddedCluster cluster;
    private Path viewDirectory;

    @BeforeEach
    void storeRows() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(
                root, 3, Map.of("require_credentials", true, "experimental_tablets", false));
        viewDirectory = cluster.getDataDirectory(NODE_NUMBER).resolve("view");
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY, name text)");
            session.execute(
                    "CREATE MATERIALIZED VIEW k.v AS SELECT * FROM k.t WHERE name IS NOT NULL AND id IS NOT NULL PRIMARY KEY (id, name)");
            cluster.waitUntilHealthy();
            for (int id = 0; id < ROW_COUNT; id++) {
                session.execute("INSERT INTO k.t (id, name) VALUES (?, ?)", id, LONG_KEY);
            }
        }
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void copiesOnlyTheLostRangesFromThePeers() throws IOException, InterruptedException {
        cluster.stopNode(NODE_NUMBER);
        StoreRecovery.markDamaged(viewDirectory, "bad manifest");
        long storeBytes = restartAndCountCopiedBytes();
        assertThat(viewDirectory.resolveSibling("set-aside-view-1")).exists();

        TableFiles.TableFile flippedFile = listRemovableTableFiles().getFirst();
        byte[] content = Files.readAllBytes(flippedFile.path());
        content[content.length / 2] ^= 1;
        Files.write(flippedFile.path(), content);
        assertCopiesRangesOf(flippedFile, storeBytes);
        assertThat(flippedFile.path()).doesNotExist();

        TableFiles.TableFile deletedFile = listRemovableTableFiles().getLast();
        Files.delete(deletedFile.path());
        assertCopiesRangesOf(deletedFile, storeBytes);
        assertThat(viewDirectory.resolveSibling("set-aside-view-2")).doesNotExist();
    }

    /** A copied file holds one range, unless a compaction has joined it with others. */
    private void assertCopiesRangesOf(TableFiles.TableFile file, long storeBytes) throws InterruptedException {
        int rangeCount = getRangeIndex(file.lastKey()) - getRangeIndex(file.firstKey()) + 1;
        assertThat(restartAndCountCopiedBytes()).isCloseTo(storeBytes * rangeCount / 4, within(storeBytes / 8));
    }

    /** Runs the node until a repair has read all its files. */
    private long restartAndCountCopiedBytes() throws InterruptedException {
        cluster.startNode(NODE_NUMBER);
        cluster.waitUntilHealthy();
        cluster.getClient(1).startRepair(new JobRequest(null, null, null, false));
        cluster.waitUntil(() -> cluster.getClient(1).listJobs().stream().allMatch(job -> job.endTimeMillis() != 0));
        cluster.waitUntilHealthy();
        assertThat(cluster.getClient(1).listJobs()).allMatch(job -> job.driftedSegments() == 0);
        long byteCount =
                cluster.getClient(NODE_NUMBER).getLocalStatus().counters().get("copied_view_bytes");
        cluster.stopNode(NODE_NUMBER);
        return byteCount;
    }

    /** A key's token follows its table id. */
    private static int getRangeIndex(byte[] key) {
        return Byte.toUnsignedInt(key[Integer.BYTES]) >> 6;
    }

    /** A peer copy writes its rows below level 0. */
    private List<TableFiles.TableFile> listRemovableTableFiles() {
        try (TableFiles files = new TableFiles(viewDirectory, RocksOptions.Role.VIEW)) {
            return files.listFiles().stream()
                    .filter(file -> file.family() == Family.ROWS && file.isRemovable())
                    .toList();
        }
    }
}
