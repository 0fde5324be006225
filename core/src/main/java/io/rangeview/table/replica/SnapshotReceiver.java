package io.rangeview.table.replica;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.Counters;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.transport.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one base range's rows, change log and state with a snapshot from another replica, and tries the replicas in
 * turn until one transfer completes. The old rows stay until the first rows arrive. The Raft log is untouched.
 */
final class SnapshotReceiver {
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private final ShardContext context;
    private final Store store;
    private final RangeMember member;
    private final StoredRange marker;
    private final boolean isDrifted;
    /** Null once the stored rows no longer reflect one index. */
    private SnapshotMessage.@Nullable Base base;

    private long minIndex;
    private int nextSlot;
    private @Nullable Transfer transfer;

    private static final class Transfer {
        final long id;
        final long sourceId;
        int receivedChunkCount;
        int unstoredChunkCount;
        boolean hasReplacedRows;
        boolean isComplete;
        long lastProgressNanos;

        Transfer(long id, long sourceId, long nowNanos) {
            this.id = id;
            this.sourceId = sourceId;
            this.lastProgressNanos = nowNanos;
        }
    }

    /** Creates a receiver for a replica that had reached {@code position}, and whose rows are intact if it has a {@code base}. */
    SnapshotReceiver(
            ShardContext context,
            Store store,
            RangeMember member,
            AppliedPosition position,
            SnapshotMessage.@Nullable Base base,
            boolean isDrifted) {
        this.context = context;
        this.store = store;
        this.member = member;
        this.marker = new StoredRange(member.getEpoch(), position, null);
        this.base = base;
        this.isDrifted = isDrifted;
        this.minIndex = Math.max(1, position.index());
        this.nextSlot = context.getRuntime().random().nextInt(RangePlacement.REPLICA_COUNT);
    }

    void requireIndex(long index) {
        minIndex = Math.max(minIndex, index);
    }

    boolean isTransferring() {
        return transfer != null;
    }

    void startTransfer() {
        int range = member.getKeyspace().range();
        long sourceId = context.findReachableReplica(range, nextSlot++);
        if (sourceId == context.getNodeId()) {
            sourceId = context.findReachableReplica(range, nextSlot++);
        }
        if (sourceId != ShardRuntime.NO_NODE && sourceId != context.getNodeId()) {
            transfer = new Transfer(context.getRuntime().random().nextLong(), sourceId, context.getNowNanos());
            send(transfer, new SnapshotMessage.Request(transfer.id, range, marker.epoch(), minIndex, isDrifted, base));
        }
    }

    void handleTick() {
        if (transfer != null && !transfer.isComplete && transfer.unstoredChunkCount == 0) {
            boolean isStalled = context.getNowNanos() - transfer.lastProgressNanos >= PROGRESS_TIMEOUT_NANOS;
            if (isStalled || !context.getTransport().isReachable(transfer.sourceId)) {
                transfer = null;
            }
        }
    }

    void handleRefusal(long transferId) {
        if (transfer != null && transfer.id == transferId && !transfer.isComplete) {
            transfer = null;
        }
    }

    void handleChunk(SnapshotMessage.Chunk chunk) {
        Transfer current = transfer;
        if (current == null || current.id != chunk.transferId() || chunk.sequence() < current.receivedChunkCount) {
            return;
        }
        if (chunk.sequence() > current.receivedChunkCount) {
            transfer = null;
            return;
        }
        boolean isFirstData = !current.hasReplacedRows && !chunk.isEmpty();
        RangeState state = decodeState(chunk);
        current.receivedChunkCount++;
        current.unstoredChunkCount++;
        current.hasReplacedRows |= isFirstData;
        current.isComplete = state != null;
        if (isFirstData) {
            base = null;
        }
        member.getBarrier()
                .runExclusively(
                        context.getRuntime().backgroundWorkers(),
                        () -> storeChunk(chunk, isFirstData, state),
                        () -> finishChunk(current, chunk.sequence(), state));
    }

    private @Nullable RangeState decodeState(SnapshotMessage.Chunk chunk) {
        byte[] checkpoint = chunk.checkpoint();
        byte[] schemaJson = chunk.schemaJson();
        return checkpoint == null || schemaJson == null
                ? null
                : RangeState.decode(member.getKeyspace(), checkpoint, schemaJson);
    }

    private void storeChunk(SnapshotMessage.Chunk chunk, boolean isFirstData, @Nullable RangeState state) {
        RangeKeyspace keyspace = member.getKeyspace();
        WriteSet writes = new WriteSet();
        if (isFirstData) {
            if (chunk.isIncremental()) {
                StoredRange.deleteState(keyspace, marker.position().index() + 1, writes);
            } else {
                writes.addAll(StoredRange.planDeletion(store, keyspace));
            }
            marker.writeRestoreMarker(keyspace, writes);
        }
        chunk.rows().forEach(row -> row.addTo(writes));
        for (byte[] record : chunk.changeLogRecords()) {
            writes.put(
                    Family.CHANGE_LOG,
                    keyspace.getChangeLogKey(ChangeLogRecord.decode(record).getLastIndex()),
                    record);
        }
        if (state != null) {
            Schema schema = state.getSchema().getSchema();
            writes.addAll(StoredRange.planTableDeletion(store, keyspace, tableId -> schema.findTable(tableId) == null));
            writes.delete(Family.STATE, keyspace.getStateKey(RangeKeyspace.StateRecord.RESTORE_MARKER));
            state.writeCheckpointIfDue(writes);
        }
        store.write(writes);
        context.getCounters().add(Counters.Counter.RESTORED_BYTES, writes.getByteCount());
    }

    private void finishChunk(Transfer current, int sequence, @Nullable RangeState state) {
        context.getCounters().increment(Counters.Counter.RECOVERY_CHUNKS);
        current.unstoredChunkCount--;
        current.lastProgressNanos = context.getNowNanos();
        if (state == null) {
            send(current, new SnapshotMessage.Acknowledgement(current.id, sequence + 1));
        } else {
            member.handleSnapshotStored(state);
        }
    }

    private void send(Transfer current, SnapshotMessage message) {
        context.getTransport().send(current.sourceId, Channel.SNAPSHOT, message);
    }
}
