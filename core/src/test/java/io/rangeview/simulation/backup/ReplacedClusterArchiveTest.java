package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier copy of all disks replaces the cluster. It lacks an archived schema change, and no archived row. */
final class ReplacedClusterArchiveTest {
    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private long jobId;
    private List<SimulatedDisk> copies;

    @BeforeEach
    void copyDisksOfPausedArchive() {
        jobId = ArchiveFixtures.startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 20, 1, 10);
        pauseArchiveAndCopyDisks();
    }

    private void pauseArchiveAndCopyDisks() {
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
    void schemaChangeBeforeTheCursorOfARangeWithoutASegmentIsArchived() {
        resumeArchive();
        takeBackup();
        cluster.runFor(Duration.ofSeconds(30));
        pauseArchiveAndCopyDisks();
        restartNodes(3);
        resumeArchive();
        ArchiveFixtures.waitUntilArchived(cluster);
        replaceDisks();
        changeTable(Shipments.TABLE.withDefaultTtlSeconds(3600));
        restartNodes(4);
        resumeArchive();

        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        String tableName = ArchiveFixtures.restoreTable(cluster, timeMicros);

        assertThat(getMetadata(cluster)
                        .schema()
                        .findTable(Shipments.KEYSPACE, tableName)
                        .defaultTtlSeconds())
                .isEqualTo(3600);
    }

    @Test
    void firstSchemaChangeBeforeTheCursorEndsTheSeries() {
        restartNodes(3);
        resumeArchive();
        ArchiveFixtures.waitUntilArchived(cluster);
        replaceDisks();
        changeTable(Shipments.TABLE.withDefaultTtlSeconds(3600));
        restartNodes(4);

        assertLaterTimeIsNotInFirstSeries();
    }

    @Test
    void backupWithADiscardedSchemaIsNotContinued() {
        changeTable(Shipments.TABLE.withDefaultTtlSeconds(3600));
        String backupName = takeBackup();
        replaceDisks();
        restartNodes(4);
        resumeArchive();

        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);

        assertThat(findRound(backupName, timeMicros)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, 0, false", "2, 0, false", "1, 1, false", "0, 2, false", "2, 0, true", "1, 1, true", "0, 2, true"})
    void backupWithADiscardedSchemaIsNotContinuedAfterOtherChanges(
            int countBeforeCursor, int countAfterCursor, boolean isTrimmed) {
        if (isTrimmed) {
            trimImagesAndCopyDisks();
        }
        String backupName = takeAndDiscardBackup();
        changeTable(countBeforeCursor);
        restartNodes(6);
        changeTable(countAfterCursor);

        assertThat(findRoundAfterResumption(backupName)).isNull();
    }

    @Test
    @ExpectedFailure(message = "[round with the discarded schema]")
    void backupWithADiscardedSchemaIsNotContinuedIfAllRangesSkipItsVersion() {
        trimImagesAndCopyDisks();
        String backupName = takeAndDiscardBackup();
        restartNodes(6);
        Schema schema = getMetadata(cluster).schema();
        submitCommand(cluster, new MetadataCommand.UpdateSchema(schema.version(), schema.withGaps(2, 0)));

        assertThat(findRoundAfterResumption(backupName))
                .as("round with the discarded schema")
                .isNull();
    }

    @Test
    void otherSchemaBeforeTheCursorEndsTheSeriesWhileItsSegmentIsLost() {
        restartNodes(3);
        archiveSchemaChange();
        replaceDisks();
        assertThat(BackupFixtures.getFiles(cluster).keySet().removeIf(name -> name.endsWith(".changes")))
                .isTrue();
        changeTable(1);
        restartNodes(4);

        assertLaterTimeIsNotInFirstSeries();
    }

    @Test
    void seriesContinuesAfterSchemaChangesBeforeAndAfterItsCursor() {
        archiveSchemaChange();
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        changeTable(2);
        restartNodes();
        resumeArchive();

        assertThat(findLaterRoundInFirstSeries()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void backupIsContinuedAfterSchemaChangesBeforeAndAfterIt(boolean isTrimmed) {
        changeTable(1);
        if (isTrimmed) {
            trimImagesAndCopyDisks();
        }
        String backupName = takeBackup();
        changeTable(2);

        assertThat(findRoundAfterResumption(backupName)).isNotNull();
    }

    private void trimImagesAndCopyDisks() {
        resumeArchive();
        cluster.runFor(Duration.ofMinutes(5));
        pauseArchiveAndCopyDisks();
    }

    private String takeAndDiscardBackup() {
        restartNodes(3);
        changeTable(Shipments.TABLE.withDefaultTtlSeconds(3600));
        String backupName = takeBackup();
        replaceDisks();
        return backupName;
    }

    private ArchiveSeries.RoundName findRoundAfterResumption(String backupName) {
        resumeArchive();
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        cluster.runFor(Duration.ofSeconds(30));
        return findRound(backupName, timeMicros);
    }

    private void changeTable(int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            Table table = getMetadata(cluster).schema().findTable(Shipments.TABLE.id());
            changeTable(table.withDefaultTtlSeconds(table.defaultTtlSeconds() + 86_400));
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void otherRolesWithTheDiscardedVersionAreArchived() {
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("discarded", null, List.of(), true)));
        long discardedVersion = readRoleHistoryVersion();
        resumeArchive();
        long earlierMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        replaceDisks();
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("current", null, List.of(), true)));
        assertThat(readRoleHistoryVersion()).isEqualTo(discardedVersion);
        restartNodes(2);
        resumeArchive();

        long laterMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);

        assertThat(readArchivedRoles(laterMicros)).extracting(Role::name).containsExactly("current");
        assertThat(readArchivedRoles(earlierMicros)).extracting(Role::name).containsExactly("discarded");
    }

    private long readRoleHistoryVersion() {
        return cluster.waitFor(cluster.call(
                        cluster.getMachine(0), node -> node.getMetadataService().readRoleHistory()))
                .history()
                .version();
    }

    private List<Role> readArchivedRoles(long timeMicros) {
        String backupName = ArchiveFixtures.listBackupNames(cluster).getFirst();
        var round = readJsonFile(findRound(backupName, timeMicros).getFileName(backupName), ArchiveSeries.Round.class);
        return readJsonFile(ArchiveSeries.getRoleFileName(backupName, round.roleVersion()), RoleHistory.Snapshot.class)
                .findRoles(timeMicros);
    }

    private <T> T readJsonFile(String name, Class<T> type) {
        byte[] file = cluster.waitFor(cluster.getCluster().getBackupStorage().readFile(ArchiveFixtures.LOCATION, name));
        return BackupFile.decodeJson(name, file, type);
    }

    private String takeBackup() {
        String backupName = Manifest.createBackupName(
                ArchiveFixtures.listBackupNames(cluster),
                Instant.EPOCH.plus(ArchiveFixtures.getTimeMicros(cluster), ChronoUnit.MICROS));
        BackupFixtures.completeJob(
                cluster, JobKind.BACKUP, BackupOptions.createForBackup(ArchiveFixtures.LOCATION, backupName, 0));
        return backupName;
    }

    private void resumeArchive() {
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));
    }

    private void restartNodes(int restartCount) {
        for (int count = 0; count < restartCount; count++) {
            restartNodes();
        }
    }

    @Test
    void seriesContinuesAfterARestart() {
        archiveSchemaChange();
        restartNodes();

        assertThat(findLaterRoundInFirstSeries()).isNotNull();
    }

    private void archiveSchemaChange() {
        resumeArchive();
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
        resumeArchive();

        assertThat(findLaterRoundInFirstSeries())
                .as("round of a time after the replacement")
                .isNull();
    }

    private ArchiveSeries.RoundName findLaterRoundInFirstSeries() {
        long timeMicros = ArchiveFixtures.markTime(cluster);
        ArchiveFixtures.waitUntilArchived(cluster);
        return findRound(ArchiveFixtures.listBackupNames(cluster).getFirst(), timeMicros);
    }

    private ArchiveSeries.RoundName findRound(String backupName, long timeMicros) {
        return cluster.waitFor(ArchiveSeries.listRounds(
                        cluster.getCluster().getBackupStorage(), ArchiveFixtures.LOCATION, backupName))
                .findRound(timeMicros);
    }
}
