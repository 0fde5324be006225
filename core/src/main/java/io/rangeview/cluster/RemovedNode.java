package io.rangeview.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A former member. Its id can never join again.
 *
 * @param wasAlive true if an operator removed it while it ran, so it should stop; false if it was removed in its
 *     absence, so it should set its data aside and join with a new id
 * @param info null if release 0.1.0 removed it
 * @param removedAtMillis Unix time; 0 if release 0.1.0 removed it
 */
public record RemovedNode(
        long id, boolean wasAlive, @Nullable NodeInfo info, long removedAtMillis) {}
