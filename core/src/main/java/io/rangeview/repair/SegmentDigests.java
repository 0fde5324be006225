package io.rangeview.repair;

import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RowChange;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The digest of each segment of one base range, as of one log index. A scrub computes them from the base rows, and the
 * change log moves them to any other index. One thread uses it at a time.
 */
final class SegmentDigests {
    private final Int2ObjectHashMap<long[]> digestsByViewId = new Int2ObjectHashMap<>();
    private long index;

    SegmentDigests(long index, List<Table> views, RangeLayout layout) {
        this.index = index;
        views.forEach(view -> digestsByViewId.put(view.id(), new long[layout.rangeCount()]));
    }

    /** Returns digests of one view that are all 0 at {@code index}, so that they yield the changes since then. */
    static SegmentDigests createZero(long index, int viewId, RangeLayout layout) {
        SegmentDigests digests = new SegmentDigests(index, List.of(), layout);
        digests.digestsByViewId.put(viewId, new long[layout.rangeCount()]);
        return digests;
    }

    void add(int viewId, int viewRange, long delta) {
        long[] digests = digestsByViewId.get(viewId);
        if (digests != null) {
            digests[viewRange] += delta;
        }
    }

    /** Returns a segment's digest at an applied index, unless the view is new or the change log is trimmed. */
    Optional<Long> computeDigest(ChangeLog changeLog, int viewId, int viewRange, long targetIndex) {
        long[] digests = digestsByViewId.get(viewId);
        return digests != null && moveTo(changeLog, targetIndex) ? Optional.of(digests[viewRange]) : Optional.empty();
    }

    private boolean moveTo(ChangeLog changeLog, long targetIndex) {
        if (targetIndex == index) {
            return true;
        }
        long sign = targetIndex > index ? 1 : -1;
        long lastIndex = Math.max(index, targetIndex);
        boolean isReachable = changeLog.visitEntries(Math.min(index, targetIndex), (entryIndex, changes) -> {
            for (RowChange rowChange : changes.rowChanges()) {
                rowChange
                        .segmentChanges()
                        .forEach(change -> add(change.viewId(), change.viewRange(), sign * change.digestDelta()));
            }
            return entryIndex < lastIndex;
        });
        if (isReachable) {
            index = targetIndex;
        }
        return isReachable;
    }
}
