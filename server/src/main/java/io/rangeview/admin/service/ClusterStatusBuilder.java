package io.rangeview.admin.service;

import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.ClusterStatus.NodeSummary;
import io.rangeview.admin.ClusterStatus.RangeSummary;
import io.rangeview.admin.ClusterStatus.ViewSummary;
import io.rangeview.admin.ViewState;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.placement.ClusterHealth;
import io.rangeview.cluster.placement.Planner;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.node.NodeStatus;
import io.rangeview.node.PartitionReport;
import io.rangeview.replication.DiskStallDetector;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.space.DiskLevel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares what the metadata assigns with what the nodes report. Only a report counts as evidence: a replica that a
 * live node does not mention is missing.
 */
final class ClusterStatusBuilder {
    private static final int MAX_LISTED_RANGES = 8;

    /** The applied index alone would not do, because a restart rewinds it to the last flush. */
    private static final Comparator<NodeStatus.Replica> LOG_ORDER = Comparator.comparingLong(
                    NodeStatus.Replica::lastLogTerm)
            .thenComparingLong(NodeStatus.Replica::lastLogIndex)
            .thenComparingLong(NodeStatus.Replica::appliedIndex);

    private record ReplicaKey(long nodeId, int range) {}

    private final ClusterMetadata metadata;
    private final Map<Long, NodeStatus> statuses;
    private final long metadataLeaderId;
    private final Map<ReplicaKey, NodeStatus.Replica> reportedReplicas = new HashMap<>();
    private final Map<Long, String> namesByNodeId = new HashMap<>();
    private final Map<Long, Integer> replicaCountsByNodeId = new HashMap<>();
    private final List<String> problems = new ArrayList<>();

    private ClusterStatusBuilder(ClusterMetadata metadata, Map<Long, NodeStatus> statuses, long metadataLeaderId) {
        this.metadata = metadata;
        this.statuses = statuses;
        this.metadataLeaderId = metadataLeaderId;
        statuses.forEach((nodeId, status) -> status.replicas()
                .forEach(replica -> reportedReplicas.put(new ReplicaKey(nodeId, replica.range()), replica)));
        metadata.members()
                .forEach(member ->
                        namesByNodeId.put(member.getId(), member.info().formatName()));
        metadata.ranges()
                .forEach(placement ->
                        placement.getVoters().forEach(nodeId -> replicaCountsByNodeId.merge(nodeId, 1, Integer::sum)));
    }

    static ClusterStatus buildStatus(ClusterMetadata metadata, Map<Long, NodeStatus> statuses, long metadataLeaderId) {
        return buildStatus(metadata, statuses, metadataLeaderId, statuses::containsKey, _ -> false);
    }

    /** Builds the cluster's status from {@code statuses}, which holds the live nodes by id. {@code isReachable} tests this node's own connections. */
    static ClusterStatus buildStatus(
            ClusterMetadata metadata,
            Map<Long, NodeStatus> statuses,
            long metadataLeaderId,
            LongPredicate isReachable,
            LongPredicate isWarmingUp) {
        // A node with a stalled disk cannot store its removal, and keeps reporting its old replicas.
        Map<Long, NodeStatus> currentStatuses = new TreeMap<>(statuses);
        currentStatuses.keySet().removeIf(nodeId -> metadata.findRemovedNode(nodeId) != null);
        return new ClusterStatusBuilder(metadata, currentStatuses, metadataLeaderId)
                .assembleStatus(isReachable, isWarmingUp);
    }

