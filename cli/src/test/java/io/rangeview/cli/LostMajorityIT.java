package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator's overrides, on five nodes: all are metadata voters, and the racks are {1, 4}, {2, 5} and {3}. */
class LostMajorityIT {
    private static final int RANGE_COUNT = 8;
    private static final int ROW_COUNT = 200;
    private static final int DRIVER_COUNT = 10;

    @Test
    void survivorThatCrashedBeforeOverrideKeepsEveryWriteInItsLog() throws Exception {
        try (var cluster = ProcessCluster.startCluster(
                        "lost-range-majority", 5, RANGE_COUNT, "--shards=2", "--set=event_loop_threads=2");
                var parcels = new ParcelTable(cluster)) {
            loadParcels(parcels);
            // While node 3 is dead, each write needs both other replicas, so the survivor's log has all of them.
            cluster.killNodes(cluster.getNode(3));
            waitUntilRangesHaveLeaders(cluster);
            moveParcels(parcels, 1);
            cluster.killNodes(cluster.getNode(1), cluster.getNode(2), cluster.getNode(4));
            cluster.startNode(cluster.getNode(1));
            cluster.startNode(cluster.getNode(4));

            recoverRanges(cluster, 2, 3);

            assertRecovered(cluster, parcels);
        }
    }

    @Test
    void survivingRackRecoversMetadataAndRanges() throws Exception {
        try (var cluster = ProcessCluster.startCluster("lost-metadata-majority", 5, RANGE_COUNT);
                var parcels = new ParcelTable(cluster)) {
            loadParcels(parcels);
            cluster.assertNoDrift(); // Every replica has applied every write when its scrub ends.
            cluster.killNodes(cluster.listNodes().toArray(LocalNode[]::new));
            Path dataDirectory = cluster.getNode(4).getDataDirectory();

            Launcher.runCommand("debug", "recover-metadata", "--data-directory", dataDirectory)
                    .assertFailure(1, "--accept-data-loss");
            Launcher.runCommand("debug", "recover-metadata", "--data-directory", dataDirectory, "--accept-data-loss")
                    .assertSuccess();
            cluster.startNode(cluster.getNode(1));
            cluster.startNode(cluster.getNode(4));
            recoverRanges(cluster, 2, 3, 5);

            assertRecovered(cluster, parcels);
        }
    }

    @Test
    void recoversAfterBothLostNodesRejoinedWithEmptyDisks() throws Exception {
        try (var cluster = ProcessCluster.startCluster("two-empty-disks", 5, RANGE_COUNT);
                var parcels = new ParcelTable(cluster)) {
            loadParcels(parcels);
            cluster.assertNoDrift();
            cluster.killNodes(cluster.getNode(2), cluster.getNode(3));
            for (LocalNode node : List.of(cluster.getNode(2), cluster.getNode(3))) {
                Directories.deleteRecursively(node.getDataDirectory());
                cluster.startNode(node);
            }

            recoverRanges(cluster);

            assertRecovered(cluster, parcels);
        }
    }

    private static void loadParcels(ParcelTable parcels) throws IOException, InterruptedException {
        parcels.loadParcels(ROW_COUNT, DRIVER_COUNT);
        parcels.buildView();
        parcels.assertRowsEqualModel();
    }

    private static void moveParcels(ParcelTable parcels, int driverOffset) {
        for (int id = 0; id < ROW_COUNT; id++) {
            parcels.updateDriver(id, (id + driverOffset) % DRIVER_COUNT);
        }
        parcels.waitForWrites();
    }

    private static void waitUntilRangesHaveLeaders(ProcessCluster cluster) throws IOException, InterruptedException {
        ClusterClient client = cluster.createClient();
        cluster.waitUntil(
                "every range has a leader",
                () -> client.getStatus().ranges().stream()
                        .noneMatch(range -> range.leader().isEmpty()));
    }

    private static void recoverRanges(ProcessCluster cluster, int... lostNodeNumbers)
            throws IOException, InterruptedException {
        ClusterClient client = cluster.createClient();
        int survivorCount = cluster.listRunningNodes().size();
        cluster.waitUntil(
                "the survivors are connected",
                () -> client.getStatus().nodes().stream()
                                .filter(ClusterStatus.NodeSummary::live)
                                .count()
                        == survivorCount);
        CommandResult recovery =
                cluster.runCommand("recover-range", "--ranges=0-" + (RANGE_COUNT - 1), "--accept-data-loss");
        assertThat(recovery.assertSuccess().output()).contains("keeps the copy on");
        for (int nodeNumber : lostNodeNumbers) {
            cluster.runCommand("remove-node", cluster.getNode(nodeNumber).address())
                    .assertSuccess();
        }
    }

    /** Also restarts the cluster, so that the new epochs must have been stored. */
    private static void assertRecovered(ProcessCluster cluster, ParcelTable parcels)
            throws IOException, InterruptedException {
        cluster.waitUntilHealthy();
        parcels.assertRowsEqualModel();
        moveParcels(parcels, 2);
        List<LocalNode> survivors = cluster.listRunningNodes();
        cluster.killNodes(survivors.toArray(LocalNode[]::new));
        for (LocalNode node : survivors) {
            cluster.startNode(node);
        }
        cluster.waitUntilHealthy();
        parcels.assertRowsEqualModel();
        cluster.assertNoDrift();
    }
}
