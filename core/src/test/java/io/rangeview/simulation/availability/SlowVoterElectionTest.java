package io.rangeview.simulation.availability;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One voter is down, so every election needs the vote of another, whose syncs are slow. */
final class SlowVoterElectionTest {
    @Test
    void everyRangeElectsALeaderIfASyncTakesOneSecond() {
        assertEveryRangeElectsALeader(Duration.ofSeconds(1));
    }

    @Test
    @ExpectedFailure(message = "[ranges without a leader]")
    void everyRangeElectsALeaderIfASyncTakesFiveSeconds() {
        assertEveryRangeElectsALeader(Duration.ofSeconds(5));
    }

    private static void assertEveryRangeElectsALeader(Duration syncDuration) {
        ShipmentCluster cluster = new ShipmentCluster(1, 3);
        cluster.writeRows(cluster.getMachine(0), 10, 1, 10);
        cluster.getMachine(1).getDisk().setSyncDelayNanos(syncDuration.toNanos());

        cluster.getMachine(2).crash();
        cluster.runFor(Duration.ofMinutes(2));

        assertThat(cluster.getStatus(cluster.getMachine(0)).replicas())
                .hasSize(cluster.getRangeCount())
                .as("ranges without a leader")
                .noneMatch(replica -> replica.leaderId() == 0);
    }
}
