package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.WHOLE_BACKUP;
import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.findJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.Table;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore gives the name of a dropped view with a raised {@code max_staleness} to a view with the default. */
final class RestoredViewBoundTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void restoreEndsOnlyOnceAnIsolatedNodeHasTheLowerBound() {
        cluster.createView(DRIVER_VIEW);
        cluster.writeRows(cluster.getMachine(0), 10, 1, 10);
        awaitJob(cluster, startJob(cluster, JobKind.BACKUP, WHOLE_BACKUP));
        Table raisedView = DRIVER_VIEW.withView(
                DRIVER_VIEW.view().withMaxStalenessMillis(Duration.ofHours(1).toMillis()));
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of(Shipments.TABLE, raisedView)));
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getCluster().getNetwork().isolate(cluster.getMachine(2).getAddress());
        cluster.runFor(Duration.ofSeconds(5));
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of()));

        long jobId = startJob(cluster, JobKind.RESTORE, WHOLE_BACKUP);
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(findJob(cluster, jobId).state())
                .as("state beside the isolated node")
                .isEqualTo(JobState.RUNNING);

        cluster.getCluster().getNetwork().healPartitions();
        assertThat(awaitJob(cluster, jobId).state()).isEqualTo(JobState.DONE);
    }
}
