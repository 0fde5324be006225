package io.rangeview.cluster.job;

/**
 * What a {@link Job} covers.
 *
 * @param viewId a view's table id, or {@link #ALL_VIEWS}
 * @param firstRange the first base range, inclusive
 * @param lastRange the last base range, inclusive
 */
public record JobSpecification(JobKind kind, int viewId, int firstRange, int lastRange, boolean isDryRun) {
    public static final int ALL_VIEWS = 0;

    /** Returns whether the job checks and fixes all data of a cluster with {@code rangeCount} ranges. */
    public boolean isFullRepair(int rangeCount) {
        return kind == JobKind.REPAIR
                && !isDryRun
                && viewId == ALL_VIEWS
                && firstRange == 0
                && lastRange == rangeCount - 1;
    }

    public boolean containsView(int tableId) {
        return viewId == ALL_VIEWS || viewId == tableId;
    }

    public boolean containsRange(int range) {
        return firstRange <= range && range <= lastRange;
    }
}
