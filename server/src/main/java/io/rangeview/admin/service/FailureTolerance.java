package io.rangeview.admin.service;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.schema.Table;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.storage.space.DiskReservations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * How many further nodes, in the worst choice, may fail at once before a range loses its majority or its last readable view replica,
 * or is left with one replica beside its witnesses and no node for a second.
 * Only a report counts as evidence.
 */
final class FailureTolerance {
    private static final int MIN_WRITABLE_REPLICA_COUNT = 2;

    private FailureTolerance() {}

    /** @param builtViews the views that must stay readable */
    static int countToleratedFailures(
            ClusterMetadata metadata, Map<Long, NodeStatus> statuses, List<Table> builtViews) {
        Set<Long> receiverIds = metadata.members().stream()
                .filter(Member::isActive)
                .map(Member::getId)
                .filter(nodeId -> statuses.containsKey(nodeId) && canReceiveReplica(statuses.get(nodeId)))
                .collect(Collectors.toSet());
        return Math.max(0, computeMargin(metadata, statuses, builtViews, receiverIds));
    }

    /** Returns whether the nodes in {@code statuses} can serve all requests without copying a replica. */
    static boolean canServeAllRequests(
            ClusterMetadata metadata, Map<Long, NodeStatus> statuses, List<Table> builtViews) {
        return computeMargin(metadata, statuses, builtViews, Set.of()) >= 0;
    }

    /** @param receiverIds the nodes that may take the second replica of a range with witnesses */
    private static int computeMargin(
            ClusterMetadata metadata, Map<Long, NodeStatus> statuses, List<Table> builtViews, Set<Long> receiverIds) {
        Map<Long, BitSet> countedRanges = findCountedRanges(statuses);
        int toleratedCount = IntStream.range(0, metadata.ranges().size())
                .map(range -> {
                    RangePlacement placement = metadata.ranges().get(range);
                    List<Long> voterIds = placement.getVoters();
                    int margin = countConnectedNodes(listNodes(voterIds, range, countedRanges), statuses)
                            - (voterIds.size() / 2 + 1);
                    if (placement.witnesses().isEmpty()) {
                        return margin;
                    }
                    int replicaCount =
                            countConnectedNodes(listNodes(placement.replicas(), range, countedRanges), statuses);
                    int spareCount = receiverIds.size()
                            - (int) voterIds.stream()
                                    .filter(receiverIds::contains)
                                    .count();
                    return Math.min(margin, replicaCount + spareCount - MIN_WRITABLE_REPLICA_COUNT);
                })
                .min()
                .orElse(0);
        for (Table view : builtViews) {
            Map<Long, BitSet> readableRanges = findReadableRanges(statuses, view.id());
            for (int range = 0; range < metadata.ranges().size(); range++) {
                toleratedCount = Math.min(
                        toleratedCount,
                        listNodes(metadata.getViewReplicas(range), range, readableRanges)
                                        .size()
                                - 1);
            }
        }
        return toleratedCount;
    }

    /** Returns the ranges in whose majorities each node counts: it serves, is not behind, can sync, has disk space, and no log has suspended it. */
    private static Map<Long, BitSet> findCountedRanges(Map<Long, NodeStatus> statuses) {
        Map<Long, BitSet> rangesByNodeId = new HashMap<>();
        statuses.forEach((nodeId, status) -> {
            BitSet ranges = new BitSet();
            status.replicas().stream()
                    .filter(replica -> replica.isServing() && canStoreEntries(status))
                    .forEach(replica -> ranges.set(replica.range()));
            status.maintenance().behindRanges().forEach(ranges::clear);
            rangesByNodeId.put(nodeId, ranges);
        });
        for (NodeStatus status : statuses.values()) {
            for (QuorumStatus quorum : status.quorums()) {
                quorum.suspendedNodeIds().stream()
                        .filter(nodeId -> quorum.groupId() >= 0)
                        .forEach(nodeId -> rangesByNodeId
                                .getOrDefault(nodeId, new BitSet())
                                .clear(quorum.groupId()));
            }
        }
        return rangesByNodeId;
    }

    private static boolean canReceiveReplica(NodeStatus status) {
        long bulkBytes = status.process().disk().bulkBytes();
        return canStoreEntries(status)
                && bulkBytes >= DiskReservations.computePlacementMarginBytes(bulkBytes, status.diskBytes());
    }

    private static boolean canStoreEntries(NodeStatus status) {
        return !status.isDiskStalled() && !status.process().disk().level().isAtLeast(DiskLevel.FULL);
    }

    private static Map<Long, BitSet> findReadableRanges(Map<Long, NodeStatus> statuses, int viewId) {
        Map<Long, BitSet> rangesByNodeId = new HashMap<>();
        statuses.forEach((nodeId, status) -> {
            NodeStatus.View report = status.findView(viewId);
            if (report != null) {
                report.readableRanges().forEach(rangesByNodeId.computeIfAbsent(nodeId, _ -> new BitSet())::set);
            }
        });
        return rangesByNodeId;
    }

    private static List<Long> listNodes(List<Long> nodeIds, int range, Map<Long, BitSet> rangesByNodeId) {
        return nodeIds.stream()
                .filter(nodeId ->
                        rangesByNodeId.getOrDefault(nodeId, new BitSet()).get(range))
                .toList();
    }

    /** Counts nodes among {@code nodeIds} that all reach each other, so that any majority of them can elect a leader. */
    private static int countConnectedNodes(List<Long> nodeIds, Map<Long, NodeStatus> statuses) {
        List<NodeStatus> nodes = nodeIds.stream()
                .map(nodeId -> requireNonNull(statuses.get(nodeId)))
                .toList();
        List<NodeStatus> connectedNodes = new ArrayList<>();
        nodes.stream()
                .sorted(Comparator.comparingLong(
                        node -> nodes.stream().filter(node::hasBrokenLinkTo).count()))
                .forEachOrdered(node -> {
                    if (connectedNodes.stream().noneMatch(node::hasBrokenLinkTo)) {
                        connectedNodes.add(node);
                    }
                });
        return connectedNodes.size();
    }
}
