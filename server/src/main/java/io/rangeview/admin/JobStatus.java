package io.rangeview.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.backup.format.RangeCut;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A job, with its progress summed over all nodes.
 *
 * @param kind {@code BUILD}, {@code REBUILD}, {@code REPAIR}, {@code BACKUP}, {@code RESTORE}, {@code ARCHIVE} or {@code STANDBY}
 * @param view {@code keyspace.view}, or null for all views
 * @param state {@code QUEUED}, {@code RUNNING}, {@code PAUSED}, {@code CANCELLED}, {@code FAILED} or {@code DONE}
 * @param phase from 0 to {@code phaseCount - 1}
 * @param completedUnitCount of the current phase
 * @param endTimeMillis since the Unix epoch, or 0 until the job ends
 * @param automatic the cluster started it by itself
 * @param rangeCount how many of the base ranges from {@code firstRange} to {@code lastRange} it covers
 * @param fullRepair it is a repair of all ranges and all views, and no dry run
 * @param location of a backup or restore, whose {@code rebuiltRows} and {@code scannedBytes} are what it has copied
 * @param backup the name of the backup at {@code location}; empty if the job has none
 * @param notice how the result of a restore differs from its backup, if it may
 * @param at the ISO 8601 time up to which a restore replays the archive; null for a backup alone
 * @param nodes their parts of the current phase, from the least advanced node on; empty for a job that has ended, a backup or a restore
 */
public record JobStatus(
        long id,
        String kind,
        @Nullable String view,
        int firstRange,
        int lastRange,
        boolean dryRun,
        String state,
        int phase,
        int phaseCount,
        long completedUnitCount,
        long totalUnitCount,
        List<Integer> driftedBaseRanges,
        long driftedSegments,
        long rebuiltRows,
        long scannedBytes,
        long startTimeMillis,
        long endTimeMillis,
        @Nullable String failure,
        boolean automatic,
        int rangeCount,
        boolean fullRepair,
        @Nullable String location,
        @Nullable String backup,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String notice,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String at,
        List<NodeProgress> nodes) {
    public JobStatus {
        nodes = Objects.requireNonNullElse(nodes, List.of()); // Release 0.5.0 lists none.
    }

    /**
     * One node's part of a job's current phase.
     *
     * @param delayCause why an unfinished node is not faster, if that is known. Only the cluster's status states it
     */
    public record NodeProgress(
            String address,
            boolean finished,
            int completedUnitCount,
            int totalUnitCount,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String delayCause) {}

    public boolean hasEnded() {
        return state.equals("DONE") || state.equals("FAILED") || state.equals("CANCELLED");
    }

    /** Returns whether the job runs until an operator ends it. */
    public boolean isContinuous() {
        return kind.equals("ARCHIVE") || kind.equals("STANDBY");
    }

    public boolean hasCompletedFullRepair() {
        return fullRepair && state.equals("DONE");
    }

    public boolean isFailedBackup() {
        return kind.equals("BACKUP") && state.equals("FAILED");
    }

    /** Returns whether this restore has failed because logged batches leave no exact state at its time. */
    public boolean hasInexactTime() {
        return at != null && failure != null && failure.endsWith(RangeCut.EARLIER_TIME_ADVICE);
    }

    /** Returns whether this restore has failed in the archive, whose files are in directories with the name of their backup. */
    public boolean hasDamagedArchive() {
        return at != null
                && failure != null
                && (failure.contains("/" + backup + "/") || failure.contains("the archive is "));
    }

    public boolean hasFoundDrift() {
        return !driftedBaseRanges.isEmpty() || driftedSegments > 0;
    }

    /** Returns the progress from 0 to 1. It weighs all phases equally. */
    public double computeCompletedFraction() {
        if (state.equals("DONE")) {
            return 1;
        }
        double phaseFraction = totalUnitCount == 0 ? 0 : (double) completedUnitCount / totalUnitCount;
        return Math.min(1, (phase + phaseFraction) / phaseCount);
    }
}
