package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.awaitJob;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.startJob;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.List;

/** Starts a continuous backup of a {@link ShipmentCluster}, and restores times from it. */
final class ArchiveFixtures {
    static final String LOCATION = "/backups";

    private ArchiveFixtures() {}

    /** Returns the job's id once it has taken its backup and written a round. */
    static long startArchive(ShipmentCluster cluster) {
        long jobId = startJob(cluster, JobKind.ARCHIVE, BackupOptions.createForBackup(LOCATION, "", 0));
        waitUntilArchived(cluster);
        return jobId;
    }

    static ArchiveProgress getProgress(ShipmentCluster cluster) {
        return ArchiveProgress.fromJob(getMetadata(cluster).findArchiveJob());
    }

    static void waitUntilArchived(ShipmentCluster cluster) {
        long nowMicros = getTimeMicros(cluster);
        cluster.waitUntil("the archive is current", () -> getProgress(cluster).endMicros() >= nowMicros);
    }

    static long getTimeMicros(ShipmentCluster cluster) {
        return cluster.waitFor(cluster.call(
                        cluster.getMachine(0), node -> node.getDatabase().confirmTimeMicros()))
                .orElseThrow();
    }

    /** Returns a time that is clearly after all earlier requests and before all later ones. */
    static long markTime(ShipmentCluster cluster) {
        cluster.runFor(Duration.ofMillis(100));
        long timeMicros = getTimeMicros(cluster);
        cluster.runFor(Duration.ofMillis(100));
        return timeMicros;
    }

    static List<String> listBackupNames(ShipmentCluster cluster) {
        return Manifest.listBackupNames(
                cluster.waitFor(cluster.getCluster().getBackupStorage().listFiles(LOCATION, Manifest.DIRECTORY)));
    }

    /** Uses the newest backup whose archive covers {@code timeMicros}, or else the oldest. */
    static BackupOptions createRestoreOptions(ShipmentCluster cluster, long timeMicros, String tableName) {
        List<String> names = listBackupNames(cluster);
        String backupName = names.reversed().stream()
                .filter(name -> cluster.waitFor(ArchiveSeries.listRounds(
                                        cluster.getCluster().getBackupStorage(), LOCATION, name))
                                .findRound(timeMicros)
                        != null)
                .findFirst()
                .orElse(names.getFirst());
        return new BackupOptions(
                LOCATION, backupName, "freight.shipments", "freight." + tableName, false, timeMicros, 0);
    }

    static Job runRestore(ShipmentCluster cluster, long timeMicros, String tableName) {
        return awaitJob(
                cluster, startJob(cluster, JobKind.RESTORE, createRestoreOptions(cluster, timeMicros, tableName)));
    }

    /** Restores the table at {@code timeMicros} under a new name, and returns that. */
    static String restoreTable(ShipmentCluster cluster, long timeMicros) {
        String name = "copy" + getMetadata(cluster).schema().version();
        BackupFixtures.completeJob(cluster, JobKind.RESTORE, createRestoreOptions(cluster, timeMicros, name));
        return name;
    }
}
