package io.rangeview.simulation.backup;

import static io.rangeview.simulation.backup.ArchiveFixtures.LOCATION;
import static io.rangeview.simulation.backup.BackupFixtures.getFiles;
import static io.rangeview.simulation.backup.BackupFixtures.getMetadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.job.StandbyState.Phase;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.MemoryBackupStorage;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load of a backup into a standby: at its start, after a gap, and after a digest mismatch. */
class StandbyLoadTest {
    private static final int ROW_COUNT = 40;
    private static final int LARGE_CELL_BYTES = 100_000;

    @Test
    void reloadsRowsThatDifferFromPrimaryAndRefusesReadsMeanwhile() {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT / 2, 2, 10);
        pair.waitUntilApplied();
        assertThatThrownBy(() -> pair.deleteStandbyRow(1, 0)).hasMessageContaining("beyond the standby's epoch 0");

        pair.deleteStandbyRow(1, pair.getState().epoch());

        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(200));
        pair.waitUntil(() -> pair.getState().phase() == Phase.SEEDING);
        pair.runFor(Duration.ofMillis(100));
        assertThatThrownBy(pair::readStandbyRows).hasMessageContaining("the digest of table freight.shipments differs");
        pair.waitUntilApplied();
        pair.assertEqualRows();
        assertThat(pair.readStandbyRows().rowCount()).isPositive();
    }

    @Test
    void failsOverAfterDigestMismatchWithoutPrimary() {
        var pair = new StandbyPair(1, 4);
        pair.startStandby();
        pair.deleteStandbyRow(1, pair.getState().epoch());
        pair.waitUntil(() -> pair.getState().hasUnfinishedStep());
        pair.primary.getCluster().getBackupStorage().setFailing(true);

        pair.promoteStandby(true);

        pair.assertEqualRows();
    }

    @Test
    void refusesReadsWhileItCrossesGap() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        pair.runRequest(
                pair.standby,
                control -> control.startStandby(LOCATION, Duration.ofHours(1).toMillis()));
        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(200));

        causeGap(pair, 2);

        pair.waitUntil(() -> pair.getState().phase() == Phase.SEEDING);
        pair.runFor(Duration.ofMillis(100));
        assertThatThrownBy(pair::readStandbyRows).hasMessageContaining("the archive has a gap");
        pair.waitUntilApplied();
        pair.assertEqualRows();
    }

    @Test
    void skipsDamagedBackupAfterGap() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        pair.standby.getCluster().getBackupStorage().setFailing(true);
        causeGap(pair, 2);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        String name = Manifest.getFileName(
                ArchiveFixtures.listBackupNames(pair.primary).getLast());
        causeGap(pair, 3);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        getFiles(pair.primary).get(name)[20] ^= 1;

        pair.standby.getCluster().getBackupStorage().setFailing(false);
        pair.waitUntilApplied();

        pair.assertEqualRows();
    }

    @Test
    void failsOverWithoutWaitingForVerificationOfBackupAfterGap() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        List<String> expectedRows = BackupFixtures.describeRows(pair.standby, "shipments");
        pair.standby.getCluster().getBackupStorage().setLatencyOfDirectory("data", Duration.ofMinutes(10));
        causeGap(pair, 2);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        pair.runFor(Duration.ofSeconds(10));

        pair.runRequest(pair.standby, control -> control.requestPromotion(true, 1));
        pair.runFor(Duration.ofSeconds(10));

        assertThat(pair.getState().phase()).isEqualTo(Phase.PROMOTED);
        assertThat(BackupFixtures.describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
    }

    @Test
    @ExpectedFailure(message = "the standby's state is")
    void failsOverWithinFiveMinutesWhileItReloadsLargeBackup() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        causeGap(pair, 2);
        pair.standby.getCluster().getBackupStorage().setLatency(Duration.ofMillis(200));
        pair.waitUntil(() -> pair.getState().phase() == Phase.SEEDING);
        pair.standby.getCluster().getBackupStorage().setLatencyOfDirectory("data", Duration.ofMinutes(10));

        pair.promoteStandby(true);

        pair.standby.assertViewEqualsBase();
    }

    @Test
    void loadsFirstBackupPastLogs() {
        var pair = new StandbyPair(1, 8);
        pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT, 2, LARGE_CELL_BYTES);
        pair.causeGap(() -> {});
        ArchiveFixtures.waitUntilArchived(pair.primary);
        AtomicLong raftBytes = new AtomicLong();
        pair.standby
                .getCluster()
                .getNetwork()
                .setObserver((channel, message) ->
                        raftBytes.addAndGet(channel == Channel.RAFT ? message.toBytes().length : 0));

        pair.startStandby();

        pair.assertEqualRows();
        assertThat(raftBytes.get()).isLessThan((long) ROW_COUNT * LARGE_CELL_BYTES / 2);
    }

    /** With eight times the primary's ranges, the load goes through the logs. */
    @ParameterizedTest
    @ValueSource(ints = {8, 32})
    void continuesLoadWithRemainingRangesAfterAllNodesRestart(int rangeCount) {
        var pair = new StandbyPair(1, rangeCount);
        MemoryBackupStorage storage = pair.standby.getCluster().getBackupStorage();
        UUID primaryId = getMetadata(pair.primary).identity().clusterId();
        String slowDirectory = RangeImage.getDirectory(primaryId, 3);
        storage.setLatencyOfDirectory(slowDirectory, Duration.ofSeconds(30));
        pair.runRequest(pair.standby, control -> control.startStandby(LOCATION, 60_000));
        pair.waitUntil(() -> pair.getState().epoch() > 0);
        pair.runFor(Duration.ofSeconds(15));

        pair.standby.getMachines().forEach(Machine::crash);
        storage.takeReadFileNames();
        pair.standby.getMachines().forEach(Machine::start);
        pair.waitUntil(() -> pair.getState() != null);
        pair.waitUntilApplied();

        assertThat(storage.takeReadFileNames().stream().filter(name -> name.startsWith("data/")))
                .isNotEmpty()
                .allMatch(name -> name.startsWith(slowDirectory));
        pair.assertEqualRows();
    }

    @Test
    void leavesClusterEmptyIfFirstBackupIsDamaged() {
        var pair = new StandbyPair(1, 8);
        Map<String, byte[]> files = getFiles(pair.primary);
        String name = files.keySet().stream()
                .filter(file -> file.startsWith("data/"))
                .max(Comparator.comparingInt(file -> files.get(file).length))
                .orElseThrow();
        files.get(name)[20] ^= 1;

        pair.runRequest(pair.standby, control -> control.startStandby(LOCATION, 60_000));
        pair.waitUntil(() -> pair.getState().problem() != null);

        assertThat(pair.getState().problem()).contains(name);
        assertThat(getMetadata(pair.standby).schema().isStandby()).isFalse();
        assertThat(getMetadata(pair.standby).schema().keyspaces()).isEmpty();
        assertThat(files.keySet()).noneMatch(file -> file.startsWith("standby/"));
        files.get(name)[20] ^= 1;
        pair.startStandby();
        pair.assertEqualRows();
    }

    @Test
    void changesNothingWhileLocationHasForeignOwner() {
        var pair = new StandbyPair(1, 8);
        pair.startStandby();
        List<String> expectedRows = BackupFixtures.describeRows(pair.standby, "shipments");
        pair.standby.getCluster().getBackupStorage().setFailing(true);
        pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT, 2, 10);
        ArchiveFixtures.waitUntilArchived(pair.primary);
        var foreignOwner = new OwnerFile(new UUID(7, 7));
        getFiles(pair.primary).put(foreignOwner.getFileName(), foreignOwner.encodeFile());

        pair.standby.getCluster().getBackupStorage().setFailing(false);
        pair.runFor(Duration.ofSeconds(20));

        assertThat(pair.getState().problem()).contains(foreignOwner.getFileName());
        assertThat(BackupFixtures.describeRows(pair.standby, "shipments")).isEqualTo(expectedRows);
        assertThatThrownBy(() -> pair.promoteStandby(true)).hasMessageContaining(foreignOwner.getFileName());
    }

    @Test
    void followsPrimaryOfVersion7ThroughItsUpgrade() {
        var pair = new StandbyPair(
                ShipmentCluster.createWithFeatureVersion(1, 3, 4, 7),
                ShipmentCluster.createWithoutTable(2, new ClusterIdentity(new UUID(1, 1), "standby", 8, 1, 3), 7));
        assertThatThrownBy(pair::startStandby).hasMessageContaining("need feature version 8");
        pair.standby.upgradeNodes();
        pair.startStandby();
        pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT, 2, 2000);
        pair.waitUntilApplied();
        pair.assertEqualRows();
        assertThatThrownBy(pair::fencePrimary).hasMessageContaining("need feature version 8");

        pair.primary.upgradeNodes();
        pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT, 3, 10);
        pair.fencePrimary();
        pair.promoteStandby(false);

        pair.assertEqualRows();
    }

    private static void causeGap(StandbyPair pair, int driver) {
        pair.causeGap(() -> pair.primary.writeRows(pair.primary.getMachine(0), ROW_COUNT, driver, 10));
    }
}
