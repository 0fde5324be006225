package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.listFailedReads;
import static io.rangeview.simulation.cluster.ClusterFixtures.listOthers;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.cluster.ClusterFixtures;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One range in a cluster that is large enough to defer both witnesses, which are voters 3 and 4. Voter 0 leads. All times are simulated. */
final class HedgedWitnessTest {
    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 15, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            SimulatedProcess.SMALL_LOG_OPTIONS);
    private final List<Machine> voters =
            cluster.getCluster().getLatestMetadata().ranges().getFirst().getVoters().stream()
                    .map(nodeId -> findMachine(cluster, nodeId))
                    .toList();
    private final Machine coordinator =
            listOthers(cluster, voters.toArray(Machine[]::new)).getFirst();
    private int rowCount;

    @BeforeEach
    void startLoad() {
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(2));
        insertRows(200);
    }

    @Test
    void sendsWitnessesFarFewerMessagesThanFollowers() {
        List<AtomicInteger> messageCounts = countLeaderMessages();

        insertRows(500);

        assertThat(messageCounts.subList(1, 3)).allMatch(count -> count.get() >= 500);
        assertThat(messageCounts.subList(3, 5)).allMatch(count -> count.get() < 125);
    }

    @Test
    void aPausedFollowerDelaysAWriteByLessThanATick() {
        voters.get(1).getProcess().pause();

        assertThat(insertRows(100)).isLessThan(Duration.ofMillis(35));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 2", "0, 3", "2, 4"})
    void keepsTheWritesThatNoWitnessHasAfterTwoVotersDie(int firstIndex, int secondIndex) {
        for (int attempt = 0; attempt < 100 && !areWitnessesBehind(); attempt++) {
            insertRows(1);
        }
        assertThat(areWitnessesBehind())
                .as("both witnesses lack acknowledged writes")
                .isTrue();

        voters.get(firstIndex).retire();
        voters.get(secondIndex).retire();
        for (int second = 0; second < 15; second++) {
            assertThat(listFailedReads(cluster, coordinator, DRIVER_VIEW))
                    .as("after %d s", second)
                    .isEmpty();
            cluster.runFor(Duration.ofSeconds(1));
        }
        insertRows(1);
        cluster.runFor(Duration.ofSeconds(100));

        cluster.waitUntilHealthy();
        cluster.assertConvergence(rowCount);
    }

    private boolean areWitnessesBehind() {
        return Math.max(getLastIndex(3), getLastIndex(4)) + 3 <= getLastIndex(0);
    }

    private long getLastIndex(int voterIndex) {
        return voters.get(voterIndex).getProcess().getRaftLog().getGroup(0).lastIndex();
    }

    private List<AtomicInteger> countLeaderMessages() {
        List<Long> voterIds = voters.stream().map(ClusterFixtures::getNodeId).toList();
        List<AtomicInteger> counts = IntStream.range(0, voters.size())
                .mapToObj(_ -> new AtomicInteger())
                .toList();
        cluster.getCluster().getNetwork().setFilter((senderId, receiverId, channel, _) -> {
            if (channel == Channel.RAFT && senderId == voterIds.getFirst() && voterIds.contains(receiverId)) {
                counts.get(voterIds.indexOf(receiverId)).incrementAndGet();
            }
            return false;
        });
        return counts;
    }

    /** Inserts one row after another, and returns the longest latency. */
    private Duration insertRows(int count) {
        long maxNanos = 0;
        for (int index = 0; index < count; index++) {
            long startNanos = cluster.getSimulator().getNowNanos();
            var write = cluster.startWrite(coordinator, rowCount++, List.of(ShipmentCluster.createUpsert(0, 1, 10)));
            assertThat(isSuccessful(cluster, write)).isTrue();
            maxNanos = Math.max(maxNanos, cluster.getSimulator().getNowNanos() - startNanos);
        }
        return Duration.ofNanos(maxNanos);
    }
}