    private ClusterStatus assembleStatus(LongPredicate isReachable, LongPredicate isWarmingUp) {
        checkFormation();
        List<NodeSummary> nodes =
                metadata.members().stream().map(this::summarizeNode).toList();
        checkNodes(nodes);
        nodes.stream()
                .filter(node -> node.live() && !isReachable.test(node.id()))
                .forEach(
                        node -> problems.add(
                                "node " + node.address()
                                        + " is up, but has no connection to the node that reports this, or is replaying its log; if that lasts over 30 s, repair that link"));
        checkLinks(isReachable);
        nodes.stream()
                .filter(node -> isWarmingUp.test(node.id()))
                .forEach(node -> problems.add("node " + node.address()
                        + " is warming up, which takes up to a minute; stop no node of another rack until then"));
        nodes.forEach(this::checkDiskSpace);
        nodes.forEach(this::checkClock);
        checkRemovals(nodes);
        List<RangeSummary> ranges = IntStream.range(0, metadata.ranges().size())
                .mapToObj(this::summarizeRange)
                .toList();
        checkRanges(ranges);
        QuorumSummary quorums = new QuorumSummary(statuses, groupId -> hasLeader(groupId, ranges), this::getAddress);
        checkQuorums(quorums);
        List<ViewSummary> views =
                metadata.schema().getViews().stream().map(this::summarizeView).toList();
        checkViews(views);
        return new ClusterStatus(
                problems.isEmpty(),
                List.copyOf(problems),
                metadata.identity().clusterName(),
                metadata.identity().clusterId().toString(),
                metadata.version(),
                SiteStatus.summarizeSites(metadata, nodes, statuses, listBuiltViews()),
                nodes,
                ranges,
                quorums.listWaits(),
                quorums.listExclusions(),
                views,
                JobOperations.describeJobs(metadata, statuses),
                PartitionReport.mergeReports(
                        statuses.values().stream().map(NodeStatus::partitions).toList()),
                Planner.isBalanced(metadata),
                ClusterHints.listHints(metadata, statuses, Instant.now()),
                summarizeReplication(),
                UndropOperations.listRetainedTables(metadata.schema(), statuses.values()),
                BackupStatus.fromMetadata(metadata, System.currentTimeMillis()));
    }

    private ClusterStatus.Replication summarizeReplication() {
        ReplicaLayout layout = metadata.replicaLayout();
        long unfinishedCount = metadata.ranges().stream()
                .filter(placement -> !placement.hasLayout(layout))
                .count();

        return new ClusterStatus.Replication(
                layout.replicaCount(),
                layout.witnessCount(),
                (int) unfinishedCount,
                FailureTolerance.countToleratedFailures(metadata, statuses, listBuiltViews()));
    }

    private List<Table> listBuiltViews() {
        return metadata.schema().getViews().stream()
                .filter(view -> !isBuilding(view))
                .toList();
    }

    private NodeSummary summarizeNode(Member member) {
        NodeInfo info = member.info();
        NodeStatus status = statuses.get(info.id());
        long leaderCount = status == null
                ? 0
                : status.replicas().stream()
                        .filter(replica -> replica.leaderId() == info.id())
                        .count();
        return new NodeSummary(
                info.id(),
                getAddress(info.id()),
                info.adminPort(),
                info.site(),
                info.rack(),
                info.machine(),
                member.isActive() && member.isJoining()
                        ? "JOINING"
                        : member.state().name(),
                status != null,
                status != null && info.id() == metadataLeaderId,
                replicaCountsByNodeId.getOrDefault(info.id(), 0),
                (int) leaderCount,
                status == null ? 0 : status.diskBytes(),
                status == null ? 0 : status.freeDiskBytes(),
                status == null ? 0 : status.process().disk().totalBytes(),
                status == null ? null : status.process().version(),
                status == null ? null : status.process().migration());
    }

    private RangeSummary summarizeRange(int range) {
        RangePlacement placement = metadata.ranges().get(range);
        int readyReplicaCount = 0;
        String leader = "";
        List<String> restoringReplicas = new ArrayList<>();
        for (long nodeId : placement.replicas()) {
            NodeStatus.Replica replica = reportedReplicas.get(new ReplicaKey(nodeId, range));
            if (replica != null && replica.isServing()) {
                readyReplicaCount++;
            }
            if (replica != null && replica.isRestoring()) {
                restoringReplicas.add(getAddress(nodeId));
            }
            if (isLeader(nodeId, range)) {
                leader = getAddress(nodeId);
            }
        }
        List<Long> liveNodeIds = new ArrayList<>(placement.replicas());
        liveNodeIds.retainAll(statuses.keySet());
        if (leader.isEmpty()) {
            liveNodeIds.sort(Comparator.comparing(
                    nodeId -> reportedReplicas.get(new ReplicaKey(nodeId, range)),
                    Comparator.nullsLast(LOG_ORDER.reversed())));
        }
        return new RangeSummary(
                range,
                placement.replicas().stream().map(this::getAddress).toList(),
                liveNodeIds.stream().map(this::getAddress).toList(),
                restoringReplicas,
                readyReplicaCount,
                leader,
                placement.move() == null ? "" : getAddress(placement.move().targetId()),
                placement.witnesses().stream().map(this::getAddress).toList(),
                placement.witnesses().stream()
                        .filter(statuses::containsKey)
                        .map(this::getAddress)
                        .toList());
    }

