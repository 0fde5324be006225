package io.rangeview.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks of a range map. */
public final class PlacementAssertions {
    private PlacementAssertions() {}

    /** Asserts that every range has a replica in each of {@code expectedRacks}, in slot order. */
    public static void assertSlotsAreRacks(ClusterMetadata metadata, String... expectedRacks) {
        for (RangePlacement placement : metadata.ranges()) {
            assertThat(listRacks(metadata, placement)).containsExactly(expectedRacks);
        }
    }

    static List<String> listRacks(ClusterMetadata metadata, RangePlacement placement) {
        return placement.replicas().stream()
                .map(nodeId -> metadata.findMember(nodeId).info().rack())
                .toList();
    }

    /** Asserts that replica counts within each rack, and leader counts overall, differ by at most one. */
    public static void assertBalanced(ClusterMetadata metadata) {
        Map<Long, Integer> replicaCounts = new HashMap<>();
        Map<Long, Integer> leaderCounts = new HashMap<>();
        for (RangePlacement placement : metadata.ranges()) {
            placement.replicas().forEach(nodeId -> replicaCounts.merge(nodeId, 1, Integer::sum));
            leaderCounts.merge(placement.preferredLeaderId(), 1, Integer::sum);
        }
        assertEven("leaders", metadata.members(), leaderCounts);
        metadata.members().stream()
                .collect(Collectors.groupingBy(member -> member.info().rack()))
                .forEach((rack, members) -> assertEven("replicas in " + rack, members, replicaCounts));
    }

    static void assertEven(String description, List<Member> members, Map<Long, Integer> countsByNodeId) {
        List<Integer> counts = members.stream()
                .map(member -> countsByNodeId.getOrDefault(member.getId(), 0))
                .toList();
        assertThat(Collections.max(counts) - Collections.min(counts))
                .as("spread of %s: %s", description, counts)
                .isLessThanOrEqualTo(1);
    }

    /** Returns the mean number of other nodes with which a node shares a range. */
    static double computeMeanPeerCount(ClusterMetadata metadata) {
        Set<List<Long>> pairs = new HashSet<>();
        for (RangePlacement placement : metadata.ranges()) {
            for (long nodeId : placement.replicas()) {
                placement.replicas().stream()
                        .filter(peerId -> peerId != nodeId)
                        .forEach(peerId -> pairs.add(List.of(nodeId, peerId)));
            }
        }
        return (double) pairs.size() / metadata.members().size();
    }
}
