package io.rangeview.replication.audit;

/**
 * The keys of one shard's node values in the Raft log; part of the disk format.
 *
 * <p>A key is {@code hash(owner) + (shardIndex << 8) + field}, where the owner is a peer's id, 0 for this node's start
 * history, or a negative number derived from a group id. Node ids are random 63-bit numbers, so no prefix is free.
 * Fields 2 and 3 of a peer are reserved: a log of release 0.1.0 may hold values under them, which nothing reads.
 */
public record NodeValueKeys(int shardIndex) {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long HISTORY_OWNER = 0;

    public long getPeerIncarnationKey(long peerId) {
        return computeKey(peerId, 0);
    }

    public long getPeerSyncCountKey(long peerId) {
        return computeKey(peerId, 1);
    }

    long getStartCountKey() {
        return computeKey(HISTORY_OWNER, 0);
    }

    long getStartIncarnationKey(int slot) {
        return computeKey(HISTORY_OWNER, 1 + 2 * slot);
    }

    long getStartSyncCountKey(int slot) {
        return computeKey(HISTORY_OWNER, 2 + 2 * slot);
    }

    public long getDiscardedLogKey(int groupId) {
        return computeKey(-1 - Integer.toUnsignedLong(groupId), 0);
    }

    private long computeKey(long owner, int field) {
        return owner * HASH_MULTIPLIER + ((long) shardIndex << 8) + field;
    }
}