    private ViewSummary summarizeView(Table view) {
        Set<ReplicaKey> freshReplicas = new HashSet<>();
        Set<Long> completeNodeIds = new HashSet<>();
        Set<String> omittedRows = new TreeSet<>();
        long maxLagMillis = 0;
        LatencyHistogram recentLags = LatencyHistogram.EMPTY;
        for (Member member : metadata.members()) {
            NodeStatus status = statuses.get(member.getId());
            NodeStatus.View report = status == null ? null : status.findView(view.id());
            if (report != null) {
                report.readableRanges().forEach(range -> freshReplicas.add(new ReplicaKey(member.getId(), range)));
                omittedRows.addAll(report.omittedRows());
                maxLagMillis = Math.max(maxLagMillis, report.oldestProofAgeMillis());
                recentLags = recentLags.add(report.lag().recent());
                if (report.finishedTaskCount() == report.taskCount()) {
                    completeNodeIds.add(member.getId());
                }
            }
        }
        int replicaCount = 0;
        int completeCount = 0;
        int freshCount = 0;
        BitSet readableRanges = new BitSet();
        for (int range = 0; range < metadata.ranges().size(); range++) {
            for (long nodeId : metadata.getViewReplicas(range)) {
                boolean isFresh = freshReplicas.contains(new ReplicaKey(nodeId, range));
                readableRanges.set(range, isFresh || readableRanges.get(range));
                replicaCount++;
                freshCount += isFresh ? 1 : 0;
                completeCount += isFresh || completeNodeIds.contains(nodeId) ? 1 : 0;
            }
        }
        return new ViewSummary(
                view.getQualifiedName(),
                view.isIndex(),
                classifyView(
                        view,
                        readableRanges.cardinality() < metadata.identity().rangeCount() || !omittedRows.isEmpty(),
                        freshCount < replicaCount),
                replicaCount,
                completeCount,
                freshCount,
                maxLagMillis,
                Schema.getMaxStalenessMillis(view),
                ClusterStatus.MeasuredLag.fromHistogram(recentLags),
                List.copyOf(omittedRows));
    }

    private void checkFormation() {
        if (metadata.members().isEmpty()) {
            problems.add("this node has not joined the cluster");
        } else if (metadata.ranges().isEmpty()) {
            problems.add(metadata.members().size() + " of the initial "
                    + metadata.identity().initialNodeCount() + " nodes have joined");
        }
    }

    private void checkNodes(List<NodeSummary> nodes) {
        long downCount = metadata.members().stream()
                .filter(member -> member.isActive() && !statuses.containsKey(member.getId()))
                .count();
        boolean isMajorityLive = 2 * downCount < metadata.countActiveMembers();
        for (NodeSummary node : nodes) {
            NodeStatus status = statuses.get(node.id());
            if (status != null && status.isDiskStalled()) {
                problems.add(
                        "node " + node.address() + " counts as down, because a write to its disk has not completed for "
                                + DiskStallDetector.STALL_SECONDS + " s; repair the disk or stop the node");
            }
            if (status != null && !status.maintenance().behindRanges().isEmpty()) {
                problems.add(
                        "node " + node.address() + " is slow, and its replicas of ranges "
                                + formatRanges(status.maintenance().behindRanges())
                                + " count as failed until they have caught up; those that stay behind for node_down_timeout are moved");
            }
            if (status != null && !status.isAddressRecorded()) {
                problems.add("node " + node.address() + " runs at a new address, which the metadata does not list yet");
            }
            if (!node.live() && node.replicaCount() == 0 && !isMajorityLive) {
                problems.add("node " + node.address() + " (id " + node.id()
                        + ") is down, and a restart needs a majority of the members; start it or run remove-node");
            }
            if (!node.live() && node.replicaCount() == 0 && isSuspendedMetadataVoter(node.id())) {
                problems.add("node " + node.address() + " (id " + node.id()
                        + ") is down and is a voter of the metadata group; start it or run remove-node");
            }
            if (!node.live() && node.replicaCount() > 0) {
                problems.add("node " + node.address() + " (id " + node.id() + ") is down and holds "
                        + node.replicaCount() + " replicas");
                metadata.jobs().stream()
                        .filter(job -> job.state() == JobState.RUNNING
                                && !job.getKind().hasDriver()
                                && !job.isPhaseFinishedBy(node.id()))
                        .forEach(job -> problems.add("job " + job.id() + " waits for node " + node.address()
                                + "; restart it, or add a node and remove it"));
            }
        }
    }

    private boolean isSuspendedMetadataVoter(long nodeId) {
        NodeStatus leaderStatus = statuses.get(metadataLeaderId);
        return leaderStatus != null
                && leaderStatus.quorums().stream()
                        .anyMatch(quorum -> quorum.groupId() < 0
                                && quorum.suspendedNodeIds().contains(nodeId));
    }

