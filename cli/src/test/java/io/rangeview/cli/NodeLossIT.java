package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.cli.fixture.CheckedTraffic;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** After each recovery, a further node is killed, so that the answers depend on the recovered replicas. */
class NodeLossIT {
    private static final int RANGE_COUNT = 16;
    private static final int ROW_COUNT = 2_000;
    private static final int WRITES_PER_STEP = 400;

    @Test
    void restartedNodeCatchesUpAndWholeClusterSurvivesKill() throws Exception {
        try (var cluster = ProcessCluster.startCluster(
                        "restart", 3, RANGE_COUNT, "--shards=2", "--set=event_loop_threads=2");
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT, ShipmentView.values())) {
            LocalNode node = cluster.getNode(2);
            long nodeId = cluster.getMember(node).id();
            traffic.waitForWrites(WRITES_PER_STEP);
            cluster.killNodes(node);
            traffic.waitForWrites(WRITES_PER_STEP);
            cluster.runCommand("status", "--wait-healthy=0").assertFailure(1, node.address());

            cluster.startNode(node);
            cluster.runCommand("status", "--wait-healthy=120").assertSuccess();
            assertThat(cluster.getMember(node).id()).isEqualTo(nodeId);
            cluster.killNodes(cluster.getNode(1));
            traffic.waitForWrites(WRITES_PER_STEP);
            traffic.assertViewsStayedReadable();

            cluster.runClusterCommand("stop", "--kill").assertSuccess();
            cluster.runClusterCommand("start").assertSuccess();
            traffic.waitForWrites(WRITES_PER_STEP);
            traffic.assertNoViolation();
            cluster.assertNoDrift();
        }
    }

    @Test
    void deadNodesShareIsRestoredAfterTimeout() throws Exception {
        try (var cluster = ProcessCluster.startCluster("re-replication", 4, RANGE_COUNT, "--node-down-timeout=10s");
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT, ShipmentView.values())) {
            NodeSummary deadMember = cluster.getMember(cluster.getNode(1));
            assertThat(deadMember.replicaCount()).isPositive();
            cluster.killNodes(cluster.getNode(1));

            cluster.createClient().waitUntilRemoved(deadMember.id(), ProcessCluster.TIMEOUT);

            assertThreeFullReplicas(cluster.waitUntilHealthy());
            assertExactAfterFurtherKill(cluster, traffic, cluster.getNode(2));
        }
    }

    @Test
    void addedNodeTakesOverFromRemovedLiveNode() throws Exception {
        try (var cluster = ProcessCluster.startCluster("add-remove", 3, RANGE_COUNT);
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT, ShipmentView.values())) {
            cluster.runClusterCommand("add").assertSuccess();
            String addedAddress = cluster.getNode(4).address();
            cluster.createClient()
                    .waitForStatus(
                            "the added node has a share",
                            ProcessCluster.TIMEOUT,
                            status -> status.ranges().stream()
                                                    .filter(range ->
                                                            range.replicas().contains(addedAddress))
                                                    .count()
                                            >= RANGE_COUNT / 4
                                    ? Optional.empty()
                                    : Optional.of(status.nodes().toString()));

            LocalNode removedNode = cluster.getNode(1);
            ProcessHandle removedProcess = removedNode.findProcess().orElseThrow();
            cluster.runCommand("remove-node", removedNode.address()).assertSuccess();

            cluster.waitUntil(
                    "the removed node exits",
                    () -> removedProcess.info().commandLine().isEmpty());
            assertThreeFullReplicas(cluster.waitUntilHealthy());
            assertExactAfterFurtherKill(cluster, traffic, cluster.getNode(3));
        }
    }

    @Test
    void founderWithEmptyDiskRejoinsAsNewNode() throws Exception {
        try (var cluster = ProcessCluster.startCluster("empty-disk", 3, RANGE_COUNT);
                var traffic = CheckedTraffic.startTraffic(cluster, ROW_COUNT, ShipmentView.values())) {
            LocalNode node = cluster.getNode(1);
            long oldNodeId = cluster.getMember(node).id();
            cluster.killNodes(node);
            Directories.deleteRecursively(node.getDataDirectory());

            cluster.startNode(node);

            cluster.createClient().waitUntilRemoved(oldNodeId, ProcessCluster.TIMEOUT);
            assertThreeFullReplicas(cluster.waitUntilHealthy());
            assertExactAfterFurtherKill(cluster, traffic, cluster.getNode(2));
        }
    }

    @Test
    void operatorRecoversRangesAfterLossOfTwoNodes() throws Exception {
        try (var cluster = ProcessCluster.startCluster("lost-majority", 3, 4);
                var parcels = new ParcelTable(cluster)) {
            parcels.loadParcels(200, 10);
            parcels.buildView();
            parcels.assertRowsEqualModel();
            cluster.runCommand("recover-range", "--ranges=0-3", "--accept-data-loss")
                    .assertFailure(1, "live majority");
            LocalNode survivor = cluster.getNode(3);
            cluster.killNodes(cluster.getNode(1), cluster.getNode(2));
            cluster.stopNode(survivor);

            Launcher.runCommand(
                            "debug",
                            "recover-metadata",
                            "--data-directory",
                            survivor.getDataDirectory(),
                            "--accept-data-loss")
                    .assertSuccess();
            cluster.startNode(survivor);
            cluster.runCommand("recover-range", "--ranges=0-3").assertFailure(1, "--accept-data-loss");
            cluster.runCommand("recover-range", "--ranges=0-3", "--accept-data-loss")
                    .assertSuccess();
            cluster.runCommand("remove-node", cluster.getNode(1).address()).assertSuccess();
            cluster.runCommand("remove-node", cluster.getNode(2).address()).assertSuccess();

            cluster.waitUntilHealthy();
            parcels.assertRowsEqualModel();
            parcels.updateDriver(0, 99);
            parcels.assertRowsEqualModel();
        }
    }

    private static void assertThreeFullReplicas(ClusterStatus status) {
        assertThat(status.nodes())
                .extracting(NodeSummary::replicaCount)
                .containsExactly(RANGE_COUNT, RANGE_COUNT, RANGE_COUNT);
        assertThat(status.views()).hasSize(2).allMatch(view -> view.freshReplicaCount() == 3 * RANGE_COUNT);
    }

    private static void assertExactAfterFurtherKill(ProcessCluster cluster, CheckedTraffic traffic, LocalNode node)
            throws Exception {
        cluster.assertNoDrift();
        cluster.killNodes(node);
        traffic.waitForWrites(WRITES_PER_STEP);
        traffic.assertViewsStayedReadable();
        traffic.assertNoViolation();
    }
}
