package io.rangeview.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A former member. Its id can never join again.
 *
 * @param wasAlive true if an operator removed it while it ran; false if it was removed in its absence
 * @param info null if release 0.1.0 removed it
 * @param removedAtMillis Unix time; 0 if release 0.1.0 removed it
 * @param wasJoinRevoked an operator removed it while it was joining
 * @param hasReleasedLease it has learned of its removal, and uses no stored role any more. Only feature version 7 records that
 */
public record RemovedNode(
        long id,
        boolean wasAlive,
        @Nullable NodeInfo info,
        long removedAtMillis,
        boolean wasJoinRevoked,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasReleasedLease) {
    public RemovedNode(long id, boolean wasAlive, @Nullable NodeInfo info, long removedAtMillis) {
        this(id, wasAlive, info, removedAtMillis, false, false);
    }

    public RemovedNode withReleasedLease() {
        return new RemovedNode(id, wasAlive, info, removedAtMillis, wasJoinRevoked, true);
    }

    /** Returns whether the node stops when it learns of its removal. Otherwise it sets its data aside and joins with a new id. */
    public boolean shouldStop() {
        return wasAlive || wasJoinRevoked;
    }
}
