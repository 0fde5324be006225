package io.rangeview.table.replica;

import io.rangeview.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs tasks under a {@link WriteBarrier}, in the order of their submission. Those that wait for the barrier together share one worker task, so
 * a busy pool delays them once. Only the event loop calls it.
 */
final class TaskBatcher {
    private final WriteBarrier barrier;
    private final WorkerPool workers;

    /** Each runs on the worker, and returns its callback. */
    private final List<Supplier<Runnable>> waitingTasks = new ArrayList<>();

    TaskBatcher(WriteBarrier barrier, WorkerPool workers) {
        this.barrier = barrier;
        this.workers = workers;
    }

    <T> void submitTask(Supplier<T> task, Consumer<T> callback) {
        waitingTasks.add(() -> {
            T result = task.get();
            return () -> callback.accept(result);
        });
        if (waitingTasks.size() == 1) {
            barrier.runWhenIdle(this::startBatch);
        }
    }

    private void startBatch() {
        List<Supplier<Runnable>> tasks = List.copyOf(waitingTasks);
        waitingTasks.clear();
        barrier.beginTask();
        workers.submit(() -> tasks.stream().map(Supplier::get).toList(), callbacks -> {
            barrier.endTask();
            callbacks.forEach(Runnable::run);
        });
    }
}
