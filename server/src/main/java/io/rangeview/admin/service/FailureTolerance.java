package io.rangeview.admin.service;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.schema.Table;
import io.rangeview.storage.space.DiskLevel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * How many further nodes, in the worst choice, may fail at once before a range loses its majority or its last readable view replica.
 * Only a report counts as evidence.
 */
final class FailureTolerance {
    private FailureTolerance() {}

    /** @param builtViews the views that must stay readable */
    static int countToleratedFailures(
            ClusterMetadata metadata, Map<Long, NodeStatus> statuses, List<Table> builtViews) {
        return Math.max(0, computeMargin(metadata, statuses, builtViews));
    }

    /** As {@link #countToleratedFailures}, but negative if the nodes in {@code statuses} cannot serve all requests. */
    static int computeMargin(ClusterMetadata metadata, Map<Long, NodeStatus> statuses, List<Table> builtViews) {
        Map<Long, BitSet> countedRanges = findCountedRanges(statuses);
        int toleratedCount = IntStream.range(0, metadata.ranges().size())
                .map(range -> {
                    List<Long> voterIds = metadata.ranges().get(range).getVoters();
                    return countConnectedNodes(listNodes(voterIds, range, countedRanges), statuses)
                            - (voterIds.size() / 2 + 1);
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

    /** Returns the ranges in whose majorities each node counts: it serves, can sync, has disk space, and no log has suspended it. */
    private static Map<Long, BitSet> findCountedRanges(Map<Long, NodeStatus> statuses) {
        Map<Long, BitSet> rangesByNodeId = new HashMap<>();
        statuses.forEach((nodeId, status) -> {
            BitSet ranges = new BitSet();
            status.replicas().stream()
                    .filter(replica -> replica.isServing()
                            && !status.isDiskStalled()
                            && !status.process().disk().level().isAtLeast(DiskLevel.FULL))
                    .forEach(replica -> ranges.set(replica.range()));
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
