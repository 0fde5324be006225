package io.rangeview.runtime;

import java.util.concurrent.Executor;

/**
 * The single thread that owns the protocol state of one or more shards. An exception that escapes a task stops the node.
 *
 * <p>The methods that take a task are thread-safe, except {@link #executeAfterWrites}.
 */
public interface EventLoop extends Executor {
    /** Queues {@code task} after the input that is already pending. It never runs inside this call. */
    @Override
    void execute(Runnable task);

    /**
     * Queues {@code task}, for which no client waits. It runs after the socket writes of a turn, so it delays no answer of that turn, and its
     * messages share the writes of the next. Such tasks keep their order, and yield to the next turn after about 0.5 ms. Call it on the loop.
     */
    default void executeAfterWrites(Runnable task) {
        execute(task);
    }

    /** Runs {@code task} once, at least {@code delayNanos} from now. */
    void schedule(long delayNanos, Runnable task);

    /** Runs {@code task} about every {@code intervalNanos} until the node stops. Missed runs are not repeated. */
    void scheduleRepeatedly(long intervalNanos, Runnable task);

    /** Counts appended log entries toward the load by which the loop may batch its input. Call it on the loop. */
    default void recordEntries(int entryCount) {}

    /** Returns the shortest time between two turns at the present load, or 0. Call it on the loop. */
    default long getPacingIntervalNanos() {
        return 0;
    }

    /** Returns the share of about the last 200 ms, from 0 to 1, in which the loop waited neither for input nor for its next turn. Thread-safe. */
    default double getUtilization() {
        return 0;
    }

    /**
     * Returns for how long, in one turn, the loop may do work of {@code urgency} that a worker could do instead. Work beyond it goes to the workers. It
     * falls to 0 as the loop fills up, unless the workers have no CPU of their own. Call it on the loop.
     */
    default long getInlineBudgetNanos(Urgency urgency) {
        return 0;
    }

    /** Adds one run of {@code stage} to the node's metrics. Call it on the loop. */
    default void recordStage(Stage stage, long durationNanos) {}
}
