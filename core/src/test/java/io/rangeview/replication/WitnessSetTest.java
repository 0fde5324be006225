package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which peers may verify a restarted replica while a voter is missing. */
class WitnessSetTest {
    private static final Duration REFUSAL_DURATION = Duration.ofSeconds(10);

    private TestCluster cluster = TestCluster.createWithOneGroup(1, 3);
    private TestNode current = cluster.nodes.get(0);
    private TestNode lagging = cluster.nodes.get(1);
    private TestNode restored = cluster.nodes.get(2);

    @Test
    void refusesWitnessThatWasAwayWhenDiskWasCopied() {
        restoreCopyFromAbsenceOfLaggingNode();
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        checkOldDiskIsDetectedOnceCurrentNodeReturns();
    }

    @Test
    void refusesThatWitnessAfterSecondRestart() {
        restoreCopyFromAbsenceOfLaggingNode();
        cluster.runForMillis(10_000);
        restored.process.kill();
        restored.start();
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        checkOldDiskIsDetectedOnceCurrentNodeReturns();
    }

    @Test
    void refusesWitnessThatWasConnectedButReceivedNothing() {
        long laggingId = lagging.getId();
        cluster.network.setFilter((_, receiverId, _, _) -> receiverId == laggingId);
        commitForMillis(3000);
        TestNode.Backup backup = restored.createBackup();
        lagging.process.kill();
        cluster.network.setFilter((_, _, _, _) -> false);
        restoreWithoutCurrentNode(backup);
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
    }

    @Test
    void refusesMinorityOfWitnessesThatLeftJustAfterDiskWasCopied() {
        cluster = new TestCluster(1, 4, 1);
        current = cluster.nodes.get(0);
        lagging = cluster.nodes.get(1);
        restored = cluster.nodes.get(2);
        cluster.foundGroup(0, List.of(current, lagging, restored));
        commitForMillis(3000);
        TestNode.Backup backup = restored.createBackup();
        lagging.process.kill();
        commitForMillis(1000);
        cluster.nodes.get(3).process.kill();
        restoreWithoutCurrentNode(backup);
        assertThat(cluster.tryCommit(0, REFUSAL_DURATION)).isFalse();
        cluster.nodes.get(3).start();
        checkOldDiskIsDetectedOnceCurrentNodeReturns();
    }

    @Test
    void acceptsWitnessAgainAfterItsReturn() {
        lagging.process.kill();
        commitForMillis(3000);
        assertThat(getWitnessIds(restored)).containsExactly(current.getId());
        lagging.start();
        commitForMillis(1000);
        current.process.kill();
        restored.process.kill();
        restored.start();
        cluster.commitCommands(0, 1);
    }

    @Test
    void keepsWitnessesWhileIdle() {
        commitForMillis(1000);
        cluster.runForMillis(20_000);
        assertThat(getWitnessIds(restored)).containsExactlyInAnyOrder(current.getId(), lagging.getId());
    }

    @Test
    void staysAvailableWhenNodesLosePowerOneSecondApartAndLastNeverReturns() {
        commitForMillis(3000);
        lagging.process.cutPower();
        commitForMillis(1000);
        restored.process.cutPower();
        current.process.cutPower();
        lagging.start();
        restored.start();
        assertThat(cluster.measureDuration(() -> cluster.commitCommands(0, 1))).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void staysAvailableWhenOneNodeIsDeadAndOthersStopLongApart() {
        current.process.cutPower();
        commitForMillis(3000);
        lagging.process.cutPower();
        cluster.proposeCommand(0, 10);
        cluster.runForMillis(20_000);
        restored.process.cutPower();
        restored.start();
        cluster.runForMillis(20_000);
        lagging.start();
        cluster.commitCommands(0, 1);
    }

    /** The limit: these two disks are the same as after a power loss of all nodes, of which one never returns. */
    @Test
    void acceptsCopyFromMomentAtWhichOnlyOtherSurvivorLeft() {
        commitForMillis(3000);
        TestNode.Backup backup = restored.createBackup();
        lagging.process.kill();
        restoreWithoutCurrentNode(backup);
        cluster.waitUntil(
                "the old disk is verified", () -> restored.getReplica(0).group.isVerified());
    }

    /**
     * The limit again, with a witness that never stops. It and the copy see exactly a restart beside a dead node, and the
     * writes in between needed only another such restart, so no rule can refuse the copy and keep that case available.
     */
    @ParameterizedTest(name = "old copy: {0}")
    @ValueSource(booleans = {false, true})
    void acceptsCopyThatRunningWitnessCannotTellFromRestartBesideDeadNode(boolean isCopyOld) {
        commitForMillis(3000);
        current.process.kill();
        commitForMillis(3000);
        TestNode.Backup backup = restored.createBackup();
        long laggingId = lagging.getId();
        cluster.network.setFilter((senderId, receiverId, _, _) -> senderId == laggingId || receiverId == laggingId);
        if (isCopyOld) {
            current.start();
            commitForMillis(10_000);
            current.process.kill();
            restored.process.kill();
        } else {
            restored.process.kill();
            cluster.runForMillis(10_000);
        }
        restored.restoreBackup(backup);
        cluster.network.setFilter((_, _, _, _) -> false);
        restored.start();
        cluster.waitUntil(
                "the disk is verified", () -> restored.getReplica(0).group.isVerified());
    }

    private void restoreCopyFromAbsenceOfLaggingNode() {
        commitForMillis(1000);
        lagging.process.kill();
        commitForMillis(3000);
        restoreWithoutCurrentNode(restored.createBackup());
    }

    private void restoreWithoutCurrentNode(TestNode.Backup backup) {
        commitForMillis(2000);
        current.process.kill();
        restored.process.kill();
        restored.restoreBackup(backup);
        restored.start();
        lagging.start();
    }

    private void checkOldDiskIsDetectedOnceCurrentNodeReturns() {
        current.start();
        cluster.waitUntil("the old disk is detected", () -> !restored.isAlive());
        // As the server does. The current node's only witness is then replaced, so it no longer waits for it.
        restored.disk = new SimulatedDisk(cluster.simulator);
        restored.durablePositions.clear();
        restored.start();
        cluster.commitCommands(0, 1);
        cluster.waitUntilApplied(0);
    }

    private void commitForMillis(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            cluster.commitCommands(0, 1);
            cluster.runForMillis(100);
        }
    }

    private static List<Long> getWitnessIds(TestNode node) {
        return new DiskRecords(node.disk, 0).getWitnessIds();
    }
}
