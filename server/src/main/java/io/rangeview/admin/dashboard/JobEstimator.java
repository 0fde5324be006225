package io.rangeview.admin.dashboard;

import io.rangeview.admin.JobStatus;
import io.rangeview.cluster.job.JobState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the time that running jobs still need from their progress in the last two minutes. Not thread-safe.
 *
 * <p>A job's progress never falls here. Its reports do, although no work is lost: a resumed rebuild discards them, and a node that has not reported yet adds no units.
 */
final class JobEstimator {
    private static final long WINDOW_MILLIS = TimeUnit.MINUTES.toMillis(2);

    private final Map<Long, Deque<Observation>> observationsByJobId = new HashMap<>();

    private record Observation(long timeMillis, double completedFraction) {}

    /** {@code listAwaitedNodes} returns the nodes that block a job. */
    List<Dashboard.JobEstimate> estimateJobs(
            List<JobStatus> jobs, Function<JobStatus, List<String>> listAwaitedNodes, long nowMillis) {
        observationsByJobId
                .keySet()
                .retainAll(jobs.stream()
                        .filter(job -> !job.hasEnded())
                        .map(JobStatus::id)
                        .toList());
        List<JobStatus> sortedJobs = JobSelection.sortJobs(jobs);
        Set<JobStatus> featuredJobs = JobSelection.selectJobs(sortedJobs);
        return sortedJobs.stream()
                .map(job -> new Dashboard.JobEstimate(
                        job,
                        computeCompletedFraction(job),
                        estimateRemainingMillis(job, nowMillis),
                        listAwaitedNodes.apply(job),
                        featuredJobs.contains(job)))
                .toList();
    }

    private double computeCompletedFraction(JobStatus job) {
        Deque<Observation> observations = observationsByJobId.get(job.id());
        return Math.max(
                job.computeCompletedFraction(),
                observations == null ? 0 : observations.getLast().completedFraction());
    }

    private @Nullable Long estimateRemainingMillis(JobStatus job, long nowMillis) {
        if (job.hasEnded()) {
            return null;
        }
        Observation current = new Observation(nowMillis, computeCompletedFraction(job));
        Deque<Observation> observations = observationsByJobId.computeIfAbsent(
                job.id(), _ -> new ArrayDeque<>(List.of(new Observation(job.startTimeMillis(), 0))));
        if (!job.state().equals(JobState.RUNNING.name())) {
            // Time in a queue or a pause says nothing about the job's rate.
            observations.clear();
            observations.add(current);
            return null;
        }
        observations.add(current);
        Observation start = findWindowStart(observations, current);
        double progress = current.completedFraction() - start.completedFraction();
        long elapsedMillis = nowMillis - start.timeMillis();
        if (progress <= 0 || elapsedMillis <= 0) {
            return null;
        }
        return Math.round((1 - current.completedFraction()) * elapsedMillis / progress);
    }

    /** Discards the observations before the latest one that precedes the window, and returns the first that remains. */
    private static Observation findWindowStart(Deque<Observation> observations, Observation current) {
        Observation start = observations.removeFirst();
        while (current.timeMillis() - observations.getFirst().timeMillis() > WINDOW_MILLIS) {
            start = observations.removeFirst();
        }
        observations.addFirst(start);
        return start;
    }
}
