package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Several groups on five two-shard hosts under random faults. One node may come back on an old disk; that node, and no
 * other, must be reported as old. {@code -Draft.seed} and {@code -Draft.seedCount} select the seeds.
 */
class HostSimulationTest {
    private static final long FIRST_SEED = Long.getLong("raft.seed", 1);
    private static final long SEED_COUNT = Long.getLong("raft.seedCount", 30);
    private static final List<Integer> GROUP_IDS = List.of(-1, 0, 1, 2, 3);
    private static final int NODE_COUNT = 5;
    private static final int STEP_COUNT = 600;

    @Test
    void staysSafeAndRecoversUnderRandomFaults() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            try {
                new Scenario(seed).runScenario();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError(
                        failure.getMessage() + "; replay with: mvn -pl core -am test -Dtest=HostSimulationTest"
                                + " -Dsurefire.failIfNoSpecifiedTests=false -Draft.seed=" + seed
                                + " -Draft.seedCount=1",
                        failure);
            }
        }
    }

    @Test
    void repeatsTheSameRunForTheSameSeed() {
        assertThat(new Scenario(3).runScenario()).isEqualTo(new Scenario(3).runScenario());
    }

    private static final class Scenario {
        private final TestCluster cluster;
        private final SplittableRandom random;
        private final TestNode restoredNode;
        private TestNode.Backup backup;
        private boolean isBackupRestored;

        Scenario(long seed) {
            cluster = new TestCluster(seed, NODE_COUNT, 2);
            random = cluster.simulator.getRandom().split();
            restoredNode = pickNode();
            for (int groupId : GROUP_IDS) {
                List<TestNode> founders = new ArrayList<>();
                for (int slot = 0; slot < (groupId < 0 ? NODE_COUNT : 3); slot++) {
                    founders.add(cluster.nodes.get(Math.floorMod(groupId + slot, NODE_COUNT)));
                }
                cluster.foundGroup(groupId, founders);
            }
        }

        /** Returns the hash that identifies the run. */
        long runScenario() {
            for (int step = 0; step < STEP_COUNT; step++) {
                submitRequests();
                if (random.nextInt(12) == 0) {
                    injectFault();
                }
                cluster.runForMillis(random.nextInt(80));
            }
            heal();
            checkRecovery();
            return cluster.simulator.getTraceHash();
        }

        private void submitRequests() {
            for (int groupId : GROUP_IDS) {
                for (int count = random.nextInt(3); count > 0; count--) {
                    cluster.proposeCommand(groupId, random.nextInt(1, 1500));
                }
                cluster.listReplicas(groupId).stream()
                        .filter(_ -> random.nextInt(3) == 0)
                        .forEach(TestReplica::startRead);
            }
        }

        private void injectFault() {
            TestNode node = pickNode();
            switch (random.nextInt(14)) {
                case 0, 1 -> stopNode(node);
                case 2, 3, 4 -> cluster.nodes.forEach(this::startOrResume);
                case 5 -> node.process.pause();
                case 6 -> cluster.network.isolate(node.address);
                case 7 -> cluster.network.blockLink(node.address, pickNode().address);
                case 8, 9 -> cluster.network.healPartitions();
                case 10 -> {
                    cluster.network.setLossProbability(random.nextBoolean() ? 0 : 0.1);
                    cluster.network.setDuplicationProbability(random.nextBoolean() ? 0 : 0.1);
                    node.disk.setMaxLatencyNanos(random.nextBoolean() ? 2_000_000 : 200_000_000);
                }
                case 11 -> {
                    cluster.nodes.forEach(this::stopNode);
                    cluster.nodes.forEach(this::startOrResume);
                }
                case 12 ->
                    node.process
                            .getTransport(random.nextInt(2))
                            .resetConnection(pickNode().getId());
                default -> advanceBackup();
            }
        }

        /**
         * Takes a backup, and later restores it once. The restore waits until the node's peers have had time to save
         * its sync counts: losing writes that no reachable peer knows of, while another copy is missing, is two
         * lost copies.
         */
        private void advanceBackup() {
            if (backup == null) {
                backup = restoredNode.createBackup();
            } else if (!isBackupRestored) {
                heal();
                cluster.runForMillis(1000);
                cluster.commitCommands(-1, 1);
                cluster.waitUntilApplied(-1);
                cluster.runForMillis(2000);
                isBackupRestored = true;
                stopNode(pickNode());
                stopNode(restoredNode);
                restoredNode.restoreBackup(backup);
            }
        }

        private void heal() {
            cluster.network.healPartitions();
            cluster.network.setLossProbability(0);
            cluster.network.setDuplicationProbability(0);
            for (TestNode node : cluster.nodes) {
                node.disk.setMaxLatencyNanos(Duration.ofMillis(2).toNanos());
                startOrResume(node);
            }
        }

        private void checkRecovery() {
            cluster.runForMillis(1000);
            for (int groupId : GROUP_IDS) {
                cluster.commitCommands(groupId, 1);
                cluster.waitUntilApplied(groupId);
                cluster.waitUntilVerified(groupId);
                assertThat(cluster.listReplicas(groupId))
                        .as("every read callback has run once")
                        .allMatch(replica -> replica.readResults.size() == replica.startedReadCount);
            }
            for (TestNode node : cluster.nodes) {
                assertThat(node.oldDiskReason != null)
                        .as("node %d is reported as old: %s", node.getId(), node.oldDiskReason)
                        .isEqualTo(isBackupRestored && node.equals(restoredNode));
            }
        }

        private void stopNode(TestNode node) {
            if (node.isAlive() && random.nextBoolean()) {
                node.process.kill();
            } else if (node.isAlive()) {
                node.process.cutPower();
            }
        }

        private void startOrResume(TestNode node) {
            if (node.isAlive()) {
                node.process.resume();
            } else if (node.oldDiskReason == null) {
                node.start();
            }
        }

        private TestNode pickNode() {
            return cluster.nodes.get(random.nextInt(NODE_COUNT));
        }
    }
}
