package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Failover times in virtual time, over many seeds. */
class FailoverTest {
    private static final int SEED_COUNT = Integer.getInteger("raft.seedCount", 50);

    @Test
    void replacesLeaderAtOnceWhenItsSocketsClose() {
        assertThat(measureWorstFailover(node -> node.process.kill())).isLessThan(Duration.ofMillis(300));
    }

    @Test
    void replacesSilentLeaderAfterElectionTimeout() {
        assertThat(measureWorstFailover(node -> node.process.cutPower())).isLessThan(Duration.ofMillis(1200));
    }

    @Test
    void keepsLeaderWhenOneFollowerOrAllNodesStall() {
        TestCluster cluster = TestCluster.createWithOneGroup(1, 3);
        long term = cluster.findLeader(0).group.getTerm();
        for (int stallMillis = 100; stallMillis < 4000; stallMillis += 300) {
            cluster.nodes.get(1).process.pause();
            cluster.runForMillis(stallMillis);
            cluster.nodes.get(1).process.resume();
            cluster.commitCommands(0, 1);
        }
        for (int stallMillis = 100; stallMillis < 900; stallMillis += 100) {
            cluster.nodes.forEach(node -> node.process.pause());
            cluster.runForMillis(stallMillis);
            cluster.nodes.forEach(node -> node.process.resume());
            cluster.commitCommands(0, 1);
        }
        assertThat(cluster.findLeader(0).group.getTerm()).isEqualTo(term);
    }

    private static Duration measureWorstFailover(Consumer<TestNode> fault) {
        Duration worst = Duration.ZERO;
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            TestCluster cluster = TestCluster.createWithOneGroup(seed, 3);
            cluster.runForMillis(cluster.simulator.getRandom().nextInt(100, 400));
            cluster.proposeCommand(0, 100);
            cluster.runForMillis(seed % 3);
            fault.accept(cluster.nodes.getFirst());
            Duration duration = cluster.measureDuration(() -> {
                cluster.waitUntil("a new leader is elected", () -> cluster.findLeader(0) != null);
                cluster.commitCommands(0, 1);
            });
            worst = duration.compareTo(worst) > 0 ? duration : worst;
        }
        return worst;
    }
}
