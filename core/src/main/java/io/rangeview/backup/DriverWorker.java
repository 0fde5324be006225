package io.rangeview.backup;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.job.JobWorker;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one phase of a backup or restore while this node leads the metadata group, and repeats it from its checkpoint after
 * a failure. A former leader may go on for a moment beside its successor, which every step tolerates.
 */
public final class DriverWorker implements JobWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(DriverWorker.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** The number of consecutive failures of the location, without progress in between, that fails the job. */
    private static final int MAX_STORAGE_FAILURES = 60;

    /** The same for a job that has copied nothing, whose location is probably misconfigured. */
    private static final int MAX_INITIAL_STORAGE_FAILURES = 3;

    /** The same for calls that the location does not answer. */
    private static final int MAX_STORAGE_TIMEOUTS = 3;

    private final TaskEnvironment environment;
    private final TaskChannel channel;
    private final Job job;
    private final CutHistory cutHistory = new CutHistory();
    private @Nullable PhaseProgress progress;
    private @Nullable Steps attempt;
    private long nextAttemptNanos;
    private int storageFailureCount;
    private int storageTimeoutCount;
    private int maxFinishedCount;
    private boolean isFinished;
    private @Nullable String failure;

    public DriverWorker(TaskEnvironment environment, TaskChannel channel, Job job) {
        this.environment = environment;
        this.channel = channel;
        this.job = job;
        this.nextAttemptNanos = environment.runtime().getNowNanos();
    }

    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        if (progress == null) {
            progress = new PhaseProgress(Objects.requireNonNullElse(metadata.findJob(job.id()), job));
        }
        PhaseProgress currentProgress = progress;
        boolean isDue = environment.runtime().getNowNanos() - nextAttemptNanos >= 0;
        if (attempt == null && !isFinished && failure == null && isDue) {
            startAttempt(new Driver(environment, channel, job, currentProgress, new Steps(environment.runtime())));
        }
        callback.accept(currentProgress.createReport(isFinished, failure));
    }

    @Override
    public void suspend() {
        progress = null;
        cutHistory.clearFailures();
        cancelAttempt();
    }

    private void startAttempt(Driver driver) {
        Steps steps = driver.steps();
        attempt = steps;
        CompletableFuture<?> phase = job.getKind() == JobKind.BACKUP
                ? new BackupPhases(driver, cutHistory).runPhase()
                : new RestorePhases(driver).runPhase();
        var _ = steps.awaitResult(phase).whenComplete((_, cause) -> {
            if (steps.isCancelled()) {
                return;
            }
            cancelAttempt();
            if (cause == null) {
                isFinished = true;
            } else {
                handleFailure(driver.attributeFailure(environment.runtime().nodeId(), cause), driver.progress());
            }
        });
    }

    private void cancelAttempt() {
        if (attempt != null) {
            attempt.cancelSteps();
            attempt = null;
        }
    }

    private void handleFailure(BackupException cause, PhaseProgress currentProgress) {
        int finishedCount = currentProgress.countFinishedRanges();
        if (finishedCount > maxFinishedCount) {
            maxFinishedCount = finishedCount;
            storageFailureCount = 0;
            storageTimeoutCount = 0;
        }
        storageFailureCount += cause.getKind() == BackupException.Kind.STORAGE ? 1 : 0;
        storageTimeoutCount += cause.getKind() == BackupException.Kind.STORAGE_TIMEOUT ? 1 : 0;
        int maxFailureCount =
                job.phase() == 0 && finishedCount == 0 ? MAX_INITIAL_STORAGE_FAILURES : MAX_STORAGE_FAILURES;
        if (cause.getKind() == BackupException.Kind.INVALID
                || storageFailureCount >= maxFailureCount
                || storageTimeoutCount >= MAX_STORAGE_TIMEOUTS) {
            failure = cause.getMessage();
        } else {
            LOGGER.warn("Job {} ({}) will continue after a failure: {}", job.id(), job.getKind(), cause.getMessage());
            nextAttemptNanos = environment.runtime().getNowNanos() + RETRY_DELAY_NANOS;
        }
    }
}
