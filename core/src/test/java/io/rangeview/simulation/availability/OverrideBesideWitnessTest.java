package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Of five voters, only a replica that has missed the last writes and a witness that holds them survive. */
final class OverrideBesideWitnessTest {
    private static final int ROW_COUNT = 20;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 9, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            ShipmentCluster.LARGE_LOG_OPTIONS);

    @Test
    @ExpectedFailure(message = "[rows after the override]")
    void survivorTakesTheWritesOfTheWitness() {
        List<Machine> voters = cluster.getCluster().getLatestMetadata().ranges().getFirst().getVoters().stream()
                .map(nodeId -> findMachine(cluster, nodeId))
                .toList();
        Machine survivor = voters.get(2);
        survivor.stop();
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(1));
        Stream.of(0, 1, 3).map(voters::get).forEach(Machine::retire);
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        survivor.callNode(node -> node.getMetadataService().confirmDisks());
        CommandResult result = cluster.waitFor(
                cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        assertThat(result).isEqualTo(CommandResult.ACCEPTED);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(ClusterFixtures.readRange(cluster, survivor, Shipments.TABLE, 0)
                        .size())
                .as("rows after the override")
                .isEqualTo(ROW_COUNT);
    }
}
