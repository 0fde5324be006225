package io.rangeview.admin.service;

import io.rangeview.admin.ClusterStatus.Exclusion;
import io.rangeview.admin.ClusterStatus.Wait;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.QuorumStatus.WaitCause;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Merges the nodes' {@link QuorumStatus}es into what the groups wait for, and which voters they continue without. */
final class QuorumSummary {
    private static final String CONFIRM_COMMAND = "rangeview confirm-disks";

    private record WaitKey(WaitCause cause, boolean isMetadata, List<Long> nodeIds) {}

    private final Map<Long, NodeStatus> statuses;
    private final Function<Long, String> getAddress;
    private final Map<WaitKey, SortedSet<Integer>> groupIdsByWait = new LinkedHashMap<>();
    private final Map<Long, SortedSet<Integer>> groupIdsByExcludedNodeId = new TreeMap<>();
    private final SortedSet<Long> uncountedLiveNodeIds = new TreeSet<>();

    /** A replica that is cut off from its leader reports a wait too, so {@code hasLeader} overrules it. */
    QuorumSummary(Map<Long, NodeStatus> statuses, IntPredicate hasLeader, Function<Long, String> getAddress) {
        this.statuses = statuses;
        this.getAddress = getAddress;
        statuses.forEach((nodeId, status) -> {
            for (QuorumStatus quorum : status.quorums()) {
                addExclusions(nodeId, quorum);
                if (!hasLeader.test(quorum.groupId())
                        || isAwaitingStalledDisk(quorum)
                        || quorum.waitCause() == WaitCause.UNCONFIRMED_SOURCE
                        || quorum.waitCause() == WaitCause.DAMAGED_ROWS) {
                    addWait(nodeId, quorum);
                }
            }
        });
    }

    List<Wait> listWaits() {
        List<Wait> waits = new ArrayList<>();
        groupIdsByWait.forEach((key, groupIds) -> waits.add(new Wait(
                key.cause(),
                key.isMetadata(),
                listRanges(groupIds),
                key.nodeIds().stream().map(getAddress).toList(),
                selectCommand(key))));
        return waits;
    }

    List<Exclusion> listExclusions() {
        List<Exclusion> exclusions = new ArrayList<>();
        groupIdsByExcludedNodeId.forEach((nodeId, groupIds) ->
                exclusions.add(new Exclusion(getAddress.apply(nodeId), groupIds.first() < 0, listRanges(groupIds))));
        return exclusions;
    }

    /** Returns the live nodes that could not yet take the role of another voter that stops. */
    List<String> listUncountedLiveNodes() {
        return uncountedLiveNodeIds.stream().map(getAddress).toList();
    }

    /** Returns the sentence that follows the names of the groups in {@code wait}. */
    String describeWait(Wait wait) {
        String nodes = String.join(" and ", wait.nodes());
        if (wait.cause() == WaitCause.UNCONFIRMED_SOURCE && nodes.isEmpty()) {
            return "the replicas differ, and no other has confirmed either yet. If this persists, follow 'Drift' in docs/operations.md";
        }
        return switch (wait.cause()) {
            case NO_MAJORITY ->
                "no majority without " + nodes + ". " + describeRemedy(wait, "Start the nodes")
                        + "; if they are lost for good, run '" + wait.command() + "'";
            case UNREACHABLE_VOTER ->
                "waiting for " + nodes + ", which may hold writes that the running replicas lack. "
                        + describeRemedy(wait, "Start it") + "; or, if no"
                        + " running node was restored from a backup or snapshot, run '" + wait.command() + "'";
            case UNCONFIRMED_SOURCE ->
                "waiting for " + nodes + " to confirm the rows that another replica must copy. "
                        + describeRemedy(wait, "Start it") + "; or, if it"
                        + " cannot return, run '" + wait.command()
                        + " --ranges N-N --keep ADDRESS --accept-data-loss' with the serving replica's address, which loses any update that its rows have missed."
                        + " If two replicas serve, they differ: follow 'Drift' in docs/operations.md";
            case DAMAGED_ROWS ->
                "the replica on " + nodes
                        + " is damaged, as its log describes, and no other has replaced it yet. Start the other"
                        + " replicas, which '" + wait.command()
                        + "' lists, and end their waits. If a dry run has found the damage, run 'rangeview repair'. Only if every replica is"
                        + " damaged or lost, follow 'Drift' in docs/operations.md";
            case SOLE_VOTER ->
                "waiting because " + nodes
                        + " is the only voter, and its data directory may be a copy from before other"
                        + " nodes joined. Start the other nodes and its seeds; or, if no other node holds later data,"
                        + " run '" + wait.command() + "'";
        };
    }

    /** Returns {@code startAdvice} unless a node of {@code wait} runs with a stalled disk. */
    private String describeRemedy(Wait wait, String startAdvice) {
        List<String> stalledNodes = statuses.values().stream()
                .filter(NodeStatus::isDiskStalled)
                .map(status -> getAddress.apply(status.nodeId()))
                .filter(wait.nodes()::contains)
                .toList();
        if (stalledNodes.isEmpty()) {
            return startAdvice;
        }
        return "Repair the disk of " + String.join(" and ", stalledNodes)
                + (stalledNodes.size() < wait.nodes().size() ? ", and start the other nodes" : "");
    }

    private boolean isAwaitingStalledDisk(QuorumStatus quorum) {
        return quorum.waitCause() == WaitCause.UNREACHABLE_VOTER
                && !quorum.suspendedNodeIds().isEmpty()
                && quorum.awaitedNodeIds().stream()
                        .map(statuses::get)
                        .anyMatch(status -> status != null && status.isDiskStalled());
    }

    private void addExclusions(long reporterId, QuorumStatus quorum) {
        for (long nodeId : quorum.suspendedNodeIds()) {
            groupIdsByExcludedNodeId
                    .computeIfAbsent(nodeId, _ -> new TreeSet<>())
                    .add(quorum.groupId());
            if (statuses.containsKey(nodeId)) {
                uncountedLiveNodeIds.add(nodeId);
            }
        }
        // For a range, an unverified replica already shows as not serving.
        if (!quorum.isVerified() && quorum.groupId() < 0) {
            uncountedLiveNodeIds.add(reporterId);
        }
    }

    private void addWait(long reporterId, QuorumStatus quorum) {
        WaitCause cause = quorum.waitCause();
        if (cause != null) {
            List<Long> nodeIds = cause == WaitCause.SOLE_VOTER
                    ? List.of(reporterId)
                    : quorum.awaitedNodeIds().stream().sorted().toList();
            groupIdsByWait
                    .computeIfAbsent(new WaitKey(cause, quorum.groupId() < 0, nodeIds), _ -> new TreeSet<>())
                    .add(quorum.groupId());
        }
    }

    private static String selectCommand(WaitKey key) {
        if (key.cause() == WaitCause.DAMAGED_ROWS) {
            // Another replica may be intact, and an override would discard it.
            return "rangeview status --replicas";
        }
        if (key.cause() != WaitCause.NO_MAJORITY && key.cause() != WaitCause.UNCONFIRMED_SOURCE) {
            return CONFIRM_COMMAND;
        }
        return key.isMetadata() ? "rangeview debug recover-metadata" : "rangeview recover-range";
    }

    private static List<Integer> listRanges(SortedSet<Integer> groupIds) {
        return List.copyOf(groupIds.tailSet(0));
    }
}
