package io.rangeview.repair.digest;

import java.util.List;
import org.agrona.collections.Int2IntHashMap;

/** The view ranges of one request, and the index of each in its digest arrays. Immutable. */
final class SegmentSelection {
    private static final int ABSENT = -1;

    private final int viewId;
    private final int[] viewRanges;
    private final Int2IntHashMap indexesByViewRange = new Int2IntHashMap(ABSENT);

    SegmentSelection(int viewId, List<Integer> viewRanges) {
        this.viewId = viewId;
        this.viewRanges = viewRanges.stream().mapToInt(Integer::intValue).toArray();
        for (int index = 0; index < viewRanges.size(); index++) {
            indexesByViewRange.put((int) viewRanges.get(index), index);
        }
    }

    int getViewId() {
        return viewId;
    }

    /** Returns the selected elements of {@code digestsByViewRange}. */
    long[] selectDigests(long[] digestsByViewRange) {
        long[] digests = new long[viewRanges.length];
        for (int index = 0; index < digests.length; index++) {
            digests[index] = digestsByViewRange[viewRanges[index]];
        }
        return digests;
    }

    /** Returns a visitor that adds {@code sign} times each change of a selected segment to {@code digests}. */
    DeltaVisitor createAccumulator(long[] digests, int sign) {
        return (_, changedViewId, viewRange, delta) -> {
            int index = changedViewId == viewId ? indexesByViewRange.get(viewRange) : ABSENT;
            if (index != ABSENT) {
                digests[index] += sign * delta;
            }
        };
    }
}
