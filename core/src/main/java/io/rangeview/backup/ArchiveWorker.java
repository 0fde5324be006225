package io.rangeview.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.task.Steps;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.job.JobWorker;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs an {@link Archiver} while this node drives an {@code ARCHIVE} job, and reports its progress. */
public final class ArchiveWorker implements JobWorker {
    private final TaskEnvironment environment;
    private final TaskChannel channel;
    private final long jobId;
    private @Nullable Attempt attempt;

    private record Attempt(Driver driver, Archiver archiver) {}

    public ArchiveWorker(TaskEnvironment environment, TaskChannel channel, long jobId) {
        this.environment = environment;
        this.channel = channel;
        this.jobId = jobId;
    }

    @Override
    public void advance(ClusterMetadata metadata, Consumer<JobProgress> callback) {
        if (attempt == null) {
            Job job = requireNonNull(metadata.findJob(jobId));
            var driver =
                    new Driver(environment, channel, job, new PhaseProgress(job), new Steps(environment.runtime()));
            attempt = new Attempt(driver, new Archiver(driver, ArchiveProgress.fromJob(job)));
            attempt.archiver().startCycles();
        }
        callback.accept(attempt.driver()
                .progress()
                .createArchiveReport(attempt.archiver().getProgress()));
    }

    @Override
    public void suspend() {
        if (attempt != null) {
            attempt.driver().steps().cancelSteps();
            attempt = null;
        }
    }
}
