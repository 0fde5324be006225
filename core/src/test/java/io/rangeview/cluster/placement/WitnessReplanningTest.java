package io.rangeview.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.metadata.MetadataFixture;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes to clusters with five voters in which no single move is an improvement. */
final class WitnessReplanningTest {
    private static final int RANGE_COUNT = 64;
    private static final List<Long> DEAD_IDS = List.of(1L, 2L);

    /** An upper-case letter is a site, and a lower-case one a rack. */
    @ParameterizedTest
    @CsvSource({
        "ABABAB, CCC, 3, 2",
        "ABABAB, CC, 3, 2",
        "ABABAB, CCC, 5, 0",
        "ababab, ccc, 3, 2",
        "abababab, cccc, 5, 0"
    })
    void addedThirdSiteGetsAReplicaOfEveryRange(String racks, String addedRacks, int replicaCount, int witnessCount) {
        MetadataFixture cluster =
                new MetadataFixture(racks, RANGE_COUNT, new ReplicaLayout(replicaCount, witnessCount));
        for (int index = 0; index < addedRacks.length(); index++) {
            cluster.addNode(addedRacks.charAt(index));
            cluster.runUntilStable();
        }

        ClusterMetadata metadata = cluster.getMetadata();
        assertThat(metadata.ranges())
                .filteredOn(placement -> countByFailureDomain(metadata, placement.getViewReplicas())
                                .size()
                        < 3)
                .as("ranges without a replica in each site")
                .isEmpty();
        assertThat(metadata.ranges())
                .allSatisfy(placement -> assertThat(countByFailureDomain(metadata, placement.getVoters()))
                        .containsExactlyInAnyOrder(2L, 2L, 1L));
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "5, 0"})
    void threeSurvivorsOfFiveReturnToThreeReplicas(int replicaCount, int witnessCount) {
        MetadataFixture cluster =
                new MetadataFixture("abcab", RANGE_COUNT, new ReplicaLayout(replicaCount, witnessCount));
        DEAD_IDS.forEach(cluster::stopNodes);
        cluster.advanceTime(MetadataFixture.NODE_DOWN_TIMEOUT.multipliedBy(2));
        cluster.runUntilStable();

        setLayout(cluster, ReplicaLayout.THREE_REPLICAS);
        cluster.runUntilStable();
        assertThat(cluster.getMetadata().ranges())
                .allMatch(placement -> placement.hasLayout(ReplicaLayout.THREE_REPLICAS));
        DEAD_IDS.forEach(nodeId -> assertThat(cluster.submit(new MetadataCommand.RemoveNode(nodeId)))
                .isEqualTo(CommandResult.ACCEPTED));
        cluster.runUntilStable();

        assertThat(cluster.getMetadata().ranges())
                .allSatisfy(placement -> assertThat(placement.replicas()).containsExactlyInAnyOrder(3L, 4L, 5L));
    }

    @Test
    void replicasThatRestartDuringTheChangeKeepTheirCopies() {
        MetadataFixture cluster = new MetadataFixture("abcab", 1, ReplicaLayout.TWO_WITNESSES);
        List<Long> replicaIds = cluster.getPlacement(0).replicas();
        replicaIds.subList(0, 2).forEach(cluster::stopNodes);
        cluster.advanceTime(Duration.ofSeconds(10));

        setLayout(cluster, ReplicaLayout.THREE_REPLICAS);
        cluster.runUntilStable();

        assertThat(cluster.getPlacement(0).replicas()).isEqualTo(replicaIds);
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 2", "2, 0", "2, 2"})
    void changeFromFiveReplicasDeletesNoLiveCopyBesideADeadOne(int deadCount, int witnessCount) {
        MetadataFixture cluster = new MetadataFixture("abcabca", 1, ReplicaLayout.FIVE_REPLICAS);
        List<Long> deadIds = cluster.getPlacement(0).replicas().subList(0, deadCount);
        deadIds.forEach(cluster::stopNodes);
        List<Long> liveIds = cluster.getPlacement(0).replicas().subList(deadCount, 5);
        var layout = new ReplicaLayout(3, witnessCount);

        setLayout(cluster, layout);
        cluster.runUntilStable();
        assertThat(cluster.getPlacement(0).replicas()).containsAll(liveIds);
        cluster.advanceTime(Duration.ofSeconds(61));
        cluster.runUntilStable();

        RangePlacement placement = cluster.getPlacement(0);
        assertThat(placement.hasLayout(layout)).isTrue();
        assertThat(placement.replicas()).doesNotContainAnyElementsOf(deadIds);
    }

    private static void setLayout(MetadataFixture cluster, ReplicaLayout layout) {
        assertThat(cluster.submit(new MetadataCommand.SetReplicaLayout(layout))).isEqualTo(CommandResult.ACCEPTED);
    }

    private static List<Long> countByFailureDomain(ClusterMetadata metadata, List<Long> nodeIds) {
        Function<NodeInfo, String> getDomain = metadata.listSites().size() > 1 ? NodeInfo::site : NodeInfo::rack;
        return List.copyOf(nodeIds.stream()
                .map(nodeId -> metadata.findMember(nodeId).info())
                .collect(Collectors.groupingBy(getDomain, Collectors.counting()))
                .values());
    }
}
