package io.rangeview.table.replica;

import io.rangeview.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Counts the worker tasks that are writing to one range of a store, so that the next owner of the range's keys
 * starts only after the tasks of the previous owner have ended.
 */
public final class WriteBarrier {
    private final ArrayDeque<Runnable> waitingActions = new ArrayDeque<>();
    private int taskCount;

    void beginTask() {
        taskCount++;
    }

    void endTask() {
        taskCount--;
        while (taskCount == 0 && !waitingActions.isEmpty()) {
            waitingActions.removeFirst().run();
        }
    }

    /** Runs {@code action} when no task is running, after the actions that are already waiting. */
    void runWhenIdle(Runnable action) {
        if (taskCount == 0 && waitingActions.isEmpty()) {
            action.run();
        } else {
            waitingActions.addLast(action);
        }
    }

    /** Runs {@code task} on {@code workers} when no other task is running, and then {@code callback} on the loop. */
    public void runExclusively(WorkerPool workers, Runnable task, Runnable callback) {
        submitExclusively(
                workers,
                () -> {
                    task.run();
                    return Boolean.TRUE;
                },
                _ -> callback.run());
    }

    /** As {@link #runExclusively}, for a task with a result. */
    <T> void submitExclusively(WorkerPool workers, Supplier<T> task, Consumer<T> callback) {
        runWhenIdle(() -> {
            beginTask();
            workers.submit(task, result -> {
                endTask();
                callback.accept(result);
            });
        });
    }
}
