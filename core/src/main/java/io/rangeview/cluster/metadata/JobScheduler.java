package io.rangeview.cluster.metadata;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.StagedTables;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The life cycle of jobs: admission from the queue, phases, and the bounded history. */
record JobScheduler(MetadataDraft draft) {
    /** The number of ended jobs that are kept, for operators' and for automatic jobs each. */
    static final int HISTORY_LENGTH = 32;

    private static final int MAX_KNOWN_LOCATIONS = 8;

    static final int MAX_RUNNING_AUTOMATIC_JOBS = 4;

    /** Adds a job and returns its id. */
    long addJob(JobSpecification specification, boolean isAutomatic) {
        long jobId = queueJob(specification, isAutomatic).id();
        advanceJobs();
        return jobId;
    }

    Job queueJob(JobSpecification specification, boolean isAutomatic) {
        Job job = new Job(
                draft.nextJobId++,
                specification,
                isAutomatic,
                JobState.QUEUED,
                0,
                Map.of(),
                draft.timeMillis,
                0,
                JobTotals.ZERO,
                null);
        draft.jobs = MetadataDraft.append(draft.jobs, job);
        return job;
    }

    /**
     * A drifted replica may have served a catch-up or a copy. Finding out would take a scan of every view row, and rebuilding the
     * segments of {@code baseRanges} costs only their share. They join a job that has not rebuilt a slot yet, and is not paused.
     */
    void startAutomaticRebuild(BitSet baseRanges) {
        for (Job job : draft.jobs) {
            if (job.isAutomaticRebuild()
                    && !job.state().isTerminal()
                    && job.phase() == 0
                    && (job.state() != JobState.PAUSED || draft.formatVersion == 1)) {
                BitSet ranges = job.specification().getRanges();
                ranges.or(baseRanges);
                replaceJob(job.withSpecification(JobSpecification.createRebuild(ranges)));
                return;
            }
        }
        addJob(JobSpecification.createRebuild(baseRanges), true);
    }

    void replaceJob(Job replacement) {
        List<Long> jobIds = draft.jobs.stream().map(Job::id).toList();
        draft.jobs = MetadataDraft.replace(draft.jobs, jobIds.indexOf(replacement.id()), replacement);
    }

    /** Ends the phases that every member has finished, then starts the queued jobs that may run. */
    void advanceJobs() {
        List<Job> finishedPhases = draft.jobs.stream()
                .filter(job -> job.state() == JobState.RUNNING)
                .filter(job -> draft.members.stream().allMatch(member -> job.isPhaseFinishedBy(member.getId())))
                .toList();
        finishedPhases.forEach(this::endPhase);
        finishedPhases.forEach(this::cancelCoveredRebuilds);
        // The staged tables of a standby belong to its primary's jobs.
        if (!draft.schema.isStandby()) {
            draft.schema = StagedTables.dropAbandonedTables(draft.schema, this::isUnfinished);
        }
        draft.schema = draft.schema.withArchived(draft.jobs.stream().anyMatch(Job::isUnfinishedArchive));
        for (Job job : draft.jobs) {
            if (job.state() == JobState.QUEUED && canStart(job)) {
                replaceJob(job.withState(JobState.RUNNING));
            }
        }
    }

    void endJob(Job job, JobState state, @Nullable String failure) {
        JobTotals totals = job.getTotals();
        if (state == JobState.DONE && job.getKind() == JobKind.REPAIR && !job.isAutomatic()) {
            totals = totals.add(draft.unreportedDrift);
            if (!job.specification().isDryRun()) {
                draft.unreportedDrift = JobTotals.ZERO;
            }
        }
        if (job.getKind() == JobKind.REPAIR && job.specification().isDryRun() && draft.formatVersion > 1) {
            // The segments that a dry run finds are rebuilt at once, so no later scan would count them.
            long segmentCount = job.getTotals().driftedSegmentCount();
            draft.unreportedDrift = draft.unreportedDrift.add(new JobTotals(List.of(), segmentCount, 0, 0));
        }
        replaceJob(new Job(
                job.id(),
                job.specification(),
                job.isAutomatic(),
                state,
                job.phase(),
                Map.of(),
                job.startedAtMillis(),
                draft.timeMillis,
                totals,
                failure));
        // The job that just ended is never evicted, because a client may be waiting for its outcome.
        List<Job> history = draft.jobs.stream()
                .filter(other -> other.state().isTerminal()
                        && other.isAutomatic() == job.isAutomatic()
                        && other.id() != job.id())
                .toList();
        if (history.size() >= HISTORY_LENGTH) {
            Predicate<JobSpecification> isBackup = specification -> specification.kind() == JobKind.BACKUP;
            List<Job> locationJobs = listLastJobsOfLocations(history);
            List<Job> evictable = history.stream()
                    .filter(other -> !locationJobs.contains(other))
                    .filter(other -> !isLatestEnded(
                            other, JobState.DONE, specification -> specification.isFullRepair(draft.ranges.size())))
                    .filter(other -> !isLatestEnded(other, JobState.DONE, isBackup))
                    .filter(other -> draft.formatVersion < 3 || !isLatestEnded(other, JobState.FAILED, isBackup))
                    .toList();
            draft.jobs = MetadataDraft.remove(
                    draft.jobs, Collections.min(evictable, Comparator.comparingLong(Job::endedAtMillis)));
        }
        if (state != JobState.DONE) {
            restartCoveredRebuilds(job);
        }
    }

