package io.rangeview.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The location loses a file of the archive, which continues. */
final class LostArchiveFileTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);

    @Test
    void muchLaterTimeCanBeRestored() {
        ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        ArchiveFixtures.waitUntilArchived(cluster);
        assertThat(BackupFixtures.getFiles(cluster).keySet().removeIf(name -> name.endsWith(".changes")))
                .isTrue();
        cluster.runFor(Duration.ofMinutes(10));
        cluster.writeRows(cluster.getMachine(0), 20, 2, 10);
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);

        Job restore = ArchiveFixtures.runRestore(cluster, timeMicros, "copy");

        assertThat(restore.state()).as("state of the restore").isEqualTo(JobState.DONE);
    }

    @Test
    void theTimesAfterALostFileAreNotListedUntilItReturns() {
        ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        long intactMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        cluster.runFor(Duration.ofSeconds(20));
        Set<String> intactNames = Set.copyOf(BackupFixtures.getFiles(cluster).keySet());
        cluster.writeRows(cluster.getMachine(0), 20, 2, 10);
        long lostMicros = ArchiveFixtures.markTime(cluster);
        cluster.runFor(Duration.ofMinutes(3));
        String lostName = BackupFixtures.getFiles(cluster).keySet().stream()
                .filter(name -> name.endsWith(".changes") && !intactNames.contains(name))
                .findFirst()
                .orElseThrow();
        byte[] lostFile = BackupFixtures.getFiles(cluster).remove(lostName);

        cluster.runFor(Duration.ofMinutes(5));

        assertThat(listIntactRounds().findRound(lostMicros))
                .as("round of a time after the lost file")
                .isNull();
        assertThat(listIntactRounds().findRound(intactMicros)).isNotNull();
        assertThat(ArchiveFixtures.runRestore(cluster, intactMicros, "copy").state())
                .isEqualTo(JobState.DONE);

        BackupFixtures.getFiles(cluster).put(lostName, lostFile);

        assertThat(ArchiveFixtures.runRestore(cluster, lostMicros, "later_copy").failure())
                .isNull();
        String nextBackupName = ArchiveFixtures.listBackupNames(cluster).get(1);
        long nextBackupMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Manifest.parseStartTime(nextBackupName));
        assertThat(listIntactRounds().findRound(nextBackupMicros))
                .as("round at the start of the next backup")
                .isNotNull();
    }

    @Test
    @ExpectedFailure(message = "[round of a time after the lost file]")
    void theTimesAfterALostFileAreNotListedWithoutAnArchiveJob() {
        long jobId = ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        long lostMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        BackupFixtures.submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        assertThat(BackupFixtures.getFiles(cluster).keySet().removeIf(name -> name.endsWith(".changes")))
                .isTrue();

        cluster.runFor(Duration.ofMinutes(5));

        assertThat(ArchiveFixtures.runRestore(cluster, lostMicros, "copy").state())
                .isEqualTo(JobState.FAILED);
        assertThat(listIntactRounds().findRound(lostMicros))
                .as("round of a time after the lost file")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {".rows", ".roles"})
    void lostFileOfTheBackupCausesAnotherBackup(String suffix) {
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        ArchiveFixtures.startArchive(cluster);
        long lostMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        Map<String, byte[]> lostFiles = new HashMap<>(BackupFixtures.getFiles(cluster));
        lostFiles.keySet().removeIf(name -> !name.endsWith(suffix));
        assertThat(BackupFixtures.getFiles(cluster).keySet().removeAll(lostFiles.keySet()))
                .isTrue();

        cluster.runFor(Duration.ofMinutes(5));

        assertThat(ArchiveFixtures.listBackupNames(cluster))
                .as("backups after the loss")
                .hasSize(2);
        assertThat(listIntactRounds().findRound(lostMicros)).isNull();
        long laterMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        assertThat(ArchiveFixtures.runRestore(cluster, laterMicros, "copy").failure())
                .isNull();

        BackupFixtures.getFiles(cluster).putAll(lostFiles);

        assertThat(listIntactRounds().findRound(lostMicros)).isNotNull();
    }

    private ArchiveSeries listIntactRounds() {
        var storage = cluster.getCluster().getBackupStorage();
        String backupName = ArchiveFixtures.listBackupNames(cluster).getFirst();
        return cluster.waitFor(ArchiveSeries.listRounds(storage, ArchiveFixtures.LOCATION, backupName)
                .thenCompose(series -> series.excludeIncompleteRounds(storage, ArchiveFixtures.LOCATION)));
    }
}
