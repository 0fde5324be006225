package io.rangeview.admin.dashboard;

import io.rangeview.admin.JobStatus;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Chooses the jobs that the status page shows at first. Later jobs never displace the latest full repair, backup,
 * finding of drift or failure, or any failed backup. */
final class JobSelection {
    private static final int MAX_ENDED_OPERATOR_JOBS = 3;
    private static final int MAX_ENDED_AUTOMATIC_JOBS = 1;

    private JobSelection() {}

    /** Returns the unfinished jobs, newest first, and then the ended ones, latest end first. */
    static List<JobStatus> sortJobs(List<JobStatus> jobs) {
        Comparator<JobStatus> latestFirst = Comparator.comparingLong(JobStatus::endTimeMillis)
                .thenComparingLong(JobStatus::id)
                .reversed();
        return jobs.stream()
                .sorted(Comparator.comparing(JobStatus::hasEnded).thenComparing(latestFirst))
                .toList();
    }

    /** {@code sortedJobs} is a result of {@link #sortJobs}. */
    static Set<JobStatus> selectJobs(List<JobStatus> sortedJobs) {
        List<JobStatus> endedJobs =
                sortedJobs.stream().filter(JobStatus::hasEnded).toList();
        Set<JobStatus> shownJobs = new HashSet<>(sortedJobs.subList(0, sortedJobs.size() - endedJobs.size()));
        shownJobs.addAll(findFirst(endedJobs, job -> !job.automatic(), MAX_ENDED_OPERATOR_JOBS));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::automatic, MAX_ENDED_AUTOMATIC_JOBS));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::hasCompletedFullRepair, 1));
        shownJobs.addAll(findFirst(endedJobs, JobSelection::hasCompletedBackup, 1));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::hasFoundDrift, 1));
        shownJobs.addAll(findFirst(endedJobs, job -> job.state().equals(JobState.FAILED.name()), 1));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::isFailedBackup, endedJobs.size()));
        return shownJobs;
    }

    private static boolean hasCompletedBackup(JobStatus job) {
        return job.kind().equals(JobKind.BACKUP.name()) && job.state().equals(JobState.DONE.name());
    }

    private static List<JobStatus> findFirst(List<JobStatus> jobs, Predicate<JobStatus> condition, int maxCount) {
        return jobs.stream().filter(condition).limit(maxCount).toList();
    }
}
