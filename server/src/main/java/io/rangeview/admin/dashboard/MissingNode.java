package io.rangeview.admin.dashboard;

import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.node.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A member that does not answer, or a node that the cluster has recently given up.
 *
 * @param elapsedMillis since it became unreachable or, if {@code LOST}, since its removal; null if unknown
 * @param remainingMillis until its replicas start to move, if {@code SCHEDULED}
 */
public record MissingNode(
        String address,
        Replacement replacement,
        int replicaCount,
        @Nullable Long elapsedMillis,
        @Nullable Long remainingMillis) {
    private static final long LOSS_REPORT_MILLIS = TimeUnit.DAYS.toMillis(7);

    /** What happens to the node's replicas. */
    public enum Replacement {
        /** No metadata leader reports the node as unreachable. */
        UNDECIDED,
        SCHEDULED,
        /** Too many nodes are down at once. */
        SUSPENDED,
        NO_SPARE_NODE,
        MOVING,
        /** They have moved, and the node is no longer a member. */
        LOST
    }

    /** {@code statuses} holds the live nodes by id, and {@code status} is their summary. */
    static List<MissingNode> listNodes(
            ClusterMetadata metadata, Map<Long, NodeStatus> statuses, ClusterStatus status, long nowMillis) {
        Map<Long, NodeFailure> failuresByNodeId = new HashMap<>();
        statuses.values().stream()
                .flatMap(node -> node.nodeFailures().stream())
                .forEach(failure -> failuresByNodeId.put(failure.nodeId(), failure));
        boolean hasMajority = 2 * statuses.size() > status.nodes().size()
                && status.waits().stream().noneMatch(ClusterStatus.Wait::metadata);
        List<MissingNode> nodes = new ArrayList<>();
        for (NodeSummary node : status.nodes()) {
            if (!node.live()) {
                nodes.add(describeMember(node, failuresByNodeId.get(node.id()), metadata, hasMajority));
            }
        }
        Set<String> knownAddresses =
                status.nodes().stream().map(NodeSummary::address).collect(Collectors.toCollection(HashSet::new));
        for (RemovedNode node : metadata.removedNodes().reversed()) {
            long elapsedMillis = Math.max(0, nowMillis - node.removedAtMillis());
            if (node.info() != null
                    && knownAddresses.add(node.info().formatName())
                    && !node.wasAlive()
                    && elapsedMillis < LOSS_REPORT_MILLIS) {
                nodes.add(new MissingNode(node.info().formatName(), Replacement.LOST, 0, elapsedMillis, null));
            }
        }
        return nodes;
    }

    private static MissingNode describeMember(
            NodeSummary node, @Nullable NodeFailure failure, ClusterMetadata metadata, boolean hasMajority) {
        return new MissingNode(
                node.address(),
                classifyReplacement(node, failure, metadata, hasMajority),
                node.replicaCount(),
                failure == null ? null : failure.downMillis(),
                failure == null ? null : failure.remainingTimeoutMillis());
    }

    private static Replacement classifyReplacement(
            NodeSummary node, @Nullable NodeFailure failure, ClusterMetadata metadata, boolean hasMajority) {
        if (failure == null && !hasMajority) {
            return Replacement.UNDECIDED;
        }
        if (node.state().equals(MemberState.LEAVING.name())) {
            return Replacement.MOVING;
        }
        if (metadata.countActiveMembers() <= metadata.getRequiredNodeCount()) {
            return Replacement.NO_SPARE_NODE;
        }
        if (failure == null) {
            return Replacement.UNDECIDED;
        }
        return failure.remainingTimeoutMillis() == null ? Replacement.SUSPENDED : Replacement.SCHEDULED;
    }
}
