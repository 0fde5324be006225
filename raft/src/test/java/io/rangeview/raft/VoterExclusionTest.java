package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Which voters a group can continue without after restarts. Node 1 is the first leader. */
class VoterExclusionTest {
    private static final int EXCLUSION_MILLIS = 4000;
    private static final int REFUSAL_MILLIS = 20_000;

    private SimulatedGroup group = startGroup(3);

    @Test
    void continuesAfterBothOtherVotersRestartOnceDeadVoterIsExcluded() {
        group.getReplica(3).crash();
        group.runFor(EXCLUSION_MILLIS);
        assertThat(group.getNode(2).getMembership().excludedVoters()).containsExactly(3L);
        restartNodes(1, 2);
        assertThat(tryCommit(2000)).isTrue();
    }

    @Test
    void waitsForVoterThatWasNotExcludedUntilItsDiskIsKnownToBeLost() {
        group.getReplica(3).crash();
        restartNodes(2);
        assertThat(tryCommit(REFUSAL_MILLIS)).isFalse();
        group.lostNodeIds.add(3L);
        assertThat(tryCommit(2000)).isTrue();
    }

    @Test
    void countsVoterAgainAfterItsReturn() {
        group.isolateNode(3);
        group.runFor(EXCLUSION_MILLIS);
        group.healNetwork();
        group.runFor(500);
        group.getReplica(1).crash();
        assertThat(tryCommit(2000)).isTrue();
    }

    /** Otherwise node 2 and a copy of node 1 from the time of the exclusion would lose what 1 and 3 commit. */
    @Test
    void countsExcludedVoterWithoutConsentOfOtherVoterOnlyIfThatDiskIsLost() {
        group.isolateNode(3);
        group.runFor(EXCLUSION_MILLIS);
        group.healNetwork();
        group.isolateNode(2);
        assertThat(tryCommit(REFUSAL_MILLIS)).isFalse();
        group.lostNodeIds.add(2L);
        assertThat(tryCommit(2000)).isTrue();
    }

    @Test
    void uncommittedSuspensionDoesNotLetOldDiskContinueWithoutVoter() {
        group.isolateNode(3);
        group.filter = (_, _, message) -> !(message instanceof Message.Append);
        DiskImage copy = group.getReplica(2).copyDisk();
        group.runUntil(
                "a suspension",
                EXCLUSION_MILLIS,
                () -> !group.getNode(1).getMembership().suspendedVoters().isEmpty());
        group.runFor(500);
        group.healNetwork();
        group.isolateNode(1);
        group.filter = (_, _, _) -> true;
        group.runFor(1900);
        assertThat(tryCommit(500)).isTrue();

        group.healNetwork();
        group.getReplica(3).crash();
        group.getReplica(2).crash();
        group.getReplica(2).replaceDisk(copy);
        group.getReplica(2).start();
        assertThat(tryCommit(REFUSAL_MILLIS)).isFalse();
        group.getReplica(3).start();
        assertThat(tryCommit(2000)).isTrue();
    }

    @Test
    void refusesMembershipInWhichHalfOfVotersAreSuspended() {
        group.getReplica(3).crash();
        group.runFor(EXCLUSION_MILLIS);
        assertThat(group.getNode(1).changeMembership(Membership.ofVoters(1, List.of(1L, 3L))))
                .isFalse();
    }

    /** The silent voter might be a candidate that holds a vote which the restarted replica has forgotten. */
    @Test
    void verifiesOneOfFiveVotersOnlyAfterEachOtherVoterHasRepliedOrIsExcluded() {
        group = startGroup(5);
        group.isolateNode(5);
        restartNodes(2);
        assertThat(tryCommit(100)).isTrue();
        group.runFor(2000);
        assertThat(group.getNode(2).isVerified()).isFalse();
        group.runUntil("verification", EXCLUSION_MILLIS, () -> group.getNode(2).isVerified());
    }

    private static SimulatedGroup startGroup(int voterCount) {
        SimulatedGroup group = new SimulatedGroup(1, voterCount, voterCount, RaftOptions.DEFAULT);
        group.runFor(1000);
        assertThat(group.getNode(1).isLeader()).isTrue();
        return group;
    }

    private void restartNodes(long... nodeIds) {
        for (long nodeId : nodeIds) {
            group.getReplica(nodeId).crash();
            group.getReplica(nodeId).start();
        }
    }

    private boolean tryCommit(int timeoutMillis) {
        long initialIndex = group.checker.getHighestCommitIndex();
        for (int elapsedMillis = 0; elapsedMillis < timeoutMillis; elapsedMillis += 100) {
            group.replicas.forEach(replica -> group.proposeCommands(replica, 1));
            group.runFor(100);
        }
        return group.checker.getHighestCommitIndex() > initialIndex;
    }
}
