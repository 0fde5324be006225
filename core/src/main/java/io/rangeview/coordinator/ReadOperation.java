package io.rangeview.coordinator;

import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A call that changes nothing. {@code requestFactory} takes the number of earlier attempts. The reads of {@code bucketCount} buckets share the weight of one read. */
record ReadOperation(
        int tableId,
        int bucketCount,
        IntFunction<RangeRequest> requestFactory,
        CompletableFuture<@Nullable ReadResult> future)
        implements Call.Operation {
    private static final int WEIGHT_BYTES = 8 << 10;

    @Override
    public boolean isWrite() {
        return false;
    }

    @Override
    public int getWeightBytes() {
        return WEIGHT_BYTES / bucketCount;
    }

    @Override
    public int getTableId() {
        return tableId;
    }

    @Override
    public RangeRequest createRequest(int earlierAttemptCount) {
        return requestFactory.apply(earlierAttemptCount);
    }

    @Override
    public void complete(@Nullable ReadResult result) {
        future.complete(result);
    }

    @Override
    public void fail(RequestException failure) {
        future.completeExceptionally(failure);
    }
}
