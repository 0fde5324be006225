package io.rangeview.view.subscriber;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.table.replica.StoreFlusher;
import io.rangeview.view.stream.SegmentState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Flushes the view store while segments are being built, so that a crash repeats only the last few seconds of a task
 * (invariant I9). A task counts as finished only once it is flushed.
 */
final class BuildCheckpointer {
    private static final long BUILD_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
    /** Bounds how much a restarted node has to catch up. */
    private static final long IDLE_FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final ShardRuntime runtime;
    private final ViewWriter writer;
    private final StoreFlusher flusher;
    private List<Runnable> flushCallbacks = new ArrayList<>();
    private long lastFlushNanos;
    private boolean hasUnflushedProgress;
    private boolean isFlushing;

    BuildCheckpointer(ShardRuntime runtime, Store store, ViewWriter writer) {
        this.runtime = runtime;
        this.writer = writer;
        this.flusher = new StoreFlusher(runtime, store);
        this.lastFlushNanos = runtime.getNowNanos();
    }

    void recordProgress() {
        hasUnflushedProgress = true;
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

    void flushIfDue(Supplier<List<SegmentGroup>> groups) {
        long elapsedNanos = runtime.getNowNanos() - lastFlushNanos;
        boolean isDue = hasUnflushedProgress
                ? elapsedNanos >= BUILD_FLUSH_INTERVAL_NANOS
                        || groups.get().stream().allMatch(group -> group.getState() == SegmentState.COMPLETE)
                : elapsedNanos >= IDLE_FLUSH_INTERVAL_NANOS;
        if (isFlushing || !isDue) {
            return;
        }
        isFlushing = true;
        hasUnflushedProgress = false;
        lastFlushNanos = runtime.getNowNanos();
        List<SegmentGroup> completedGroups = groups.get().stream()
                .filter(group -> group.getState() == SegmentState.COMPLETE && !group.isCompletionFlushed())
                .toList();
        List<Runnable> callbacks = flushCallbacks;
        flushCallbacks = new ArrayList<>();
        flushStore(() -> {
            isFlushing = false;
            callbacks.forEach(Runnable::run);
            completedGroups.forEach(SegmentGroup::markCompletionFlushed);
        });
    }
}
