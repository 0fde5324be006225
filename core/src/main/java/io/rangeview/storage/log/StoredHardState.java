package io.rangeview.storage.log;

/**
 * The promises of one Raft replica.
 *
 * @param votedFor the node that has this replica's vote in {@code term}, or 0
 */
public record StoredHardState(int epoch, long term, long votedFor) {
    public static final StoredHardState INITIAL = new StoredHardState(0, 0, 0);
}
