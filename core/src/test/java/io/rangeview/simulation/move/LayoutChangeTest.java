package io.rangeview.simulation.move;

import static io.rangeview.cluster.ReplicaLayout.FIVE_REPLICAS;
import static io.rangeview.cluster.ReplicaLayout.THREE_REPLICAS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand.SetReplicaLayout;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Five nodes with three replicas. One loses its power, which closes no connection, around a change to five replicas. */
final class LayoutChangeTest {
    private static final Duration NODE_DOWN_TIMEOUT = Duration.ofMinutes(1);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 5);
    private final Machine coordinator = cluster.getMachine(0);
    private final Machine failedMachine = cluster.getMachine(4);

    @Test
    void refusesTheChangeRightAfterADeathAndReplacesTheDeadNode() {
        destroyMachine();

        CommandResult result = cluster.waitFor(submitLayout(FIVE_REPLICAS));

        assertThat(result)
                .isEqualTo(CommandResult.createRefusal(
                        "5 replicas need at least 5 live nodes, and 4 answer; add nodes first, or start 127.0.0.5"));
        assertRecoveryWithReplicaCount(3);
    }

    @Test
    void acceptsTheChangeWithADeadNodeAndASpareOne() {
        cluster.getCluster().addMachine().start();
        cluster.waitUntilHealthy();
        destroyMachine();

        assertThat(cluster.waitFor(submitLayout(FIVE_REPLICAS))).isEqualTo(CommandResult.ACCEPTED);
        assertRecoveryWithReplicaCount(5);
    }

    @Test
    void waitsForARestartingNode() {
        failedMachine.getProcess().cutPower();
        CompletableFuture<CommandResult> result = submitLayout(FIVE_REPLICAS);
        cluster.runFor(Duration.ofSeconds(2));
        failedMachine.start();

        assertThat(cluster.waitFor(result)).isEqualTo(CommandResult.ACCEPTED);
        assertRecoveryWithReplicaCount(5);
    }

    @Test
    void finishesAChangeThatADeathHasStalledOnceANodeIsAdded() {
        stallChange();

        cluster.getCluster().addMachine().start();

        assertRecoveryWithReplicaCount(5);
    }

    @Test
    void revertsAChangeThatADeathHasStalled() {
        stallChange();

        assertThat(cluster.waitFor(submitLayout(THREE_REPLICAS))).isEqualTo(CommandResult.ACCEPTED);

        assertRecoveryWithReplicaCount(3);
    }

    private void stallChange() {
        assertThat(cluster.waitFor(submitLayout(FIVE_REPLICAS))).isEqualTo(CommandResult.ACCEPTED);
        destroyMachine();
        cluster.runFor(NODE_DOWN_TIMEOUT.multipliedBy(2));
    }

    private void destroyMachine() {
        failedMachine.getProcess().cutPower();
        failedMachine.retire();
    }

    private CompletableFuture<CommandResult> submitLayout(ReplicaLayout layout) {
        return cluster.call(coordinator, node -> node.getMetadataService().submit(new SetReplicaLayout(layout)));
    }

    private void assertRecoveryWithReplicaCount(int replicaCount) {
        cluster.runFor(NODE_DOWN_TIMEOUT);
        cluster.waitUntilHealthy();
        assertThat(coordinator.getMetadata().ranges())
                .allSatisfy(placement -> assertThat(placement.replicas()).hasSize(replicaCount));
    }
}
