package io.rangeview.cluster.job;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Work that all members do in phases. A phase ends when every member has reported it finished.
 *
 * <p>A node works while the job is {@code RUNNING} and {@link #isPhaseFinishedBy} is false for it. When a node becomes
 * a replica of a range during a {@code REPAIR}, its progress is marked unfinished again, so that it scans that range.
 *
 * <p>A node need not wait for the end of a repair's first phase to do the work of the second ({@link #canStartNextPhaseEarly}). It only reports that work later.
 *
 * @param isAutomatic the cluster started it by itself: the periodic {@code REPAIR}, or a {@code REBUILD} after base
 *     drift. An operator's {@code REPAIR} may suspend it ({@link #suspendsJob})
 * @param progress the latest report of each node in the current phase, by node id
 * @param startedAtMillis Unix time of submission
 * @param endedAtMillis Unix time, or 0 until the state is terminal
 * @param earlierTotals totals that {@code progress} does not hold: of earlier phases and, when an operator's {@code
 *     REPAIR} is done, of drift that the cluster fixed by itself
 * @param failure the cause, if the job failed or the cluster cancelled it
 */
public record Job(
        long id,
        JobSpecification specification,
        boolean isAutomatic,
        JobState state,
        int phase,
        Map<Long, JobProgress> progress,
        long startedAtMillis,
        long endedAtMillis,
        JobTotals earlierTotals,
        @Nullable String failure) {
    public Job {
        progress = Collections.unmodifiableSortedMap(new TreeMap<>(progress)); // Copied in linear time.
    }

    public JobKind getKind() {
        return specification.kind();
    }

    /** An automatic rebuild has one more phase, in which it waits until all view replicas are ready. */
    public int getPhaseCount() {
        if (getKind() == JobKind.RESTORE && specification.isDryRun()) {
            return 1;
        }
        return getKind().getPhaseCount() + (isAutomaticRebuild() ? 1 : 0);
    }

    /** Returns the slot whose replicas the current phase of a {@code REBUILD} rebuilds, or -1. */
    public int getRebuiltSlot() {
        return isAutomaticRebuild() ? phase - 1 : phase;
    }

    /** Returns the number that the current phase of a {@code REBUILD} stores in the feeds that it has cleared. */
    public long getRebuildNumber() {
        return id * JobKind.REBUILD.getPhaseCount() + getRebuiltSlot();
    }

    /** Returns the location to which this job may have written. The record of a refused backup has no name. */
    public @Nullable String findUsedLocation() {
        BackupOptions options = specification.backup();
        return options != null
                        && (getKind() == JobKind.ARCHIVE
                                || (getKind() == JobKind.BACKUP
                                        && !options.backupName().isEmpty()))
                ? options.location()
                : null;
    }

    public boolean isUnfinishedArchive() {
        return getKind() == JobKind.ARCHIVE && !state.isTerminal();
    }

    public boolean isAutomaticRebuild() {
        return isAutomatic && getKind() == JobKind.REBUILD;
    }

    /** Returns whether this job replaces the automatic rebuilds of its ranges when its first phase ends. */
    public boolean coversRebuilds() {
        return isOperatorRepair() && !specification.isDryRun() && specification.viewId() == JobSpecification.ALL_VIEWS;
    }

    /**
     * Views may answer wrongly until an automatic rebuild ends, so it yields only to a repair that is about to replace it. An automatic
     * repair does not yield while {@code jobs} has a paused build or rebuild, for which this job may wait without a limit.
     */
    public boolean suspendsJob(Job other, List<Job> jobs) {
        if (state != JobState.RUNNING || !isOperatorRepair() || !other.isAutomatic) {
            return false;
        }
        if (!other.isAutomaticRebuild()) {
            return jobs.stream().noneMatch(Job::isPausedBuildOrRebuild);
        }
        return coversRebuilds()
                && phase == 0
                && other.specification.getRanges().stream().allMatch(specification::containsRange);
    }

    public boolean isPausedBuildOrRebuild() {
        return state == JobState.PAUSED && (getKind() == JobKind.BUILD || getKind() == JobKind.REBUILD);
    }

    private boolean isOperatorRepair() {
        return getKind() == JobKind.REPAIR && !isAutomatic;
    }

    /**
     * Returns whether view scrubs may start although other nodes still scrub base replicas: some replica of each base range is clean, and so has its
     * digests. An automatic repair waits, because its first phase promises a later scan of unconfirmed copies.
     */
    public boolean canStartNextPhaseEarly() {
        if (!isOperatorRepair()
                || phase != 0
                || !getTotals().driftedBaseRanges().isEmpty()) {
            return false;
        }
        BitSet unscrubbedRanges = specification.getRanges();
        progress.values()
                .forEach(report -> report.completedUnits().forEach(range -> unscrubbedRanges.clear(range.intValue())));
        return unscrubbedRanges.isEmpty();
    }

    /** Returns whether this is a running repair that has no report yet of a scrub of the base replica of {@code range} on {@code nodeId}. */
    public boolean awaitsBaseScrub(long nodeId, int range) {
        if (getKind() != JobKind.REPAIR
                || state != JobState.RUNNING
                || phase != 0
                || !specification.containsRange(range)) {
            return false;
        }
        JobProgress report = progress.get(nodeId);
        return report == null || !report.completedUnits().contains((long) range);
    }

    /** Returns whether this is a running repair that an operator has started, and it lacks the part of {@code nodeId}. */
    public boolean isOperatorRepairWaitingFor(long nodeId) {
        return !isAutomatic && state == JobState.RUNNING && getKind() == JobKind.REPAIR && !isPhaseFinishedBy(nodeId);
    }

    public boolean isPhaseFinishedBy(long nodeId) {
        if (getKind().hasDriver()) {
            return progress.values().stream().anyMatch(JobProgress::isFinished);
        }
        JobProgress nodeProgress = progress.get(nodeId);
        return nodeProgress != null && nodeProgress.isFinished();
    }

    /** Returns the totals over all nodes and phases so far. */
    public JobTotals getTotals() {
        JobTotals totals = earlierTotals;
        for (JobProgress nodeProgress : progress.values()) {
            totals = totals.add(nodeProgress.getTotals());
        }
        return totals;
    }

    public Job withState(JobState newState) {
        return new Job(
                id,
                specification,
                isAutomatic,
                newState,
                phase,
                progress,
                startedAtMillis,
                endedAtMillis,
                earlierTotals,
                failure);
    }

    public Job withNextPhase() {
        return new Job(
                id, specification, isAutomatic, state, phase + 1, Map.of(), startedAtMillis, 0, getTotals(), null);
    }

    public Job withSpecification(JobSpecification newSpecification) {
        return new Job(
                id,
                newSpecification,
                isAutomatic,
                state,
                phase,
                progress,
                startedAtMillis,
                endedAtMillis,
                earlierTotals,
                failure);
    }

    public Job withProgress(long nodeId, JobProgress nodeProgress) {
        // The report of a driver includes the work of its predecessors.
        Map<Long, JobProgress> newProgress = new TreeMap<>(getKind().hasDriver() ? Map.of() : progress);
        newProgress.put(nodeId, nodeProgress);
        return new Job(
                id,
                specification,
                isAutomatic,
                state,
                phase,
                newProgress,
                startedAtMillis,
                endedAtMillis,
                earlierTotals,
                failure);
    }
}
