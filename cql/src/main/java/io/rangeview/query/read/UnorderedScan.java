package io.rangeview.query.read;

import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the results of key ranges to a consumer, one at a time and in any order. Several reads run at once, for many small partitions. */
final class UnorderedScan {
    private static final int MAX_CONCURRENT_READ_COUNT = 8;

    private final Iterator<KeyRange> unreadRanges;
    private final Function<KeyRange, CompletableFuture<ReadResult>> reader;
    private final Consumer<ReadResult> consumer;
    private final long maxRowCount;
    private final CompletableFuture<Long> completion = new CompletableFuture<>();
    private int activeLoopCount = MAX_CONCURRENT_READ_COUNT;
    private long rowCount;
    private @Nullable Throwable firstFailure;

    UnorderedScan(
            List<KeyRange> ranges,
            Function<KeyRange, CompletableFuture<ReadResult>> reader,
            Consumer<ReadResult> consumer,
            long maxRowCount) {
        this.unreadRanges = ranges.iterator();
        this.reader = reader;
        this.consumer = consumer;
        this.maxRowCount = maxRowCount;
    }

    /** The result is the row count. If that is above {@code maxRowCount}, the scan may have ended early. */
    CompletableFuture<Long> scanRanges() {
        for (int index = 0; index < MAX_CONCURRENT_READ_COUNT; index++) {
            runReadLoop(takeKeys(null));
        }
        return completion;
    }

    /** Iterates over reads that are complete at once, so that the stack does not grow. */
    private void runReadLoop(@Nullable KeyRange firstKeys) {
        KeyRange keys = firstKeys;
        while (keys != null) {
            CompletableFuture<@Nullable KeyRange> nextKeys = CompletableFuture.completedFuture(keys)
                    .thenCompose(reader)
                    .thenApply(this::consumeResult)
                    .exceptionally(this::recordFailure);
            if (!nextKeys.isDone()) {
                var _ = nextKeys.thenAccept(this::runReadLoop);
                return;
            }
            keys = nextKeys.resultNow();
        }
        if (!finishLoop()) {
            return;
        }
        if (firstFailure == null) {
            completion.complete(rowCount);
        } else {
            completion.completeExceptionally(firstFailure);
        }
    }

    private synchronized @Nullable KeyRange consumeResult(ReadResult result) {
        rowCount += result.rowCount();
        consumer.accept(result);
        return takeKeys(result.remainingKeys());
    }

    private synchronized @Nullable KeyRange recordFailure(Throwable failure) {
        firstFailure = firstFailure == null ? failure : firstFailure;
        return null;
    }

    private synchronized @Nullable KeyRange takeKeys(@Nullable KeyRange remainingKeys) {
        if (firstFailure != null || rowCount > maxRowCount) {
            return null;
        }
        return remainingKeys == null && unreadRanges.hasNext() ? unreadRanges.next() : remainingKeys;
    }

    /** Returns whether the calling loop is the last. */
    private synchronized boolean finishLoop() {
        return --activeLoopCount == 0;
    }
}
