package io.rangeview.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes to clusters with witnesses that the planner does not finish. */
final class WitnessReplanningTest {
    private static final int RANGE_COUNT = 64;

    @Test
    @ExpectedFailure(message = "[ranges without a replica in each site]")
    void addedThirdSiteGetsAReplicaOfEveryRange() {
        MetadataFixture cluster = new MetadataFixture("ABABAB", RANGE_COUNT, ReplicaLayout.TWO_WITNESSES);
        for (int count = 0; count < 3; count++) {
            cluster.addNode('C');
            cluster.runUntilStable();
        }

        ClusterMetadata metadata = cluster.getMetadata();
        assertThat(metadata.ranges())
                .filteredOn(placement -> placement.replicas().stream()
                                .map(nodeId ->
                                        metadata.findMember(nodeId).info().site())
                                .distinct()
                                .count()
                        < 3)
                .as("ranges without a replica in each site")
                .isEmpty();
    }

    @Test
    @ExpectedFailure(message = "[ranges with under two live replicas]")
    void threeSurvivorsOfFiveReturnToThreeReplicas() {
        MetadataFixture cluster = new MetadataFixture("abcab", RANGE_COUNT, ReplicaLayout.TWO_WITNESSES);
        List<Long> deadIds = List.of(1L, 2L);
        deadIds.forEach(cluster::stopNodes);
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT.multipliedBy(2));
        cluster.runUntilStable();

        assertThat(cluster.submit(new MetadataCommand.SetReplicaLayout(ReplicaLayout.THREE_REPLICAS)))
                .isEqualTo(CommandResult.ACCEPTED);
        cluster.runUntilStable();
        deadIds.forEach(nodeId -> cluster.submit(new MetadataCommand.RemoveNode(nodeId)));
        cluster.runUntilStable();

        assertThat(cluster.getMetadata().ranges())
                .filteredOn(placement -> placement.replicas().containsAll(deadIds))
                .as("ranges with under two live replicas")
                .isEmpty();
    }
}
