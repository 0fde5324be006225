package io.rangeview.cluster.placement;

import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.storage.space.DiskReservations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates whether a node's disk has room for more replicas. Ranges are equal slices of a hash space, so each is
 * assumed to have the mean size. One with a hot view partition counts as several replicas, by the size that its nodes report.
 */
final class DiskBudget {
    private static final int MAX_WEIGHT = 1 << 16;

    private final Map<Long, DiskUsage> diskUsages;
    private final long replicaBytes;
    private final Map<Integer, Long> extraBytesByHotRange = new HashMap<>();

    DiskBudget(List<RangePlacement> ranges, Map<Long, DiskUsage> diskUsages) {
        this.diskUsages = diskUsages;
        long reportedReplicaCount = ranges.stream()
                .flatMap(placement -> placement.replicas().stream())
                .filter(diskUsages::containsKey)
                .count();
        long usedBytes =
                diskUsages.values().stream().mapToLong(DiskUsage::usedBytes).sum();
        long extraBytes = 0;
        for (DiskUsage usage : diskUsages.values()) {
            for (Map.Entry<Integer, Long> hotRange :
                    usage.extraBytesByHotRange().entrySet()) {
                extraBytesByHotRange.merge(hotRange.getKey(), hotRange.getValue(), Math::max);
                extraBytes += hotRange.getValue();
            }
        }
        // The size of a hot range is an estimate, which counts the values that it shares with other ranges.
        replicaBytes = Math.max(usedBytes - extraBytes, usedBytes / 2) / Math.max(1, reportedReplicaCount);
    }

    /** Returns the number of ordinary replicas that one of {@code range} counts as. */
    int getWeight(int range) {
        double extraReplicas = (double) extraBytesByHotRange.getOrDefault(range, 0L) / Math.max(1, replicaBytes);
        return 1 + Math.clamp(Math.round(extraReplicas), 0, MAX_WEIGHT);
    }

    /** Returns whether the node keeps its placement margin with {@code replicaCount} more replicas; false without a report. */
    boolean hasRoomFor(long nodeId, int replicaCount) {
        DiskUsage usage = diskUsages.get(nodeId);
        return usage != null && usage.freeBytes() - replicaCount * replicaBytes >= computeMarginBytes(usage);
    }

    boolean hasReport(long nodeId) {
        return diskUsages.containsKey(nodeId);
    }

    /** Returns whether the node has used half of its placement margin, so that copies to it must stop. */
    boolean isNearlyFull(long nodeId) {
        DiskUsage usage = diskUsages.get(nodeId);
        return usage != null && isNearlyFull(usage);
    }

    static boolean isNearlyFull(DiskUsage usage) {
        return usage.freeBytes() < computeMarginBytes(usage) / 2;
    }

    private static long computeMarginBytes(DiskUsage usage) {
        return DiskReservations.computePlacementMarginBytes(usage.freeBytes(), usage.usedBytes());
    }
}
