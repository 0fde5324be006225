package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.raft.Entry;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.AppliedBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Applies the committed entries of a shard's replicas on foreground workers. One task serves many ranges with one store
 * write. More tasks run in parallel only when work queues up, as it does when rows must be read from the disk.
 */
final class ApplyScheduler {
    private static final int MAX_RUNNING_TASKS = 8;
    private static final int MAX_TASK_ENTRIES = 128;
    private static final int MAX_TASK_BYTES = 2 << 20;
    private static final int ESTIMATE_DECAY_DIVISOR = 8;
    private static final long PARALLEL_TASK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ShardRuntime runtime;
    private final Store store;
    private final long maxRunningBytes;
    private final CoalescedTask dispatcher;
    private final LinkedHashSet<BaseReplica> readyReplicas = new LinkedHashSet<>();
    private final Set<BaseReplica> applyingReplicas = new HashSet<>();
    private int runningTaskCount;
    private long lastTaskStartNanos;
    private long estimatedTaskBytes;

    private record Work(BaseReplica replica, List<Entry> entries) {}

    /** The batches of a task's first works, and the bytes of their rows and view deltas. */
    private record TaskResult(List<CheckedRead<AppliedBatch>> batches, long byteCount) {}

    ApplyScheduler(ShardRuntime runtime, Store store, long maxRunningBytes) {
        this.maxRunningBytes = maxRunningBytes;
        this.runtime = runtime;
        this.store = store;

        this.dispatcher = new CoalescedTask(runtime.loop(), this::dispatchTasks);
    }

    /** Applies the replica's committed entries soon, if it has any. */
    void scheduleApply(BaseReplica replica) {
        if (!replica.isClosed()
                && replica.getRaftGroup().getCommitIndex() > replica.getAppliedIndex()
                && !applyingReplicas.contains(replica)) {
            readyReplicas.add(replica);
            dispatcher.requestRun();
        }
    }

    private void dispatchTasks() {
        boolean isBacklogged =
                runningTaskCount == 0 || runtime.getNowNanos() - lastTaskStartNanos >= PARALLEL_TASK_DELAY_NANOS;
        long maxTaskCount = Math.clamp(maxRunningBytes / (estimatedTaskBytes + 1), 1, MAX_RUNNING_TASKS);
        while (isBacklogged && runningTaskCount < maxTaskCount && !readyReplicas.isEmpty()) {
            List<Work> works = collectWork();
            if (!works.isEmpty()) {
                runningTaskCount++;
                lastTaskStartNanos = runtime.getNowNanos();
                runtime.foregroundWorkers().submit(() -> applyWork(works), result -> finishTask(works, result));
            }
        }
    }

    private List<Work> collectWork() {
        List<Work> works = new ArrayList<>();
        int entryCount = 0;
        long entryBytes = 0;
        while (entryCount < MAX_TASK_ENTRIES && entryBytes < MAX_TASK_BYTES && !readyReplicas.isEmpty()) {
            BaseReplica replica = readyReplicas.removeFirst();
            List<Entry> entries = replica.isClosed() ? List.of() : replica.fetchCommittedEntries();
            if (!entries.isEmpty()) {
                applyingReplicas.add(replica);
                replica.getMember().getBarrier().beginTask();
                works.add(new Work(replica, entries));
                entryCount += entries.size();
                for (Entry entry : entries) {
                    entryBytes += entry.getByteCount();
                }
            }
        }
        return works;
    }

    /** Leaves the last works to a later task if rows are large: a short entry can move a row of megabytes. */
    private TaskResult applyWork(List<Work> works) {
        WriteSet writes = new WriteSet();
        List<CheckedRead<AppliedBatch>> batches = new ArrayList<>(works.size());
        long deltaBytes = 0;
        while (batches.size() < works.size() && deltaBytes < MAX_TASK_BYTES) {
            Work work = works.get(batches.size());
            CheckedRead<AppliedBatch> batch =
                    CheckedRead.run(() -> work.replica().applyEntries(work.entries(), writes));
            batches.add(batch);
            deltaBytes += batch.value() == null ? 0 : batch.value().deltaBytes();
        }
        store.write(writes);
        return new TaskResult(batches, writes.getByteCount() + deltaBytes);
    }

    private void finishTask(List<Work> works, TaskResult result) {
        runningTaskCount--;
        estimatedTaskBytes =
                Math.max(result.byteCount(), estimatedTaskBytes - estimatedTaskBytes / ESTIMATE_DECAY_DIVISOR);
        for (int index = 0; index < works.size(); index++) {
            BaseReplica replica = works.get(index).replica();
            if (index < result.batches().size()) {
                finishBatch(replica, result.batches().get(index));
            }
            applyingReplicas.remove(replica);
            replica.getMember().getBarrier().endTask();
            scheduleApply(replica);
        }
        dispatcher.requestRun();
    }

    private static void finishBatch(BaseReplica replica, CheckedRead<AppliedBatch> batch) {
        if (batch.driftCause() != null) {
            replica.reportDrift(batch.driftCause());
        } else if (!replica.isClosed()) {
            replica.publishBatch(requireNonNull(batch.value()));
        }
    }
}