    private void checkDiskSpace(NodeSummary node) {
        NodeStatus status = statuses.get(node.id());
        if (status != null
                && status.process().disk().hasIncompleteSalvage()
                && status.replicas().stream().anyMatch(NodeStatus.Replica::isRestoring)) {
            problems.add(
                    "node " + node.address()
                            + " has an incomplete salvage, and its set-aside-base-* may hold the only intact rows; follow 'An empty, old or damaged disk' in docs/operations.md");
        }
        if (status != null && status.process().disk().level().isAtLeast(DiskLevel.FULL)) {
            problems.add(
                    "the disk of node " + node.address() + " is full, with " + (node.freeDiskBytes() >> 20)
                            + " MiB free, so writes that add data bypass it or are refused; follow 'A full disk' in docs/operations.md");
        } else if (status != null && status.process().disk().bulkBytes() <= 0) {
            problems.add("node " + node.address() + " copies no range and builds no view, because its disk has only "
                    + (node.freeDiskBytes() >> 20) + " MiB free");
        }
    }

    /** Omits the nodes that this one does not reach, which have a problem of their own. */
    private void checkLinks(LongPredicate isReachable) {
        List<String> links = new ArrayList<>();
        statuses.forEach((nodeId, status) -> status.unreachableNodeIds().stream()
                .filter(peerId -> nodeId < peerId && isReachable.test(nodeId) && isReachable.test(peerId))
                .flatMap(peerId -> Stream.ofNullable(statuses.get(peerId)))
                .filter(status::hasBrokenLinkTo)
                .forEach(peer -> links.add(getAddress(nodeId) + " and " + getAddress(peer.nodeId()))));
        if (!links.isEmpty()) {
            problems.add("nodes " + links.getFirst() + " are up, but have no connection to each other"
                    + (links.size() == 1 ? "" : ", like " + (links.size() - 1) + " more pairs")
                    + "; if that lasts over 30 s, repair the network");
        }
    }

    private void checkRemovals(List<NodeSummary> nodes) {
        List<NodeSummary> leavingNodes = nodes.stream()
                .filter(node ->
                        node.live() && node.replicaCount() > 0 && node.state().equals(MemberState.LEAVING.name()))
                .toList();
        if (!leavingNodes.isEmpty() && !Planner.hasPossibleMoves(metadata, estimateHealth())) {
            leavingNodes.forEach(
                    node -> problems.add(
                            "node " + node.address()
                                    + " is leaving, but no replica can move; start the nodes that are down, add disk space or a node, or also remove the JOINING nodes"));
        }
    }

    /** Derives from the statuses what the metadata leader plans with. */
    private ClusterHealth estimateHealth() {
        Map<Long, Duration> downDurations = new HashMap<>();
        Map<Long, DiskUsage> diskUsages = new HashMap<>();
        for (Member member : metadata.members()) {
            NodeStatus status = statuses.get(member.getId());
            if (status == null || status.isDiskStalled()) {
                downDurations.put(member.getId(), Duration.ZERO);
            } else {
                long freeBytes = Math.max(
                        0,
                        Math.min(status.freeDiskBytes(), status.process().disk().bulkBytes()));
                diskUsages.put(member.getId(), new DiskUsage(freeBytes, status.diskBytes()));
            }
        }
        return new ClusterHealth(downDurations, List.of(), diskUsages);
    }

    private void checkClock(NodeSummary node) {
        NodeStatus status = statuses.get(node.id());
        if (status == null || metadata.ranges().isEmpty()) {
            return;
        }
        long errorMillis = status.clock().errorMillis();
        if (!status.clock().isSynchronized()) {
            problems.add("node " + node.address() + " " + ClusterClock.UNSYNCHRONIZED_CAUSE);
        } else if (status.clock().uncertaintyMillis() != 0) {
            problems.add("the clocks of node " + node.address() + " and its peers differ by "
                    + Math.round(status.clock().uncertaintyMillis() / 1000.0)
                    + " s, and no majority decides, so it refuses what depends on that; correct the wrong clock");
        } else if (TimeUnit.MILLISECONDS.toMicros(Math.abs(errorMillis)) > ClusterClock.TOLERANCE_MICROS) {
            problems.add("the clock of node " + node.address() + " is " + Math.round(Math.abs(errorMillis) / 1000.0)
                    + " s " + (errorMillis > 0 ? "ahead of" : "behind")
                    + " the cluster time, which the node uses instead");
        }
    }

