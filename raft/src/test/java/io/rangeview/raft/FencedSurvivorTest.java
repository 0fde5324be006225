package io.rangeview.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 leads at first. {@code -Draft.seed} sets the first seed of the random scenario, and {@code -Draft.seedCount} their number. */
class FencedSurvivorTest {
    private static final long FIRST_SEED = Long.getLong("raft.seed", 1);
    private static final long SEED_COUNT = Long.getLong("raft.seedCount", 400);

    private SimulatedGroup group = createGroup(3, List.of());

    @Test
    void staysSafeWithOldDisksExcusedVotersAndMoves() {
        long readCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            FenceScenario scenario = new FenceScenario(seed);
            assertThatCode(scenario::injectFaults).as("seed %d", seed).doesNotThrowAnyException();
            readCount += scenario.getGroup().replicas.stream()
                    .mapToLong(SimulatedReplica::getFencedReadCount)
                    .sum();
        }
        assertThat(readCount).isGreaterThan(50 * SEED_COUNT);
    }

    @Test
    void followerCommitsTheEntriesThatItsDeadLeaderMayHaveAcknowledged() {
        excludeNodes(3);
        hideCommitIndexFromFollowers();
        long commitIndex = group.getNode(1).getCommitIndex();
        assertThat(group.getNode(2).getCommitIndex()).isLessThan(commitIndex);

        crashAndReturn(1, 3);

        assertThat(tryFencedRead(2)).isTrue();
        assertThat(group.getNode(2).getCommitIndex()).isEqualTo(commitIndex);
        assertThat(group.getNode(2).getLeaderCommitIndex()).isLessThan(commitIndex);
        assertThat(group.findLeader()).isNull();
    }

    @Test
    void formerLeaderServesAtItsCommitIndex() {
        excludeNodes(3);
        long commitIndex = group.getNode(1).getCommitIndex();
        group.getReplica(2).crash();
        group.tryCommit(3000);
        group.getReplica(3).start();

        assertThat(tryFencedRead(1)).isTrue();
        assertThat(group.getNode(1).getLastIndex()).isGreaterThan(commitIndex);
        assertThat(group.getNode(1).getCommitIndex()).isEqualTo(commitIndex);
    }

    @Test
    void replicaServesTheEntriesThatAWitnessHoldsToo() {
        group = createGroup(5, List.of(4L, 5L));
        excludeNodes(3, 5);
        hideCommitIndexFromFollowers();
        long commitIndex = group.getNode(1).getCommitIndex();
        group.isolateNode(4);
        group.proposeCommands(group.getReplica(1), 1);
        group.runFor(20);
        group.getReplica(1).crash();
        group.healNetwork();
        group.getReplica(3).start();
        group.getReplica(5).start();

        assertThat(tryFencedRead(2)).isTrue();
        assertThat(group.getNode(2).getLastIndex()).isGreaterThan(commitIndex);
        assertThat(group.getNode(2).getCommitIndex()).isEqualTo(commitIndex);
    }

    @Test
    void servesNothingWithoutAMajority() {
        excludeNodes(3);
        group.getReplica(1).crash();

        assertThat(tryFencedRead(2)).isFalse();
    }

    @Test
    void servesNothingAfterItsOwnRestart() {
        excludeNodes(3);
        group.restartNodes(2);
        crashAndReturn(1, 3);

        assertThat(tryFencedRead(2)).isFalse();
    }

    /** The copy's checkpoint is at the end of its log, so only the missing verification distinguishes it from a current disk. */
    @Test
    void servesNothingFromAnOldDisk() {
        excludeNodes(3);
        group.runFor(2000);
        DiskImage oldDisk = group.getReplica(2).copyDisk();
        oldDisk.applied = requireNonNull(group.findSnapshot(oldDisk.getLastIndex()));
        assertThat(group.tryCommit(1000)).isTrue();

        crashAndReturn(1, 3);
        group.restartWithDisk(2, oldDisk);

        assertThat(tryFencedRead(2)).isFalse();
    }

    @Test
    void servesNothingUnlessTheReturningVoterWasExcluded() {
        group.getReplica(3).crash();
        crashAndReturn(1, 3);

        assertThat(tryFencedRead(2)).isFalse();
    }

    /** Nodes 2 and 3 commit without the entry that suspends node 3, which then forgets that. */
    @Test
    void servesNothingAfterOnlyASuspension() {
        DiskImage oldDisk = group.getReplica(3).copyDisk();
        group.isolateNode(3);
        group.filter = (_, _, message) -> !(message instanceof Message.Append append
                && append.entries().stream().anyMatch(entry -> entry.type() == EntryType.MEMBERSHIP));
        group.runUntil(
                "a suspension",
                5000,
                () -> !group.getNode(1).getMembership().suspendedVoters().isEmpty());
        group.healNetwork();
        group.connectOnly(2L, 3L);
        assertThat(group.tryCommit(3000)).isTrue();

        group.restartWithDisk(3, oldDisk);
        group.connectOnly(1L, 3L);

        assertThat(tryFencedRead(1)).isFalse();
    }

    @Test
    void excludedVoterServesNothing() {
        group.knowsConnections = true;
        group.getNode(3).requestExclusion();
        group.runUntil(
                "an exclusion", 5000, () -> group.getNode(3).getMembership().hasBareMajority());
        group.runFor(200);
        group.connectOnly(1L, 2L);
        DiskImage oldDisk = group.getReplica(2).copyDisk();
        assertThat(group.tryCommit(1000)).isTrue();

        group.restartWithDisk(2, oldDisk);
        group.connectOnly(2L, 3L);

        assertThat(tryFencedRead(3)).isFalse();
    }

    @Test
    void jointMembershipHasNoBareMajority() {
        Membership bare = Membership.ofVoters(1, List.of(1L, 2L, 3L)).withSuspensions(List.of(3L), List.of(3L));

        assertThat(bare.hasBareMajority()).isTrue();
        assertThat(bare.withNodes(Membership.ofVoters(2, List.of(4L, 2L, 3L)), bare.voters())
                        .hasBareMajority())
                .isFalse();
    }

    @Test
    void servesNothingIfAnotherWallClockShowsThatItHasMissedTime() {
        excludeNodes(3);
        group.getReplica(3).setWallClockOffsetMillis(1500);
        group.getReplica(2).setWallClockOffsetMillis(1500);
        crashAndReturn(1, 3);

        assertThat(tryFencedRead(2)).isFalse();
    }

    @Test
    void sendsNoRequestWhileFencingIsDisabled() {
        group.isFencingEnabled = false;
        excludeNodes(3);
        group.holdFilter = (_, _, message) -> message instanceof Message.FenceRequest;
        crashAndReturn(1, 3);

        assertThat(tryFencedRead(2)).isFalse();
        assertThat(group.hasHeldMessages()).isFalse();
    }

    /** That leader may run a build that sends entries before it has synced them. */
    @Test
    void commitsNoEntryOfALeaderThatItFollowedOnlyBeforeFencingWasEnabled() {
        group = new SimulatedGroup(1, 3, 3, RaftOptions.DEFAULT);
        group.tryCommit(2000);
        excludeNodes(3);
        hideCommitIndexFromFollowers();
        crashAndReturn(1, 3);
        group.runFor(2000);
        group.isFencingEnabled = true;

        assertThat(tryFencedRead(2)).isFalse();
    }

    @Test
    void pausedLeaderConfirmsNoReadBelowTheSurvivorsCommitIndex() {
        excludeNodes(3);
        group.filter = (_, recipientId, _) -> recipientId != 1;
        group.proposeCommands(group.getReplica(1), 1);
        group.runFor(20);
        group.pausedNodeIds.add(1L);
        group.isolateNode(1);
        group.getReplica(3).start();
        assertThat(tryFencedRead(2)).isTrue();

        assertThat(group.getNode(1).isLeader()).isTrue();
        assertThat(group.getNode(2).getTerm()).isGreaterThan(group.getNode(1).getTerm());
    }

    @Test
    void excusedLeaderWithAStalledDiskLetsTheOthersContinue() {
        excludeNodes(3);
        group.getReplica(1).setExtraSyncMillis(600_000);
        group.stalledNodeIds.add(1L);
        group.getReplica(3).start();
        assertThat(group.tryCommit(3000)).isFalse();

        group.lostNodeIds.add(1L);

        assertThat(group.tryCommit(10_000)).isTrue();
    }

    private static SimulatedGroup createGroup(int voterCount, List<Long> witnessIds) {
        var group = new SimulatedGroup(1, voterCount, voterCount, witnessIds, RaftOptions.DEFAULT);
        group.isFencingEnabled = true;
        group.tryCommit(2000);
        return group;
    }

    private void excludeNodes(long... nodeIds) {
        for (long nodeId : nodeIds) {
            group.getReplica(nodeId).crash();
        }
        group.tryCommit(5000);
        assertThat(group.getNode(1).isLeader()).isTrue();
        assertThat(group.getNode(2).getMembership().hasBareMajority()).isTrue();
    }

    private void hideCommitIndexFromFollowers() {
        group.filter = (_, _, message) -> !(message instanceof Message.Commit || message instanceof Message.Heartbeat);
        group.proposeCommands(group.getReplica(1), 3);
        group.runFor(20);
    }

    private void crashAndReturn(long crashedId, long returningId) {
        group.getReplica(crashedId).crash();
        group.getReplica(returningId).start();
    }

    private boolean tryFencedRead(long nodeId) {
        group.runFor(5000);
        group.getReplica(nodeId).startFencedRead();
        group.runFor(100);
        return group.getReplica(nodeId).getFencedReadCount() > 0;
    }
}
