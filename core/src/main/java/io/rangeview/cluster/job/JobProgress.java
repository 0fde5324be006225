package io.rangeview.cluster.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's progress in one phase of a job. Counts are cumulative within the phase.
 *
 * @param completedUnits a checkpoint whose meaning the node chooses; may be empty
 * @param failure fails the job with this cause
 * @param archive null unless the job is an {@code ARCHIVE}
 */
public record JobProgress(
        int phase,
        boolean isFinished,
        int completedUnitCount,
        int totalUnitCount,
        List<Long> completedUnits,
        List<Integer> driftedBaseRanges,
        long driftedSegmentCount,
        long rebuiltRowCount,
        long scannedBytes,
        @Nullable String failure,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ArchiveProgress archive) {
    public JobProgress {
        completedUnits = List.copyOf(completedUnits);
        driftedBaseRanges = List.copyOf(driftedBaseRanges);
    }

    public JobProgress(
            int phase,
            boolean isFinished,
            int completedUnitCount,
            int totalUnitCount,
            List<Long> completedUnits,
            List<Integer> driftedBaseRanges,
            long driftedSegmentCount,
            long rebuiltRowCount,
            long scannedBytes,
            @Nullable String failure) {
        this(
                phase,
                isFinished,
                completedUnitCount,
                totalUnitCount,
                completedUnits,
                driftedBaseRanges,
                driftedSegmentCount,
                rebuiltRowCount,
                scannedBytes,
                failure,
                null);
    }

    public JobTotals getTotals() {
        return new JobTotals(driftedBaseRanges, driftedSegmentCount, rebuiltRowCount, scannedBytes);
    }

    public JobProgress withFinished(boolean newIsFinished) {
        return new JobProgress(
                phase,
                newIsFinished,
                completedUnitCount,
                totalUnitCount,
                completedUnits,
                driftedBaseRanges,
                driftedSegmentCount,
                rebuiltRowCount,
                scannedBytes,
                failure,
                archive);
    }
}
