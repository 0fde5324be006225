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
    private static final long PARALLEL_TASK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ShardRuntime runtime;
    private final Store store;

    private final CoalescedTask dispatcher;
    private final LinkedHashSet<BaseReplica> readyReplicas = new LinkedHashSet<>();
    private final Set<BaseReplica> applyingReplicas = new HashSet<>();
    private int runningTaskCount;
    private long lastTaskStartNanos;

    private record Work(BaseReplica replica, List<Entry> entries) {}

    ApplyScheduler(ShardRuntime runtime, Store store) {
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
        while (isBacklogged && runningTaskCount < MAX_RUNNING_TASKS && !readyReplicas.isEmpty()) {
            List<Work> works = collectWork();
            if (!works.isEmpty()) {
                runningTaskCount++;
                lastTaskStartNanos = runtime.getNowNanos();
                runtime.foregroundWorkers().submit(() -> applyWork(works), batches -> finishTask(works, batches));
            }
        }
    }

    private List<Work> collectWork() {
        List<Work> works = new ArrayList<>();
        int entryCount = 0;
        while (entryCount < MAX_TASK_ENTRIES && !readyReplicas.isEmpty()) {
            BaseReplica replica = readyReplicas.removeFirst();
            List<Entry> entries = replica.isClosed() ? List.of() : replica.fetchCommittedEntries();
            if (!entries.isEmpty()) {
                applyingReplicas.add(replica);
                replica.getMember().getBarrier().beginTask();
                works.add(new Work(replica, entries));
                entryCount += entries.size();
            }
        }
        return works;
    }

    private List<CheckedRead<AppliedBatch>> applyWork(List<Work> works) {
        WriteSet writes = new WriteSet();
        List<CheckedRead<AppliedBatch>> batches = new ArrayList<>(works.size());
        for (Work work : works) {
            batches.add(CheckedRead.run(() -> work.replica().applyEntries(work.entries(), writes)));
        }
        store.write(writes);
        return batches;
    }

    private void finishTask(List<Work> works, List<CheckedRead<AppliedBatch>> batches) {
        runningTaskCount--;
        for (int index = 0; index < works.size(); index++) {
            BaseReplica replica = works.get(index).replica();
            CheckedRead<AppliedBatch> batch = batches.get(index);
            if (batch.driftCause() != null) {
                replica.reportDrift(batch.driftCause());
            } else if (!replica.isClosed()) {
                replica.publishBatch(requireNonNull(batch.value()));
            }
            applyingReplicas.remove(replica);
            replica.getMember().getBarrier().endTask();
            scheduleApply(replica);
        }
        dispatcher.requestRun();
    }
}
