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

    /** A range has few entries in a turn, so the cache misses of several ranges' rows overlap. */
    private static final int PREFETCHED_KEY_COUNT = 16;

    private record ListedBatch(BaseReplica replica, List<Entry> entries, int startKeyIndex, int endKeyIndex) {}

    private final ReplicaEnvironment environment;
    private final ShardRuntime runtime;
    private final ResidentAccess access;
    private final ResidentRows rows;
    private final ApplyScratch scratch = ApplyScratch.createReusable();
    private final WriteSet writes = new WriteSet();
    private final List<ListedBatch> listedBatches = new ArrayList<>();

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
        while (listBatches(queue, hasBudget(nowNanos, deadlineNanos), declinedHandler)) {
            rows.prefetchRecords();
            for (ListedBatch listed : listedBatches) {
                BaseReplica replica = listed.replica();
                if (!hasBudget(nowNanos, deadlineNanos)
                        || !rows.tryCopyRecords(listed.startKeyIndex(), listed.endKeyIndex())) {
                    declinedHandler.accept(replica);
                    continue;
                }
                replica.beginApply();
                CheckedRead<AppliedBatch> batch = applyEntries(replica, listed.entries(), deadlineNanos);
                if (batch.value() != null) {
                    entryCount += batch.value().position().index() - replica.getAppliedIndex();
                }
                long startNanos = nowNanos;
                nowNanos = runtime.getNowNanos();
                works.add(new AppliedWork(replica, batch, nowNanos - startNanos));
            }
        }
        if (!works.isEmpty()) {
            environment.shortLivedValues().recordWrites(writes, nowNanos);
            access.write(writes);
            writes.clearOperations();
            environment.counters().add(Counters.Counter.INLINE_APPLIED_ENTRIES, entryCount);
        }
        return works;
    }

    private boolean hasBudget(long nowNanos, long deadlineNanos) {
        return nowNanos - deadlineNanos < 0 && writes.getByteCount() < MAX_WRITE_BYTES;
    }

    /** Replaces {@code listedBatches} by the next batches of {@code queue}, and returns whether there are any. */
    private boolean listBatches(ReplicaQueue queue, boolean hasBudget, Consumer<BaseReplica> declinedHandler) {
        listedBatches.clear();
        rows.clearKeys();
        while (rows.getKeyCount() < PREFETCHED_KEY_COUNT) {
            BaseReplica replica = queue.pollReplica();
            if (replica == null) {
                break;
            }
            List<Entry> entries = hasBudget ? fetchCachedEntries(replica) : List.of();
            int startKeyIndex = rows.getKeyCount();
            if (!entries.isEmpty() && replica.tryListKeys(entries, rows)) {
                listedBatches.add(new ListedBatch(replica, entries, startKeyIndex, rows.getKeyCount()));
            } else {
                declinedHandler.accept(replica);
                if (listedBatches.isEmpty()) {
                    rows.clearKeys();
                }
            }
        }
        return !listedBatches.isEmpty();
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
