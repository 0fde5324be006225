package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.placement.Planner;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SiteLayout;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sites of four nodes each. The machines with odd indexes are in the preferred one. */
final class TwoSiteTest {
    private static final int NODE_COUNT = 8;
    private static final int ROW_COUNT = 50;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void preferredSiteServesAloneAfterTheLossOfTheOther(boolean hasWitnesses) {
        ReplicaLayout layout = hasWitnesses ? ReplicaLayout.TWO_WITNESSES : ReplicaLayout.THREE_REPLICAS;
        var cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 16, 1, NODE_COUNT, layout),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS,
                new SiteLayout(List.of(5)));
        Machine coordinator = cluster.getMachine(1);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(coordinator, ROW_COUNT, 1, 10);
        cluster.waitFor(cluster.call(
                coordinator, node -> node.getMetadataService().submit(new MetadataCommand.SetPreferredSite("site1"))));
        cluster.waitUntil("the moves end", () -> Planner.isBalanced(coordinator.getMetadata()));
        cluster.waitUntilHealthy();

        IntStream.range(0, NODE_COUNT / 2)
                .forEach(index -> cluster.getMachine(2 * index).crash());

        for (int round = 2; round < 30; round++) {
            cluster.runFor(Duration.ofSeconds(5));
            cluster.writeRows(coordinator, ROW_COUNT, round, 10);
            assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW)).isEmpty();
            assertThat(listFailedReads(cluster, coordinator, Shipments.TABLE)).isEmpty();
        }
        cluster.waitFor(cluster.call(
                coordinator, node -> node.getMetadataService().submit(new MetadataCommand.SetPreferredSite(null))));
    }
}
