package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobState;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An earlier copy of all disks replaces the cluster. It lacks an archived schema change, and no archived row. */
final class ReplacedClusterArchiveTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private long jobId;
    private List<SimulatedDisk> copies;

    @BeforeEach
    void copyDisksOfPausedArchive() {
        jobId = ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        ArchiveFixtures.waitUntilArchived(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        cluster.runFor(Duration.ofSeconds(2));
        copies = cluster.getMachines().stream()
                .map(machine -> machine.getDisk().copy())
                .toList();
    }

    @Test
    void discardedSchemaChangeEndsTheSeries() {
        archiveSchemaChange();
        replaceDisks();

        assertLaterTimeIsNotInFirstSeries();
    }

    @Test
    void otherSchemaWithTheDiscardedVersionEndsTheSeries() {
        archiveSchemaChange();
        replaceDisks();
        restartNodes();
        restartNodes();
        changeTable(Shipments.TABLE.withId(5));

        assertLaterTimeIsNotInFirstSeries();
    }

    @Test
    @ExpectedFailure(message = "[round of a time after the replacement]")
    void otherSchemaWithTheDiscardedVersionBeforeTheCursorEndsTheSeries() {
        restartNodes();
        restartNodes();
        restartNodes();
        archiveSchemaChange();
        replaceDisks();
        changeTable(Shipments.TABLE.withDefaultTtlSeconds(3600));
        for (int count = 0; count < 4; count++) {
            restartNodes();
        }

        assertLaterTimeIsNotInFirstSeries();
    }

    @Test
    void seriesContinuesAfterARestart() {
        archiveSchemaChange();
        restartNodes();

        assertThat(findLaterRoundInFirstSeries()).isNotNull();
    }

    private void archiveSchemaChange() {
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));
        changeTable(ChangeStreams.setEnabled(Shipments.TABLE, true));
        ArchiveFixtures.waitUntilArchived(cluster);
    }

    private void changeTable(Table table) {
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of(table)));
    }

    private void replaceDisks() {
        for (int index = 0; index < copies.size(); index++) {
            cluster.getMachine(index).replaceDisk(copies.get(index));
            cluster.getMachine(index).setOldDiskDetectionRequired(false);
        }
        startNodes();
    }

    /** Each election adds a log entry without an image. */
    private void restartNodes() {
        cluster.getMachines().forEach(Machine::crash);
        startNodes();
    }

    private void startNodes() {
        cluster.getMachines().forEach(Machine::start);
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(2));
    }

    private void assertLaterTimeIsNotInFirstSeries() {
        restartNodes();
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertThat(findLaterRoundInFirstSeries())
                .as("round of a time after the replacement")
                .isNull();
    }

    private ArchiveSeries.RoundName findLaterRoundInFirstSeries() {
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        return cluster.waitFor(ArchiveSeries.listRounds(
                        cluster.getCluster().getBackupStorage(),
                        ArchiveFixtures.LOCATION,
                        ArchiveFixtures.listBackupNames(cluster).getFirst()))
                .findRound(timeMicros);
    }
}
