package io.rangeview.table.replica;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.snapshot.SnapshotMessage;
import io.rangeview.transport.Channel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one base range's rows, change log and state with a snapshot from another replica, and tries the replicas in
 * turn until one transfer completes. The Raft log is untouched.
 */
final class SnapshotReceiver {
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private final ShardContext context;
    private final Store store;
    private final RangeMember member;
    private final StoredRange marker;
    private final boolean isDrifted;
    private final SnapshotMessage.@Nullable Base base;

    private long minIndex;
    private int nextSlot;
    private @Nullable Transfer transfer;
    private boolean isStored;

    private static final class Transfer {
        final long id;
        final long sourceId;
        final SnapshotWriter writer;
        int receivedChunkCount;
        int acknowledgedChunkCount;
        boolean isComplete;
        long lastProgressNanos;

        Transfer(long id, long sourceId, SnapshotWriter writer, long nowNanos) {
            this.writer = writer;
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
        return transfer != null && !isStored;
    }

    boolean needsTransfer() {
        return transfer == null;
    }

    void startTransfer() {
        int range = member.getKeyspace().range();
        long sourceId = context.findReachableReplica(range, nextSlot++);
        if (sourceId == context.getNodeId()) {
            sourceId = context.findReachableReplica(range, nextSlot++);
        }
        if (sourceId != ShardRuntime.NO_NODE && sourceId != context.getNodeId()) {
            SnapshotWriter writer = new SnapshotWriter(store, member.getKeyspace(), marker, isDrifted);
            transfer = new Transfer(context.getRuntime().random().nextLong(), sourceId, writer, context.getNowNanos());
            send(transfer, new SnapshotMessage.Request(transfer.id, range, marker.epoch(), minIndex, isDrifted, base));
        }
    }

    void handleTick() {
        if (transfer == null || transfer.isComplete) {
            return;
        }
        boolean isStalled = context.getNowNanos() - transfer.lastProgressNanos >= PROGRESS_TIMEOUT_NANOS;
        if (transfer.acknowledgedChunkCount < transfer.receivedChunkCount) {
            send(transfer, new SnapshotMessage.Acknowledgement(transfer.id, transfer.acknowledgedChunkCount));
        } else if (isStalled || !context.getTransport().isReachable(transfer.sourceId)) {
            transfer = null;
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
        RangeState state = chunk.decodeState(member.getKeyspace());
        current.receivedChunkCount++;
        current.isComplete = state != null;
        member.getBarrier()
                .runExclusively(
                        context.getRuntime().backgroundWorkers(),
                        () -> current.writer.storeChunk(chunk),
                        () -> finishChunk(current, chunk, state));
    }

    private void finishChunk(Transfer current, SnapshotMessage.Chunk chunk, @Nullable RangeState state) {
        long byteCount = chunk.countBytes();
        context.getCounters().increment(Counters.Counter.RECOVERY_CHUNKS);
        context.getCounters().add(Counters.Counter.RESTORED_BYTES, byteCount);
        if (state != null) {
            installSnapshot(current.writer, state);
            return;
        }
        context.getMaintenanceBudget()
                .paceWrite(
                        MaintenancePriority.RESTORE,
                        store,
                        byteCount,
                        chunk.rows().size(),
                        () -> {
                            current.lastProgressNanos = context.getNowNanos();
                            send(
                                    current,
                                    new SnapshotMessage.Acknowledgement(current.id, ++current.acknowledgedChunkCount));
                        });
    }

    /** Stops if the member has closed. The next owner of the range's keys then completes or deletes the staged chunks. */
    private void installSnapshot(SnapshotWriter writer, RangeState state) {
        if (!equals(member.getReceiver())) {
            return;
        }
        member.getBarrier()
                .submitExclusively(context.getRuntime().backgroundWorkers(), writer::installStagedChunk, chunk -> {
                    if (chunk.isEmpty()) {
                        isStored = true;
                        member.handleSnapshotStored(state);
                    } else {
                        context.getCounters().increment(Counters.Counter.RECOVERY_CHUNKS);
                        context.getMaintenanceBudget()
                                .paceWrite(
                                        MaintenancePriority.RESTORE,
                                        store,
                                        chunk.get().countBytes(),
                                        chunk.get().rows().size(),
                                        () -> installSnapshot(writer, state));
                    }
                });
    }

    private void send(Transfer current, SnapshotMessage message) {
        context.getTransport().send(current.sourceId, Channel.SNAPSHOT, message);
    }
}
