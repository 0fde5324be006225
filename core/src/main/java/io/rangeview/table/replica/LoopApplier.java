package io.rangeview.table.replica;

import io.rangeview.metrics.Counters;
import io.rangeview.raft.Entry;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.ApplyScratch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Applies small writes to resident rows on the shard's loop, which saves two hand-offs and a turn. It runs the same code as a worker, so the
 * placement changes no result. See journal/design/inline-apply.md.
 *
 * <p>Invariant: nothing here waits for the disk, a flush or a permit. A batch that might is declined before it has changed any state.
 */
final class LoopApplier {
    /** A larger batch pays for its hand-offs. */
    private static final int MAX_BATCH_ENTRIES = 64;

    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final ReplicaEnvironment environment;
    private final ShardRuntime runtime;
    private final ResidentAccess access;
    private final ResidentRows rows;
    private final ApplyScratch scratch = ApplyScratch.createReusable();
    private final WriteSet writes = new WriteSet();

    LoopApplier(ReplicaEnvironment environment, StoreReader store, ResidentAccess access) {
        this.environment = environment;
        this.runtime = environment.runtime();
        this.access = access;
        this.rows = new ResidentRows(access, store, environment.counters(), scratch.getReadSet());
    }

    /**
     * Empties {@code queue}. It applies and stores one batch of each replica until {@code budgetNanos} have passed, and passes the others to {@code
     * declinedHandler}. The replicas of the result count as applying, and the caller must publish their batches.
     */
    List<AppliedWork> applyReplicas(ReplicaQueue queue, long budgetNanos, Consumer<BaseReplica> declinedHandler) {
        List<AppliedWork> works = new ArrayList<>();
        long entryCount = 0;
        long nowNanos = runtime.getNowNanos();
        long deadlineNanos = nowNanos + (access.hasRoomForBatch() ? budgetNanos : 0);
        for (BaseReplica replica = queue.pollReplica(); replica != null; replica = queue.pollReplica()) {
            boolean hasBudget = nowNanos - deadlineNanos < 0 && writes.getByteCount() < MAX_WRITE_BYTES;
            List<Entry> entries = hasBudget ? fetchCachedEntries(replica) : List.of();
            if (entries.isEmpty() || !replica.tryCopyRecords(entries, rows)) {
                declinedHandler.accept(replica);
                continue;
            }
            replica.beginApply();
            CheckedRead<AppliedBatch> batch = applyEntries(replica, entries, deadlineNanos);
            if (batch.value() != null) {
                entryCount += batch.value().position().index() - replica.getAppliedIndex();
            }
            long startNanos = nowNanos;
            nowNanos = runtime.getNowNanos();
            works.add(new AppliedWork(replica, batch, nowNanos - startNanos));
        }
        if (!works.isEmpty()) {
            environment.shortLivedValues().recordWrites(writes, nowNanos);
            access.write(writes);
            writes.clearOperations();
            environment.counters().add(Counters.Counter.INLINE_APPLIED_ENTRIES, entryCount);
        }
        return works;
    }

    /** Entries that were loaded from the log can be fetched only once, so they are left to the worker that is certain to apply them. */
    private static List<Entry> fetchCachedEntries(BaseReplica replica) {
        RaftGroup group = replica.getRaftGroup();
        return group.getCommitIndex() - replica.getAppliedIndex() <= MAX_BATCH_ENTRIES
                        && group.hasCachedEntriesAfter(replica.getAppliedIndex())
                ? replica.fetchCommittedEntries()
                : List.of();
    }

    /** {@link ResidentRows} bounds an entry's size, so it needs no permit. */
    private CheckedRead<AppliedBatch> applyEntries(BaseReplica replica, List<Entry> entries, long deadlineNanos) {
        return CheckedRead.run(() -> replica.applyEntries(
                        rows, entries, writes, () -> runtime.getNowNanos() - deadlineNanos >= 0, _ -> {}, scratch)
                .limitDeltas(environment.queueBytes()));
    }
}
