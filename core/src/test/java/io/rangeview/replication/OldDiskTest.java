package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.raft.AppliedPosition;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.replication.audit.StartHistory;
import io.rangeview.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Detection of old disks, and when a group continues after restarts. */
class OldDiskTest {
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(10);
    private static final int EXCLUSION_MILLIS = 3500;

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
    void commitsNothingWithOldDiskWhileLeaderIsDeadAndDetectsItAtItsReturn() {
        TestNode.Backup backup = third.createBackup();
        cluster.commitCommands(0, 5);
        cluster.runForMillis(1000);
        first.process.cutPower();
        second.process.cutPower();
        second.start();
        restartFromBackup(third, backup);
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        first.start();
        waitUntilDetected(third);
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
    void staysAvailableWhenOneNodeIsDeadAndExcludedAndAnotherRestarts() {
        first.process.cutPower();
        cluster.commitCommands(0, 1);
        cluster.runForMillis(EXCLUSION_MILLIS);
        for (TestNode node : List.of(second, third)) {
            node.process.cutPower();
            node.start();
            assertThat(cluster.measureDuration(() -> cluster.commitCommands(0, 1)))
                    .isLessThan(Duration.ofSeconds(3));
        }
    }

    @Test
    void waitsForNodeThatDiedJustBeforeRestartUntilOperatorConfirmsDisks() {
        first.process.cutPower();
        third.process.cutPower();
        third.start();
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        assertThat(third.getHost(0).listQuorumStatuses())
                .containsExactly(
                        new QuorumStatus(0, false, List.of(), WaitCause.UNREACHABLE_VOTER, List.of(first.getId())));

        List.of(second, third).forEach(node -> node.getHost(0).confirmDisks());
        assertThat(cluster.measureDuration(() -> cluster.commitCommands(0, 1))).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void confirmationEndsWhenExcusedNodeReturns() {
        first.process.cutPower();
        cluster.runForMillis(1500);
        List.of(second, third).forEach(node -> node.getHost(0).confirmDisks());
        first.start();
        cluster.waitUntilVerified(0);
        cluster.runForMillis(1000);
        first.process.cutPower();
        third.process.cutPower();
        third.start();
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
    }

    /** The second node keeps its confirmation, because it does not reach the third when that returns. */
    @Test
    void confirmationDoesNotCoverALaterRestoreOfAConfirmedNode() {
        third.process.kill();
        cluster.runForMillis(100);
        second.getHost(0).confirmDisks();
        third.start();
        cluster.network.partition(Set.of(second.address), Set.of(third.address));
        cluster.waitUntilVerified(0);
        cluster.network.isolate(second.address);
        TestNode.Backup backup = first.createBackup();
        cluster.commitCommands(0, 20);
        third.process.kill();
        restartFromBackup(first, backup);
        cluster.network.healPartitions();

        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
    }

    /** The second node misses the writes after the copy, and the first, which has them, is down at the restore. */
    @ParameterizedTest(name = "the lagging node leaves {0} ms before the copy")
    @ValueSource(ints = {0, 500, 2900, 3100, 3300, 8000})
    void waitsForOnlyCurrentReplicaWheneverDiskWasCopied(int absenceMillis) {
        second.process.kill();
        cluster.runForMillis(absenceMillis);
        TestNode.Backup backup = third.createBackup();
        cluster.commitCommands(0, 20);
        first.process.kill();
        second.start();
        restartFromBackup(third, backup);
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        third.process.kill();
        third.start();
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
    }

    /** The second node and the copy see the same as in a restart beside a dead node, so the first must not commit. */
    @Test
    void excludedNodeCommitsNothingWhileAnotherVoterIsCutOff() {
        first.process.kill();
        cluster.runForMillis(EXCLUSION_MILLIS + 1000);
        first.start();
        cluster.network.isolate(second.address);
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
    }

    @Test
    void sendsNothingToPeerThatSharesNoGroup() {
        TestCluster large = new TestCluster(1, 4, 1);
        large.foundGroup(0, large.nodes.subList(0, 3));
        large.runForMillis(1000);
        long outsiderId = large.nodes.getLast().getId();
        AtomicInteger messageCount = new AtomicInteger();
        large.network.setFilter((senderId, receiverId, _, _) -> {
            messageCount.addAndGet(senderId == outsiderId || receiverId == outsiderId ? 1 : 0);
            return false;
        });
        for (int round = 0; round < 30; round++) {
            large.commitCommands(0, 1);
            large.runForMillis(100);
        }
        assertThat(messageCount).hasValue(0);
    }

    @Test
    void waitsForThirdFounderUntilItOpensTheGroup() {
        AppliedPosition position = TestCluster.createFoundingPosition(cluster.nodes);
        first.openGroup(1, 0, position);
        second.openGroup(1, 0, position);
        assertThat(cluster.tryCommit(1, REFUSAL_DURATION)).isFalse();
        third.openGroup(1, 0, position);
        assertThat(cluster.measureDuration(() -> cluster.commitCommands(1, 1))).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void restartsFiveVotersWithTwoExcludedAndRecoversFromTheirOldDisks() {
        TestCluster large = new TestCluster(1, 5, 2);
        large.foundGroup(-1, large.nodes);
        large.commitCommands(-1, 1);
        List<TestNode> missingNodes = large.nodes.subList(0, 2);
        List<TestNode.Backup> backups =
                missingNodes.stream().map(TestNode::createBackup).toList();
        large.commitCommands(-1, 5);
        large.runForMillis(1000);
        missingNodes.forEach(node -> node.process.cutPower());
        large.runForMillis(EXCLUSION_MILLIS + 1000);
        large.nodes.subList(2, 5).forEach(node -> node.process.cutPower());
        large.nodes.subList(2, 5).forEach(TestNode::start);
        large.commitCommands(-1, 1);

        for (int index = 0; index < missingNodes.size(); index++) {
            missingNodes.get(index).restoreBackup(backups.get(index));
            missingNodes.get(index).start();
        }
        // Followers exchange no batches, so only the former leader's disk is certain to contradict a record.
        large.waitUntil(
                "the old disk is detected", () -> !missingNodes.getFirst().isAlive());
        large.waitUntilVerified(-1);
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
