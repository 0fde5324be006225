package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.audit.StartHistory;
import io.rangeview.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Detection of old disks, and the three ways in which a restarted replica becomes verified. */
class OldDiskTest {
    private final TestCluster cluster = TestCluster.createWithOneGroup(1, 3);
    private final TestNode first = cluster.nodes.get(0);
    private final TestNode second = cluster.nodes.get(1);
    private final TestNode third = cluster.nodes.get(2);

    @Test
    void detectsCopyThatLacksOneAcknowledgedSync() {
        TestNode.Backup backup = third.createBackup();
        cluster.commitCommands(0, 1);
        cluster.runForMillis(10);
        restartFromBackup(third, backup);
        waitUntilDetected(third);
        cluster.commitCommands(0, 1);
    }

    @Test
    void detectsEmptyLogUnderExistingNodeId() {
        third.process.kill();
        third.disk = new SimulatedDisk(cluster.simulator, third.getId());
        third.start();
        waitUntilDetected(third);
    }

    @Test
    void detectsOldDiskByOtherFollowersSavedRecordWhileLeaderIsDead() {
        TestNode.Backup backup = third.createBackup();
        cluster.commitCommands(0, 5);
        cluster.runForMillis(1000);
        first.process.cutPower();
        second.process.cutPower();
        second.start();
        restartFromBackup(third, backup);
        waitUntilDetected(third);
        assertThat(cluster.tryCommit(0, Duration.ofSeconds(10))).isFalse();
    }

    @Test
    void detectsOldDiskWhoseSyncCountHasOvertakenTheRecord() {
        TestNode.Backup backup = third.createBackup();
        cluster.commitCommands(0, 5);
        long syncCount = third.process.getRaftLog().getSyncCount();
        cluster.network.isolate(third.address);
        restartFromBackup(third, backup);
        cluster.foundGroup(1, List.of(third));
        cluster.commitCommands(1, 100);
        third.process.kill();
        third.start();
        assertThat(third.process.getRaftLog().getSyncCountAtStart()).isGreaterThan(syncCount);
        cluster.network.healPartitions();
        waitUntilDetected(third);
    }

    @Test
    void acceptsCurrentDiskAfterMoreStartsThanItsHistoryHolds() {
        second.process.kill();
        for (int startCount = 0; startCount < 2 * StartHistory.MAX_STARTS; startCount++) {
            third.process.cutPower();
            third.start();
            cluster.runForMillis(startCount % 3 == 0 ? 1 : 150);
        }
        second.start();
        cluster.waitUntilVerified(0);
        cluster.runForMillis(1000);
        assertThat(cluster.nodes).allMatch(TestNode::isAlive);
    }

    @Test
    void verifiesRestartedFollowerThroughConfirmedLeader() {
        third.process.cutPower();
        cluster.commitCommands(0, 20);
        third.start();
        assertThat(third.getReplica(0).group.isVerified()).isFalse();
        assertThat(cluster.measureDuration(() -> cluster.waitUntilVerified(0))).isLessThan(Duration.ofMillis(400));
        first.process.kill();
        assertThat(cluster.tryCommit(0, Duration.ofMillis(300))).isTrue();
    }

    @Test
    void keepsEntryThatOnlyOneDiskHoldsWhenWholeClusterRestartsBeforeRecordsAreSaved() {
        int undetectedCount = 0;
        for (long seed = 1; seed <= 30; seed++) {
            TestCluster seeded = TestCluster.createWithOneGroup(seed, 3);
            seeded.runForMillis(1250);
            TestNode damaged = seeded.nodes.get(1);
            TestNode.Backup backup = damaged.createBackup();
            seeded.network.isolate(seeded.nodes.get(2).address);
            seeded.commitCommands(0, 3);
            seeded.nodes.forEach(node -> node.process.cutPower());
            seeded.network.healPartitions();
            damaged.restoreBackup(backup);
            damaged.start();
            seeded.nodes.get(2).start();
            seeded.runForMillis(900);
            assertThat(seeded.findLeader(0)).isNull();

            seeded.nodes.get(0).start();
            seeded.commitCommands(0, 1);
            seeded.waitUntilApplied(0);
            undetectedCount += damaged.isAlive() ? 1 : 0;
        }
        assertThat(undetectedCount).isGreaterThan(20);
    }

    @Test
    void staysAvailableWhenOneNodeIsDeadAndAnotherRestarts() {
        first.process.cutPower();
        cluster.commitCommands(0, 1);
        for (TestNode node : List.of(second, third)) {
            node.process.cutPower();
            node.start();
            assertThat(cluster.measureDuration(() -> cluster.commitCommands(0, 1)))
                    .isLessThan(Duration.ofSeconds(3));
        }
    }

    @Test
    void becomesAvailableWhenThirdFounderIsConnectedButNeverOpensTheGroup() {
        AppliedPosition position = TestCluster.createFoundingPosition(cluster.nodes);
        first.openGroup(1, 0, position);
        second.openGroup(1, 0, position);
        assertThat(cluster.measureDuration(() -> cluster.commitCommands(1, 1)))
                .isBetween(Duration.ofSeconds(4), Duration.ofSeconds(6));
    }

    @Test
    void restartsFiveVotersWithTwoMissingAndDetectsTheirOldDisksLater() {
        TestCluster large = new TestCluster(1, 5, 2);
        large.foundGroup(-1, large.nodes);
        large.commitCommands(-1, 1);
        List<TestNode> missingNodes = large.nodes.subList(0, 2);
        List<TestNode.Backup> backups =
                missingNodes.stream().map(TestNode::createBackup).toList();
        large.commitCommands(-1, 5);
        large.runForMillis(1000);
        large.nodes.forEach(node -> node.process.cutPower());
        large.nodes.subList(2, 5).forEach(TestNode::start);
        large.commitCommands(-1, 1);

        for (int index = 0; index < missingNodes.size(); index++) {
            missingNodes.get(index).restoreBackup(backups.get(index));
            missingNodes.get(index).start();
        }
        large.waitUntil(
                "both old disks are detected", () -> missingNodes.stream().noneMatch(TestNode::isAlive));
        large.commitCommands(-1, 1);
    }

    private void restartFromBackup(TestNode node, TestNode.Backup backup) {
        node.process.kill();
        node.restoreBackup(backup);
        node.start();
    }

    private void waitUntilDetected(TestNode node) {
        cluster.waitUntil("the old disk is detected", () -> !node.isAlive());
        assertThat(node.oldDiskReason).contains("old copy");
        assertThat(node.getReplica(0).group.isVerified()).isFalse();
    }
}
