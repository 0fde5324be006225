package io.rangeview.cluster.placement;

import static io.rangeview.cluster.ReplicaLayout.FIVE_REPLICAS;
import static io.rangeview.cluster.ReplicaLayout.THREE_REPLICAS;
import static io.rangeview.cluster.ReplicaLayout.TWO_WITNESSES;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand.RemoveNode;
import io.rangeview.cluster.MetadataCommand.SetReplicaLayout;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.metadata.MetadataFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessPlanTest {
    private static final int RANGE_COUNT = 64;

    private MetadataFixture cluster;

    @ParameterizedTest
    @ValueSource(strings = {"abcab", "abcabc", "abcabcabc", "abcabcabcabcabcabcabcabc"})
    void placesTwoTwoAndOneVotersWithAReplicaInEachRack(String racks) {
        cluster = new MetadataFixture(racks, RANGE_COUNT, TWO_WITNESSES);
        cluster.runUntilStable();

        assertLayout(TWO_WITNESSES);
        assertThat(cluster.getStartedMoveCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcab", "abcabc", "abcabcabc"})
    void changesBetweenAllLayoutsWithoutMovingAView(String racks) {
        cluster = new MetadataFixture(racks, RANGE_COUNT);
        cluster.runUntilStable();
        List<List<Long>> viewReplicas = cluster.getMetadata().ranges().stream()
                .map(RangePlacement::replicas)
                .toList();

        for (ReplicaLayout layout : List.of(TWO_WITNESSES, FIVE_REPLICAS, TWO_WITNESSES, THREE_REPLICAS)) {
            cluster.submit(new SetReplicaLayout(layout));
            cluster.runUntilStable();

            assertLayout(layout);
            assertThat(cluster.getMetadata().ranges())
                    .map(RangePlacement::getViewReplicas)
                    .isEqualTo(viewReplicas);
        }
    }

    @Test
    void keepsFiveVotersWhileReplicasAndWitnessesAreExchanged() {
        cluster = new MetadataFixture("abcabc", RANGE_COUNT, FIVE_REPLICAS);
        for (ReplicaLayout layout : List.of(TWO_WITNESSES, FIVE_REPLICAS)) {
            cluster.submit(new SetReplicaLayout(layout));
            do {
                cluster.runPlanner();
                assertThat(cluster.getMetadata().ranges())
                        .allMatch(placement -> placement.getVoters().size() == 5);
            } while (cluster.advanceMoves());
            assertLayout(layout);
        }
    }

    @Test
    void copiesOnlyTheRangesWithOneLiveReplicaBeforeTheTimeout() {
        cluster = new MetadataFixture("abcabcabc", RANGE_COUNT, TWO_WITNESSES);
        List<Long> downIds = stopTwoReplicas();
        long remainingCount = countReplicasOn(downIds) - countRangesOn(downIds);
        cluster.runUntilStable();

        assertThat(countRangesOn(downIds)).isZero();
        assertThat(countReplicasOn(downIds)).isEqualTo(remainingCount);
        assertThat(cluster.getMetadata().countActiveMembers()).isEqualTo(9);
    }

    @Test
    void startsAllSecondCopiesAtOnce() {
        cluster = new MetadataFixture("abcabcabc", 1024, TWO_WITNESSES);
        long singleCopyCount = countRangesOn(stopTwoReplicas());
        assertThat(singleCopyCount).isGreaterThan(7L * MetadataFixture.MAX_MOVES_PER_RECEIVER);

        cluster.runPlanner();

        assertThat(cluster.listMoves()).hasSize((int) singleCopyCount);
    }

    @Test
    void takesAnyRackForTheSecondCopy() {
        cluster = new MetadataFixture("abccccc", 1, TWO_WITNESSES);
        List<Long> downIds = stopTwoReplicas();
        cluster.stopNodes(cluster.addNode('a'));
        cluster.runUntilStable();

        assertThat(countRangesOn(downIds)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void cancelsTheSecondCopyOnceEitherReplicaReturns(int slot) {
        cluster = new MetadataFixture("abcabcabc", 1, TWO_WITNESSES);
        List<Long> downIds = stopTwoReplicas();
        cluster.runPlanner();
        assertThat(cluster.runPlanner()).isEmpty();
        assertThat(cluster.listMoves()).hasSize(1);

        cluster.restartNode(downIds.get(slot));
        cluster.runPlanner();

        assertThat(cluster.listMoves()).isEmpty();
    }

    @Test
    void cancelsAMoveThatWouldDelayTheSecondCopy() {
        cluster = new MetadataFixture("abcabcabc", 1, TWO_WITNESSES);
        cluster.submit(new RemoveNode(cluster.getPlacement(0).replicas().getLast()));
        cluster.runPlanner();
        assertThat(cluster.listMoves()).extracting(ReplicaMove::reason).containsExactly(ReplicaMove.Reason.RESTORE);

        stopTwoReplicas();
        cluster.runPlanner();
        cluster.runPlanner();

        assertThat(cluster.listMoves()).extracting(ReplicaMove::reason).containsExactly(ReplicaMove.Reason.REPLACE);
    }

    private List<Long> stopTwoReplicas() {
        List<Long> nodeIds = cluster.getPlacement(0).replicas().subList(0, 2);
        cluster.stopNodes(nodeIds.getFirst(), nodeIds.getLast());
        cluster.advanceTime(Duration.ofSeconds(3));
        return nodeIds;
    }

    private long countReplicasOn(List<Long> nodeIds) {
        return nodeIds.stream().mapToInt(cluster::countReplicas).sum();
    }

    private long countRangesOn(List<Long> nodeIds) {
        return cluster.getMetadata().ranges().stream()
                .filter(placement -> placement.replicas().containsAll(nodeIds))
                .count();
    }

    private void assertLayout(ReplicaLayout layout) {
        for (RangePlacement placement : cluster.getMetadata().ranges()) {
            assertThat(placement).matches(_ -> placement.hasLayout(layout));
            assertThat(placement.getViewReplicas()).map(this::getRack).containsExactly("rack-a", "rack-b", "rack-c");
            assertThat(placement.getVoters().stream().skip(3))
                    .map(this::getRack)
                    .doesNotHaveDuplicates();
        }
    }

    private String getRack(long nodeId) {
        return cluster.getMetadata().findMember(nodeId).info().rack();
    }
}
