package io.rangeview.admin.dashboard;

import io.rangeview.admin.JobStatus;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the jobs of the status page. Later jobs never displace the latest full repair, or the latest finding of drift. */
final class JobSelection {
    private static final int MAX_ENDED_OPERATOR_JOBS = 3;
    private static final int MAX_ENDED_AUTOMATIC_JOBS = 1;

    private JobSelection() {}

    /** Returns the unfinished jobs, newest first, and then some ended ones, latest end first. */
    static List<JobStatus> selectJobs(List<JobStatus> jobs) {
        List<JobStatus> endedJobs = jobs.stream()
                .filter(JobStatus::hasEnded)
                .sorted(Comparator.comparingLong(JobStatus::endTimeMillis)
                        .thenComparingLong(JobStatus::id)
                        .reversed())
                .toList();
        Set<JobStatus> shownJobs = new HashSet<>();
        shownJobs.addAll(findFirst(endedJobs, job -> !job.automatic(), MAX_ENDED_OPERATOR_JOBS));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::automatic, MAX_ENDED_AUTOMATIC_JOBS));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::hasCompletedFullRepair, 1));
        shownJobs.addAll(findFirst(endedJobs, JobStatus::hasFoundDrift, 1));
        return Stream.concat(
                        jobs.stream()
                                .filter(job -> !job.hasEnded())
                                .sorted(Comparator.comparingLong(JobStatus::id).reversed()),
                        endedJobs.stream().filter(shownJobs::contains))
                .toList();
    }

    private static List<JobStatus> findFirst(List<JobStatus> jobs, Predicate<JobStatus> condition, int maxCount) {
        return jobs.stream().filter(condition).limit(maxCount).toList();
    }
}
