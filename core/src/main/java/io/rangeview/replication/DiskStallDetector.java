package io.rangeview.replication;

import io.rangeview.runtime.PendingTasks;
import io.rangeview.storage.Store;
import io.rangeview.storage.log.RaftLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether this node's disk is stalled: one sync of the log, or one reported file write, has taken 10 s, or one flush of a
 * store, apply task or read has taken 60 s. The stall ends once a
 * later operation of that kind completes in less, or none is pending. It causes no I/O, so an idle disk is never stalled. Time is counted in
 * the ticks of the {@link RaftHost}, so a pause of the process is no stall. Not thread-safe.
 */
public final class DiskStallDetector {
    /** Well above the syncs of a busy disk, because a stalled node counts as down. */
    public static final int STALL_SECONDS = 10;

    /** A flush writes up to 256 MiB at a limited rate, and a worker task can wait for it. */
    private static final int STORE_STALL_SECONDS = 60;

    /** Times the operations of one kind, which run one at a time. */
    private static final class OperationTimer {
        private final long stallTicks;
        private long completedCount;
        private long pendingTicks;
        private boolean isStalled;

        OperationTimer(int stallSeconds) {
            stallTicks = stallSeconds * 1_000_000_000L / RaftHost.TICK_NANOS;
        }

        void handleTick(boolean isPending, long newCompletedCount) {
            if (!isPending || newCompletedCount != completedCount) {
                isStalled = isPending && pendingTicks >= stallTicks;
                completedCount = newCompletedCount;
                pendingTicks = 0;
            } else {
                pendingTicks++;
                isStalled |= pendingTicks >= stallTicks;
            }
        }
    }

    private record FlushTimer(Store store, OperationTimer timer) {
        void handleTick() {
            long lastFlushNumber = store.getNextFlushNumber() - 1;
            timer.handleTick(!store.isFlushComplete(lastFlushNumber), lastFlushNumber);
        }
    }

    private final RaftLog raftLog;
    private final OperationTimer syncTimer = new OperationTimer(STALL_SECONDS);
    private final OperationTimer fileTimer = new OperationTimer(STALL_SECONDS);
    private final OperationTimer storeTaskTimer = new OperationTimer(STORE_STALL_SECONDS);
    private final List<FlushTimer> flushTimers = new ArrayList<>();
    private final PendingTasks storeTasks = new PendingTasks();
    private boolean isStalled;
    private boolean isWritingFile;
    private long fileWriteCount;

    DiskStallDetector(RaftLog raftLog) {
        this.raftLog = raftLog;
    }

    public void monitorFlushes(Store store) {
        flushTimers.add(new FlushTimer(store, new OperationTimer(STORE_STALL_SECONDS)));
    }

    /** Returns the tracker for short tasks that use a store. */
    public PendingTasks getStoreTasks() {
        return storeTasks;
    }

    /** Starts timing a durable write outside the log. The previous one must have finished. */
    public void startFileWrite() {
        isWritingFile = true;
    }

    public void finishFileWrite() {
        isWritingFile = false;
        fileWriteCount++;
    }

    public boolean isStalled() {
        return isStalled;
    }

    private boolean isAnyTimerStalled() {
        return syncTimer.isStalled
                || fileTimer.isStalled
                || storeTaskTimer.isStalled
                || flushTimers.stream().anyMatch(flush -> flush.timer().isStalled);
    }

    /** Returns whether {@link #isStalled} has changed. */
    boolean handleTick() {
        boolean wasStalled = isStalled();
        syncTimer.handleTick(raftLog.getUnsyncedBytes() > 0, raftLog.getSyncCount());
        fileTimer.handleTick(isWritingFile, fileWriteCount);
        storeTaskTimer.handleTick(!storeTasks.isEmpty(), storeTasks.advanceGeneration());
        flushTimers.forEach(FlushTimer::handleTick);
        isStalled = isAnyTimerStalled();
        return wasStalled != isStalled();
    }
}
