package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.node.NodeStatus;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.DriftMarks;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Judges from metadata and node statuses whether a cluster has recovered. Methods return a problem, or null. */
public final class ClusterHealth {
    private ClusterHealth() {}

    /** Requires that the members are exactly the machines, and that each serves all its base and view replicas. */
    static @Nullable String findReplicaProblem(SimulatedCluster cluster) {
        ClusterMetadata metadata = cluster.getLatestMetadata();
        List<Long> machineIds = cluster.getMachines().stream()
                .map(machine -> machine.getDisk().getNodeId())
                .sorted()
                .toList();
        List<Long> memberIds =
                metadata.members().stream().map(Member::getId).sorted().toList();
        if (!memberIds.equals(machineIds) || !metadata.members().stream().allMatch(Member::isActive)) {
            return "the machines have ids " + machineIds + ", the members are " + metadata.members()
                    + " and the ranges are " + metadata.ranges();
        }
        if (metadata.ranges().isEmpty()) {
            return "no range is assigned";
        }
        for (RangePlacement placement : metadata.ranges()) {
            if (placement.move() != null || !placement.hasLayout(metadata.replicaLayout())) {
                return "range " + metadata.ranges().indexOf(placement) + " has " + placement;
            }
        }
        for (Machine machine : cluster.getMachines()) {
            if (machine.isOldDiskDetectionRequired()) {
                return machine + " has not noticed its old disk";
            }
            if (!isServing(machine, metadata, cluster.allowsDriftMarks(machine))) {
                return machine + " does not serve all its replicas: " + machine.getStatus();
            }
        }
        return null;
    }

    /** Requires in addition that every job but the periodic repair has ended. */
    public static @Nullable String findProblem(SimulatedCluster cluster) {
        String problem = findReplicaProblem(cluster);
        for (Job job : cluster.getLatestMetadata().jobs()) {
            boolean isUnfinished = !job.state().isTerminal()
                    && !job.isUnfinishedArchive()
                    && job.getKind() != JobKind.STANDBY
                    && (!job.isAutomatic() || job.isAutomaticRebuild());
            if (problem == null && isUnfinished) {
                problem = "a job is " + job.state() + ": " + job;
            }
        }
        return problem;
    }

    private static boolean isWaitForDriftMarks(Machine machine, ClusterMetadata metadata, QuorumStatus quorum) {
        return quorum.equals(new QuorumStatus(
                        quorum.groupId(),
                        true,
                        List.of(),
                        QuorumStatus.WaitCause.DAMAGED_ROWS,
                        List.of(machine.getDisk().getNodeId())))
                && !DriftMarks.loadTableIds(
                                machine.getDisk().getBaseStore(),
                                new RangeKeyspace(metadata.getLayout(), quorum.groupId()))
                        .isEmpty();
    }

    private static boolean isServing(Machine machine, ClusterMetadata metadata, boolean allowsDriftMarks) {
        NodeStatus status = machine.getStatus();
        if (!machine.isRunning() || status == null) {
            return false;
        }
        List<Integer> heldRanges = IntStream.range(0, metadata.ranges().size())
                .filter(range -> metadata.ranges().get(range).hasMember(status.nodeId()))
                .boxed()
                .toList();
        int viewRangeCount = metadata.findViewRanges(status.nodeId()).cardinality();
        return machine.getMetadata().schema().version() == metadata.schema().version()
                && status.replicas().stream()
                        .map(NodeStatus.Replica::range)
                        .toList()
                        .equals(heldRanges)
                && status.replicas().stream().allMatch(replica -> replica.isServing() && replica.leaderId() != 0)
                && status.quorums().stream()
                        .allMatch(quorum -> allowsDriftMarks && isWaitForDriftMarks(machine, metadata, quorum))
                && (viewRangeCount == 0
                        || status.views().size() == metadata.schema().getViews().size())
                && status.views().stream()
                        .allMatch(view -> view.readableRanges().size() == viewRangeCount);
    }
}
