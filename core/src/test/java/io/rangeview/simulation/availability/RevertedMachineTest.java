package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's machine resumes from a snapshot that includes memory. */
final class RevertedMachineTest {
    private static final int ROW_COUNT = 10;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final SimulatedNetwork network = cluster.getCluster().getNetwork();
    private final Machine leader = findReplica(cluster, 0, 0);
    private final Machine reverted = findReplica(cluster, 0, 1);
    private final Machine lagging = findReplica(cluster, 0, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheWritesThatOnlyItsLaterStateAndADeadLeaderHeld(boolean isWallClockCorrected) {
        cluster.writeRows(leader, 1, 1, 10);
        network.partition(List.of(lagging.getAddress()), List.of(reverted.getAddress()));
        SimulatedDisk diskCopy = reverted.getDisk().copy();
        reverted.getProcess().takeSnapshot();
        var continuation = new Machine(
                cluster.getCluster(), cluster.getCluster().getMachines().indexOf(reverted), diskCopy);
        continuation.start();
        cluster.runFor(Duration.ofSeconds(2));
        network.isolate(lagging.getAddress());
        cluster.writeRows(leader, ROW_COUNT, 2, 10);
        leader.getProcess().cutPower();
        continuation.getProcess().cutPower();
        network.healPartitions();

        reverted.getProcess().revertToSnapshot(true);
        if (isWallClockCorrected) {
            reverted.setWallClockOffsetMicros(0);
        }
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(tryWrite(lagging)).as("write without the leader's disk").isFalse();
        // The leader has a later record of the reverted disk.
        reverted.allowOldDisk();
        leader.start();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(ShipmentCluster.listValues(readRange(cluster, lagging, Shipments.TABLE, 0), Shipments.DRIVER))
                .filteredOn(driver -> driver == 2)
                .hasSize(ROW_COUNT);
    }

    @Test
    void suspendedMachineCountsAgainOnceItHasCaughtUp() {
        reverted.getProcess().takeSnapshot();
        cluster.runFor(Duration.ofSeconds(20));
        cluster.writeRows(leader, ROW_COUNT, 2, 10);

        reverted.getProcess().revertToSnapshot(true);
        cluster.runFor(Duration.ofSeconds(3));
        leader.getProcess().cutPower();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(tryWrite(reverted)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1_500_000, -2_000_000, 3_600_000_000L})
    void stepOfTheWallClocksBesideADeathIsNoRevert(long stepMicros) {
        cluster.writeRows(leader, 1, 1, 10);
        leader.getProcess().cutPower();

        List.of(reverted, lagging).forEach(machine -> machine.setWallClockOffsetMicros(stepMicros));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(tryWrite(lagging)).as("write after the step").isTrue();
    }

    private boolean tryWrite(Machine machine) {
        return isSuccessful(
                cluster,
                cluster.startWrite(machine, ROW_COUNT, List.of(ShipmentCluster.createUpsert(ROW_COUNT, 3, 10))));
    }
}
