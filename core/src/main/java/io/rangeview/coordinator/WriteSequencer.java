package io.rangeview.coordinator;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.table.changelog.WriteId;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Numbers one shard's writes per range, and knows the lowest that is unfinished, for the replicas' duplicate check. */
final class WriteSequencer {
    private final long sessionId;
    private final int rangeCount;

    /** For each range, the next number, and then the lowest unfinished one. */
    private final long[] sequences;

    /** The {@link #computeKey}s of the writes that have finished before an earlier one of their range. */
    private final LongHashSet earlyFinishedKeys = new LongHashSet();

    private long messageCount;

    private final class WriteOperation implements Call.Operation {
        private static final int OVERHEAD_BYTES = 1024;

        private final int range;
        private final long sequence;
        private final WriteRequest<?> request;
        private final int weightBytes;
        private final boolean isRefusable;
        private boolean isFinished;

        WriteOperation(int range, WriteRequest<?> request) {
            this.range = range;
            this.sequence = sequences[2 * range]++;
            this.request = request;
            this.weightBytes = request.write().payload().length + OVERHEAD_BYTES;
            this.isRefusable = request.write().kind().isRefusable();
        }

        @Override
        public boolean isWrite() {
            return true;
        }

        @Override
        public boolean isRefusable() {
            return isRefusable;
        }

        @Override
        public int getWeightBytes() {
            return weightBytes;
        }

        @Override
        public int getTableId() {
            return request.tableId();
        }

        @Override
        public RangeRequest createRequest(boolean isRecentProofRequired) {
            WriteId id = request.partId() != null
                    ? request.partId()
                    : new WriteId(sessionId, sequence, sequences[2 * range + 1], request.resendHash());
            return new RangeRequest.Write(id, ++messageCount, request.write());
        }

        @Override
        public void complete(@Nullable ReadResult result) {
            markFinished();
            request.complete(result);
        }

        @Override
        public void fail(RequestException failure) {
            markFinished();
            request.future().completeExceptionally(failure);
        }

        private void markFinished() {
            if (!isFinished) {
                isFinished = true;
                finishWrite(range, sequence);
            }
        }
    }

    WriteSequencer(long sessionId, int rangeCount) {
        this.sessionId = sessionId;
        this.rangeCount = rangeCount;
        this.sequences = new long[2 * rangeCount];
    }

    Call.Operation createOperation(int range, WriteRequest<?> request) {
        return new WriteOperation(range, request);
    }

    private void finishWrite(int range, long sequence) {
        if (sequence != sequences[2 * range + 1]) {
            earlyFinishedKeys.add(computeKey(range, sequence));
            return;
        }
        long lowestSequence = sequence + 1;
        while (!earlyFinishedKeys.isEmpty() && earlyFinishedKeys.remove(computeKey(range, lowestSequence))) {
            lowestSequence++;
        }
        sequences[2 * range + 1] = lowestSequence;
    }

    private long computeKey(int range, long sequence) {
        return sequence * rangeCount + range;
    }
}
