package io.rangeview.repair;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.metrics.Counters;
import io.rangeview.table.replica.ShardContext;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one node has found in one phase of a repair. An automatic repair reports its segments at once instead, so that
 * the operator's next repair includes them even if it interrupts the automatic one.
 */
final class RepairFindings {
    private final ShardContext context;
    private final boolean isAutomatic;
    private final Set<Integer> driftedBaseRanges = new TreeSet<>();
    private long driftedSegmentCount;
    private long rebuiltRowCount;
    private long scannedBytes;
    private @Nullable String failure;

    /** Continues from this node's last report of the job's current phase, if there is one. */
    RepairFindings(ShardContext context, Job job) {
        this.context = context;
        this.isAutomatic = job.isAutomatic();
        JobProgress checkpoint = job.progress().get(context.getNodeId());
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

    void addSegments(int segmentCount, long rowCount) {
        context.getCounters().add(Counters.Counter.DRIFTED_SEGMENTS, segmentCount);
        if (!isAutomatic) {
            driftedSegmentCount += segmentCount;
            rebuiltRowCount += rowCount;
        } else if (segmentCount > 0 || rowCount > 0) {
            context.getMetadataService()
                    .submit(new MetadataCommand.ReportSegmentDrift(context.getNodeId(), segmentCount, rowCount));
        }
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
