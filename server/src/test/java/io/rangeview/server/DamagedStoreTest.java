package io.rangeview.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.JobRequest;
import io.rangeview.schema.RangeLayout;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.space.DiskReservations;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair meets one flipped bit on each of three nodes. No node may give up its id or an intact row. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedStoreTest {
    private static final List<Integer> NODE_NUMBERS = List.of(1, 2, 3);
    private static final int ROW_COUNT = 40;

    /** Rows in three different base ranges. */
    private static final List<Integer> DAMAGED_IDS = List.of(5, 1, 3);

    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @BeforeEach
    void storeRows() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of("require_credentials", true));
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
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
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void damagedViewValuesAreRepairedInTheirStores() throws IOException, InterruptedException {
        startRepairOfDamagedStores("view");

        waitForJobs();

        assertAllRowsExist();
        assertThat(cluster.getClient(1).listJobs()).anyMatch(job -> job.driftedSegments() == DAMAGED_IDS.size());
        for (int number : NODE_NUMBERS) {
            assertThat(cluster.getDataDirectory(number)).isDirectoryNotContaining("glob:**/set-aside-*");
        }
    }

    @Test
    void damagedBaseStoresKeepTheirIntactRanges() throws IOException, InterruptedException {
        startRepairOfDamagedStores("base");

        for (int number : NODE_NUMBERS) {
            Path damagedStore = cluster.getDataDirectory(number).resolve("set-aside-base-1");
            Path discardedData = cluster.getDataDirectory(number).resolve("set-aside-1");
            cluster.waitUntil(() -> Files.exists(damagedStore) || Files.exists(discardedData));
            assertThat(discardedData).doesNotExist();
        }
        waitForJobs();
        assertAllRowsExist();
    }

    /** With three nodes the rows can come only from the damaged stores, and with two only from the third node. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void nodesWithoutSpaceForACopyKeepTheirIds(int damagedCount) throws InterruptedException {
        for (int number : NODE_NUMBERS.subList(0, damagedCount)) {
            Path directory = cluster.getDataDirectory(number);
            StoreRecovery.markDamaged(directory.resolve("base"), "bad checksum");
            // The space ends within a range.
            AtomicInteger checkCount = new AtomicInteger();
            LongSupplier freeBytes = () -> checkCount.getAndIncrement() == 1 ? Long.MAX_VALUE : 100;
            new StoreRecovery(directory)
                    .replaceDamagedStores(
                            new RangeLayout(4),
                            256 << 20,
                            new DiskReservations(freeBytes),
                            () -> new StoreRecovery.MemberPosition(number - 1, 3),
                            () -> false);
            assertThat(directory.resolve("set-aside-base-1/incomplete-salvage")).exists();
            if (damagedCount == 2) {
                IoUtil.delete(directory.resolve("set-aside-base-1").toFile(), false);
            }
        }

        NODE_NUMBERS.forEach(cluster::startNode);

        assertAllRowsExist();
        for (int number : NODE_NUMBERS) {
            assertThat(cluster.getDataDirectory(number).resolve("set-aside-1")).doesNotExist();
        }
    }

    private void startRepairOfDamagedStores(String storeName) throws IOException, InterruptedException {
        for (int number : NODE_NUMBERS) {
            damageValue(
                    cluster.getDataDirectory(number).resolve(storeName), createManifest(DAMAGED_IDS.get(number - 1)));
            cluster.startNode(number);
        }
        cluster.waitUntilHealthy();
        startRepair();
    }

    private void assertAllRowsExist() throws InterruptedException {
        cluster.waitUntilHealthy();
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
            for (String table : List.of("k.t", "k.v")) {
                assertThat(session.execute("SELECT id, manifest FROM " + table).all())
                        .hasSize(ROW_COUNT)
                        .allMatch(row -> row.getString(1).equals(createManifest(row.getInt(0))));
            }
        }
    }

    private void runRepair() throws InterruptedException {
        startRepair();
        waitForJobs();
    }

    private void startRepair() {
        cluster.getClient(1).startRepair(new JobRequest(null, null, null, false));
    }

    private void waitForJobs() throws InterruptedException {
        cluster.waitUntil(() -> cluster.getClient(1).listJobs().stream().allMatch(job -> job.endTimeMillis() != 0));
    }

    private static void damageValue(Path storeDirectory, String value) throws IOException {
        int damagedFileCount = 0;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(storeDirectory, "cells-*.blob")) {
            for (Path file : files) {
                String content = Files.readString(file, ISO_8859_1);
                Files.writeString(file, content.replace(value, "M" + value.substring(1)), ISO_8859_1);
                damagedFileCount += content.contains(value) ? 1 : 0;
            }
        }
        assertThat(damagedFileCount).isPositive();
    }

    private static String createManifest(int id) {
        return ("manifest " + id + ";").repeat(200);
    }
}
