package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore of a time is paused while it loads its ranges. */
final class ResumedRestoreTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private long jobId;

    @BeforeEach
    void pauseRestore() {
        ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        jobId = BackupFixtures.startJob(
                cluster, JobKind.RESTORE, ArchiveFixtures.createRestoreOptions(cluster, timeMicros, "copy"));
        while (StagedTables.listTables(getMetadata(cluster).schema(), jobId).isEmpty()) {
            cluster.runFor(Duration.ofMillis(1));
        }
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        cluster.runFor(Duration.ofSeconds(30));
    }

    @Test
    void continuesWithTheSameCuts() {
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertThat(awaitJob(cluster, jobId).failure()).isNull();
        assertThat(BackupFixtures.listRows(cluster, "copy")).hasSize(20);
        assertThat(getMetadata(cluster).schema().tables())
                .allMatch(table -> table.options().isEmpty());
    }

    @Test
    void failsIfAnEarlierReleaseHasStagedTheTables() {
        Schema schema = getMetadata(cluster).schema();
        BackupFixtures.changeSchema(
                cluster,
                schema.withTables(schema.tables().stream()
                        .map(table -> StagedTables.isStaged(table) ? table.withOptions(Map.of()) : table)
                        .toList()));

        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertThat(awaitJob(cluster, jobId).failure()).contains("start the restore again");
    }
}
