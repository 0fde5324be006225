package io.rangeview.storage.log;

/**
 * Decides whether a trimmed segment is kept for reuse. A bulk load or a lagging follower leaves more files than the log needs
 * afterwards. Spares that stay unused while it writes its whole target size are surplus, except for one.
 */
final class SparePolicy {
    private final long targetSegmentCount;
    private long startedSegmentCount;
    private int minSpareCount = Integer.MAX_VALUE;
    private int surplusCount;

    SparePolicy(long targetSegmentCount) {
        this.targetSegmentCount = targetSegmentCount;
    }

    /** {@code spareCount} excludes the spare that the new segment has taken. */
    void recordSegmentStart(int spareCount) {
        minSpareCount = Math.min(minSpareCount, spareCount);
        if (++startedSegmentCount % targetSegmentCount == 0) {
            surplusCount = Math.max(minSpareCount - 1, 0);
            minSpareCount = Integer.MAX_VALUE;
        }
    }

    void recordDeletion() {
        surplusCount = Math.max(surplusCount - 1, 0);
    }

    boolean isSpareNeeded(int segmentCount, int spareCount) {
        return spareCount == 0 || (surplusCount == 0 && segmentCount + spareCount <= targetSegmentCount);
    }
}
