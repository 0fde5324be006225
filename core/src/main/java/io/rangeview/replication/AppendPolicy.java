package io.rangeview.replication;

import io.rangeview.raft.Membership;

/** Decides whether this node stores the entries of a range that it follows. While it does not, its leader hears nothing from it. */
public interface AppendPolicy {
    /**
     * @param isCatchingUp whether the entries end before the leader's commit index
     * @param isCommitStalled whether the other voters fail to commit without this node
     */
    boolean mayAppend(Membership membership, boolean isCatchingUp, boolean isCommitStalled);
}
