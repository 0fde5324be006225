package io.rangeview.cluster.job;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * What jobs found and did.
 *
 * @param driftedBaseRanges ascending and distinct
 */
public record JobTotals(
        List<Integer> driftedBaseRanges, long driftedSegmentCount, long rebuiltRowCount, long scannedBytes) {
    public static final JobTotals ZERO = new JobTotals(List.of(), 0, 0, 0);

    public JobTotals {
        driftedBaseRanges = List.copyOf(new TreeSet<>(driftedBaseRanges));
    }

    public JobTotals add(JobTotals other) {
        List<Integer> ranges = new ArrayList<>(driftedBaseRanges);
        ranges.addAll(other.driftedBaseRanges);
        return new JobTotals(
                ranges,
                driftedSegmentCount + other.driftedSegmentCount,
                rebuiltRowCount + other.rebuiltRowCount,
                scannedBytes + other.scannedBytes);
    }

    public boolean hasDrift() {
        return !driftedBaseRanges.isEmpty() || driftedSegmentCount > 0;
    }
}
