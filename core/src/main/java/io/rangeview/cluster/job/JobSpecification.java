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

    public boolean containsView(int tableId) {
        return viewId == ALL_VIEWS || viewId == tableId;
    }

    public boolean containsRange(int range) {
        return firstRange <= range && range <= lastRange;
    }
}