    /** Makes repairs wait until a node that has just become a replica of {@code range} reports again. */
    void requireScan(long nodeId, int range) {
        for (Job job : draft.jobs) {
            JobProgress progress = job.progress().get(nodeId);
            // Every view range holds segments of the job's base ranges, so only phase 0 can be unaffected.
            boolean isAffected = job.getKind() == JobKind.REPAIR
                    && (job.phase() > 0 || job.specification().containsRange(range));
            if (isAffected && progress != null && progress.isFinished()) {
                replaceJob(job.withProgress(nodeId, progress.withFinished(false)));
            }
        }
    }

    /** The history is how the cluster knows that an empty directory has held its backups. */
    private List<Job> listLastJobsOfLocations(List<Job> history) {
        if (draft.formatVersion < MetadataEntry.getFormatVersion(FeatureVersions.CORRECTED_APPLY)) {
            return List.of();
        }
        Set<String> locations = new HashSet<>();
        return history.stream()
                .sorted(Comparator.comparingLong(Job::id).reversed())
                .filter(job -> job.findUsedLocation() != null && locations.add(job.findUsedLocation()))
                .limit(MAX_KNOWN_LOCATIONS)
                .toList();
    }

    /** The latest full repair, backup and failed backup stay in the history, because monitoring reports them. */
    private boolean isLatestEnded(Job job, JobState state, Predicate<JobSpecification> filter) {
        return draft.jobs.stream()
                .filter(other -> other.state() == state && filter.test(other.specification()))
                .max(Comparator.comparingLong(Job::endedAtMillis).thenComparingLong(Job::id))
                .filter(latest -> latest.id() == job.id())
                .isPresent();
    }

    void endPhase(Job job) {
        // In logs of format 1, a restore waits for its views in the phase that publishes its tables.
        boolean endsOldRestore = draft.formatVersion == 1
                && job.getKind() == JobKind.RESTORE
                && job.phase() == RestoreTransitions.PUBLISH_PHASE;
        if (job.phase() + 1 == job.getPhaseCount() || endsOldRestore) {
            endJob(job, JobState.DONE, null);
            return;
        }
        replaceJob(job.withNextPhase());
    }

    /** An operator's repair that is about to scan the views makes the rebuilds after earlier base drift unnecessary. It
     * records their ranges as drifted, in case it does not finish. */
    private void cancelCoveredRebuilds(Job job) {
        JobSpecification specification = job.specification();
        if (!job.coversRebuilds() || job.phase() != 0) {
            return;
        }
        for (Job other : draft.jobs) {
            if (other.isAutomaticRebuild()
                    && !other.state().isTerminal()
                    && other.specification().getRanges().stream().allMatch(specification::containsRange)) {
                endJob(other, JobState.CANCELLED, "repair " + job.id() + " checks its segments instead");
                if (draft.formatVersion > 1) {
                    addDriftedRanges(job.id(), other.specification().getRanges());
                }
            }
        }
    }

    private void addDriftedRanges(long jobId, BitSet ranges) {
        Job job = requireNonNull(draft.getMetadata().findJob(jobId));
        replaceJob(new Job(
                job.id(),
                job.specification(),
                job.isAutomatic(),
                job.state(),
                job.phase(),
                job.progress(),
                job.startedAtMillis(),
                job.endedAtMillis(),
                job.earlierTotals().add(new JobTotals(ranges.stream().boxed().toList(), 0, 0, 0)),
                job.failure()));
    }

    /** Starts the rebuilds that {@code job} has replaced, if any, because it has stopped scanning the views. */
    void restartCoveredRebuilds(Job job) {
        if (!job.coversRebuilds() || job.phase() == 0 || draft.formatVersion == 1) {
            return;
        }
        BitSet ranges = new BitSet();
        job.getTotals().driftedBaseRanges().forEach(ranges::set);
        if (!ranges.isEmpty()) {
            startAutomaticRebuild(ranges);
        }
    }

    private boolean isUnfinished(long jobId) {
        return draft.jobs.stream()
                .anyMatch(job -> job.id() == jobId && !job.state().isTerminal());
    }

    private boolean canStart(Job job) {
        if (job.isAutomatic() && job.getKind() == JobKind.REPAIR) {
            long runningCount = draft.jobs.stream()
                    .filter(other -> other.isAutomatic()
                            && other.getKind() == JobKind.REPAIR
                            && other.state() == JobState.RUNNING)
                    .count();
            return runningCount < MAX_RUNNING_AUTOMATIC_JOBS;
        }
        // Two rebuilds in different phases would take two slots out of service.
        // A node keeps the snapshots of one backup at a time.
        return (job.getKind() != JobKind.REBUILD && job.getKind() != JobKind.BACKUP)
                || draft.jobs.stream()
                        .noneMatch(other -> other.getKind() == job.getKind()
                                && other.id() != job.id()
                                && !other.state().isTerminal()
                                && mustWaitFor(job, other));
    }

    /**
     * A paused rebuild may be in mid-slot. Only an automatic one passes it, because views may answer wrongly until that ends. Its first
     * phase waits until the slot is filled.
     */
    private boolean mustWaitFor(Job job, Job unfinishedJob) {
        boolean isEarlier = unfinishedJob.id() < job.id();
        if (draft.formatVersion == 1) {
            return isEarlier;
        }
        return unfinishedJob.state() == JobState.RUNNING
                || (!job.isAutomaticRebuild() && (isEarlier || unfinishedJob.phase() > 0));
    }
}
