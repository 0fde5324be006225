package io.rangeview.admin.service;

import io.rangeview.admin.JobStatus.NodeProgress;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.node.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes each node's part of a job's current phase. */
final class JobNodes {
    private JobNodes() {}

    /**
     * Returns the nodes from the least advanced one on. The list is empty for a job that has ended, or that one node drives.
     *
     * @param statuses those of the live nodes by id, or null to state no causes of delays
     */
    static List<NodeProgress> listNodes(ClusterMetadata metadata, Job job, @Nullable Map<Long, NodeStatus> statuses) {
        if (job.state().isTerminal() || job.getKind().hasDriver()) {
            return List.of();
        }
        return metadata.members().stream()
                .map(member -> describeNode(member, job, statuses))
                .sorted(Comparator.comparing(NodeProgress::finished).thenComparingDouble(JobNodes::computeFraction))
                .toList();
    }

    private static NodeProgress describeNode(Member member, Job job, @Nullable Map<Long, NodeStatus> statuses) {
        JobProgress progress = job.progress().get(member.getId());
        boolean isFinished = job.isPhaseFinishedBy(member.getId());
        return new NodeProgress(
                member.info().formatName(),
                isFinished,
                progress == null ? 0 : progress.completedUnitCount(),
                progress == null ? 0 : progress.totalUnitCount(),
                isFinished || statuses == null ? null : findDelayCause(statuses.get(member.getId())));
    }

    private static double computeFraction(NodeProgress node) {
        return (double) node.completedUnitCount() / Math.max(1, node.totalUnitCount());
    }

    private static @Nullable String findDelayCause(@Nullable NodeStatus status) {
        if (status == null) {
            return "it is down";
        }
        if (status.isDiskStalled()) {
            return "its disk has stalled";
        }
        if (status.process().disk().bulkBytes() <= 0) {
            return "its disk is nearly full";
        }
        String cause = switch (status.maintenance().limit()) {
            case NONE -> null;
            case CPU -> "its CPUs have no idle time";
            case LATENCY -> "the job delays its clients' requests";
            case STORE_BACKLOG -> "its store's flushes lag";
            case WRITE_LAG -> "live writes lag";
        };
        if (status.maintenance().isSlow()) {
            return "it is slower than its peers" + (cause == null ? "" : ", and " + cause);
        }
        return cause;
    }
}
