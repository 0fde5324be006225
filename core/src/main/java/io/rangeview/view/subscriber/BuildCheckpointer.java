package io.rangeview.view.subscriber;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.StoreFlusher;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Flushes the view store while segments are being built, so that a crash repeats only the last few seconds of a task
 * (invariant I9). A task counts as finished only once it is flushed.
 *
 * <p>Any flush of the store completes a checkpoint, so the shard asks for one only if none has followed it in time. Each flush
 * adds files to compact, and a fast copy fills a flush period sooner anyway.
 */
final class BuildCheckpointer {
    private static final long BUILD_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    /**
     * Bounds how much a restarted node has to catch up. A second flush soon after the first would make all retained snapshots obsolete at once. So
     * it counts from the store's last flush of any cause, and only on shard 0. See journal/bugs/paging/stall-after-two-view-flushes.md.
     */
    private static final long IDLE_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** Tasks that end within this time share one pass over the groups. */
    private static final long COMPLETION_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ShardRuntime runtime;
    private final Store store;
    private final ViewWriter writer;
    private final StoreFlusher flusher;
    private final Supplier<List<SegmentGroup>> groups;
    private final CoalescedTask completionCheck;
    private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
    private List<Runnable> flushCallbacks = new ArrayList<>();
    private long lastFlushNanos;
    private long nextFlushNumber;
    private boolean hasNewProgress;
    private boolean isFlushing;

    /** The progress up to {@code startNanos}, whose callbacks run once it is durable. */
    private record Checkpoint(long flushNumber, long startNanos, List<Runnable> callbacks) {}

    /** {@code completionListener} runs when the shard's last task has stored its rows. */
    BuildCheckpointer(
            ShardRuntime runtime,
            Store store,
            ViewWriter writer,
            Supplier<List<SegmentGroup>> groups,
            Runnable completionListener) {
        this.groups = groups;
        this.completionCheck =
                new CoalescedTask(task -> runtime.loop().schedule(COMPLETION_CHECK_DELAY_NANOS, task), () -> {
                    List<SegmentGroup> currentGroups = groups.get();
                    if (currentGroups.stream().allMatch(group -> group.getState() == SegmentState.COMPLETE)) {
                        completionListener.run();
                    }
                    if (areAllCopied(currentGroups)) {
                        flushIfDue();
                    }
                });
        this.runtime = runtime;
        this.store = store;
        this.writer = writer;
        this.flusher = new StoreFlusher(runtime, store);
        this.lastFlushNanos = runtime.getNowNanos();
        this.nextFlushNumber = store.getNextFlushNumber();
    }

    long getNextFlushNumber() {
        return store.getNextFlushNumber();
    }

    void recordProgress() {
        hasNewProgress = true;
    }

    /** Starts the flush that ends a build at once if no task remains. */
    void recordCompletedTask() {
        completionCheck.requestRun();
    }

    /** As {@link #flushStore}, but with the next timed flush. */
    void flushSoon(Runnable callback) {
        recordProgress();
        flushCallbacks.add(callback);
    }

    /** Runs {@code callback} once everything that the writer has been given is durable. */
    void flushStore(Runnable callback) {
        writer.runAfterWrite(() -> flusher.flushStore(callback));
    }

    void flushIfDue() {
        completeCheckpoints(store::isFlushComplete);
        if (isFlushing) {
            return;
        }
        long nowNanos = runtime.getNowNanos();
        if (store.getNextFlushNumber() != nextFlushNumber) {
            nextFlushNumber = store.getNextFlushNumber();
            lastFlushNanos = nowNanos;
        }
        boolean isDue = checkpoints.isEmpty()
                ? runtime.shardIndex() == 0 && nowNanos - lastFlushNanos >= IDLE_FLUSH_INTERVAL_NANOS
                : nowNanos - checkpoints.element().startNanos() >= BUILD_FLUSH_INTERVAL_NANOS;
        if (hasNewProgress) {
            List<SegmentGroup> currentGroups = groups.get();
            addCheckpoint(currentGroups);
            isDue |= areAllCopied(currentGroups);
        }
        if (isDue) {
            startFlush();
        }
    }

    private static boolean areAllCopied(List<SegmentGroup> currentGroups) {
        return currentGroups.stream().allMatch(SegmentGroup::isCopied);
    }

    private void addCheckpoint(List<SegmentGroup> currentGroups) {
        hasNewProgress = false;
        List<Runnable> callbacks = flushCallbacks;
        flushCallbacks = new ArrayList<>();
        for (SegmentGroup group : currentGroups) {
            if (group.getState() == SegmentState.COMPLETE && !group.isCompletionFlushed()) {
                callbacks.add(group::markCompletionFlushed);
            }
        }
        long startNanos = runtime.getNowNanos();
        writer.runAfterWrite(() -> checkpoints.add(new Checkpoint(store.getNextFlushNumber(), startNanos, callbacks)));
    }

    /** No checkpoint starts during this flush, so it completes all of them, even if the store has nothing to write. */
    private void startFlush() {
        isFlushing = true;
        lastFlushNanos = runtime.getNowNanos();
        flushStore(() -> {
            isFlushing = false;
            completeCheckpoints(_ -> true);
            if (hasNewProgress) {
                flushIfDue();
            }
        });
    }

    private void completeCheckpoints(LongPredicate isFlushComplete) {
        while (!checkpoints.isEmpty()
                && isFlushComplete.test(checkpoints.element().flushNumber())) {
            checkpoints.remove().callbacks().forEach(Runnable::run);
        }
    }
}
