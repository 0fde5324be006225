package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.ArchiveFixtures.LOCATION;
import static io.rangeview.simulation.backup.BackupFixtures.describeRows;
import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.standby.StandbyControl;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.archive.ArchivedChange;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest {
    private static final int PARTITION_COUNT = 40;
    private static final int LARGE_PARTITION_ID = 1000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void switchesOverWithoutLossBesideBatchesAndCrashes(long seed) {
        var pair = new StandbyPair(seed, 8);
        List<CompletableFuture<?>> writes = startWorkload(pair, seed);
        pair.startStandby();
        crashStandbyNodes(pair, new Random(seed));

        pair.fencePrimary();
        pair.promoteStandby(false);

        pair.setTickAction(() -> {});
        assertThat(writes).anyMatch(write -> write.state() == Future.State.SUCCESS);
        assertThatThrownBy(writes.get(writes.size() - 2)::join).hasMessageContaining("is fenced");
        assertThat(describeRows(pair.standby, "shipments"))
                .isNotEmpty()
                .isEqualTo(describeRows(pair.primary, "shipments"));
        pair.standby.assertViewEqualsBase();
        pair.standby.writeRows(pair.standby.getMachine(1), PARTITION_COUNT, 99, 10);
        pair.standby.waitUntilHealthy();
        pair.standby.assertViewEqualsBase();
        assertThatThrownBy(() -> pair.runRequest(pair.primary, StandbyControl::liftFence))
                .hasMessageContaining("a standby has replaced");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void failsOverToStateThatRestoreOfItsTimeHas(long seed) {
        var pair = new StandbyPair(seed, 2);
        startWorkload(pair, seed);
        pair.startStandby();
        crashStandbyNodes(pair, new Random(seed));
        assertThatThrownBy(() -> pair.promoteStandby(false))
                .hasMessageContaining("is not fenced, and the standby has reached");

        long timeMicros = pair.promoteStandby(true);

        pair.setTickAction(() -> {});
        pair.runFor(Duration.ofSeconds(15));
        assertThat(ArchiveFixtures.getProgress(pair.primary).problem()).contains("belongs to another cluster");
        assertThat(describeRows(pair.standby, "shipments"))
                .isNotEmpty()
                .isEqualTo(describeRows(pair.primary, ArchiveFixtures.restoreTable(pair.primary, timeMicros)));
        pair.standby.assertViewEqualsBase();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void completesBatchThatWasDividedAtFailover(long seed) {
        var pair = new StandbyPair(seed, 8);
        pair.startStandby();
        pair.standby.getCluster().getBackupStorage().setFailing(true);
        startWorkload(pair, seed);
        pair.runFor(Duration.ofSeconds(5));
        pair.setTickAction(() -> {});
        pair.runFor(Duration.ofSeconds(15));
        long timeMicros = findTimeWithinBatch(pair.primary);
        List<String> expectedRows = describeRows(pair.primary, ArchiveFixtures.restoreTable(pair.primary, timeMicros));
        pair.standby.getCluster().getBackupStorage().setFailing(false);
        endArchiveAt(pair, timeMicros);
        pair.waitUntil(() -> pair.getState().position().timeMicros() == timeMicros);
        assertThat(describeRows(pair.standby, "shipments")).isNotEqualTo(expectedRows);

        pair.promoteStandby(true);

        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
        pair.standby.assertViewEqualsBase();
    }

    @Test
    void finishesDeleteThatWasUnfinishedAtFailover() {
        var pair = new StandbyPair(1, 8);
        ShipmentCluster primary = pair.primary;
        writeLargePartition(primary);
        pair.startStandby();
        primary.waitFor(primary.startWrite(
                primary.getMachine(0), LARGE_PARTITION_ID, List.of(createPartitionDelete(LARGE_PARTITION_ID))));
        ArchiveFixtures.waitUntilArchived(primary);
        long firstStepMicros = getFiles(primary).entrySet().stream()
                .filter(file -> file.getKey().endsWith(".changes"))
                .flatMap(file -> ArchiveSegment.decodeFile(file.getKey(), file.getValue()).stream())
                .filter(element -> element.change() instanceof ArchivedChange.DeleteStep)
                .mapToLong(ArchiveSegment.Element::timeMicros)
                .min()
                .orElseThrow();
        endArchiveAt(pair, firstStepMicros);
        pair.waitUntil(() -> pair.getState().position().timeMicros() == firstStepMicros);
        assertThat(describeRows(pair.standby, "shipments")).hasSizeGreaterThan(PARTITION_COUNT);

        pair.promoteStandby(true);

        assertThat(describeRows(pair.standby, "shipments")).hasSize(PARTITION_COUNT);
        pair.standby.assertViewEqualsBase();
    }

    @Test
    void refusesPromotionAfterLiftAndReadsBeyondMaxLag() {
        var pair = new StandbyPair(1, 4);
        ShipmentCluster standby = pair.standby;
        pair.startStandby();
        assertThatThrownBy(() -> standby.writeRows(standby.getMachine(0), 1, 1, 1))
                .hasMessageContaining("is a standby");
        assertThat(standby.waitFor(standby.startRead(standby.getMachine(0), Shipments.TABLE, 0, false))
                        .rows())
                .isNotEmpty();

        pair.fencePrimary();
        assertThat(pair.<Boolean>runRequest(pair.primary, StandbyControl::liftFence))
                .isTrue();
        pair.primary.writeRows(pair.primary.getMachine(0), PARTITION_COUNT, 2, 10);
        assertThatThrownBy(() -> pair.promoteStandby(false)).hasMessageContaining("is not fenced");

        standby.getCluster().getBackupStorage().setFailing(true);
        pair.runFor(Duration.ofSeconds(70));
        assertThat(pair.getState().problem()).contains("injected failure");
        assertThatThrownBy(() -> standby.waitFor(standby.startRead(standby.getMachine(0), Shipments.TABLE, 0, false)))
                .hasMessageContaining("--max-lag");
        standby.getCluster().getBackupStorage().setFailing(false);
        pair.waitUntilApplied();
        assertThat(describeRows(standby, "shipments")).isEqualTo(describeRows(pair.primary, "shipments"));
    }

    @Test
    void keepsItsSeriesFromPruningAndContinuesInLaterOnes() {
        var pair = new StandbyPair(1, 8);
        startWorkload(pair, 1);
        pair.startStandby();
        pair.standby.getCluster().getBackupStorage().setFailing(true);
        takePruningBackup(pair);
        takePruningBackup(pair);
        takePruningBackup(pair);
        List<String> names = ArchiveFixtures.listBackupNames(pair.primary);
        assertThat(names).hasSize(4);

        pair.standby.getCluster().getBackupStorage().setFailing(false);
        pair.waitUntilApplied();
        assertThat(pair.getState().position().backupName()).isEqualTo(names.getLast());
        takePruningBackup(pair);
        assertThat(ArchiveFixtures.listBackupNames(pair.primary)).doesNotContain(names.getFirst());
        pair.fencePrimary();
        pair.promoteStandby(false);
        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(describeRows(pair.primary, "shipments"));
    }

    @Test
    void continuesFromNextBackupAfterGap() {
        var pair = new StandbyPair(1, 8);
        ShipmentCluster primary = pair.primary;
        writeLargePartition(primary);
        pair.startStandby();
        long archiveJobId = BackupFixtures.getMetadata(primary).findArchiveJob().id();
        BackupFixtures.submitCommand(primary, new MetadataCommand.SetJobState(archiveJobId, JobState.CANCELLED));
        pair.runFor(Duration.ofSeconds(15));
        for (int id : List.of(LARGE_PARTITION_ID, 0, 1, 2)) {
            primary.waitFor(primary.startWrite(primary.getMachine(0), id, List.of(createPartitionDelete(id))));
        }
        startWorkload(pair, 1);
        pair.runFor(Duration.ofSeconds(5));

        BackupFixtures.startJob(primary, JobKind.ARCHIVE, BackupOptions.createForBackup(LOCATION, "", 0));
        pair.waitUntilApplied();

        pair.fencePrimary();
        pair.promoteStandby(false);
        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(describeRows(primary, "shipments"));
        pair.standby.assertViewEqualsBase();
    }

    @Test
    void needsNeitherListingNorAppliedSegmentsOfRange() {
        var pair = new StandbyPair(1, 8);
        startWorkload(pair, 1);
        pair.startStandby();
        Set<String> oldNames = Set.copyOf(getFiles(pair.primary).keySet());
        pair.runFor(Duration.ofSeconds(30));
        pair.waitUntilApplied();
        getFiles(pair.primary).keySet().removeIf(name -> name.endsWith(".changes") && oldNames.contains(name));
        List<String> listedDirectories = new ArrayList<>();
        pair.standby.getCluster().getBackupStorage().setListListener(listedDirectories::add);

        pair.waitUntilApplied();
        pair.fencePrimary();
        pair.promoteStandby(false);

        pair.setTickAction(() -> {});
        pair.assertEqualRows();
        assertThat(listedDirectories).isNotEmpty().noneMatch(directory -> directory.startsWith("changes/"));
    }

    @Test
    void recordsPositionsWhileItCatchesUpAfterHourWithoutLocation() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        pair.standby.getCluster().getBackupStorage().setFailing(true);
        writeEachMinute(pair, 60);
        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(20));
        pair.standby.getCluster().getBackupStorage().setFailing(false);
        Set<Long> appliedTimes = new HashSet<>();
        pair.setTickAction(() -> appliedTimes.add(pair.getState().position().timeMicros()));

        pair.waitUntilApplied();

        assertThat(appliedTimes).hasSizeBetween(10, 20);
        pair.assertEqualRows();
    }

    @Test
    void catchesUpAfterHourInWhichNeitherClusterReachesLocation() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        List<ShipmentCluster> clusters = List.of(pair.primary, pair.standby);
        clusters.forEach(cluster -> cluster.getCluster().getBackupStorage().setFailing(true));
        writeEachMinute(pair, 60);

        clusters.forEach(cluster -> cluster.getCluster().getBackupStorage().setFailing(false));
        pair.waitUntilApplied();

        pair.assertEqualRows();
    }

    /** The ranges then refuse each step to a time before that of their rows. */
    @Test
    void continuesAfterRecoveryOfOlderMetadata() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        StandbyState oldState = pair.getState();
        writeEachMinute(pair, 8);
        pair.waitUntilApplied();

        BackupFixtures.submitCommand(
                pair.standby,
                new MetadataCommand.UpdateStandby(
                        new StandbyState(
                                pair.getState().revision() + 1,
                                oldState.sourceClusterId(),
                                oldState.maxLagMillis(),
                                oldState.phase(),
                                oldState.epoch(),
                                oldState.stepMicros(),
                                oldState.sourceSchemaVersion(),
                                oldState.position(),
                                null,
                                null,
                                null),
                        null,
                        null));
        assertThat(pair.getState().position()).isEqualTo(oldState.position());
        pair.waitUntilApplied();

        pair.assertEqualRows();
    }

    @Test
    void switchesOverAgainFromPromotedStandby() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        pair.promoteStandby(true);
        pair.primary.getCluster().getBackupStorage().setFailing(true);
        getFiles(pair.standby).clear();
        ArchiveFixtures.startArchive(pair.standby);
        var nextPair = new StandbyPair(
                pair.standby,
                ShipmentCluster.createWithoutTable(5, new ClusterIdentity(new UUID(5, 5), "next", 4, 1, 3)));
        startWorkload(nextPair, 1);

        nextPair.startStandby();
        nextPair.fencePrimary();
        nextPair.promoteStandby(false);

        nextPair.setTickAction(() -> {});
        nextPair.assertEqualRows();
    }

    @Test
    void namesDamagedFileAndChangesNothing() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        List<String> expectedRows = describeRows(pair.standby, "shipments");
        Map<String, byte[]> files = getFiles(pair.primary);
        Set<String> oldNames = Set.copyOf(files.keySet());
        pair.primary.writeRows(pair.primary.getMachine(0), PARTITION_COUNT, 2, 10);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        String name = files.keySet().stream()
                .filter(file -> file.endsWith(".changes") && !oldNames.contains(file))
                .findFirst()
                .orElseThrow();
        pair.primary.writeRows(pair.primary.getMachine(0), PARTITION_COUNT, 3, 10);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        files.get(name)[20] ^= 1;

        pair.waitUntil(() -> pair.getState().problem() != null);

        assertThat(pair.getState().problem()).contains(name);
        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
        files.get(name)[20] ^= 1;
        pair.waitUntilApplied();
        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(describeRows(pair.primary, "shipments"));
    }

    /** The delays put the request into each part of a step that fails at the file. */
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 800, 1200, 1600, 2000})
    void failsOverBeforeDamagedFileWithoutReportingProblem(int delayMillis) {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        List<String> expectedRows = describeRows(pair.standby, "shipments");
        Map<String, byte[]> files = getFiles(pair.primary);
        Set<String> oldNames = Set.copyOf(files.keySet());
        pair.primary.writeRows(pair.primary.getMachine(0), PARTITION_COUNT, 2, 10);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        files.keySet().stream()
                .filter(name -> name.endsWith(".changes") && !oldNames.contains(name))
                .forEach(name -> files.get(name)[20] ^= 1);
        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(50));
        pair.waitUntil(() -> pair.getState().problem() != null);
        pair.runFor(Duration.ofMillis(delayMillis));
        pair.setTickAction(() ->
                assertThat(pair.getState()).matches(state -> state.promotion() == null || state.problem() == null));

        pair.promoteStandby(true);

        assertThat(describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
    }

    /** Returns the time of the first part of the last batch whose parts have three different times. */
    private static long findTimeWithinBatch(ShipmentCluster primary) {
        Map<Long, SortedSet<Long>> partMicrosByBatch = new TreeMap<>();
        getFiles(primary).entrySet().stream()
                .filter(file -> file.getKey().endsWith(".changes"))
                .flatMap(file -> ArchiveSegment.decodeFile(file.getKey(), file.getValue()).stream())
                .forEach(element -> {
                    if (element.change() instanceof ArchivedChange.TransactionPart part) {
                        partMicrosByBatch
                                .computeIfAbsent(part.transactionMicros(), _ -> new TreeSet<>())
                                .add(element.timeMicros());
                    }
                });
        return partMicrosByBatch.values().stream()
                .filter(times -> times.size() == 3)
                .toList()
                .getLast()
                .getFirst();
    }

    /** Replaces the rounds after {@code endMicros} with one that ends then, and stops the archive. */
    private static void endArchiveAt(StandbyPair pair, long endMicros) {
        ShipmentCluster primary = pair.primary;
        primary.getCluster().getBackupStorage().setFailing(true);
        String backupName = pair.getState().position().backupName();
        List<ArchiveSeries.RoundName> rounds = pair.standby
                .waitFor(ArchiveSeries.listRounds(pair.standby.getCluster().getBackupStorage(), LOCATION, backupName))
                .rounds();
        ArchiveSeries.RoundName lastRound = rounds.getLast();
        String oldName = lastRound.getFileName(backupName);
        ArchiveSeries.Round content =
                BackupFile.decodeJson(oldName, getFiles(primary).get(oldName), ArchiveSeries.Round.class);
        rounds.stream()
                .filter(round -> round.endMicros() > endMicros)
                .forEach(round -> getFiles(primary).remove(round.getFileName(backupName)));
        String name = new ArchiveSeries.RoundName(lastRound.number(), lastRound.startMicros(), endMicros)
                .getFileName(backupName);
        getFiles(primary).put(name, BackupFile.encodeJson(name, content));
    }

    private static void writeEachMinute(StandbyPair pair, int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute++) {
            pair.primary.writeRows(pair.primary.getMachine(0), PARTITION_COUNT, minute, 2000 + minute);
            pair.runFor(Duration.ofMinutes(1));
        }
    }

    private static void writeLargePartition(ShipmentCluster primary) {
        for (int firstStop = 0; firstStop < 4000; firstStop += 500) {
            primary.waitFor(primary.startWrite(
                    primary.getMachine(0),
                    LARGE_PARTITION_ID,
                    IntStream.range(firstStop, firstStop + 500)
                            .mapToObj(stop -> ShipmentCluster.createUpsert(stop, 1, 1))
                            .toList()));
        }
    }

    private static void takePruningBackup(StandbyPair pair) {
        ShipmentCluster primary = pair.primary;
        String name = Manifest.createBackupName(
                ArchiveFixtures.listBackupNames(primary),
                Instant.EPOCH.plus(ArchiveFixtures.getTimeMicros(primary), ChronoUnit.MICROS));
        long jobId = BackupFixtures.startJob(primary, JobKind.BACKUP, BackupOptions.createForBackup(LOCATION, name, 1));
        pair.waitUntil(() -> BackupFixtures.findJob(primary, jobId).state() == JobState.DONE);
        pair.runFor(Duration.ofSeconds(25));
    }

    /** Crashes each node once, and so also the driver. */
    private static void crashStandbyNodes(StandbyPair pair, Random random) {
        for (Machine machine : pair.standby.getMachines()) {
            long epoch = pair.getState().epoch();
            pair.waitUntil(() -> pair.getState().epoch() > epoch);
            pair.runFor(Duration.ofMillis(random.nextInt(60)));
            machine.crash();
            pair.runFor(Duration.ofSeconds(3));
            machine.start();
            pair.runFor(Duration.ofSeconds(5));
        }
    }

    /** Starts a logged batch or a single write at each tick, with partition deletes and with updates that keep a large cell. */
    private static List<CompletableFuture<?>> startWorkload(StandbyPair pair, long seed) {
        var random = new Random(seed);
        List<CompletableFuture<?>> results = new ArrayList<>();
        ShipmentCluster primary = pair.primary;
        pair.setTickAction(() -> {
            int driver = results.size();
            List<Integer> ids = random.ints(0, PARTITION_COUNT)
                    .distinct()
                    .limit(1 + random.nextInt(3))
                    .boxed()
                    .toList();
            List<RowOperation> operations = ids.stream()
                    .map(id -> switch (random.nextInt(8)) {
                        case 0 -> createPartitionDelete(id);
                        case 1, 2 ->
                            ShipmentCluster.createUpsert(random.nextInt(3), driver, 1500 + random.nextInt(100));
                        default ->
                            new RowOperation.Upsert(
                                    List.of(Values.encodeInt(random.nextInt(3))),
                                    false,
                                    List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver))));
                    })
                    .toList();
            results.add(primary.call(
                    primary.getMachine(random.nextInt(3)),
                    node -> node.getDatabase()
                            .writeBatch(IntStream.range(0, ids.size())
                                    .mapToObj(index -> new PartitionWrite(
                                            Shipments.TABLE.id(),
                                            node.getDatabase()
                                                    .getMetadata()
                                                    .schema()
                                                    .version(),
                                            List.of(Values.encodeInt(ids.get(index))),
                                            List.of(operations.get(index)),
                                            WriteTimestamp.NONE,
                                            true))
                                    .toList())));
        });
        return results;
    }

    private static RowOperation createPartitionDelete(int id) {
        return new RowOperation.DeleteRange(
                KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(Shipments.TABLE, List.of(Values.encodeInt(id)))));
    }
}
