package io.rangeview.repair.digest;

import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;

/** Receives the changes of one base range's segment digests. */
@FunctionalInterface
interface DeltaVisitor {
    void visitDelta(long index, int viewId, int viewRange, long delta);

    default void visitEntry(long index, EntryChanges changes) {
        for (RowChange rowChange : changes.rowChanges()) {
            for (SegmentChange change : rowChange.segmentChanges()) {
                visitDelta(index, change.viewId(), change.viewRange(), change.digestDelta());
            }
        }
    }
}
