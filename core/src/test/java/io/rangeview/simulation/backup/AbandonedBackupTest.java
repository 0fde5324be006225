package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AbandonedBackupTest {
    private static final long KEEP_SECONDS = 10;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);

    @Test
    @ExpectedFailure(message = "[files of the cancelled backup]")
    void pruningDeletesTheUnfinishedLayerOfACancelledBackup() {
        cluster.writeRows(cluster.getMachine(0), 60, 1, 100_000);
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofSeconds(1));
        long jobId = BackupFixtures.startJob(cluster, JobKind.BACKUP, createOptions());
        cluster.waitUntil("the backup has written a file", () -> !listRowFiles().isEmpty());
        cluster.getCluster().getBackupStorage().setFailing(true);
        BackupFixtures.submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        cluster.runFor(Duration.ofSeconds(30));
        List<String> abandonedFiles = listRowFiles();
        assertThat(getFiles(cluster).keySet()).noneMatch(name -> name.endsWith("/checkpoint"));
        cluster.getCluster().getBackupStorage().setLatency(Duration.ofMillis(1));
        cluster.getCluster().getBackupStorage().setFailing(false);

        for (int count = 0; count < 3; count++) {
            BackupFixtures.completeJob(cluster, JobKind.BACKUP, createOptions());
            cluster.runFor(Duration.ofSeconds(2 * KEEP_SECONDS));
        }

        assertThat(ArchiveFixtures.listBackupNames(cluster))
                .as("unpruned backups")
                .hasSize(2);
        assertThat(listRowFiles()).as("files of the cancelled backup").doesNotContainAnyElementsOf(abandonedFiles);
    }

    private BackupOptions createOptions() {
        Instant now = Instant.EPOCH.plus(ArchiveFixtures.getTimeMicros(cluster), ChronoUnit.MICROS);
        String backupName = Manifest.createBackupName(ArchiveFixtures.listBackupNames(cluster), now);
        return BackupOptions.createForBackup(ArchiveFixtures.LOCATION, backupName, KEEP_SECONDS);
    }

    private List<String> listRowFiles() {
        return getFiles(cluster).keySet().stream()
                .filter(name -> name.endsWith(".rows"))
                .toList();
    }
}