    private void checkRanges(List<RangeSummary> ranges) {
        long activeCount = metadata.members().stream().filter(Member::isActive).count();
        long expectedReplicaCount = Math.min(metadata.replicaLayout().replicaCount(), activeCount);
        addRangeProblem(
                "have a replica that is missing or not serving",
                ranges.stream()
                        .filter(range -> range.readyReplicaCount()
                                < Math.max(
                                        expectedReplicaCount, range.replicas().size()))
                        .toList());
        addRangeProblem(
                "have a witness that is missing or has not caught up",
                ranges.stream()
                        .filter(range -> countReadyWitnesses(range.range())
                                < Math.max(
                                        metadata.replicaLayout().witnessCount(),
                                        range.witnesses().size()))
                        .toList());
        addRangeProblem(
                "have one live replica, and refuse writes until another returns or a further node logs or has copied them",
                ranges.stream()
                        .filter(range -> !range.witnesses().isEmpty() && range.hasSingleCopy())
                        .toList());
        if (!metadata.acceptsSingleCopy()) {
            addRangeProblem(
                    "refuse writes until a second node with enough free disk has copied them, or it is removed",
                    ranges.stream()
                            .filter(range -> metadata.getReplicas(range.range()).size() == 1)
                            .toList());
        }
        addRangeProblem(
                "have no leader",
                ranges.stream().filter(range -> range.leader().isEmpty()).toList());
    }

    private long countReadyWitnesses(int range) {
        return metadata.ranges().get(range).witnesses().stream()
                .map(nodeId -> reportedReplicas.get(new ReplicaKey(nodeId, range)))
                .filter(witness -> witness != null && witness.isServing())
                .count();
    }

    private void checkQuorums(QuorumSummary quorums) {
        // The commands that end a range's wait need the metadata group, so its remedy comes first.
        List<ClusterStatus.Wait> waits = quorums.listWaits().stream()
                .sorted(Comparator.comparing(wait -> !wait.metadata()))
                .toList();
        for (ClusterStatus.Wait wait : waits) {
            String groups = wait.metadata() ? "metadata group" : "ranges " + formatRanges(wait.ranges());
            problems.add(groups + ": " + quorums.describeWait(wait));
        }
        List<String> uncountedNodes = quorums.listUncountedLiveNodes();
        if (!uncountedNodes.isEmpty()) {
            problems.add("these nodes do not count in all their majorities yet: " + String.join(", ", uncountedNodes));
        }
    }

    private boolean hasLeader(int groupId, List<RangeSummary> ranges) {
        return groupId < 0
                ? statuses.containsKey(metadataLeaderId)
                : groupId < ranges.size() && !ranges.get(groupId).leader().isEmpty();
    }

    private void checkViews(List<ViewSummary> views) {
        for (ViewSummary view : views) {
            if (view.freshReplicaCount() < view.replicaCount()) {
                problems.add("view " + view.name() + " has " + view.freshReplicaCount() + " of " + view.replicaCount()
                        + " replicas complete and fresh");
            }
        }
    }

    private void addRangeProblem(String predicate, List<RangeSummary> ranges) {
        if (!ranges.isEmpty()) {
            String indexes =
                    formatRanges(ranges.stream().map(RangeSummary::range).toList());
            problems.add(ranges.size() + " of " + metadata.ranges().size() + " ranges " + predicate + ": " + indexes);
        }
    }

    private static String formatRanges(List<Integer> ranges) {
        return ranges.stream()
                .limit(MAX_LISTED_RANGES)
                .map(String::valueOf)
                .collect(Collectors.joining(", ", "", ranges.size() > MAX_LISTED_RANGES ? ", ..." : ""));
    }

    private boolean isLeader(long nodeId, int range) {
        NodeStatus.Replica replica = reportedReplicas.get(new ReplicaKey(nodeId, range));
        return replica != null && replica.leaderId() == nodeId;
    }

    private ViewState classifyView(Table view, boolean refusesReads, boolean hasUnreadableReplica) {
        if (!refusesReads) {
            return hasUnreadableReplica ? ViewState.DEGRADED : ViewState.READY;
        }
        return isBuilding(view) ? ViewState.BUILDING : ViewState.UNAVAILABLE;
    }

    private boolean isBuilding(Table view) {
        return metadata.hasUnfinishedBuild(view.id());
    }

    private String getAddress(long nodeId) {
        return Objects.requireNonNullElseGet(namesByNodeId.get(nodeId), () -> "node " + nodeId);
    }
}
