package io.rangeview.replication;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.log.RaftLog;
import java.util.Collection;

/**
 * Bounds the memory of the log entries of all groups of one shard. Each group has limits of its own, but their sum grows with
 * the number of groups. See journal/footprint.md.
 */
final class EntryBudget {
    /** Followers stop before leaders, because a majority can commit without them. */
    private static final double MAX_FOLLOWER_BACKLOG_FRACTION = 0.5;

    private final ShardRuntime runtime;
    private final RaftLog raftLog;
    private long maxBytes = Long.MAX_VALUE;
    private long equalShareBytes = Long.MAX_VALUE;
    private long loadBytes;
    private boolean isCacheEmpty;

    EntryBudget(ShardRuntime runtime, RaftLog raftLog) {
        this.runtime = runtime;
        this.raftLog = raftLog;
    }

    void setMaxBytes(long byteCount) {
        maxBytes = byteCount;
        markCacheChanged();
    }

    /** Any group may use the free part of the cache until the next call. If none is free, each gets an equal share. */
    void divideCache(Collection<HostedGroup> groups) {
        equalShareBytes = maxBytes / Math.max(groups.size(), 1);
        if (isCacheEmpty) {
            return;
        }
        long freeBytes = maxBytes;
        for (HostedGroup group : groups) {
            freeBytes -= group.getCachedBytes();
        }
        for (HostedGroup group : groups) {
            group.limitCachedBytes(freeBytes < 0 ? equalShareBytes : group.getCachedBytes() + freeBytes);
        }
        isCacheEmpty = freeBytes == maxBytes;
    }

    /** Notes that a group has opened or has cached more entries. Until then, {@link #divideCache} skips an empty cache. */
    void markCacheChanged() {
        isCacheEmpty = false;
    }

    /**
     * Reserves and returns the size of one group's read from the log for its state machine: {@code requestedBytes} while any of
     * the budget is free, and otherwise at most an equal share.
     */
    int reserveLoadBytes(int requestedBytes) {
        int byteCount = loadBytes < maxBytes ? requestedBytes : (int) Math.min(requestedBytes, equalShareBytes);
        loadBytes += byteCount;
        return byteCount;
    }

    void releaseLoadBytes(int byteCount) {
        loadBytes -= byteCount;
    }

    /** Returns whether so many bytes wait for the log's sync that followers must not append. */
    boolean isLogFullForFollowers() {
        return getBacklogFraction() >= MAX_FOLLOWER_BACKLOG_FRACTION;
    }

    /** Runs {@code action} on the shard's loop, after the first sync that leaves the log with space for followers. */
    void runWhenFollowersMayAppend(Runnable action) {
        raftLog.requestSync(runtime.loop(), () -> {
            if (isLogFullForFollowers()) {
                runWhenFollowersMayAppend(action);
            } else {
                action.run();
            }
        });
    }

    boolean isLogFullForLeaders() {
        return getBacklogFraction() >= 1;
    }

    private double getBacklogFraction() {
        return (double) raftLog.getUnsyncedBytes() / runtime.shardCount() / maxBytes;
    }
}
