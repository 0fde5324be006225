package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of three replicas, one survives, one dies and one restarts. The range waits unless it had excluded the dead one. */
final class RestartBesideDeathTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine survivor = cluster.getMachine(0);
    private final Machine restarted = cluster.getMachine(1);
    private final Machine dead = cluster.getMachine(2);

    @BeforeEach
    void writeRow() {
        cluster.writeRows(survivor, 1, 1, 10);
    }

    /** The survivor cannot tell this restart from a start of an older snapshot of the machine, memory included. */
    @Test
    void waitsAfterAProcessRestartJustAfterADeathUntilTheDeadNodeReturns() {
        dead.getProcess().kill();
        restarted.getProcess().kill();
        restarted.start();
        assertThat(tryWrite()).isFalse();

        dead.start();
        assertThat(tryWrite()).isTrue();
    }

    @Test
    @ExpectedFailure(message = "[write without the dead node]")
    void continuesWhenANodeReturnsFromACleanStopDuringWhichAnotherDied() {
        killNodeDuringCleanStop();

        assertThat(tryWrite()).as("write without the dead node").isTrue();
        assertThat(cluster.listStoredRows(restarted, Shipments.TABLE)).hasSize(2);
    }

    @Test
    @ExpectedFailure(message = "[write without the dead node]")
    void continuesAfterAPowerLossWithoutOneNode() {
        cluster.getMachines().forEach(machine -> machine.getProcess().cutPower());
        survivor.start();
        restarted.start();

        assertThat(tryWrite()).as("write without the dead node").isTrue();
    }

    @Test
    void waitsWhenANodeReturnsFromACleanStopDuringWhichAnotherDied() {
        killNodeDuringCleanStop();
        assertThat(tryWrite()).isFalse();

        dead.start();
        assertThat(tryWrite()).isTrue();
        assertThat(cluster.listStoredRows(restarted, Shipments.TABLE)).hasSize(2);
    }

    @Test
    void excludesANodeWithinSecondsOfACleanStop() {
        dead.stop();
        cluster.runFor(Duration.ofSeconds(5));
        restarted.getProcess().cutPower();
        restarted.start();

        assertThat(tryWrite()).isTrue();
    }

    @Test
    void waitsAfterAReboot() {
        dead.getProcess().kill();
        restarted.getProcess().cutPower();
        restarted.start();

        assertThat(tryWrite()).isFalse();
    }

    @Test
    void doesNotTakeASecondRestartAsProofOfAnUnverifiedDisk() {
        dead.getProcess().kill();
        restarted.getProcess().cutPower();
        restarted.start();
        cluster.runFor(Duration.ofSeconds(10));
        restarted.getProcess().kill();
        restarted.start();

        assertThat(tryWrite()).isFalse();
    }

    @Test
    void waitsAfterARestartLongAfterBothDeaths() {
        dead.getProcess().kill();
        restarted.getProcess().kill();
        cluster.runFor(Duration.ofMinutes(11));
        restarted.start();

        assertThat(tryWrite()).isFalse();
    }

    @Test
    void waitsIfTheDiskIsACopyFromEarlierInTheSameRun() {
        restoreCopyWithoutLaterWrite(false);
    }

    @Test
    void waitsIfTheDiskIsACopyFromAnEarlierRun() {
        restoreCopyWithoutLaterWrite(true);
    }

    @Test
    void continuesAfterAPowerLossWithoutOneNodeIfDisksAreNeverRestored() {
        cluster.getMachines().forEach(Machine::declareDiskNeverRestored);
        cluster.getMachines().forEach(machine -> machine.getProcess().cutPower());
        survivor.start();
        restarted.start();
        assertThat(tryWrite()).isTrue();

        restarted.getProcess().cutPower();
        dead.start();
        assertThat(tryWrite()).as("no voter was excluded").isTrue();
    }

    private void killNodeDuringCleanStop() {
        restarted.stop();
        cluster.runFor(Duration.ofSeconds(30));
        cluster.writeRows(survivor, 2, 2, 10);
        dead.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(30));
        restarted.start();
    }

    /** The survivor is down from before the copy, so it has neither the write nor a later record of that disk. */
    private void restoreCopyWithoutLaterWrite(boolean restartsAfterCopy) {
        survivor.stop();
        SimulatedDisk copy = restarted.getDisk().copy();
        if (restartsAfterCopy) {
            cluster.runFor(Duration.ofSeconds(5)); // The restart needs the survivor's exclusion, which the copy lacks.
            restarted.getProcess().kill();
            restarted.start();
        }
        cluster.runFor(Duration.ofSeconds(3));
        cluster.writeRows(dead, 2, 2, 10);
        dead.getProcess().kill();
        restarted.getProcess().kill();
        restarted.replaceDisk(copy);
        restarted.start();
        survivor.start();

        assertThat(tryWrite()).isFalse();
    }

    private boolean tryWrite() {
        cluster.runFor(Duration.ofSeconds(10));
        return isSuccessful(cluster, cluster.startWrite(survivor, 0, List.of(ShipmentCluster.createUpsert(0, 3, 10))));
    }
}
