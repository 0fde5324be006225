package io.rangeview.raft;

/**
 * Identifies the writes issued up to one {@link RaftNode#flush}. Opaque to the caller.
 *
 * @param hardStateVersion the number of hard state changes so far
 * @param truncationCount the number of log truncations so far; after another one, {@code lastIndex} is obsolete
 */
public record SyncPoint(long hardStateVersion, long truncationCount, long lastIndex) {}
