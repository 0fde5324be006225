package io.rangeview.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The repeating tasks of one event loop. Each runs at multiples of its interval from a common origin, so tasks whose
 * intervals divide each other share one wake-up, which costs an idle node more than the tasks do. Not thread-safe.
 */
final class RepeatingTasks {
    private final EventLoop loop;
    private final long originNanos = System.nanoTime();
    /** By the time since the origin at which they are due. Each key has one timer. */
    private final Map<Long, List<RepeatingTask>> tasksByDeadline = new HashMap<>();

    private record RepeatingTask(long intervalNanos, Runnable action) {}

    RepeatingTasks(EventLoop loop) {
        this.loop = loop;
    }

    void addTask(long intervalNanos, Runnable action) {
        scheduleTask(new RepeatingTask(intervalNanos, action));
    }

    /** Leaves at least half an interval between two runs, so that a stalled loop does not make up for missed ones. */
    private void scheduleTask(RepeatingTask task) {
        long elapsedNanos = System.nanoTime() - originNanos;
        long intervalNanos = task.intervalNanos();
        long deadlineNanos = Math.ceilDiv(elapsedNanos + intervalNanos / 2, intervalNanos) * intervalNanos;
        if (!tasksByDeadline.containsKey(deadlineNanos)) {
            loop.schedule(deadlineNanos - elapsedNanos, () -> runTasks(deadlineNanos));
        }
        tasksByDeadline.computeIfAbsent(deadlineNanos, _ -> new ArrayList<>()).add(task);
    }

    private void runTasks(long deadlineNanos) {
        for (RepeatingTask task : requireNonNull(tasksByDeadline.remove(deadlineNanos))) {
            task.action().run();
            scheduleTask(task);
        }
    }
}
