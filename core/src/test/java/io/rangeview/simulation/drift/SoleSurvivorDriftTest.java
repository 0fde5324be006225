package io.rangeview.simulation.drift;

import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower lacks a stored row when it applies an update of that row, and is then left beside only witnesses. */
final class SoleSurvivorDriftTest {
    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 5, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            SimulatedProcess.SMALL_LOG_OPTIONS);

    @Test
    void viewHasTheUpdatedRowOnceOrIsRefused() {
        Machine leader = findReplica(cluster, 0, 0);
        Machine survivor = findReplica(cluster, 0, 2);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(leader, 1, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        SimulatedDisk disk = survivor.getDisk();
        DriftInjector.damageRows(
                disk.getBaseStore(),
                disk.getViewStore(),
                survivor.getMetadata(),
                Shipments.TABLE,
                DriftKind.MISSING,
                1);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CHAIN);
        RowOperation update = new RowOperation.Upsert(
                List.of(Values.encodeInt(0)),
                false,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2))));

        cluster.waitFor(cluster.startWrite(leader, 0, List.of(update)));
        cluster.runFor(Duration.ofMillis(300));
        findReplica(cluster, 0, 1).crash();
        leader.crash();
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(15));

        CompletableFuture<ReadResult> read = cluster.startRead(survivor, DRIVER_VIEW, 0, true);
        if (isSuccessful(cluster, read)) {
            assertThat(ShipmentCluster.listValues(ModelRow.decodeRows(DRIVER_VIEW, read.join()), Shipments.DRIVER))
                    .as("drivers in the view")
                    .containsExactly(2);
        }
    }
}
