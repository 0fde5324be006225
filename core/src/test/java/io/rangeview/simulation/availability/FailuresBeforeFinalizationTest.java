package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** While feature version 7 is active, any peer may run a build that lacks the rules and the messages of version 8. */
final class FailuresBeforeFinalizationTest {
    private ShipmentCluster cluster;
    private List<Machine> voters;

    @Test
    void noSurvivorIsFenced() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        voters.get(2).crash();
        cluster.runFor(Duration.ofSeconds(6));
        voters.get(1).crash();
        voters.get(2).start();

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listFailedReads(cluster, voters.get(2), DRIVER_VIEW)).isNotEmpty();
    }

    @Test
    void plannedStopRequestsNoExclusionAndDoesNotWaitForOne() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);

        voters.get(2).stopWhenSafe();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(voters.get(2).isAlive()).isFalse();
        assertThat(cluster.getStatus(voters.getFirst()).quorums()).isEmpty();
    }

    @Test
    void plannedStopWaitsUntilADeadNodeIsExcluded() {
        startCluster(ReplicaLayout.THREE_REPLICAS, 3);
        voters.getFirst().getProcess().kill();
        cluster.runFor(Duration.ofSeconds(1));

        voters.get(2).stopWhenSafe();
        cluster.waitUntil("the node stops", () -> !voters.get(2).isAlive());
        voters.get(2).start();

        cluster.runFor(Duration.ofSeconds(10));
        assertThat(tryWrite()).isTrue();
    }

    @Test
    void soleSurvivorRefusesWritesUntilItIsCopied() {
        startCluster(ReplicaLayout.TWO_WITNESSES, 7);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        voters.subList(0, 2).forEach(Machine::crash);

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(tryWrite()).isFalse();
    }

    private void startCluster(ReplicaLayout layout, int nodeCount) {
        cluster = ShipmentCluster.createWithFeatureVersion(
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, nodeCount, layout),
                SimulatedProcess.SMALL_LOG_OPTIONS,
                FeatureVersions.CORRECTED_APPLY);
        voters = cluster.getCluster().getLatestMetadata().ranges().getFirst().getVoters().stream()
                .map(nodeId -> findMachine(cluster, nodeId))
                .toList();
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(voters.getFirst(), 4, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
    }

    private boolean tryWrite() {
        return isSuccessful(
                cluster, cluster.startWrite(voters.get(2), 0, List.of(ShipmentCluster.createUpsert(0, 2, 10))));
    }
}
