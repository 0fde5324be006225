package io.rangeview.rebuild;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.job.JobWorker;
import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets a first build end without this node while that is slow, as it ends without a dead one. The node goes on filling its replicas, which answer no
 * read until then (I8).
 *
 * <p>Invariant: it reports an unfinished part as finished only if a majority of the replicas of each of its view ranges is complete.
 */
public final class DeferringBuildWorker implements JobWorker {
    /** A node that is slow for a moment does not leave a short build with a replica too few. */
    private static final long MIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The build waits for this node for a further such fraction of the time that the majorities took. */
    private static final int GRACE_DIVISOR = 2;

    private final ShardRuntime runtime;
    private final BooleanSupplier isSlow;
    private final BuildWorker worker;
    private final long startNanos;
    private @Nullable Long deadlineNanos;

    public DeferringBuildWorker(ShardRuntime runtime, BooleanSupplier isSlow, BuildWorker worker) {
        this.runtime = runtime;
        this.isSlow = isSlow;
        this.worker = worker;
        this.startNanos = runtime.getNowNanos();
    }

    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        boolean isDeferred = shouldDefer(metadata);
        worker.advance(metadata, progress -> callback.accept(isDeferred ? progress.withFinished(true) : progress));
    }

    @Override
    public void suspend() {
        worker.suspend();
    }

    private boolean shouldDefer(ClusterMetadata metadata) {
        Job job = metadata.findJob(worker.job().id());
        if (job == null
                || !isSlow.getAsBoolean()
                || !metadata.findViewRanges(runtime.nodeId()).stream()
                        .allMatch(range -> hasCompleteMajority(job, metadata.getViewReplicas(range)))) {
            return false;
        }
        long nowNanos = runtime.getNowNanos();
        if (deadlineNanos == null) {
            deadlineNanos = nowNanos + Math.max(MIN_GRACE_NANOS, (nowNanos - startNanos) / GRACE_DIVISOR);
        }
        return nowNanos - deadlineNanos >= 0;
    }

    /** The report of a dead or deferred node is finished too, but lacks tasks. */
    private static boolean hasCompleteMajority(Job job, List<Long> replicaIds) {
        long completeCount = replicaIds.stream()
                .map(job.progress()::get)
                .filter(progress -> progress != null
                        && progress.isFinished()
                        && progress.totalUnitCount() > 0
                        && progress.completedUnitCount() == progress.totalUnitCount())
                .count();
        return 2 * completeCount > replicaIds.size();
    }
}
