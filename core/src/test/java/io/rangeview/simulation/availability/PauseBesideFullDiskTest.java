package io.rangeview.simulation.availability;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
    @ExpectedFailure(message = "[write after the pause]")
    void writesResumeBesideANodeWithoutItsReserve() {
        assertWritesResume(0, 100_000);
    }

    private void assertWritesResume(long freeBytes, int valueBytes) {
        Machine leader = ClusterFixtures.findReplica(cluster, 0, 0);
        Machine paused = ClusterFixtures.findReplica(cluster, 0, 1);
        ClusterFixtures.findReplica(cluster, 0, 2).setFreeDiskBytes(() -> freeBytes);
        cluster.runFor(Duration.ofSeconds(10));
        cluster.writeRows(leader, 10, 1, 10);
        for (int round = 0; round < 20; round++) {
            cluster.writeRows(leader, 10, 1, valueBytes);
        }

        paused.getProcess().pause();
        cluster.runFor(Duration.ofSeconds(8));
        paused.getProcess().resume();
        cluster.runFor(Duration.ofSeconds(40));

        CompletableFuture<Void> write = cluster.startWrite(leader, 0, List.of(ShipmentCluster.createUpsert(0, 2, 10)));
        assertThat(ClusterFixtures.isSuccessful(cluster, write))
                .as("write after the pause")
                .isTrue();
    }
}
