package io.rangeview.replication;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.log.RaftLog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of the log entries of all groups of one shard. Each group has limits of its own, but their sum grows with
 * the number of groups. See journal/design/footprint.md.
 */
final class EntryBudget {
    /** Followers stop before leaders, because a majority can commit without them. */
    private static final double MAX_FOLLOWER_BACKLOG_FRACTION = 0.5;

    /** A read returns up to one apply batch and at least one entry. Its size is unknown until then. */
    private static final int MAX_RUNNING_LOADS = 4;

    private static final long LOADED_ENTRY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardRuntime runtime;
    private final RaftLog raftLog;
    private final Queue<Runnable> waitingLoads = new ArrayDeque<>();
    private MemoryAccount cacheMemory = new MemoryAccount(Long.MAX_VALUE);
    private MemoryAccount loadMemory = new MemoryAccount(Long.MAX_VALUE);
    private int runningLoadCount;
    private boolean isCacheEmpty;
    private AppendPolicy appendPolicy = (_, _, _) -> true;

    EntryBudget(ShardRuntime runtime, RaftLog raftLog) {
        this.runtime = runtime;
        this.raftLog = raftLog;
    }

    AppendPolicy getAppendPolicy() {
        return appendPolicy;
    }

    void setAppendPolicy(AppendPolicy policy) {
        appendPolicy = policy;
    }

    void setAccounts(MemoryAccount newCacheMemory, MemoryAccount newLoadMemory) {
        newLoadMemory.addBytes(loadMemory.getUsedBytes());
        cacheMemory = newCacheMemory;
        loadMemory = newLoadMemory;
        markCacheChanged();
    }

    /** Any group may use the free part of the cache until the next call. If none is free, each gets an equal share. */
    void divideCache(Collection<HostedGroup> groups) {
        long maxBytes = cacheMemory.getLimitBytes();
        long equalShareBytes = maxBytes / Math.max(groups.size(), 1);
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
        cacheMemory.setUsedBytes(Math.min(maxBytes, maxBytes - freeBytes));
        isCacheEmpty = freeBytes == maxBytes;
    }

    /** Notes that a group has opened or has cached more entries. Until then, {@link #divideCache} skips an empty cache. */
    void markCacheChanged() {
        isCacheEmpty = false;
    }

    void releaseLoadBytes(int byteCount) {
        loadMemory.releaseBytes(byteCount);
        startWaitingLoads();
    }

    /** Runs {@code load}, possibly inside this call, once the loaded entries are within their limit. It must call {@link #finishLoad}. */
    void queueLoad(Runnable load) {
        waitingLoads.add(load);
        startWaitingLoads();
    }

    /** Counts the size of a finished read. {@code expiry} runs later, and must release what no state machine has taken. */
    void finishLoad(int loadedBytes, Runnable expiry) {
        runningLoadCount--;
        runtime.loop().schedule(LOADED_ENTRY_LIFETIME_NANOS, expiry);
        loadMemory.addBytes(loadedBytes);
        startWaitingLoads();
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

    private void startWaitingLoads() {
        while (!waitingLoads.isEmpty() && runningLoadCount < MAX_RUNNING_LOADS && loadMemory.hasRoomFor(0)) {
            runningLoadCount++;
            waitingLoads.remove().run();
        }
    }

    private double getBacklogFraction() {
        return (double) raftLog.getUnsyncedBytes() / runtime.shardCount() / cacheMemory.getMaxBytes();
    }
}
