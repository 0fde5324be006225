package io.rangeview.cluster.placement;

import static io.rangeview.cluster.metadata.MetadataFixture.NODE_DOWN_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.metadata.MetadataFixture;
import io.rangeview.codec.FeatureVersions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SlowNodePlanTest {
    private static final int RANGE_COUNT = 32;

    @Test
    void restoresADeadNodeOnTheHealthyNodesOfItsRack() {
        MetadataFixture cluster = new MetadataFixture("abc".repeat(4), RANGE_COUNT);
        int replicaCount = cluster.countReplicas(4);
        cluster.setSlow(4, List.of());
        cluster.stopNodes(1);
        cluster.advanceTime(NODE_DOWN_TIMEOUT);

        cluster.runUntilStable();

        assertThat(cluster.countReplicas(1)).isZero();
        assertThat(cluster.countReplicas(4)).isEqualTo(replicaCount);
    }

    @Test
    void restoresADeadNodeOnASlowOneIfItsRackHasNoOther() {
        MetadataFixture cluster = new MetadataFixture("abcabc", RANGE_COUNT);
        cluster.setSlow(4, List.of());
        cluster.stopNodes(1);
        cluster.advanceTime(NODE_DOWN_TIMEOUT);

        cluster.runUntilStable();

        assertThat(cluster.countReplicas(4)).isEqualTo(RANGE_COUNT);
    }

    @Test
    void rebalancesToANodeOnlyOnceItIsNoLongerSlow() {
        MetadataFixture cluster = new MetadataFixture("abcabc", RANGE_COUNT);
        long nodeId = cluster.addNode('a');
        cluster.setSlow(nodeId, List.of());
        cluster.runUntilStable();
        assertThat(cluster.countReplicas(nodeId)).isZero();

        cluster.clearSlow(nodeId);
        cluster.runUntilStable();
        assertThat(cluster.countReplicas(nodeId)).isPositive();
    }

    @Test
    void movesOnlyTheReplicasThatStayBehindAndOneAtATime() {
        MetadataFixture cluster = new MetadataFixture("abcabc", RANGE_COUNT);
        List<Integer> ranges = listRanges(cluster, 1);
        cluster.setSlow(1, ranges.subList(0, 3));
        cluster.advanceTime(NODE_DOWN_TIMEOUT.minusSeconds(1));
        assertThat(cluster.runPlanner()).isEmpty();

        cluster.advanceTime(Duration.ofSeconds(1));
        cluster.runPlanner();
        assertThat(cluster.listMoves()).filteredOn(move -> move.sourceId() == 1).hasSize(1);

        cluster.runUntilStable();
        assertThat(listRanges(cluster, 1)).isEqualTo(ranges.subList(3, ranges.size()));
    }

    @Test
    void movesNoReplicaOfANodeThatCatchesUpRangeByRange() {
        MetadataFixture cluster = new MetadataFixture("abcabc", RANGE_COUNT);
        List<Integer> ranges = listRanges(cluster, 1);
        for (int rangeCount = ranges.size(); rangeCount > 0; rangeCount--) {
            cluster.setSlow(1, ranges.subList(0, rangeCount));
            cluster.advanceTime(NODE_DOWN_TIMEOUT.dividedBy(2));
            assertThat(cluster.runPlanner()).isEmpty();
        }
    }

    @Test
    void replacesADeadReplicaAtOnceOnlyWhereTheOtherPartnerIsSlow() {
        MetadataFixture cluster = new MetadataFixture(
                "abcabc", RANGE_COUNT, ReplicaLayout.TWO_WITNESSES, FeatureVersions.SUPPORTED.latest());
        cluster.setSlow(6, List.of());
        cluster.stopNodes(2);
        cluster.advanceTime(Duration.ofSeconds(2));

        cluster.runPlanner();
        cluster.runPlanner();

        assertThat(cluster.listMoves())
                .isNotEmpty()
                .allMatch(move -> move.sourceId() == 2 && move.reason() == ReplicaMove.Reason.REPLACE);
        for (RangePlacement placement : cluster.getMetadata().ranges()) {
            assertThat(placement.move() != null).isEqualTo(placement.replicas().containsAll(List.of(2L, 6L)));
        }
    }

    private static List<Integer> listRanges(MetadataFixture cluster, long nodeId) {
        return IntStream.range(0, RANGE_COUNT)
                .filter(range -> cluster.getPlacement(range).replicas().contains(nodeId))
                .boxed()
                .toList();
    }
}
