package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.ArchiveFixtures.getProgress;
import static io.rangeview.simulation.backup.ArchiveFixtures.getTimeMicros;
import static io.rangeview.simulation.backup.ArchiveFixtures.listBackupNames;
import static io.rangeview.simulation.backup.ArchiveFixtures.markTime;
import static io.rangeview.simulation.backup.ArchiveFixtures.restoreTable;
import static io.rangeview.simulation.backup.ArchiveFixtures.runRestore;
import static io.rangeview.simulation.backup.ArchiveFixtures.startArchive;
import static io.rangeview.simulation.backup.ArchiveFixtures.waitUntilArchived;
import static io.rangeview.simulation.backup.BackupFixtures.changeSchema;
import static io.rangeview.simulation.backup.BackupFixtures.completeJob;
import static io.rangeview.simulation.backup.BackupFixtures.describeRows;
import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static io.rangeview.simulation.backup.BackupFixtures.listRows;
import static io.rangeview.simulation.backup.BackupFixtures.submitCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.Manifest;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.image.ImageLog;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest {
    private static final long IMAGE_LOG_MAX_BYTES = 2 << 20;
    private static final int BATCH_ROLE_COUNT = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "archive", 4, 1, 3),
            new NodeOptions(
                    NodeOptions.DEFAULT.requestTimeout(),
                    NodeOptions.DEFAULT.changeLogRetention(),
                    NodeOptions.DEFAULT.changeLogMaxBytes(),
                    IMAGE_LOG_MAX_BYTES,
                    NodeOptions.DEFAULT.memoryBytesPerShard()),
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Map<Long, List<String>> expectedRowsByMicros = new TreeMap<>();

    @Test
    void restoresSchemaAndRowsAroundTruncationAndDrop() {
        startArchive(cluster);
        long beforeViewMicros = writeAndMark(10, 1);
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        long beforeTruncationMicros = writeAndMark(20, 2);
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of(Shipments.TABLE.withId(5))));
        long afterTruncationMicros = markTime(cluster);
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of()));
        long afterDropMicros = markTime(cluster);
        waitUntilArchived(cluster);

        String name = restoreTable(cluster, beforeViewMicros);
        assertThat(getMetadata(cluster).schema().tables())
                .extracting(Table::name)
                .containsExactly(name);
        assertThat(describeRows(
                        cluster,
                        restoreTable(cluster, beforeTruncationMicros) + "_" + ShipmentCluster.DRIVER_VIEW.name()))
                .hasSize(20)
                .isEqualTo(expectedRowsByMicros.get(beforeTruncationMicros));
        assertThat(listRows(cluster, restoreTable(cluster, afterTruncationMicros)))
                .isEmpty();
        assertThat(runRestore(cluster, afterDropMicros, "dropped").failure())
                .contains("has no table freight.shipments");
    }

    @Test
    void finishesDeleteThatWasUnfinishedAtRestoredTime() {
        for (int firstStop = 0; firstStop < 4000; firstStop += 500) {
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0),
                    1,
                    IntStream.range(firstStop, firstStop + 500)
                            .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 1))
                            .toList()));
        }
        startArchive(cluster);
        cluster.waitFor(cluster.startWrite(
                cluster.getMachine(0),
                1,
                List.of(new RowOperation.DeleteRange(KeyRange.ofPrefix(
                        RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(1))))))));
        waitUntilArchived(cluster);
        List<Long> stepMicros = getFiles(cluster).entrySet().stream()
                .filter(file -> file.getKey().endsWith(".changes"))
                .flatMap(file -> ArchiveSegment.decodeFile(file.getKey(), file.getValue()).stream())
                .filter(element -> element.change() instanceof ArchivedChange.DeleteStep)
                .map(ArchiveSegment.Element::timeMicros)
                .distinct()
                .sorted()
                .toList();

        assertThat(stepMicros).hasSizeGreaterThan(1);
        assertThat(listRows(cluster, restoreTable(cluster, stepMicros.getFirst())))
                .isEmpty();
        assertThat(listRows(cluster, restoreTable(cluster, stepMicros.getFirst() - 1)))
                .hasSize(4000);
    }

    @Test
    void mergesSortedRunsAndDeletesThem() {
        cluster.getMachines()
                .forEach(machine ->
                        machine.callNode(node -> node.getFaultInjector().setChunkDivisor(5000)));
        startArchive(cluster);
        writeAndMark(200, 1);
        for (int id = 0; id < 200; id++) {
            List<byte[]> clustering = List.of(Values.encodeInt(0));
            RowOperation update = new RowOperation.Upsert(
                    clustering, false, List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(id))));
            cluster.waitFor(cluster.startWrite(
                    cluster.getMachine(0), id, List.of(id % 3 == 0 ? new RowOperation.DeleteRow(clustering) : update)));
        }
        writeAndMark(150, 2);

        assertMarkedTimesAreRestored();
        assertThat(getFiles(cluster).keySet()).noneMatch(name -> name.startsWith("sort-"));
    }

    @Test
    void catchesUpWithoutGapAfterOutageOfLocation() {
        startArchive(cluster);
        cluster.getCluster().getBackupStorage().setFailing(true);
        writeAndMark(20, 1);
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(getProgress(cluster).problem()).contains("injected failure");

        cluster.getCluster().getBackupStorage().setFailing(false);

        assertMarkedTimesAreRestored();
        assertThat(getProgress(cluster).problem()).isNull();
        assertThat(listBackupNames(cluster)).hasSize(1);
    }

    @Test
    void keepsChangesAndFailsBackupWhileDirectoryIsUnmounted() {
        startArchive(cluster);
        String name = Manifest.createBackupName(
                listBackupNames(cluster), Instant.EPOCH.plus(getTimeMicros(cluster), ChronoUnit.MICROS));
        var storage = cluster.getCluster().getBackupStorage();
        storage.setLatency(Duration.ofMillis(10));
        long jobId = BackupFixtures.startJob(
                cluster, JobKind.BACKUP, BackupOptions.createForBackup(ArchiveFixtures.LOCATION, name, 0));
        storage.toggleMount();
        writeAndMark(20, 1);
        cluster.runFor(Duration.ofMinutes(3));

        assertThat(BackupFixtures.awaitJob(cluster, jobId).failure()).contains("mount the location");
        assertThat(getProgress(cluster).problem()).contains("mount the location");

        storage.toggleMount();
        assertMarkedTimesAreRestored();
        assertThat(getProgress(cluster).gapEndMicros()).isZero();
    }

    @Test
    void continuesSeriesAfterUnmountWhileItResumes() {
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        writeAndMark(20, 1);
        cluster.runFor(Duration.ofMinutes(2));
        var storage = cluster.getCluster().getBackupStorage();
        storage.setListListener(directory -> {
            if (directory.startsWith("archive/")) {
                storage.setListListener(_ -> {});
                storage.toggleMount();
            }
        });
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));
        cluster.runFor(Duration.ofMinutes(2));
        storage.toggleMount();

        assertMarkedTimesAreRestored();
    }

    @Test
    void continuesSeriesAfterLaterBackupWasDeleted() {
        startArchive(cluster);
        cluster.runFor(Duration.ofMinutes(2));
        String name = Manifest.createBackupName(listBackupNames(cluster), Instant.EPOCH);
        getFiles(cluster).put(Manifest.getFileName(name), new byte[1]);
        cluster.runFor(Duration.ofSeconds(20));
        getFiles(cluster).remove(Manifest.getFileName(name));
        cluster.runFor(Duration.ofSeconds(20));
        writeAndMark(5, 1);

        assertMarkedTimesAreRestored();
        assertThat(listBackupNames(cluster)).hasSize(1);
    }

    @Test
    void keepsSeriesOfPausedArchiveWhenBackupNamesLocationByAnotherPath() {
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        takeBackup(0);
        cluster.runFor(Duration.ofSeconds(60));
        writeAndMark(5, 1);

        String name = Manifest.createBackupName(
                listBackupNames(cluster), Instant.EPOCH.plus(getTimeMicros(cluster), ChronoUnit.MICROS));
        completeJob(cluster, JobKind.BACKUP, BackupOptions.createForBackup("/link", name, 50));
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertMarkedTimesAreRestored();
    }

    @Test
    void omitsLaterBatchAfterClusterTimeWasAhead() {
        startArchive(cluster);
        cluster.getMachines().forEach(machine -> machine.setWallClockOffsetMicros(TimeUnit.SECONDS.toMicros(100)));
        cluster.runFor(Duration.ofSeconds(25));
        writeBatch(1);
        cluster.getMachines().forEach(machine -> machine.setWallClockOffsetMicros(0));
        cluster.runFor(Duration.ofSeconds(25));
        writeAndMark(20, 2);
        cluster.runFor(Duration.ofSeconds(5));
        writeBatch(3);
        cluster.runFor(Duration.ofSeconds(20));

        assertMarkedTimesAreRestored();
        cluster.runFor(Duration.ofMinutes(2));
        assertMarkedTimesAreRestored();
    }

    @Test
    void reportsGapAndContinuesFromNewBackupOnceReplicasHaveTrimmedUnarchivedChanges() {
        startArchive(cluster);
        long beforeGapMicros = writeAndMark(20, 1);
        waitUntilArchived(cluster);
        cluster.getCluster().getBackupStorage().setFailing(true);
        cluster.writeRows(cluster.getMachine(0), 40, 2, 100_000);
        long gapMicros = markTime(cluster);
        cluster.runFor(Duration.ofSeconds(30));

        cluster.getCluster().getBackupStorage().setFailing(false);
        waitUntilArchived(cluster);
        long afterGapMicros = writeAndMark(30, 3);

        assertMarkedTimesAreRestored();
        assertThat(getProgress(cluster).gapStartMicros()).isBetween(beforeGapMicros, gapMicros);
        assertThat(getProgress(cluster).gapEndMicros()).isBetween(gapMicros, afterGapMicros);
        assertRefusal(gapMicros, "the archive does not hold");
    }

    @Test
    @ExpectedFailure(message = "[start of the reported gap]")
    void reportedGapIncludesTheTimesThatAnEmptiedLocationHasLost() {
        startArchive(cluster);
        long lostMicros = writeAndMark(20, 1);
        cluster.runFor(Duration.ofSeconds(30));
        waitUntilArchived(cluster);

        getFiles(cluster).clear();
        takeBackup(0);
        waitUntilArchived(cluster);

        assertThat(runRestore(cluster, lostMicros, "refused").failure()).isNotNull();
        assertThat(getProgress(cluster).gapEndMicros()).isGreaterThan(lostMicros);
        assertThat(getProgress(cluster).gapStartMicros())
                .as("start of the reported gap")
                .isLessThanOrEqualTo(lostMicros);
    }

    @ParameterizedTest
    @CsvSource({
        ".changes, true, is missing",
        ".changes, false, checksum",
        ".round, false, checksum",
        ".roles, true, is missing"
    })
    void refusesDamagedArchiveBeforeItChangesAnything(String suffix, boolean isDeleted, String expectedFailure) {
        startArchive(cluster);
        long timeMicros = writeAndMark(20, 1);
        waitUntilArchived(cluster);

        getFiles(cluster).keySet().removeIf(name -> isDeleted && name.endsWith(suffix));
        getFiles(cluster)
                .replaceAll((name, file) -> name.endsWith(suffix) ? Arrays.copyOf(file, file.length - 1) : file);

        assertRefusal(timeMicros, expectedFailure);
    }

    @Test
    void continuesThroughLaterBackupsAndPrunesOnlyWhatPeriodDoesNotNeed() {
        cluster.writeRows(cluster.getMachine(0), 30, 0, 2000);
        startArchive(cluster);
        cluster.writeRows(cluster.getMachine(0), 10, 1, 2001);
        String firstName = listBackupNames(cluster).getFirst();
        takeBackup(0);
        writeAndMark(5, 2);
        cluster.runFor(Duration.ofSeconds(30));
        writeAndMark(3, 3);

        takeBackup(20);
        writeAndMark(2, 4);

        assertMarkedTimesAreRestored();
        assertThat(listBackupNames(cluster)).hasSize(2);
        assertThat(getFiles(cluster).keySet()).noneMatch(name -> name.contains(firstName));
        assertThat(getProgress(cluster).gapEndMicros()).isZero();
    }

    @Test
    void keepsEarlierSeriesIfBackupBeforePeriodHasNone() {
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        takeBackup(0);
        cluster.runFor(Duration.ofSeconds(60));
        writeAndMark(5, 1);
        takeBackup(0);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));
        waitUntilArchived(cluster);

        takeBackup(50);
        assertMarkedTimesAreRestored();

        cluster.runFor(Duration.ofSeconds(60));
        takeBackup(50);
        assertThat(listBackupNames(cluster)).hasSize(2);
    }

    @Test
    void keepsSeriesThatPausedArchiveContinues() {
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        takeBackup(0);
        cluster.runFor(Duration.ofSeconds(60));
        writeAndMark(5, 1);

        takeBackup(50);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertMarkedTimesAreRestored();
    }

    @Test
    void restoresRolesOfTimeAtWhichArchiveWasPaused() {
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(), false)));
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        submitCommand(cluster, new MetadataCommand.DropRole("former"));
        cluster.runFor(Duration.ofSeconds(5));
        long timeMicros = markTime(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        restoreAllWithoutViews(timeMicros);

        assertThat(getMetadata(cluster).findRole("former"))
                .as("role that was dropped before the restored time")
                .isNull();
    }

    @Test
    void restoresRolesOfTimeBeforeRestartDuringOutageOfLocation() {
        var grant = new Grant(Permission.READ, Shipments.KEYSPACE, "shipments");
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(), false)));
        startArchive(cluster);
        cluster.getCluster().getBackupStorage().setFailing(true);
        submitCommand(cluster, new MetadataCommand.DropRole("former"));
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("current", null, List.of(grant), false)));
        long timeMicros = markTime(cluster);
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of()));
        submitCommand(cluster, new MetadataCommand.DropRole("current"));
        cluster.getMachines().forEach(Machine::crash);
        cluster.getMachines().forEach(Machine::start);
        cluster.runFor(Duration.ofMinutes(2));
        cluster.getCluster().getBackupStorage().setFailing(false);
        cluster.runFor(Duration.ofMinutes(2));

        restoreAllWithoutViews(timeMicros);

        assertThat(getMetadata(cluster).roles()).extracting(Role::name).containsExactly("current");
        assertThat(getMetadata(cluster).findRole("current").grants()).containsExactly(grant);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3600, 3600})
    void restoresRolesAroundChangeByLeaderWithUnsynchronizedClock(long clockOffsetSeconds) {
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("former", null, List.of(), false)));
        startArchive(cluster);
        cluster.getCluster().getBackupStorage().setFailing(true);
        long beforeChangeMicros = markTime(cluster);
        submitCommand(cluster, new MetadataCommand.CreateRole(new Role("later", null, List.of(), false)));
        restartWithClocks(clockOffsetSeconds, false);
        submitCommand(cluster, new MetadataCommand.DropRole("former"));
        restartWithClocks(0, true);
        cluster.getCluster().getBackupStorage().setFailing(false);
        waitUntilArchived(cluster);

        restoreAllWithoutViews(markTime(cluster));
        assertThat(getMetadata(cluster).roles()).extracting(Role::name).containsExactly("later");

        submitCommand(cluster, new MetadataCommand.DropRole("later"));
        restoreAllWithoutViews(beforeChangeMicros);
        assertThat(getMetadata(cluster).roles()).extracting(Role::name).containsExactly("former");
    }

    @Test
    void restoresOnlySingleTablesOfTimeWhoseRoleChangesExceededLimit() {
        long jobId = startArchive(cluster);
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.PAUSED));
        long timeMicros = writeAndMark(5, 1);
        for (int changeCount = 0; changeCount <= RoleHistory.MAX_CHANGE_COUNT; changeCount += 2 * BATCH_ROLE_COUNT) {
            submitForEachName(name -> new MetadataCommand.CreateRole(new Role(name, null, List.of(), false)));
            submitForEachName(MetadataCommand.DropRole::new);
        }
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.RUNNING));

        assertMarkedTimesAreRestored();
        var options = new BackupOptions(
                ArchiveFixtures.LOCATION, listBackupNames(cluster).getFirst(), null, null, true, timeMicros, 0);
        assertThat(BackupFixtures.awaitJob(cluster, BackupFixtures.startJob(cluster, JobKind.RESTORE, options))
                        .failure())
                .contains("the archive does not hold the roles of");
    }

    @Test
    void restoresNoGrantOnSkippedView() {
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        String viewName = ShipmentCluster.DRIVER_VIEW.name();
        var tableGrant = new Grant(Permission.WRITE, Shipments.KEYSPACE, "shipments");
        var viewGrant = new Grant(Permission.READ, Shipments.KEYSPACE, viewName);
        submitCommand(
                cluster,
                new MetadataCommand.CreateRole(new Role("viewer", null, List.of(tableGrant, viewGrant), false)));
        startArchive(cluster);
        long timeMicros = markTime(cluster);
        submitCommand(cluster, new MetadataCommand.DropRole("viewer"));

        restoreAllWithoutViews(timeMicros);

        assertThat(getMetadata(cluster).findRole("viewer").grants()).containsExactly(tableGrant);
    }

    @Test
    void trimsArchivedImagesAndDeletesLogsWhenCancelled() {
        long jobId = startArchive(cluster);
        writeAndMark(20, 1);
        var log = new ImageLog(
                cluster.getMachine(0).getDisk().getBaseStore(),
                new RangeKeyspace(getMetadata(cluster).getLayout(), 0),
                ImageLog.ARCHIVE_LOG_ID);
        assertThat(log.countBytes()).isPositive();

        cluster.runFor(Duration.ofSeconds(100));
        assertThat(log.countBytes()).isZero();
        submitCommand(cluster, new MetadataCommand.SetJobState(jobId, JobState.CANCELLED));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(log.findEnd()).isNull();
    }

    private void writeBatch(int driver) {
        List<PartitionWrite> parts = IntStream.range(100 * driver, 100 * driver + 8)
                .mapToObj(id -> BackupFixtures.createWrite(cluster, Shipments.TABLE, id, driver, WriteTimestamp.NONE))
                .toList();
        cluster.waitFor(
                cluster.call(cluster.getMachine(0), node -> node.getDatabase().writeBatch(parts)));
    }

    private void restartWithClocks(long offsetSeconds, boolean canSynchronize) {
        cluster.getMachines().forEach(Machine::crash);
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.CLOCK && !canSynchronize);
        for (Machine machine : cluster.getMachines()) {
            machine.setWallClockOffsetMicros(TimeUnit.SECONDS.toMicros(offsetSeconds));
            machine.start();
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    private void submitForEachName(Function<String, MetadataCommand> commandFactory) {
        cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> CompletableFuture.allOf(IntStream.range(0, BATCH_ROLE_COUNT)
                        .mapToObj(index -> node.getMetadataService().submit(commandFactory.apply("role" + index)))
                        .toArray(CompletableFuture<?>[]::new))));
    }

    private long writeAndMark(int rowCount, int driver) {
        cluster.writeRows(cluster.getMachine(0), rowCount, driver, 2000 + driver);
        List<String> rows = describeRows(cluster, "shipments");
        long timeMicros = markTime(cluster);
        expectedRowsByMicros.put(timeMicros, rows);
        return timeMicros;
    }

    private void restoreAllWithoutViews(long timeMicros) {
        changeSchema(cluster, getMetadata(cluster).schema().withTables(List.of()));
        waitUntilArchived(cluster);
        String backupName = listBackupNames(cluster).getFirst();
        completeJob(
                cluster,
                JobKind.RESTORE,
                new BackupOptions(ArchiveFixtures.LOCATION, backupName, null, null, true, timeMicros, 0));
    }

    private void takeBackup(long keepSeconds) {
        String name = Manifest.createBackupName(
                listBackupNames(cluster), Instant.EPOCH.plus(getTimeMicros(cluster), ChronoUnit.MICROS));
        completeJob(
                cluster, JobKind.BACKUP, BackupOptions.createForBackup(ArchiveFixtures.LOCATION, name, keepSeconds));
    }

    private void assertMarkedTimesAreRestored() {
        waitUntilArchived(cluster);
        expectedRowsByMicros.forEach(
                (timeMicros, rows) -> assertThat(describeRows(cluster, restoreTable(cluster, timeMicros)))
                        .isNotEmpty()
                        .isEqualTo(rows));
    }

    private void assertRefusal(long timeMicros, String expectedFailure) {
        Schema schema = getMetadata(cluster).schema();
        assertThat(runRestore(cluster, timeMicros, "refused").failure()).contains(expectedFailure);
        assertThat(getMetadata(cluster).schema()).isEqualTo(schema);
    }
}
