package io.rangeview.coordinator;

import io.rangeview.table.PartitionWrite;
import io.rangeview.table.ReadResult;
import io.rangeview.table.RequestException;
import io.rangeview.table.changelog.WriteId;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Numbers one shard's writes per range, and knows the lowest that is unfinished, for the replicas' duplicate check. */
final class WriteSequencer {
    private final long sessionId;
    private final Int2ObjectHashMap<RangeWrites> writesByRange = new Int2ObjectHashMap<>();
    private long messageCount;

    private static final class RangeWrites {
        /** From the lowest unfinished write on. */
        final ArrayDeque<WriteOperation> operations = new ArrayDeque<>(4);

        long nextSequence;
    }

    private final class WriteOperation implements Call.Operation {
        private static final int OVERHEAD_BYTES = 1024;

        private final RangeWrites rangeWrites;
        private final long sequence;
        private final int tableId;
        private final long schemaVersion;
        private final byte[] encodedWrite;
        private final CompletableFuture<Void> future;
        private boolean isFinished;

        WriteOperation(
                RangeWrites rangeWrites, PartitionWrite write, byte[] encodedWrite, CompletableFuture<Void> future) {
            this.rangeWrites = rangeWrites;
            this.sequence = rangeWrites.nextSequence++;
            this.tableId = write.tableId();
            this.schemaVersion = write.schemaVersion();
            this.encodedWrite = encodedWrite;
            this.future = future;
        }

        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public int getWeightBytes() {
            return encodedWrite.length + OVERHEAD_BYTES;
        }

        @Override
        public int getTableId() {
            return tableId;
        }

        @Override
        public RangeRequest createRequest(int earlierAttemptCount) {
            WriteId id = new WriteId(sessionId, sequence, rangeWrites.operations.getFirst().sequence);
            return new RangeRequest.Write(id, ++messageCount, schemaVersion, encodedWrite);
        }

        @Override
        public void complete(@Nullable ReadResult result) {
            markFinished();
            future.complete(null);
        }

        @Override
        public void fail(RequestException failure) {
            markFinished();
            future.completeExceptionally(failure);
        }

        private void markFinished() {
            isFinished = true;
            while (!rangeWrites.operations.isEmpty() && rangeWrites.operations.getFirst().isFinished) {
                rangeWrites.operations.removeFirst();
            }
        }
    }

    WriteSequencer(long sessionId) {
        this.sessionId = sessionId;
    }

    Call.Operation createOperation(
            int range, PartitionWrite write, byte[] encodedWrite, CompletableFuture<Void> future) {
        RangeWrites rangeWrites = writesByRange.computeIfAbsent(range, _ -> new RangeWrites());
        WriteOperation operation = new WriteOperation(rangeWrites, write, encodedWrite, future);
        rangeWrites.operations.addLast(operation);
        return operation;
    }
}
