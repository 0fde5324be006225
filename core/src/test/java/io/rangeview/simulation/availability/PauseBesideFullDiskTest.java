package io.rangeview.simulation.availability;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The other replicas continue without a node whose disk is full. One of them is then absent for a few seconds. */
final class PauseBesideFullDiskTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);

    @Test
    void writesResumeAfterThePause() {
        assertWritesResume(40 << 20, 10);
    }

    @Test
    void writesResumeBesideANodeThatIsFarBehind() {
        assertWritesResume(40 << 20, 100_000);
    }

    @Test
    void writesResumeBesideANodeWithoutItsReserve() {
        assertWritesResume(0, 100_000);
    }

    /** Slot 0 has the leader, and slot 2 the full disk. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void writesResumeAfterARestartBesideANodeWithoutItsReserve(int slot, boolean isFullNodeRestarted) {
        writeBesideFullNode(0, 100_000);
        if (isFullNodeRestarted) {
            restartReplica(2);
        }

        restartReplica(slot);

        assertWriteSucceeds();
    }

    private void assertWritesResume(long freeBytes, int valueBytes) {
        writeBesideFullNode(freeBytes, valueBytes);
        pauseFollower();
        assertWriteSucceeds();
    }

    private void restartReplica(int slot) {
        Machine machine = ClusterFixtures.findReplica(cluster, 0, slot);
        machine.getProcess().kill();
        cluster.runFor(Duration.ofSeconds(8));
        machine.start();
        cluster.runFor(Duration.ofSeconds(20));
    }

    private void writeBesideFullNode(long freeBytes, int valueBytes) {
        Machine leader = ClusterFixtures.findReplica(cluster, 0, 0);
        ClusterFixtures.findReplica(cluster, 0, 2).setFreeDiskBytes(() -> freeBytes);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.writeRows(leader, 10, 1, 10);
        for (int round = 0; round < 20; round++) {
            cluster.writeRows(leader, 10, 1, valueBytes);
        }
    }

    private void pauseFollower() {
        Machine paused = ClusterFixtures.findReplica(cluster, 0, 1);
        paused.getProcess().pause();
        cluster.runFor(Duration.ofSeconds(8));
        paused.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(40));
    }

    private void assertWriteSucceeds() {
        Machine leader = ClusterFixtures.findReplica(cluster, 0, 0);
        CompletableFuture<Void> write = cluster.startWrite(leader, 0, List.of(ShipmentCluster.createUpsert(0, 2, 10)));
        assertThat(ClusterFixtures.isSuccessful(cluster, write))
                .as("write after the pause")
                .isTrue();
    }
}
