package io.rangeview.rebuild;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.job.JobWorker;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.ViewHost;
import io.rangeview.view.subscriber.ViewHost.TaskCounts;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Follows a view's build, or carries out one phase of a rebuild. A phase rebuilds the replicas in one slot, so that the
 * other two go on serving reads. The segments checkpoint themselves; this only starts and counts them.
 *
 * <p>Nobody chose the time of an automatic rebuild. So a node finishes each of its phases only when all its view replicas
 * are ready, and its first phase does nothing else. No slot is taken out while another replica is down or being filled.
 *
 * <p>An operator's rebuild needs only one other replica of each range. A node reports its tasks, or the end of its phase, once its
 * replicas in the other slots are ready, and the others clear theirs after that report.
 */
public record BuildWorker(
        long nodeId,
        ShardCalls<ViewHost> views,
        ViewGate gate,
        RebuildSizeEstimator sizeEstimator,
        DiskReservations disk,
        Job job)
        implements JobWorker {
    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        List<Integer> viewIds = job.specification().listViewIds(metadata.schema());
        // A first build may be paused, and serves no reads yet.
        List<Integer> awaitedViewIds = viewIds.stream()
                .filter(viewId -> !job.isAutomatic() || !metadata.hasUnfinishedBuild(viewId))
                .toList();
        BitSet heldRanges = metadata.findViewRanges(nodeId);
        BitSet builtRanges = job.getKind() == JobKind.BUILD ? heldRanges : findRangesInSlot(metadata, heldRanges);
        BitSet awaitedRanges = job.isAutomatic() ? heldRanges : builtRanges;
        boolean isOperatorRebuild = job.getKind() == JobKind.REBUILD && !job.isAutomatic() && !viewIds.isEmpty();
        if (isOperatorRebuild && !hasReportedReadiness(metadata, nodeId)) {
            BitSet otherRanges = (BitSet) heldRanges.clone();
            otherRanges.andNot(builtRanges);
            if (!areReady(viewIds, otherRanges)) {
                callback.accept(createProgress(false, TaskCounts.ZERO, 0));
                return;
            }
        }
        if (builtRanges.isEmpty()) {
            callback.accept(createProgress(areReady(awaitedViewIds, awaitedRanges), TaskCounts.ZERO, 0));
            return;
        }
        int taskCount = awaitedViewIds.size() * job.specification().getRanges().cardinality();
        if (isOperatorRebuild && !builtRanges.stream().allMatch(range -> mayClearReplica(metadata, range))) {
            callback.accept(createProgress(false, TaskCounts.ZERO, taskCount));
            return;
        }
        Runnable advanceTasks = () -> views.<TaskCounts>callAllShards(
                (host, done) -> {
                    startTasks(host, viewIds, builtRanges);
                    done.accept(countTasks(host, awaitedViewIds));
                },
                counts -> {
                    TaskCounts sum = counts.stream().reduce(TaskCounts.ZERO, TaskCounts::add);
                    boolean isFinished =
                            sum.finishedTaskCount() == taskCount && areReady(awaitedViewIds, awaitedRanges);
                    callback.accept(createProgress(isFinished, sum, taskCount));
                });
        if (isOperatorRebuild && metadata.members().size() == 1 && !hasReportedReadiness(metadata, nodeId)) {
            runIfRebuildFits(metadata, viewIds, advanceTasks, callback);
        } else {
            advanceTasks.run();
        }
    }

    @Override
    public void suspend() {
        // Each shard's view host pauses the copying when it sees the job's state.
    }

    /** A sole replica that waited for disk space would serve no reads, so its rebuild fails before it clears a segment. */
    private void runIfRebuildFits(
            ClusterMetadata metadata, List<Integer> viewIds, Runnable action, Consumer<JobProgress> failureCallback) {
        Consumer<String> failJob = cause ->
                failureCallback.accept(new JobProgress(job.phase(), false, 0, 0, List.of(), List.of(), 0, 0, 0, cause));
        views.<Boolean>callAllShards(
                (host, done) -> done.accept(
                        viewIds.stream().anyMatch(viewId -> host.hasStartedRebuild(viewId, job.getRebuildNumber()))),
                startFlags -> {
                    if (startFlags.contains(true)) {
                        action.run();
                    } else {
                        sizeEstimator.estimateBytes(
                                metadata, viewIds, job.specification().getRanges(), byteCount -> {
                                    String shortage =
                                            byteCount >> 20 == 0 ? null : disk.findShortage("rebuild", byteCount);
                                    if (shortage == null) {
                                        action.run();
                                    } else {
                                        failJob.accept(shortage + "; the view is unchanged");
                                    }
                                });
                    }
                });
    }

    private boolean mayClearReplica(ClusterMetadata metadata, int range) {
        List<Long> otherIds = metadata.getViewReplicas(range).stream()
                .filter(replicaId -> replicaId != nodeId)
                .toList();
        return otherIds.isEmpty() || otherIds.stream().anyMatch(otherId -> hasReportedReadiness(metadata, otherId));
    }

    private boolean hasReportedReadiness(ClusterMetadata metadata, long reporterId) {
        Job currentJob = metadata.findJob(job.id());
        JobProgress progress = currentJob == null ? null : currentJob.progress().get(reporterId);
        return progress != null && (progress.isFinished() || progress.totalUnitCount() > 0);
    }

    private BitSet findRangesInSlot(ClusterMetadata metadata, BitSet heldRanges) {
        BitSet ranges = new BitSet();
        heldRanges.stream()
                .filter(range -> metadata.ranges().get(range).getSlot(nodeId) == job.getRebuiltSlot())
                .forEach(ranges::set);
        return ranges;
    }

    private void startTasks(ViewHost host, List<Integer> viewIds, BitSet viewRanges) {
        if (job.getKind() == JobKind.REBUILD) {
            long rebuildNumber = job.getRebuildNumber();
            viewIds.forEach(viewId -> host.rebuildSegmentsOnce(viewId, viewRanges, getBaseRanges(), rebuildNumber));
        }
    }

    private TaskCounts countTasks(ViewHost host, List<Integer> viewIds) {
        return viewIds.stream()
                .map(viewId -> host.countTasks(viewId, getBaseRanges()))
                .reduce(TaskCounts.ZERO, TaskCounts::add);
    }

    private IntPredicate getBaseRanges() {
        return job.specification()::containsRange;
    }

    private boolean areReady(List<Integer> viewIds, BitSet viewRanges) {
        return viewIds.stream()
                .allMatch(viewId -> viewRanges.stream()
                        .allMatch(range -> gate.getStatus(viewId, range).isReady()));
    }

    private JobProgress createProgress(boolean isFinished, TaskCounts counts, int taskCount) {
        return new JobProgress(
                job.phase(),
                isFinished,
                counts.finishedTaskCount(),
                taskCount,
                List.of(),
                List.of(),
                0,
                counts.copiedRowCount(),
                0,
                null);
    }
}
