package io.rangeview.cluster;

/**
 * A former member. Its id can never join again.
 *
 * @param wasAlive true if an operator removed it while it ran, so it should stop; false if it was removed in its
 *     absence, so it should set its data aside and join with a new id
 */
public record RemovedNode(long id, boolean wasAlive) {}
