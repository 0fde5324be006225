package io.rangeview.backup.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.Driver;
import io.rangeview.backup.PhaseProgress;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.job.JobWorker;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats the steps of a standby while this node drives its job. No failure ends it. */
public final class StandbyWorker implements JobWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(StandbyWorker.class);
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final TaskEnvironment environment;
    private final TaskChannel channel;
    private final Job job;
    private @Nullable Driver driver;
    private boolean hasSeenPromotion;

    public StandbyWorker(TaskEnvironment environment, TaskChannel channel, Job job) {
        this.environment = environment;
        this.channel = channel;
        this.job = job;
    }

    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        StandbyState state = StandbyState.findState(metadata.jobs());
        if (state != null && state.promotion() != null && !hasSeenPromotion) {
            hasSeenPromotion = true;
            // The driver may be verifying a whole backup, which the promotion does not need.
            if (!state.hasUnfinishedStep()) {
                suspend();
            }
        }
        if (driver == null) {
            driver = new Driver(environment, channel, job, new PhaseProgress(job), new Steps(environment.runtime()));
            startSteps(driver);
        }
        callback.accept(new JobProgress(0, false, 0, 0, List.of(), List.of(), 0, 0, 0, null));
    }

    @Override
    public void suspend() {
        if (driver != null) {
            driver.steps().cancelSteps();
            driver = null;
        }
    }

    private static void startSteps(Driver driver) {
        var standby = new StandbySteps(driver);
        Steps steps = driver.steps();
        var _ = steps.repeatStep(() -> {
            boolean wasPromoting =
                    isPromoting(StandbyState.findState(driver.getMetadata().jobs()));
            return steps.awaitResult(standby.runStep())
                    .exceptionallyCompose(failure -> recordProblem(driver, failure, wasPromoting))
                    .thenCompose(
                            hasAdvanced -> hasAdvanced ? completedFuture(true) : steps.awaitDelay(POLL_INTERVAL_NANOS));
        });
    }

    private static boolean isPromoting(@Nullable StandbyState state) {
        return state != null && state.promotion() != null;
    }

    /** An unavailable node or a concurrent change needs no operator, and shows as lag. A promotion may not need the file at which an earlier step has failed. */
    private static CompletableFuture<Boolean> recordProblem(Driver driver, Throwable failure, boolean wasPromoting) {
        BackupException cause = BackupException.fromFailure(failure);
        StandbyState state = StandbyState.findState(driver.getMetadata().jobs());
        if (driver.steps().isCancelled()
                || cause.getKind() == BackupException.Kind.UNAVAILABLE
                || state == null
                || isPromoting(state) != wasPromoting
                || Objects.equals(state.problem(), cause.getMessage())) {
            return completedFuture(false);
        }
        LOGGER.warn(
                "The standby of {} does not advance: {}", driver.getOptions().location(), cause.getMessage());
        var command = new MetadataCommand.UpdateStandby(state.withProblem(cause.getMessage()), null, null);
        return driver.steps()
                .awaitResult(driver.environment().metadataService().submit(command))
                .handle((_, _) -> false);
    }
}
