package io.rangeview.repair;

import io.rangeview.cluster.Job;
import io.rangeview.cluster.JobKind;
import io.rangeview.cluster.JobProgress;
import io.rangeview.cluster.JobSpecification;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.view.subscriber.ViewHost;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Follows a view's build, or carries out one phase of its rebuild. A phase rebuilds the replicas in the slot with its
 * number, so that the other two go on serving reads. The segments checkpoint themselves; this only starts and counts them.
 */
final class BuildWorker implements JobWorker {
    private final JobEnvironment environment;
    private final Job job;

    BuildWorker(JobEnvironment environment, Job job) {
        this.environment = environment;
        this.job = job;
    }

    @Override
    public void advance(Consumer<JobProgress> callback) {
        JobSpecification specification = job.specification();
        List<Integer> viewIds = environment.listViewIds(specification);
        BitSet viewRanges = environment.findHeldRanges(slot -> job.getKind() == JobKind.BUILD || slot == job.phase());
        if (viewRanges.isEmpty()) {
            callback.accept(
                    createProgress(!environment.context().getMetadata().ranges().isEmpty(), 0, 0));
            return;
        }
        int taskCount = viewIds.size() * (specification.lastRange() - specification.firstRange() + 1);
        environment.<Integer>callAllShards(
                (shard, done) -> done.accept(advanceShard(shard.getViews(), viewIds, viewRanges)), counts -> {
                    int finishedTaskCount =
                            counts.stream().mapToInt(Integer::intValue).sum();
                    boolean isFinished = finishedTaskCount == taskCount
                            && viewIds.stream().allMatch(viewId -> isReady(viewId, viewRanges));
                    callback.accept(createProgress(isFinished, finishedTaskCount, taskCount));
                });
    }

    @Override
    public void suspend() {
        // Each shard's view host pauses the copying when it sees the job's state.
    }

    /** Returns the number of finished tasks on one shard. */
    private int advanceShard(ViewHost views, List<Integer> viewIds, BitSet viewRanges) {
        IntPredicate baseRanges = job.specification()::containsRange;
        int finishedTaskCount = 0;
        for (int viewId : viewIds) {
            if (job.getKind() == JobKind.REBUILD) {
                views.rebuildSegmentsOnce(
                        viewId, viewRanges, baseRanges, job.id() * RangePlacement.REPLICA_COUNT + job.phase());
            }
            finishedTaskCount += views.countTasks(viewId, baseRanges).finishedTaskCount();
        }
        return finishedTaskCount;
    }

    private boolean isReady(int viewId, BitSet viewRanges) {
        return viewRanges.stream()
                .allMatch(range -> environment.gate().getStatus(viewId, range).isReady());
    }

    private JobProgress createProgress(boolean isFinished, int finishedTaskCount, int taskCount) {
        return new JobProgress(
                job.phase(), isFinished, finishedTaskCount, taskCount, List.of(), List.of(), 0, 0, 0, null);
    }
}
