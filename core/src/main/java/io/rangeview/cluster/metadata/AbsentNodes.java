package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.runtime.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The nodes that were removed while they were unreachable, and so may still serve clients. */
final class AbsentNodes {
    private AbsentNodes() {}

    /** Omits a node whose address a member has taken, or whose removal was completed over {@code maxAgeNanos} ago. */
    static List<Long> listNodeIds(ClusterMetadata metadata, Clock clock, long maxAgeNanos) {
        return listNodeIds(metadata, clock, maxAgeNanos, _ -> false);
    }

    /** Also returns the nodes that were reachable at their removal, if {@code mayBeUnaware} selects them. */
    static List<Long> listNodeIds(
            ClusterMetadata metadata, Clock clock, long maxAgeNanos, Predicate<RemovedNode> mayBeUnaware) {
        List<Long> nodeIds = new ArrayList<>(listMemberIds(metadata));
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(clock.getWallClockMicros());
        for (RemovedNode node : metadata.removedNodes()) {
            if ((!node.wasAlive() || mayBeUnaware.test(node))
                    && node.info() != null
                    && !isEndpointReused(metadata, node.info())
                    && TimeUnit.MILLISECONDS.toNanos(nowMillis - node.removedAtMillis()) <= maxAgeNanos) {
                nodeIds.add(node.id());
            }
        }
        return nodeIds;
    }

    /** Returns those whose removal is not complete. */
    static List<Long> listMemberIds(ClusterMetadata metadata) {
        return metadata.members().stream()
                .filter(member -> member.isDiskLost() && !isEndpointReused(metadata, member.info()))
                .map(Member::getId)
                .toList();
    }

    private static boolean isEndpointReused(ClusterMetadata metadata, NodeInfo info) {
        return metadata.members().stream()
                .anyMatch(member -> !member.isDiskLost() && member.info().hasSameEndpoint(info));
    }
}
