package io.rangeview.view.subscriber;

import io.rangeview.table.row.RowMutation;
import io.rangeview.view.paging.MoveHistory;
import java.util.List;

/** Finds the rows of a frame that move within their partition or may have returned to it, and adds them to the {@link MoveHistory}. */
record MoveDetector(SubscriberEnvironment environment, MoveHistory history, RecentDeletes recentDeletes) {
    /** A live frame has each move as the delete of the old key, directly followed by the row at its new key. */
    void recordLiveRows(IncomingFeed feed, List<RowMutation> rows) {
        long nowMicros = getNowMicros();
        history.recordDeletes(rows, nowMicros);
        history.getKeyChangeLog().addRows(rows, nowMicros);
        for (RowMutation row : rows) {
            if (!row.mayMoveWithinPartition()) {
                continue;
            }
            if (row.record() == null) {
                recentDeletes.addDelete(row, nowMicros);
                continue;
            }
            RecentDeletes.Delete delete = recentDeletes.takeDelete(row);
            if (delete != null) {
                history.recordMove(delete.key(), row.key(), nowMicros);
            }
            if (delete == null || mayBeOutdated(feed, delete)) {
                history.recordArrival(row.key(), row.baseKeyHash(), feed.getLastCatchUpMicros(), nowMicros);
            }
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
