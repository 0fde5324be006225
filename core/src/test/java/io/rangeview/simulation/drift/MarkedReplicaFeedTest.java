package io.rangeview.simulation.drift;

import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static io.rangeview.simulation.cluster.ClusterFixtures.findReplica;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.repair.DriftInjector;
import io.rangeview.repair.DriftKind;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two replicas lack a row and are marked by a dry run. They apply an update of that row while the third is down. */
final class MarkedReplicaFeedTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);

    @Test
    void viewHasTheUpdatedRowOnceOrIsRefused() {
        Machine leader = findReplica(cluster, 0, 0);
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(leader, 1, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        for (Machine machine : List.of(leader, findReplica(cluster, 0, 1))) {
            SimulatedDisk disk = machine.getDisk();
            DriftInjector.damageRows(
                    disk.getBaseStore(),
                    disk.getViewStore(),
                    machine.getMetadata(),
                    Shipments.TABLE,
                    DriftKind.MISSING,
                    1);
        }
        submitCommand(
                cluster,
                new MetadataCommand.StartJob(
                        new JobSpecification(JobKind.REPAIR, JobSpecification.ALL_VIEWS, 0, 0, true)));
        cluster.runFor(Duration.ofSeconds(30));
        Machine intactMachine = findReplica(cluster, 0, 2);
        intactMachine.stop();
        cluster.runFor(Duration.ofSeconds(2));
        RowOperation update = new RowOperation.Upsert(
                List.of(Values.encodeInt(0)),
                false,
                List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(2))));

        boolean isAcknowledged = isSuccessful(cluster, cluster.startWrite(leader, 0, List.of(update)));
        CompletableFuture<ReadResult> read = cluster.startRead(leader, DRIVER_VIEW, 0, true);

        if (isAcknowledged && isSuccessful(cluster, read)) {
            assertThat(ShipmentCluster.listValues(ModelRow.decodeRows(DRIVER_VIEW, read.join()), Shipments.DRIVER))
                    .as("drivers in the view")
                    .containsExactly(2);
        }

        intactMachine.start();
        cluster.runFor(Duration.ofMinutes(1));
        CompletableFuture<ReadResult> laterRead = cluster.startRead(leader, DRIVER_VIEW, 0, true);

        assertThat(isAcknowledged).isTrue();
        assertThat(isSuccessful(cluster, laterRead)).isTrue();
        assertThat(ShipmentCluster.listValues(ModelRow.decodeRows(DRIVER_VIEW, laterRead.join()), Shipments.DRIVER))
                .as("drivers in the view after the return of the intact replica")
                .containsExactly(2);
    }
}
