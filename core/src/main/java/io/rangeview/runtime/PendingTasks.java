package io.rangeview.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Shows whether a worker task never ends, without timing each one. Tasks are counted in generations, and a generation completes
 * with its last task. Only the shard's event loop calls it.
 */
public final class PendingTasks {
    private final int[] taskCountsByParity = new int[2];
    private long generation;

    /** Returns a pool that submits to {@code workers}, and counts each task until its callback runs. */
    public WorkerPool trackTasks(WorkerPool workers) {
        return new WorkerPool() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> callback) {
                int parity = (int) (generation % 2);
                taskCountsByParity[parity]++;
                workers.submit(task, result -> {
                    taskCountsByParity[parity]--;
                    callback.accept(result);
                });
            }
        };
    }

    public boolean isEmpty() {
        return taskCountsByParity[0] + taskCountsByParity[1] == 0;
    }

    /** Starts a new generation if the previous one is complete, and returns the current number. */
    public long advanceGeneration() {
        if (taskCountsByParity[(int) ((generation + 1) % 2)] == 0) {
            generation++;
        }
        return generation;
    }
}
