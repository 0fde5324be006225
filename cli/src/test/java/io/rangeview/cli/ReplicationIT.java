package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.cli.fixture.ParcelTable;
import io.rangeview.cli.fixture.ProcessCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationIT {
    private static final int ROW_COUNT = 500;

    @Test
    void growsToFiveReplicasSurvivesTwoDeathsAndShrinksAgain() throws Exception {
        try (var cluster = ProcessCluster.startCluster("replication", 7, 8, "--node-down-timeout=5s");
                var parcels = new ParcelTable(cluster)) {
            parcels.loadParcels(ROW_COUNT, 20);
            parcels.buildView();
            cluster.runCommand("replication", "--replicas", 4).assertFailure(2, "must be 3 or 5, got 4");

            cluster.runCommand("replication", "--replicas", 5).assertSuccess();
            assertThat(cluster.waitUntilHealthy().replication()).isEqualTo(new ClusterStatus.Replication(5, 0, 0, 2));

            List<String> addresses =
                    cluster.waitUntilHealthy().ranges().getFirst().replicas();
            cluster.killNodes(cluster.getNodeAt(addresses.get(1)), cluster.getNodeAt(addresses.get(2)));
            parcels.assertRowsEqualModel();
            ClusterStatus status = cluster.createClient().waitUntilHealthy(ProcessCluster.TIMEOUT);
            assertThat(status.ranges()).allMatch(range -> range.liveReplicas().size() == 5);

            cluster.runCommand("replication", "--replicas", 3).assertSuccess();
            assertThat(cluster.runCommand("status", "--wait-healthy", 60)
                            .assertSuccess()
                            .output())
                    .contains("Each range keeps 3 replicas, and the cluster tolerates 1 more node failure.");
            parcels.assertRowsEqualModel();
        }
    }

    @Test
    void witnessesKeepEveryRowAfterTwoReplicasDieWithTheirDisks() throws Exception {
        try (var cluster = ProcessCluster.startCluster("witnesses", 7, 4, "--witnesses=2", "--node-down-timeout=5s");
                var parcels = new ParcelTable(cluster)) {
            parcels.buildView();
            List<String> addresses =
                    cluster.waitUntilHealthy().ranges().getFirst().replicas();
            parcels.loadParcels(ROW_COUNT, 20);

            // Neither node starts again.
            cluster.killNodes(cluster.getNodeAt(addresses.get(0)), cluster.getNodeAt(addresses.get(1)));

            parcels.assertRowsEqualModel();
            ClusterStatus status = cluster.createClient().waitUntilHealthy(ProcessCluster.TIMEOUT);
            // Five nodes remain, so a range that lost two replicas would have no node for its second copy.
            assertThat(status.replication()).isEqualTo(new ClusterStatus.Replication(3, 2, 0, 1));
            for (int id = 0; id < ROW_COUNT; id++) {
                parcels.updateDriver(id, id % 7);
            }
            parcels.waitForWrites();
            parcels.assertRowsEqualModel();
        }
    }

    @Test
    void movesLeadersToThePreferredSiteAndSurvivesItsLoss() throws Exception {
        try (var cluster = ProcessCluster.startCluster("sites", 3, 4, "--sites=3")) {
            cluster.runCommand("replication", "--preferred-site", "mars")
                    .assertFailure(1, "the sites are site1, site2, site3");

            cluster.runCommand("replication", "--preferred-site", "site2").assertSuccess();
            ClusterStatus status = cluster.waitUntilHealthy();
            assertThat(status.sites())
                    .extracting(ClusterStatus.SiteSummary::preferred)
                    .containsExactly(false, true, false);
            assertThat(status.sites()).allMatch(ClusterStatus.SiteSummary::lossTolerated);

            cluster.killNodes(
                    cluster.getNodeAt(status.ranges().getFirst().replicas().get(1)));
            assertThat(cluster.runCommand("replication", "--preferred-site", "site3")
                            .assertSuccess()
                            .output())
                    .containsPattern("site3 .* NOT tolerated . yes");
        }
    }

    @Test
    void changeToThreeReplicasEndsOnOneNode() throws Exception {
        try (var cluster = ProcessCluster.startCluster("sole-node-layout", 1, 4)) {
            assertThat(cluster.runCommand("replication", "--replicas", 3, "--witnesses", 0)
                            .assertSuccess()
                            .output())
                    .contains("Each range keeps 3 replicas (4 do not yet)");
        }
    }
}
