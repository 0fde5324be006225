package io.rangeview.view.subscriber;

import io.rangeview.table.apply.FeedRow;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.paging.MoveHistory;
import java.util.List;

/** Finds the rows of a frame that move within their partition or may have returned to it, and adds them to the {@link MoveHistory}. */
record MoveDetector(SubscriberEnvironment environment, MoveHistory history, RecentDeletes recentDeletes) {
    /** A live frame has each move as the delete of the old key, directly followed by the row at its new key. A row with {@link KeyVersions} has all its deletes first. */
    void recordLiveRow(IncomingFeed feed, FeedRow row) {
        long baseKeyHash = row.getBaseKeyHash();
        if (!row.isDelete() && baseKeyHash == RowMutation.NO_HASH) {
            return;
        }
        long nowMicros = getNowMicros();
        if (row.isDelete()) {
            history.recordDelete(row.getKey().toByteArray(), nowMicros);
        }
        history.getKeyChangeLog().addRow(row, nowMicros);
        if (!RowMutation.mayMoveWithinPartition(baseKeyHash)) {
            return;
        }
        byte[] key = row.getKey().toByteArray();
        if (row.isDelete()) {
            recentDeletes.addDelete(key, baseKeyHash, nowMicros);
            return;
        }
        RecentDeletes.Delete delete = recentDeletes.takeDelete(key, baseKeyHash);
        if (delete != null && (delete.hasOtherKeys() || row.hasOtherVersions())) {
            history.recordUnknownMove(key, nowMicros);
        } else if (delete != null) {
            history.recordMove(delete.key(), key, nowMicros);
        }
        if (delete == null || mayBeOutdated(feed, delete)) {
            history.recordArrival(key, baseKeyHash, feed.getLastCatchUpMicros(), nowMicros);
        }
    }

    /** A catch-up omits the keys that a row had in between, at which another replica may have served it. */
    void recordCatchUpRows(IncomingFeed feed, List<RowMutation> rows) {
        long nowMicros = getNowMicros();
        feed.setLastCatchUpMicros(nowMicros);
        history.recordCatchUp(feed.getViewId(), nowMicros);
        for (RowMutation row : rows) {
            if (row.record() != null) {
                history.recordUnknownMove(row.key(), nowMicros);
            }
        }
    }

    /** In a catch-up or any copy since {@code delete}, the row can have returned and left again without a live frame. */
    private boolean mayBeOutdated(IncomingFeed feed, RecentDeletes.Delete delete) {
        return delete.timeMicros() <= Math.max(feed.getLastCatchUpMicros(), history.getLatestStartMicros());
    }

    private long getNowMicros() {
        return environment.runtime().clusterClock().getMonotonicMicros();
    }
}
