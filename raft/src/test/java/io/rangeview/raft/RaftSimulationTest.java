package io.rangeview.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.raft.FaultScenario.OldDisks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Seeded fault simulation. {@code -Draft.seed} sets the first seed and {@code -Draft.seedCount} their number. */
class RaftSimulationTest {
    private static final long FIRST_SEED = Long.getLong("raft.seed", 1);
    private static final long SEED_COUNT = Long.getLong("raft.seedCount", 200);

    @Test
    void staysSafeAndRecoversUnderRandomFaults() {
        runSeeds("staysSafeAndRecoversUnderRandomFaults", seed -> new FaultScenario(seed, OldDisks.NONE));
    }

    @Test
    void staysSafeAndRecoversWithUndetectedOldDisks() {
        runSeeds("staysSafeAndRecoversWithUndetectedOldDisks", seed -> new FaultScenario(seed, OldDisks.UNVERIFIED));
    }

    @Test
    void staysSafeAndRecoversWithUnsyncedVotesAndOldDisks() {
        runSeeds(
                "staysSafeAndRecoversWithUnsyncedVotesAndOldDisks",
                seed -> new FaultScenario(seed, OldDisks.UNVERIFIED).enableStallReports(seed));
    }

    @Test
    void staysSafeAndRecoversWithDiskProofsAndOldDisks() {
        runSeeds(
                "staysSafeAndRecoversWithDiskProofsAndOldDisks",
                seed -> new FaultScenario(seed, OldDisks.UNVERIFIED)
                        .enableDiskProofs()
                        .enableStallReports(seed));
    }

    @Test
    void staysSafeAndRecoversWithWitnessesAndOldDisks() {
        runSeeds(
                "staysSafeAndRecoversWithWitnessesAndOldDisks",
                seed -> new FaultScenario(seed, OldDisks.UNVERIFIED, List.of(4L, 5L))
                        .enableDiskProofs()
                        .enableStallReports(seed));
    }

    @Test
    void staysSafeAndRecoversWithHedgedWitnessesAndOldDisks() {
        runSeeds(
                "staysSafeAndRecoversWithHedgedWitnessesAndOldDisks",
                seed -> new FaultScenario(seed, OldDisks.UNVERIFIED, List.of(4L, 5L))
                        .enableDiskProofs()
                        .enableHedging(seed % 2 == 0 ? 15 : 200)
                        .enableStallReports(seed));
    }

    @Test
    void staysSafeAndRecoversWithFencedSurvivors() {
        runSeeds(
                "staysSafeAndRecoversWithFencedSurvivors",
                seed -> new FaultScenario(seed, seed % 2 == 0 ? OldDisks.UNVERIFIED : OldDisks.NONE)
                        .enableFencing()
                        .enableStallReports(seed));
    }

    @Test
    void staysSafeWithDelayedElectionsAndOldDisks() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 25 * SEED_COUNT; seed++) {
            DelayedElectionScenario scenario = new DelayedElectionScenario(seed);
            assertThatCode(scenario::injectFaults).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    @Test
    void findsViolationsWhenOldDisksAreTrusted() {
        List<String> violations = new ArrayList<>();
        // A run ends at its first violation, which is usually a stale read, so few runs reach a lost entry.
        for (long seed = 1; seed <= 500; seed++) {
            try {
                FaultScenario scenario = new FaultScenario(seed, OldDisks.TRUSTED);
                scenario.getGroup().checker.ignoreIncompleteLeaders();
                scenario.injectFaults();
            } catch (AssertionError | IllegalStateException violation) {
                violations.add(violation.getMessage());
            }
        }
        assertThat(violations)
                .anyMatch(message -> message.startsWith("state machine safety"))
                .anyMatch(message -> message.startsWith("linearizable reads"));
    }

    @Test
    void reportsMissingLivenessWhenNetworkStaysPartitioned() {
        FaultScenario scenario = new FaultScenario(1, OldDisks.UNVERIFIED);
        scenario.getGroup().filter = (_, _, _) -> false;
        assertThatThrownBy(scenario::checkLiveness).hasMessageStartingWith("liveness");
    }

    @Test
    void exercisesElectionsSnapshotsReadsAndMembershipChanges() {
        long leaderCount = 0;
        long snapshotCount = 0;
        long readCount = 0;
        long changedMembershipCount = 0;
        for (long seed = 1; seed <= 20; seed++) {
            SimulatedGroup group = runScenario(seed, OldDisks.NONE);
            leaderCount += group.checker.getLeaderCount();
            changedMembershipCount += Long.signum(
                    group.checker.getCommittedPosition().membership().version());
            for (SimulatedReplica replica : group.replicas) {
                snapshotCount += replica.getRestoredSnapshotCount();
                readCount += replica.getCompletedReadCount();
            }
        }
        assertThat(leaderCount).isGreaterThan(100);
        assertThat(snapshotCount).isGreaterThan(20);
        assertThat(readCount).isGreaterThan(5000);
        assertThat(changedMembershipCount).isGreaterThan(10);
    }

    @Test
    void repeatsTheSameRunForTheSameSeed() {
        SimulatedGroup first = runScenario(7, OldDisks.UNVERIFIED);
        SimulatedGroup second = runScenario(7, OldDisks.UNVERIFIED);
        assertThat(second.checker.getCommittedPosition()).isEqualTo(first.checker.getCommittedPosition());
        assertThat(second.random.nextLong()).isEqualTo(first.random.nextLong());
    }

    private static void runSeeds(String testName, LongFunction<FaultScenario> scenarioFactory) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                runScenario(scenarioFactory.apply(seed));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        failure.getMessage() + "; replay with: mvn -pl raft test -Dtest='RaftSimulationTest#" + testName
                                + "' -Draft.seed=" + seed + " -Draft.seedCount=1",
                        failure);
            }
        }
    }

    private static SimulatedGroup runScenario(long seed, OldDisks oldDisks) {
        return runScenario(new FaultScenario(seed, oldDisks));
    }

    private static SimulatedGroup runScenario(FaultScenario scenario) {
        scenario.injectFaults();
        scenario.heal();
        scenario.checkLiveness();
        return scenario.getGroup();
    }
}
