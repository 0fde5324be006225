package io.rangeview.cli.chaos;

import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.JobReports;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Starts repairs, and checks their results. */
final class Repairs {
    private final ChaosCluster cluster;
    private final Timeline timeline;

    Repairs(ChaosCluster cluster, Timeline timeline) {
        this.cluster = cluster;
        this.timeline = timeline;
    }

    static boolean hasDrift(JobStatus job) {
        return !job.driftedBaseRanges().isEmpty() || job.driftedSegments() > 0;
    }

    JobStatus startRepair(boolean isDryRun) {
        return cluster.createClient().connectToLiveNode().startRepair(new JobRequest(null, null, null, isDryRun));
    }

    JobStatus runRepair() throws InterruptedException {
        timeline.beginInterval(Promise.P4);
        JobStatus job = waitUntilDone(startRepair(false));
        timeline.endInterval(Promise.P4);
        return job;
    }

    /** Checks that a scan of every replica finds no drift, and that the cluster fixed none since the last repair. */
    void checkNoDrift() throws InterruptedException {
        JobStatus job = waitUntilDone(startRepair(true));
        timeline.checkPromise(Promise.P3, !hasDrift(job), "repair --dry-run: " + JobReports.describeDrift(job));
    }

    /** Returns the ended job, and fails the run unless it is done. */
    JobStatus waitUntilDone(JobStatus job) throws InterruptedException {
        var latestJob = new AtomicReference<>(job);
        cluster.waitForStatus("job " + job.id() + " ends", status -> {
            status.jobs().stream().filter(other -> other.id() == job.id()).forEach(latestJob::set);
            JobStatus current = Objects.requireNonNull(latestJob.get());
            return current.hasEnded() ? Optional.empty() : Optional.of(JobReports.describeProgress(current));
        });
        JobStatus endedJob = Objects.requireNonNull(latestJob.get());
        timeline.checkPromise(Promise.RECOVERY, endedJob.state().equals("DONE"), JobReports.describeProgress(endedJob));
        return endedJob;
    }
}
