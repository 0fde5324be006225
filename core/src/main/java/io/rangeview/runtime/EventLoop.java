package io.rangeview.runtime;

import java.util.concurrent.Executor;

/**
 * The single thread that owns the protocol state of one or more shards. An exception that escapes a task stops the node.
 *
 * <p>The methods that take a task are thread-safe.
 */
public interface EventLoop extends Executor {
    /** Queues {@code task} after the input that is already pending. It never runs inside this call. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} once, at least {@code delayNanos} from now. */
    void schedule(long delayNanos, Runnable task);

    /** Runs {@code task} about every {@code intervalNanos} until the node stops. Missed runs are not repeated. */
    void scheduleRepeatedly(long intervalNanos, Runnable task);

    /** Counts appended log entries toward the load by which the loop may batch its input. Call it on the loop. */
    default void recordEntries(int entryCount) {}
}
