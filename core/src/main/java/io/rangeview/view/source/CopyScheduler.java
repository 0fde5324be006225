package io.rangeview.view.source;

import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.replica.BaseReplica;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Runs the rebuild tasks of one shard, a few at a time, oldest first. A shared scan has the speed of its slowest subscriber. So the feeds of slow
 * nodes have tasks of their own, which repeat the scans and do not count toward the others' limit.
 */
final class CopyScheduler {
    private static final int MAX_RUNNING_TASKS = 3;
    /** Lets the other destinations of a new view subscribe, so that they share the scan. */
    private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SourceEnvironment environment;
    private final FeedControl control;
    private final Map<TaskKey, CopyTask> tasks = new LinkedHashMap<>();
    private final Map<TaskKey, CopyTask> slowNodeTasks = new LinkedHashMap<>();
    private final CoalescedTask dispatcher;

    private record TaskKey(BaseReplica replica, int tableId) {}

    CopyScheduler(SourceEnvironment environment, FeedControl control) {
        this.environment = environment;
        this.control = control;
        this.dispatcher = new CoalescedTask(environment.runtime().loop(), this::runTasks);
    }

    void addFeed(OutgoingFeed feed) {
        BaseReplica replica = feed.getReplica();
        int tableId =
                RangeSchema.getSourceTableId(requireNonNull(replica.getSchema().findView(feed.getViewId())));
        (isSubscriberSlow(feed) ? slowNodeTasks : tasks)
                .computeIfAbsent(new TaskKey(replica, tableId), this::createTask)
                .addFeed(feed);
        requestDispatch();
    }

    void requestDispatch() {
        if (!tasks.isEmpty() || !slowNodeTasks.isEmpty()) {
            dispatcher.requestRun();
        }
    }

    private CopyTask createTask(TaskKey key) {
        CopyTask task = new CopyTask(environment, control, this::requestDispatch, key.replica(), key.tableId());
        task.pauseFor(START_DELAY_NANOS);
        return task;
    }

    private boolean isSubscriberSlow(OutgoingFeed feed) {
        return environment.isSlow().test(feed.getSender().getSubscriberId());
    }

    private void runTasks() {
        runTasks(tasks, this::isSubscriberSlow);
        runTasks(slowNodeTasks, _ -> false);
    }

    /** The feeds that {@code isDemoted} accepts move to {@link #slowNodeTasks} first. */
    private void runTasks(Map<TaskKey, CopyTask> queue, Predicate<OutgoingFeed> isDemoted) {
        int runningTaskCount = 0;
        Iterator<Map.Entry<TaskKey, CopyTask>> iterator = queue.entrySet().iterator();
        while (runningTaskCount < MAX_RUNNING_TASKS && iterator.hasNext()) {
            Map.Entry<TaskKey, CopyTask> entry = iterator.next();
            CopyTask task = entry.getValue();
            for (OutgoingFeed feed : task.extractFeeds(isDemoted)) {
                slowNodeTasks.computeIfAbsent(entry.getKey(), this::createTask).addFeed(feed);
            }
            if (task.removeFinishedFeeds()) {
                iterator.remove();
            } else if (!task.isStalled()) {
                runningTaskCount++;
                task.readChunkIfReady();
            }
        }
    }
}
