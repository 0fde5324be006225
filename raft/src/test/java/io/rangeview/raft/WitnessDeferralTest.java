package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 leads, 2 and 3 are full voters, and 4 and 5 are witnesses, of which 5 is more distant. All times are simulated. */
class WitnessDeferralTest {
    private static final int HEDGE_MILLIS = 15;
    private static final int COMMAND_COUNT = 90;
    private static final int COMMAND_INTERVAL_MILLIS = 10;

    private final SimulatedGroup group = new SimulatedGroup(1, 5, 5, List.of(4L, 5L), RaftOptions.DEFAULT);
    private final int[] appendCounts = new int[6];

    @BeforeEach
    void electLeader() {
        group.areProofsEnabled = true;
        group.distantNodeId = 5;
        assertThat(group.tryCommit(1000)).isTrue();
        assertThat(group.getNode(1).isLeader()).isTrue();
        commitCommands();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void sendsTheMoreDistantWitnessAllEntriesWithTheHeartbeats(int distantId) {
        group.distantNodeId = distantId;
        commitCommands();
        countAppends();

        commitCommands();
        group.runFor(4 * SimulatedGroup.TICK_MILLIS);

        assertThat(appendCounts[distantId]).isBetween(6, 7);
        assertThat(appendCounts[distantId == 4 ? 5 : 4]).isEqualTo(COMMAND_COUNT);
        assertThat(group.getNode(distantId).getDurableIndex())
                .isEqualTo(group.getNode(1).getLastIndex());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 4})
    void oneSlowVoterDelaysNoCommit(long slowId) {
        group.getReplica(slowId).setExtraSyncMillis(1000);

        assertThat(commitCommands()).isLessThanOrEqualTo(COMMAND_INTERVAL_MILLIS);
    }

    @Test
    void twoSlowVotersDelayTheFirstCommitsByAtMostTwoTicks() {
        group.getReplica(2).setExtraSyncMillis(5000);
        group.getReplica(4).setExtraSyncMillis(5000);

        assertThat(commitCommands()).isBetween(COMMAND_INTERVAL_MILLIS + 1L, 2L * SimulatedGroup.TICK_MILLIS + 5);
        assertThat(commitCommands()).isLessThanOrEqualTo(COMMAND_INTERVAL_MILLIS);
    }

    @Test
    void defersNoWitnessOnceAVoterHasDisconnected() {
        group.getReplica(3).crash();
        group.reportDisconnection(3);
        group.runFor(5);
        countAppends();

        commitCommands();

        assertThat(appendCounts[5]).isEqualTo(COMMAND_COUNT);
    }

    @Test
    void sendsBothWitnessesAllEntriesWithTheHeartbeatsIfHedgingIsAllowed() {
        startHedging();
        countAppends();

        commitCommands();
        group.runFor(4 * SimulatedGroup.TICK_MILLIS);

        assertThat(appendCounts[4]).isBetween(6, 7);
        assertThat(appendCounts[5]).isBetween(6, 7);
        assertThat(group.getNode(4).getDurableIndex())
                .isEqualTo(group.getNode(1).getLastIndex());
    }

    @Test
    void doesNotHedgeAWitnessThatIsNearerThanAFullVoter() {
        group.distantNodeId = 3;
        startHedging();
        countAppends();

        commitCommands();

        assertThat(Math.max(appendCounts[4], appendCounts[5])).isEqualTo(COMMAND_COUNT);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSlowFullVoterDelaysFewCommitsAndOnlyByTheHedge(long slowId) {
        startHedging();
        group.getReplica(slowId).setExtraSyncMillis(3 * HEDGE_MILLIS);

        long[] commitMillis =
                LongStream.generate(this::commitCommand).limit(1000).toArray();

        assertThat(LongStream.of(commitMillis).max().orElseThrow())
                .isBetween((long) HEDGE_MILLIS, (long) HEDGE_MILLIS + COMMAND_INTERVAL_MILLIS);
        assertThat(LongStream.of(commitMillis).filter(millis -> millis >= HEDGE_MILLIS))
                .hasSizeBetween(1, 10);
    }

    private void startHedging() {
        group.hedgeMillis = HEDGE_MILLIS;
        commitCommands();
    }

    private void countAppends() {
        group.filter = (_, recipientId, message) -> {
            appendCounts[(int) recipientId] += message instanceof Message.Append ? 1 : 0;
            return true;
        };
    }

    /** Returns the milliseconds of the slowest commit. */
    private long commitCommands() {
        long maxMillis = 0;
        for (int count = 0; count < COMMAND_COUNT; count++) {
            long commitMillis = commitCommand();
            maxMillis = Math.max(maxMillis, commitMillis);
            group.runFor(Math.max(0, COMMAND_INTERVAL_MILLIS - commitMillis));
        }
        return maxMillis;
    }

    private long commitCommand() {
        RaftNode leader = group.getNode(1);
        group.proposeCommands(group.getReplica(1), 1);
        return group.runUntil("a commit", 1000, () -> leader.getCommitIndex() == leader.getLastIndex());
    }
}
