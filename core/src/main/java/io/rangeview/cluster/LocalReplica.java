package io.rangeview.cluster;

import io.rangeview.replication.RaftGroup;

/** This node's replica of one range, as the reconciler sees it. Only the range's event loop calls it. */
public interface LocalReplica {
    RaftGroup getRaftGroup();

    /** Returns whether the base replica has caught up and, if the move awaits them, the views are complete; all flushed. */
    boolean isReadyForPromotion();
}
