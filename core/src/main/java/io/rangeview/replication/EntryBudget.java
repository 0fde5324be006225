package io.rangeview.replication;

import io.rangeview.storage.log.RaftLog;
import java.util.Collection;

/**
 * Bounds the memory of the log entries of all groups of one shard. Each group has limits of its own, but their sum grows with
 * the number of groups. See journal/footprint.md.
 */
final class EntryBudget {
    /** Followers stop before leaders, because a majority can commit without them. */
    private static final double MAX_FOLLOWER_BACKLOG_FRACTION = 0.5;

    private final RaftLog raftLog;
    private final int shardCount;
    private long maxBytes = Long.MAX_VALUE;
    private long equalShareBytes = Long.MAX_VALUE;

    /** {@code shardCount} shards write to {@code raftLog}. */
    EntryBudget(RaftLog raftLog, int shardCount) {
        this.raftLog = raftLog;
        this.shardCount = shardCount;
    }

    void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
    }

    /** Any group may use the free part of the cache until the next call. If none is free, each gets an equal share. */
    void divideCache(Collection<HostedGroup> groups) {
        equalShareBytes = maxBytes / Math.max(groups.size(), 1);
        long freeBytes = maxBytes;
        for (HostedGroup group : groups) {
            freeBytes -= group.getCachedBytes();
        }
        for (HostedGroup group : groups) {
            group.limitCachedBytes(freeBytes < 0 ? equalShareBytes : group.getCachedBytes() + freeBytes);
        }
    }

    /** Returns how many of {@code requestedBytes} one group may read from the log for its state machine. */
    int limitLoadBytes(int requestedBytes) {
        return (int) Math.min(requestedBytes, equalShareBytes);
    }

    /** Returns whether so many bytes wait for the log's sync that followers must not append. */
    boolean isLogFullForFollowers() {
        return getBacklogFraction() >= MAX_FOLLOWER_BACKLOG_FRACTION;
    }

    boolean isLogFullForLeaders() {
        return getBacklogFraction() >= 1;
    }

    private double getBacklogFraction() {
        return (double) raftLog.getUnsyncedBytes() / shardCount / maxBytes;
    }
}
