package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two of five replicas need a snapshot, and a third has not confirmed the last write of the two sources, whose chains match. */
final class MatchingSourcesTest {
    private static final int OLD_DRIVER = 99;
    private static final int NEW_DRIVER = 100;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.FIVE_REPLICAS),
            NodeOptions.DEFAULT,
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final List<Machine> replicas = IntStream.range(0, 5)
            .mapToObj(slot -> findReplica(cluster, 0, slot))
            .toList();
    private final List<Machine> sources = replicas.subList(0, 2);
    private final Machine thirdReplica = replicas.get(2);
    private final List<Machine> laggingReplicas = replicas.subList(3, 5);

    @BeforeEach
    void trimTheLogDuringAnOutage() {
        laggingReplicas.forEach(replica -> replica.getProcess().kill());
        for (int round = 0; round < 20; round++) {
            cluster.writeRows(sources.getFirst(), 1, OLD_DRIVER, 40_000);
            cluster.runFor(Duration.ofSeconds(1));
        }
        long thirdId = getNodeId(thirdReplica);
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, _, channel, _) ->
                        channel == Channel.SNAPSHOT || (channel == Channel.CHAIN && senderId == thirdId));
        laggingReplicas.forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(5));
    }

    @Test
    void copiesASourceAfterAWriteWithoutEffectIfTheThirdDiskIsLost() {
        loseThirdDiskAfterWriteWithoutEffect();

        assertThat(replicas)
                .map(this::listDrivers)
                .as("drivers a minute after the disk loss")
                .containsOnly(List.of(OLD_DRIVER));
        cluster.writeRows(sources.getFirst(), 1, NEW_DRIVER, 10);
    }

    @Test
    void acceptsWritesAfterTheOperatorKeepsASource() {
        loseThirdDiskAfterWriteWithoutEffect();
        Machine source = sources.getFirst();

        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(source), true);
        cluster.waitFor(cluster.call(source, node -> node.getMetadataService().submit(override)));
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(replicas).map(this::listDrivers).containsOnly(List.of(OLD_DRIVER));
        cluster.writeRows(source, 1, NEW_DRIVER, 10);
    }

    @Test
    void waitsForAPausedThirdReplicaIfBothSourcesMissedTheWrite() {
        sources.forEach(Machine::skipWrite);
        cluster.writeRows(sources.getFirst(), 1, NEW_DRIVER, 10);
        cluster.runFor(Duration.ofMillis(20));
        thirdReplica.getProcess().pause();
        removeFilter();
        cluster.runFor(Duration.ofSeconds(30));
        thirdReplica.getProcess().resume();
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(replicas).map(this::listDrivers).containsOnly(List.of(NEW_DRIVER));
    }

    @Test
    void copiesNoSourceIfBothHaveMissedTheWriteAndTheThirdDiskIsLost() {
        sources.forEach(Machine::skipWrite);
        cluster.writeRows(sources.getFirst(), 1, NEW_DRIVER, 10);

        loseThirdDisk();

        assertThat(listDrivers(thirdReplica)).isEmpty();
        for (int second = 0; second < 60; second++) {
            assertThat(listAwaitedNodeIds()).containsOnly(List.of());
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    /** Returns the nodes of each source's reported wait for a confirmation. */
    private List<List<Long>> listAwaitedNodeIds() {
        return sources.stream()
                .flatMap(source -> cluster.getStatus(source).quorums().stream())
                .filter(status -> status.waitCause() == WaitCause.UNCONFIRMED_SOURCE)
                .map(QuorumStatus::awaitedNodeIds)
                .toList();
    }

    private void loseThirdDiskAfterWriteWithoutEffect() {
        cluster.waitFor(cluster.startWrite(
                sources.getFirst(),
                0,
                List.of(new RowOperation.Timestamped(1, ShipmentCluster.createUpsert(0, 1, 10)))));
        loseThirdDisk();
    }

    private void loseThirdDisk() {
        cluster.runFor(Duration.ofMillis(20));
        thirdReplica.getProcess().kill();
        thirdReplica.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        thirdReplica.start();
        removeFilter();
        cluster.runFor(Duration.ofMinutes(1));
    }

    private void removeFilter() {
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
    }

    private List<Integer> listDrivers(Machine machine) {
        return ShipmentCluster.listValues(cluster.listStoredRows(machine, Shipments.TABLE), Shipments.DRIVER);
    }
}
