package io.rangeview.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.UndropRequest;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.range.RangeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes whose four base ranges are above {@code range_store_min_size}. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RangeStoreTest {
    private static final List<Integer> NODE_NUMBERS = List.of(1, 2, 3);
    private static final int RANGE_COUNT = 4;
    private static final int ROW_COUNT = 400;

    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @BeforeEach
    void storeRows() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(
                root,
                3,
                Map.of("require_credentials", true, "range_store_min_size", "64k", "experimental_tablets", false));
        try (CqlSession session = openSession()) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY, depot int, manifest text)");
            session.execute(
                    "CREATE MATERIALIZED VIEW k.v AS SELECT * FROM k.t WHERE depot IS NOT NULL AND id IS NOT NULL PRIMARY KEY (depot, id)");
            cluster.waitUntilHealthy();
            for (int id = 0; id < ROW_COUNT; id++) {
                session.execute("INSERT INTO k.t (id, depot, manifest) VALUES (?, 1, ?)", id, createManifest(id));
            }
        }
        runRepair();
        NODE_NUMBERS.forEach(cluster::stopNode);
        NODE_NUMBERS.forEach(cluster::startNode);
        cluster.waitUntil(() -> NODE_NUMBERS.stream()
                .allMatch(number -> listRangeStores(number).size() == RANGE_COUNT && !hasSharedValues(number)));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void anEmptyNodeGetsTheFilesOfEachRange() throws InterruptedException {
        cluster.stopNode(3);
        IoUtil.delete(cluster.getDataDirectory(3).toFile(), false);
        cluster.startNode(3);

        cluster.waitUntil(() -> listRangeStores(3).size() == RANGE_COUNT);
        assertAllRowsExist();
        assertThat(cluster.getClient(3).getLocalStatus().counters())
                .containsEntry("file_snapshots", (long) RANGE_COUNT);
    }

    @Test
    void aDamagedFileCostsOnlyTheStoreOfItsRange() throws IOException, InterruptedException {
        cluster.stopNode(1);
        List<Path> stores = listRangeStores(1);
        damageValues(stores.getFirst());

        cluster.startNode(1);
        cluster.waitUntilHealthy();

        runRepair();

        assertAllRowsExist();
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-base-1/cells-1.blob"))
                .exists();
        assertThat(listRangeStores(1)).doesNotContain(stores.getFirst()).containsAll(stores.subList(1, RANGE_COUNT));
        assertThat(cluster.getClient(1).getLocalStatus().counters()).containsEntry("file_snapshots", 1L);
    }

    @Test
    void storesThatDoNotOpenCostOnlyTheirRanges() throws IOException, InterruptedException {
        cluster.stopNode(1);
        List<Path> stores = listRangeStores(1);
        IoUtil.delete(stores.get(0).toFile(), false);
        Files.writeString(stores.get(1).resolve("CURRENT"), "no manifest");
        cluster.startNode(1);

        assertAllRowsExist();
        assertThat(listRangeStores(1))
                .doesNotContainAnyElementsOf(stores.subList(0, 2))
                .containsAll(stores.subList(2, RANGE_COUNT));
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-1")).doesNotExist();
    }

    @Test
    void theSalvageOfTheSharedStoreKeepsTheRangeStores() throws InterruptedException {
        cluster.stopNode(1);
        List<Path> stores = listRangeStores(1);
        StoreRecovery.markDamaged(cluster.getDataDirectory(1).resolve("base"), "wrong checksum");
        cluster.startNode(1);

        assertAllRowsExist();
        assertThat(listRangeStores(1)).isEqualTo(stores);
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-base-1/damaged"))
                .exists();
        assertThat(cluster.getClient(1).getLocalStatus().counters()).containsEntry("restored_bytes", 0L);
    }

    @Test
    void damageInAllRangesSalvagesEachOnce() throws IOException, InterruptedException {
        cluster.stopNode(1);
        for (Path store : listRangeStores(1)) {
            damageValues(store);
        }
        cluster.startNode(1);
        cluster.waitUntilHealthy();
        runRepair();

        assertAllRowsExist();
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-base-" + RANGE_COUNT))
                .exists();
        assertThat(cluster.getDataDirectory(1).resolve("set-aside-base-" + (RANGE_COUNT + 1)))
                .doesNotExist();
    }

    @Test
    void aTruncatedTableReturnsItsSpace() throws InterruptedException {
        cluster.waitUntilHealthy();
        try (CqlSession session = openSession()) {
            session.execute("TRUNCATE k.t");
        }
        cluster.getClient(1).releaseRetainedTables(new UndropRequest(null, "k.t", null));

        cluster.waitUntil(() -> listRangeStores(1).stream().noneMatch(RangeStoreTest::hasValueFile));
    }

    private void assertAllRowsExist() throws InterruptedException {
        cluster.waitUntilHealthy();
        runRepair();
        try (CqlSession session = openSession()) {
            for (String table : List.of("k.t", "k.v")) {
                assertThat(session.execute("SELECT id, manifest FROM " + table).all())
                        .hasSize(ROW_COUNT)
                        .allMatch(row -> row.getString(1).equals(createManifest(row.getInt(0))));
            }
        }
    }

    private void runRepair() throws InterruptedException {
        cluster.getClient(2).startRepair(new JobRequest(null, null, null, false));
        cluster.waitUntil(() -> cluster.getClient(2).listJobs().stream().allMatch(job -> job.endTimeMillis() != 0));
    }

    private CqlSession openSession() {
        return cluster.openSession(cluster.getCredentials().password());
    }

    private List<Path> listRangeStores(int number) {
        return RangeDirectories.listEntries(cluster.getDataDirectory(number).resolve("base/ranges"));
    }

    private boolean hasSharedValues(int number) {
        return hasValueFile(cluster.getDataDirectory(number).resolve("base"));
    }

    private static void damageValues(Path store) throws IOException {
        Path file = store.resolve("cells-1.blob");
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("manifest", "Manifest"), ISO_8859_1);
    }

    private static boolean hasValueFile(Path store) {
        return RangeDirectories.listEntries(store).stream()
                .anyMatch(file -> file.getFileName().toString().startsWith("cells-"));
    }

    private static String createManifest(int id) {
        return ("manifest " + id + ";").repeat(200);
    }
}
