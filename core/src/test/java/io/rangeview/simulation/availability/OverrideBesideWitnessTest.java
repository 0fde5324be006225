package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.getNodeId;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Of five voters, only a replica that has missed the last writes and a witness that holds them survive. */
final class OverrideBesideWitnessTest {
    private static final int ROW_COUNT = 20;

    private ShipmentCluster cluster;
    private List<Machine> voters;

    @Test
    void survivorTakesTheWritesOfTheWitness() {
        startCluster(ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine survivor = voters.get(2);
        survivor.stop();
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(1));
        Stream.of(0, 1, 3).map(voters::get).forEach(Machine::retire);
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(lacksEntriesOfWitness(survivor)).isFalse();

        overrideRange(survivor);

        assertThat(readDrivers(survivor)).as("rows after the override").hasSize(ROW_COUNT);
    }

    @Test
    void copyReplacesTheEntriesOfADeposedLeaderAndSurvivesACrash() {
        startCluster(ShipmentCluster.LARGE_LOG_OPTIONS);
        Machine survivor = voters.getFirst();
        cluster.writeRows(survivor, ROW_COUNT, 1, 10);
        cluster.getCluster()
                .getNetwork()
                .setFilter((senderId, _, channel, _) -> channel == Channel.RAFT && senderId == getNodeId(survivor));
        cluster.startWrite(
                survivor,
                ROW_COUNT,
                List.of(new RowOperation.Upsert(List.of(Values.encodeInt(ROW_COUNT)), true, List.of())));
        cluster.runFor(Duration.ofMillis(100));
        survivor.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(voters.get(1), ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(1));
        Stream.of(1, 2, 3).map(voters::get).forEach(Machine::retire);
        voters.get(4).crash();
        List.of(survivor, voters.get(4)).forEach(Machine::start);
        cluster.waitUntil("the copy is pending", () -> isCopyPending(survivor));
        cluster.waitUntil("the copy has ended", () -> !isCopyPending(survivor));
        voters.get(4).retire();
        survivor.crash();
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));

        overrideRange(survivor);

        assertThat(readDrivers(survivor)).hasSize(ROW_COUNT).containsOnly(2);
    }

    @Test
    @ExpectedFailure(message = "[rows after the override]")
    void survivorTakesTheWritesThatFollowAGapInTheLogOfTheWitness() {
        Machine survivor = restartSurvivorBehindTheLogOfTheWitness();

        overrideRange(survivor);

        assertThat(readDrivers(survivor)).as("rows after the override").hasSize(ROW_COUNT);
    }

    @Test
    void statusesShowTheWritesThatFollowAGapInTheLogOfTheWitness() {
        Machine survivor = restartSurvivorBehindTheLogOfTheWitness();
        voters.get(4).crash();
        voters.get(4).start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(isCopyPending(survivor)).isFalse();
        assertThat(lacksEntriesOfWitness(survivor)).isTrue();
    }

    private boolean lacksEntriesOfWitness(Machine survivor) {
        return cluster.getStatus(survivor)
                .replicas()
                .getFirst()
                .lacksEntriesOf(cluster.getStatus(voters.get(4)).replicas().getFirst());
    }

    private Machine restartSurvivorBehindTheLogOfTheWitness() {
        startCluster(new RaftLogOptions(64 << 10, 512 << 10, 1 << 20, 0));
        Machine survivor = voters.get(2);
        survivor.stop();
        IntStream.range(0, 800).forEach(_ -> cluster.writeRows(voters.getFirst(), 1, 1, 8000));
        cluster.runFor(Duration.ofSeconds(5));
        cluster.writeRows(voters.getFirst(), ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(1));
        Stream.of(0, 1, 3).map(voters::get).forEach(Machine::retire);
        survivor.start();
        cluster.runFor(Duration.ofSeconds(10));
        return survivor;
    }

    private void startCluster(RaftLogOptions logOptions) {
        cluster = new ShipmentCluster(
                1,
                new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 9, ReplicaLayout.TWO_WITNESSES),
                NodeOptions.DEFAULT,
                logOptions);
        voters = cluster.getCluster().getLatestMetadata().ranges().getFirst().getVoters().stream()
                .map(nodeId -> findMachine(cluster, nodeId))
                .toList();
    }

    private static boolean isCopyPending(Machine machine) {
        NodeStatus status = machine.getStatus();
        return status != null && status.quorums().stream().anyMatch(QuorumStatus::isLogCopyPending);
    }

    private void overrideRange(Machine survivor) {
        var override = new MetadataCommand.OverrideRange(0, 0, getNodeId(survivor), true);
        survivor.callNode(node -> node.getMetadataService().confirmDisks());
        CommandResult result = cluster.waitFor(
                cluster.call(survivor, node -> node.getMetadataService().submit(override)));
        assertThat(result).isEqualTo(CommandResult.ACCEPTED);
        cluster.runFor(Duration.ofSeconds(30));
    }

    private List<Integer> readDrivers(Machine machine) {
        return ShipmentCluster.listValues(
                ClusterFixtures.readRange(cluster, machine, Shipments.TABLE, 0), Shipments.DRIVER);
    }
}
