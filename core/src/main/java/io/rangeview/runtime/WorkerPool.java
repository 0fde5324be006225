package io.rangeview.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs work that may block on the disk, so that an event loop never does. Tasks run in any order. An exception that
 * escapes a task stops the node. Callers bound the number of tasks that they submit.
 */
public interface WorkerPool {
    /** Runs {@code task} on a worker thread, then passes its result to {@code callback} on the shard's event loop. */
    <T> void submit(Supplier<T> task, Consumer<T> callback);

    /** As {@link #submit}, for a task without a result. */
    default void run(Runnable task, Runnable callback) {
        submit(
                () -> {
                    task.run();
                    return Boolean.TRUE;
                },
                _ -> callback.run());
    }

    /** Returns these workers for tasks of {@code urgency}, which is otherwise {@link Urgency#NORMAL}. It is a hint. */
    default WorkerPool withUrgency(Urgency urgency) {
        return this;
    }

    /**
     * Returns how scarce the workers' time is, from 0 while half of the node's capacity is unused to 1 near saturation.
     * Callers may then trade latency for larger batches.
     */
    default double getPressure() {
        return 0;
    }
}
