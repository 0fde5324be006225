package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.RowOperation;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight ranges with five replicas. Two nodes stop, a third dies during writes, and the first two return. */
final class FencedViewResumptionTest {
    private static final int ROW_COUNT = 16;
    private static final int WRITE_COUNT = 200;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(2);

    private ShipmentCluster cluster;
    private Machine coordinator;

    private void failThreeNodesAndRestartTwo(long seed) {
        cluster = new ShipmentCluster(
                seed,
                new ClusterIdentity(new UUID(0, 1), "scripted", 8, 1, 5, ReplicaLayout.FIVE_REPLICAS),
                NodeOptions.DEFAULT,
                ShipmentCluster.LARGE_LOG_OPTIONS);
        coordinator = findReplica(cluster, 0, 1);
        List<Machine> stoppedMachines = List.of(findReplica(cluster, 0, 2), findReplica(cluster, 0, 0));
        Machine deadMachine = findReplica(cluster, 0, 4);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(coordinator, ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        stoppedMachines.forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(6));
        cluster.writeRows(coordinator, ROW_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(2));
        scheduleWrites();
        cluster.runFor(Duration.ofMillis(301));
        deadMachine.crash();
        cluster.runFor(Duration.ofSeconds(3));
        stoppedMachines.forEach(Machine::start);
    }

    /** {@link FencedReadTest} reads its view after the same 10 s of simulated time. The seed decides which replicas can serve. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void viewReadsResumeWithBaseReads(long seed) {
        failThreeNodesAndRestartTwo(seed);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(listFailedReads(cluster, coordinator, Shipments.TABLE))
                .as("failed base reads")
                .isEmpty();
        assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW))
                .as("failed view reads while base reads succeed")
                .isEmpty();
    }

    @Test
    void viewReadsResumeWithoutTheDeadNode() {
        failThreeNodesAndRestartTwo(1);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW)).isEmpty();
    }

    private void scheduleWrites() {
        for (int writeIndex = 0; writeIndex < WRITE_COUNT; writeIndex++) {
            int id = writeIndex % ROW_COUNT;
            List<RowOperation> update = List.of(ShipmentCluster.createUpsert(0, writeIndex % 7, 10));
            cluster.getSimulator().schedule(writeIndex * WRITE_INTERVAL.toNanos(), () -> {
                var _ = cluster.startWrite(coordinator, id, update);
            });
        }
    }
}
