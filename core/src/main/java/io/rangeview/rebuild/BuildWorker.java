package io.rangeview.rebuild;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.repair.JobEnvironment;
import io.rangeview.repair.JobWorker;
import io.rangeview.view.subscriber.ViewHost;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Follows a view's build, or carries out one phase of its rebuild. A phase rebuilds the replicas in the slot with its
 * number, so that the other two go on serving reads. The segments checkpoint themselves; this only starts and counts them.
 */
public final class BuildWorker implements JobWorker {
    private final JobEnvironment environment;
    private final Job job;

    public BuildWorker(JobEnvironment environment, Job job) {
        this.environment = environment;
        this.job = job;
    }

    @Override
    public void advance(Consumer<JobProgress> callback) {
        JobSpecification specification = job.specification();
        List<Integer> viewIds = environment.listViewIds(specification);
        BitSet viewRanges = environment.findHeldRanges(slot -> job.getKind() == JobKind.BUILD || slot == job.phase());
        if (viewRanges.isEmpty()) {
            callback.accept(createProgress(
                    !environment.context().getMetadata().ranges().isEmpty(), ViewHost.TaskCounts.ZERO, 0));
            return;
        }
        int taskCount = viewIds.size() * (specification.lastRange() - specification.firstRange() + 1);
        environment.<ViewHost.TaskCounts>callAllShards(
                (shard, done) -> done.accept(advanceShard(shard.getViews(), viewIds, viewRanges)), counts -> {
                    ViewHost.TaskCounts sum =
                            counts.stream().reduce(ViewHost.TaskCounts.ZERO, ViewHost.TaskCounts::add);
                    boolean isFinished = sum.finishedTaskCount() == taskCount
                            && viewIds.stream().allMatch(viewId -> isReady(viewId, viewRanges));
                    callback.accept(createProgress(isFinished, sum, taskCount));
                });
    }

    @Override
    public void suspend() {
        // Each shard's view host pauses the copying when it sees the job's state.
    }

    private ViewHost.TaskCounts advanceShard(ViewHost views, List<Integer> viewIds, BitSet viewRanges) {
        IntPredicate baseRanges = job.specification()::containsRange;
        ViewHost.TaskCounts counts = ViewHost.TaskCounts.ZERO;
        for (int viewId : viewIds) {
            if (job.getKind() == JobKind.REBUILD) {
                views.rebuildSegmentsOnce(
                        viewId, viewRanges, baseRanges, job.id() * RangePlacement.REPLICA_COUNT + job.phase());
            }
            counts = counts.add(views.countTasks(viewId, baseRanges));
        }
        return counts;
    }

    private boolean isReady(int viewId, BitSet viewRanges) {
        return viewRanges.stream()
                .allMatch(range -> environment.gate().getStatus(viewId, range).isReady());
    }

    private JobProgress createProgress(boolean isFinished, ViewHost.TaskCounts counts, int taskCount) {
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
