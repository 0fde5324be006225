package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two of five nodes, which hold view slots of range 0, die for good. The operator then follows the advice of {@code remove-node}. */
final class ReturnToThreeReplicasTest {
    private static final int ROW_COUNT = 40;

    @ParameterizedTest
    @CsvSource({"3, 2, 0", "3, 2, 2", "5, 0, 0", "5, 0, 2"})
    void survivorsKeepAllRowsAndServeViewsThroughout(int replicaCount, int witnessCount, int survivorSlot) {
        var cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 8, 1, 5, new ReplicaLayout(replicaCount, witnessCount)),
                NodeOptions.DEFAULT,
                SimulatedProcess.SMALL_LOG_OPTIONS);
        Machine survivor = findReplica(cluster, 0, survivorSlot);
        List<Machine> deadMachines = List.of(findReplica(cluster, 0, 1), findReplica(cluster, 0, 2 - survivorSlot));
        List<Long> deadIds =
                deadMachines.stream().map(machine -> getNodeId(machine)).toList();
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(survivor, ROW_COUNT, 1, 10);
        deadMachines.forEach(Machine::retire);
        cluster.runFor(Duration.ofSeconds(10));

        submitCommand(cluster, survivor, new MetadataCommand.SetReplicaLayout(ReplicaLayout.THREE_REPLICAS));
        for (int second = 0; second < 90; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(listFailedReads(cluster, survivor, DRIVER_VIEW)).isEmpty();
        }

        assertThat(survivor.getMetadata().ranges())
                .allMatch(placement -> placement.hasLayout(ReplicaLayout.THREE_REPLICAS));
        deadIds.forEach(nodeId -> submitCommand(cluster, survivor, new MetadataCommand.RemoveNode(nodeId)));
        cluster.waitUntilHealthy();
        cluster.assertConvergence(ROW_COUNT);
        cluster.writeRows(survivor, ROW_COUNT, 2, 10);
    }

    private static void submitCommand(ShipmentCluster cluster, Machine machine, MetadataCommand command) {
        CommandResult result = cluster.waitFor(
                cluster.call(machine, node -> node.getMetadataService().submit(command)));
        assertThat(result).isEqualTo(CommandResult.ACCEPTED);
    }
}
