package io.rangeview.raft;

/**
 * The state that a replica keeps across restarts besides its log.
 *
 * @param votedFor the node that has this replica's vote in {@code term}, or 0
 * @param isLogDiscarded whether the replica left the group and deleted entries that it had acknowledged. It neither
 *     votes nor campaigns until a leader has caught it up.
 */
public record HardState(long term, long votedFor, boolean isLogDiscarded) {
    public static final HardState INITIAL = new HardState(0, 0, false);
}
