package io.rangeview.table.replica;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Replicas that have entries to apply, in the order of their arrival. A replica is in at most one queue: adding it removes it from another. */
final class ReplicaQueue {
    /** May also hold replicas that have since moved to another queue. */
    private final ArrayDeque<BaseReplica> replicas = new ArrayDeque<>();

    void addReplica(BaseReplica replica) {
        if (!containsReplica(replica)) {
            replica.setApplyQueue(this);
            replicas.addLast(replica);
        }
    }

    boolean containsReplica(BaseReplica replica) {
        return equals(replica.getApplyQueue());
    }

    /** Returns false if {@link #pollReplica} may have a result. */
    boolean isEmpty() {
        return replicas.isEmpty();
    }

    /** Removes the first replica that is open and is not applying entries, and those before it. */
    @Nullable
    BaseReplica pollReplica() {
        for (BaseReplica replica = replicas.pollFirst(); replica != null; replica = replicas.pollFirst()) {
            if (containsReplica(replica)) {
                replica.setApplyQueue(null);
                if (!replica.isClosed() && !replica.isApplying()) {
                    return replica;
                }
            }
        }
        return null;
    }
}
