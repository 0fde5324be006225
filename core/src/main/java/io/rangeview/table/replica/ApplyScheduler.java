package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.PendingTasks;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.ApplyScratch;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.entry.RangeSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides where and when a shard's replicas apply their committed entries. While the loop has time, its {@link LoopApplier} gets them first: those of
 * leaders before the turn's socket writes, so that the answers leave with them, and those of followers afterwards. Foreground workers get the rest.
 *
 * <p>Invariant: one thread at a time applies a range ({@link BaseReplica#isApplying}), and a batch is published only after the store has its writes.
 *
 * <p>One worker task serves many ranges with one store
 * write. More tasks run in parallel only when work queues up, as it does when rows must be read from the disk.
 * Clients wait for leaders only, so those have their own, urgent tasks. If the next range of such a task may take long, the
 * finished ones are stored and answered first. A range whose entries are slow gets tasks of its own, so that no other range waits for it.
 */
final class ApplyScheduler {
    private static final int MAX_RUNNING_TASKS_PER_QUEUE = 6;
    private static final int MAX_TASK_ENTRIES = 128;

    /** A leader's task may have to wait for a running one. */
    private static final int MAX_FOLLOWER_TASK_ENTRIES = 32;

    private static final int MAX_TASK_BYTES = 2 << 20;
    private static final int ESTIMATE_DECAY_DIVISOR = 8;
    private static final long MAX_TASK_NANOS = ServiceLimits.WRITE_LATENCY_NANOS;
    private static final long SLOW_ENTRY_NANOS = ServiceLimits.WRITE_LATENCY_NANOS / 4;
    private static final long PARALLEL_TASK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MAX_ANSWER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** So many entries of one range are a backlog, whose rows the {@link RowLoader} may not have got. They are read together. */
    private static final int MIN_PREFETCHED_ENTRIES = 24;

    private static final int MAX_PREFETCHED_KEYS = 512;

    private final ShardRuntime runtime;
    private final Store store;
    private final long maxRunningBytes;
    private final MemoryAccount memory;
    private final LargeEntryPermits largeEntryPermits;
    private final ShortLivedValues shortLivedValues;
    private final CoalescedTask dispatcher;
    private final ApplyPacer pacer;
    private final RowLoader rowLoader;
    private final ApplyQueue leaderQueue;
    private final ApplyQueue followerQueue;
    private final ApplyQueue slowQueue;
    private final @Nullable LoopApplier loopApplier;
    private final LoopQueue leaderLoopQueue;
    private final LoopQueue followerLoopQueue;

    /** A stack, so that the next task gets the buffers that are most likely in a CPU's cache. */
    private final ArrayDeque<ApplyScratch> idleScratches = new ArrayDeque<>();

    private long estimatedTaskBytes;

    /** The replicas of one role that have entries to apply, and their running tasks. */
    private static final class ApplyQueue {
        private final WorkerPool workers;
        private final int maxTaskEntries;
        private final ReplicaQueue readyReplicas = new ReplicaQueue();
        private int runningTaskCount;
        private long lastTaskStartNanos;

        ApplyQueue(WorkerPool workers, int maxTaskEntries) {
            this.maxTaskEntries = maxTaskEntries;
            this.workers = workers;
        }
    }

    /** The replicas of one role that the loop has yet to apply or decline. */
    private final class LoopQueue {
        private final ReplicaQueue readyReplicas = new ReplicaQueue();
        private final Urgency urgency;
        private final CoalescedTask applyTask;

        LoopQueue(Urgency urgency, Executor executor) {
            this.urgency = urgency;
            this.applyTask = new CoalescedTask(executor, this::applyReplicas);
        }

        boolean tryAddReplica(BaseReplica replica) {
            if (loopApplier == null || runtime.loop().getInlineBudgetNanos(urgency) == 0) {
                return false;
            }
            readyReplicas.addReplica(replica);
            applyTask.requestRun();
            return true;
        }

        private void applyReplicas() {
            long budgetNanos = runtime.loop().getInlineBudgetNanos(urgency);
            requireNonNull(loopApplier)
                    .applyReplicas(readyReplicas, budgetNanos, ApplyScheduler.this::queueForWorkers)
                    .forEach(ApplyScheduler.this::finishWork);
            dispatchTasks();
        }
    }

    private record Work(BaseReplica replica, RangeSchema schema, List<Entry> entries, boolean isLeader) {}

    /**
     * @param lastWorks those that the task has not passed to the loop yet
     * @param appliedCount the task has applied so many of its first works
     * @param byteCount the size of all their rows, view deltas and outcomes
     */
    private record TaskResult(List<AppliedWork> lastWorks, int appliedCount, long byteCount) {}

    ApplyScheduler(ReplicaEnvironment environment, PendingTasks pendingTasks, Store store) {
        this.shortLivedValues = environment.shortLivedValues();
        this.largeEntryPermits = environment.largeEntryPermits();
        this.maxRunningBytes = environment.queueBytes();
        this.runtime = environment.runtime();
        this.store = store;
        this.memory = environment.getAccount(MemoryUse.APPLY_TASKS);
        ResidentAccess access = store.openResidentAccess();
        this.loopApplier = access == null ? null : new LoopApplier(environment, store, access);
        this.leaderLoopQueue = new LoopQueue(Urgency.HIGH, runtime.loop());
        this.followerLoopQueue = new LoopQueue(Urgency.LOW, runtime.loop()::executeAfterWrites);
        this.leaderQueue = new ApplyQueue(
                pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(Urgency.HIGH)), MAX_TASK_ENTRIES);
        this.followerQueue = new ApplyQueue(
                pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(Urgency.LOW)),
                MAX_FOLLOWER_TASK_ENTRIES);
        this.slowQueue = new ApplyQueue(
                pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(Urgency.LOW)), 1);
        this.dispatcher = new CoalescedTask(runtime.loop(), this::dispatchTasks);
        this.pacer = new ApplyPacer(runtime);
        this.rowLoader = new RowLoader(runtime, store, this::scheduleApply);
    }

    RowLoader getRowLoader() {
        return rowLoader;
    }

    /** Applies the replica's committed entries soon, if it has any. */
    void scheduleApply(BaseReplica replica) {
        if (replica.isClosed()
                || replica.isApplying()
                || replica.getRaftGroup().getCommitIndex() <= replica.getAppliedIndex()
                || pacer.deferApply(replica)
                || rowLoader.deferApply(replica)) {
            return;
        }
        ApplyQueue queue = chooseQueue(replica);
        LoopQueue loopQueue = queue.equals(leaderQueue) ? leaderLoopQueue : followerLoopQueue;
        if (queue.equals(slowQueue)
                || queue.readyReplicas.containsReplica(replica)
                || !loopQueue.tryAddReplica(replica)) {
            queue.readyReplicas.addReplica(replica);
            dispatcher.requestRun();
        }
    }

    /** Stores the replica's checkpoint and then runs {@code callback}. Returns false instead if the replica is closed or is applying entries. */
    boolean startCheckpoint(BaseReplica replica, Runnable callback) {
        if (replica.isClosed() || replica.isApplying()) {
            return false;
        }
        replica.beginApply();
        followerQueue.workers.run(replica::storeCheckpoint, () -> {
            replica.publishChangeLogExtent();
            releaseReplica(replica);
            callback.run();
        });
        return true;
    }

    private void queueForWorkers(BaseReplica replica) {
        chooseQueue(replica).readyReplicas.addReplica(replica);
    }

    private ApplyQueue chooseQueue(BaseReplica replica) {
        if (replica.getApplyCost().getNanosPerEntry() >= SLOW_ENTRY_NANOS) {
            return slowQueue;
        }
        return replica.getRaftGroup().isLeader() ? leaderQueue : followerQueue;
    }

    private void dispatchTasks() {
        dispatchTasks(leaderQueue);
        dispatchTasks(followerQueue);
        dispatchTasks(slowQueue);
    }

    private void dispatchTasks(ApplyQueue queue) {
        if (queue.readyReplicas.isEmpty()) {
            return;
        }
        boolean isBacklogged = queue.runningTaskCount == 0
                || runtime.getNowNanos() - queue.lastTaskStartNanos >= PARALLEL_TASK_DELAY_NANOS;
        long maxTaskCount = Math.clamp(maxRunningBytes / 2 / (estimatedTaskBytes + 1), 1, MAX_RUNNING_TASKS_PER_QUEUE);
        while (isBacklogged
                && queue.runningTaskCount < maxTaskCount
                && (queue.runningTaskCount == 0 || memory.hasRoomFor(estimatedTaskBytes))
                && !queue.readyReplicas.isEmpty()) {
            List<Work> works = collectWork(queue);
            if (!works.isEmpty()) {
                queue.runningTaskCount++;
                queue.lastTaskStartNanos = runtime.getNowNanos();
                long reservedBytes = Math.min(estimatedTaskBytes, maxRunningBytes / 2);
                memory.addBytes(reservedBytes);
                ApplyScratch scratch = idleScratches.isEmpty() ? ApplyScratch.createReusable() : idleScratches.pop();
                queue.workers.submit(() -> applyWork(works, scratch), result -> {
                    idleScratches.push(scratch);
                    memory.releaseBytes(reservedBytes);
                    finishTask(queue, works, result);
                });
            }
        }
    }

    private List<Work> collectWork(ApplyQueue queue) {
        ReplicaQueue readyReplicas = queue.readyReplicas;
        List<Work> works = new ArrayList<>();
        int entryCount = 0;
        long entryBytes = 0;
        while (entryCount < queue.maxTaskEntries && entryBytes < MAX_TASK_BYTES && !readyReplicas.isEmpty()) {
            BaseReplica replica = readyReplicas.pollReplica();
            if (replica == null) {
                break;
            }
            List<Entry> entries = replica.fetchCommittedEntries();
            if (!entries.isEmpty()) {
                replica.beginApply();
                works.add(new Work(
                        replica,
                        replica.getSchema(),
                        entries,
                        replica.getRaftGroup().isLeader()));
                entryCount += entries.size();
                for (Entry entry : entries) {
                    entryBytes += entry.getByteCount();
                }
            }
        }
        return works;
    }

    private TaskResult applyWork(List<Work> works, ApplyScratch scratch) {
        try (LargeEntryPermits.Permit permit = largeEntryPermits.createPermit()) {
            return applyWork(works, permit, scratch);
        } finally {
            scratch.getOutputWrites().clearOperations();
            scratch.getReadSet().clearKeys();
        }
    }

    /** Leaves the last works to a later task if entries are slow or rows large: a short entry can move a row of megabytes. */
    private TaskResult applyWork(List<Work> works, LargeEntryPermits.Permit permit, ApplyScratch scratch) {
        prefetchRows(works);
        prepareEntries(works, scratch.getReadSet());
        WriteSet writes = scratch.getOutputWrites();
        List<AppliedWork> appliedWorks = new ArrayList<>(works.size());
        int appliedCount = 0;
        long byteCount = 0;
        long lastAnswerNanos = runtime.getNowNanos();
        long deadlineNanos = lastAnswerNanos + MAX_TASK_NANOS;
        BooleanSupplier isTimeUp = () -> permit.isAcquired() || runtime.getNowNanos() - deadlineNanos >= 0;
        do {
            Work work = works.get(appliedCount++);
            if (work.isLeader() && !appliedWorks.isEmpty() && isAnswerDue(lastAnswerNanos)) {
                storeWrites(writes);
                List<AppliedWork> storedWorks = List.copyOf(appliedWorks);
                runtime.loop().execute(() -> storedWorks.forEach(this::finishWork));
                byteCount += writes.getByteCount();
                writes.clearOperations();
                appliedWorks.clear();
                lastAnswerNanos = runtime.getNowNanos();
            }
            appliedWorks.add(applyEntries(work, writes, isTimeUp, permit, scratch));
            CheckedRead<AppliedBatch> batch = appliedWorks.getLast().batch();
            byteCount += batch.value() == null ? 0 : batch.value().countResultBytes();
        } while (appliedCount < works.size()
                && byteCount + writes.getByteCount() < MAX_TASK_BYTES
                && !isTimeUp.getAsBoolean());
        storeWrites(writes);
        return new TaskResult(appliedWorks, appliedCount, byteCount + writes.getByteCount());
    }

    private void storeWrites(WriteSet writes) {
        shortLivedValues.recordWrites(writes, runtime.getNowNanos());
        store.write(writes);
    }

    private AppliedWork applyEntries(
            Work work,
            WriteSet writes,
            BooleanSupplier isTimeUp,
            LargeEntryPermits.Permit permit,
            ApplyScratch scratch) {
        long startNanos = runtime.getNowNanos();
        // The feeds have the same limit. Deltas that they would drop must not wait for the loop without a permit.
        CheckedRead<AppliedBatch> batch = CheckedRead.run(() -> work.replica()
                .applyEntries(
                        work.replica().getStore(), work.entries(), writes, isTimeUp, permit::acquirePermit, scratch)
                .limitDeltas(maxRunningBytes));
        return new AppliedWork(work.replica(), batch, runtime.getNowNanos() - startNanos);
    }

    private boolean isAnswerDue(long lastAnswerNanos) {
        return store.hasSlowReads() || runtime.getNowNanos() - lastAnswerNanos >= MAX_ANSWER_DELAY_NANOS;
    }

    /** Decodes the first entries together, and overlaps the cache misses of their rows and ranges. */
    private void prepareEntries(List<Work> works, ReadSet reads) {
        for (Work work : works) {
            work.replica().listUpcomingEntries(work.entries(), reads);
        }
        store.prefetchResidentRows(reads.getKeys());
        reads.prefetchStates();
    }

    private void prefetchRows(List<Work> works) {
        int entryCount = 0;
        for (Work work : works) {
            entryCount = Math.max(entryCount, work.entries().size());
        }
        if (entryCount < MIN_PREFETCHED_ENTRIES || !store.hasSlowReads()) {
            return;
        }
        ReadSet prefetch = new ReadSet();
        for (Work work : works) {
            for (Entry entry : work.entries()) {
                if (entry.type() == EntryType.COMMAND && prefetch.getKeys().getKeyCount() < MAX_PREFETCHED_KEYS) {
                    prefetch.addCommand(entry.payload(), work.schema());
                }
            }
        }
        store.prefetchRows(prefetch.listRowKeys());
    }

    private void finishTask(ApplyQueue queue, List<Work> works, TaskResult result) {
        queue.runningTaskCount--;
        estimatedTaskBytes =
                Math.max(result.byteCount(), estimatedTaskBytes - estimatedTaskBytes / ESTIMATE_DECAY_DIVISOR);
        result.lastWorks().forEach(this::finishWork);
        for (int index = result.appliedCount(); index < works.size(); index++) {
            releaseReplica(works.get(index).replica());
        }
        dispatcher.requestRun();
    }

    private void finishWork(AppliedWork work) {
        work.publishResult();
        releaseReplica(work.replica());
    }

    private void releaseReplica(BaseReplica replica) {
        replica.endApply();
        scheduleApply(replica);
    }
}
