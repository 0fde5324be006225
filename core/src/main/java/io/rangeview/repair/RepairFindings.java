package io.rangeview.repair;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.metrics.Counters;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one node has found in one phase of a repair. An automatic repair reports its segments at once instead, so that
 * the operator's next repair includes them even if it interrupts the automatic one. So does a phase that has started early, and cannot report progress yet.
 */
public final class RepairFindings {
    private final long nodeId;
    private final MetadataService metadataService;
    private final Counters counters;
    private boolean reportsAtOnce;
    private final Set<Integer> driftedBaseRanges = new TreeSet<>();
    private long driftedSegmentCount;
    private long rebuiltRowCount;
    private long scannedBytes;
    private @Nullable String failure;
    private final Map<Integer, Integer> replacementCountsByRange = new HashMap<>();

    /** Continues from this node's last report of the job's current phase, if there is one. */
    public RepairFindings(long nodeId, MetadataService metadataService, Counters counters, Job job, boolean isEarly) {
        this.nodeId = nodeId;
        this.metadataService = metadataService;
        this.counters = counters;
        this.reportsAtOnce = job.isAutomatic() || isEarly;
        JobProgress checkpoint = job.progress().get(nodeId);
        if (checkpoint != null) {
            driftedBaseRanges.addAll(checkpoint.driftedBaseRanges());
            driftedSegmentCount = checkpoint.driftedSegmentCount();
            rebuiltRowCount = checkpoint.rebuiltRowCount();
            scannedBytes = checkpoint.scannedBytes();
        }
    }

    void addDriftedBaseRange(int range) {
        driftedBaseRanges.add(range);
    }

    /** Returns how often a scrub has closed the replica of {@code range}, this time included. */
    int countReplacement(int range) {
        return replacementCountsByRange.merge(range, 1, Integer::sum);
    }

    void addSegments(long segmentCount, long rowCount) {
        counters.add(Counters.Counter.DRIFTED_SEGMENTS, segmentCount);
        if (!reportsAtOnce) {
            driftedSegmentCount += segmentCount;
            rebuiltRowCount += rowCount;
        } else if (segmentCount > 0 || rowCount > 0) {
            metadataService.submit(new MetadataCommand.ReportSegmentDrift(nodeId, segmentCount, rowCount));
        }
    }

    void endEarlyWork() {
        reportsAtOnce = false;
    }

    boolean hasFailed() {
        return failure != null;
    }

    void addScannedBytes(long byteCount) {
        scannedBytes += byteCount;
    }

    void failJob(String cause) {
        failure = cause;
    }

    JobProgress createProgress(int phase, List<Long> completedUnits, int totalUnitCount) {
        return new JobProgress(
                phase,
                failure == null && completedUnits.size() == totalUnitCount,
                completedUnits.size(),
                totalUnitCount,
                completedUnits,
                List.copyOf(driftedBaseRanges),
                driftedSegmentCount,
                rebuiltRowCount,
                scannedBytes,
                failure);
    }
}
