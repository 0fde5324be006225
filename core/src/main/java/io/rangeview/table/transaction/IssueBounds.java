package io.rangeview.table.transaction;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.time.ArrivalSurvey;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.StacklessCompletionException;
import io.rangeview.request.WriteTimestamp;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Raises {@link WriteTimestamp#getEarliestIssueMicros} for a write that would otherwise be refused or wait. A foreign write
 * follows none of the client's later writes if it took effect before any of them had reached a node. Thread-safe.
 */
public record IssueBounds(ArrivalSurvey survey) {
    /** Sends a write to one partition, and again with a later bound if its range asks for one. */
    public <T extends @Nullable Object> CompletableFuture<T> submitWrite(
            PartitionWrite write, Function<PartitionWrite, CompletableFuture<T>> sender) {
        WriteTimestamp timestamp = write.timestamp();
        recordArrival(timestamp);
        return sender.apply(write)
                .exceptionallyCompose(failure -> RequestException.hasCode(
                                TransactionAttempt.getCause(failure), RequestException.Code.UNBOUNDED_ISSUE)
                        ? findEarliestMicros(timestamp)
                                .thenCompose(micros -> sender.apply(write.withTimestamp(timestamp.withAttempt(
                                        requireNonNull(timestamp.attempt()).withEarliestMicros(micros)))))
                        : CompletableFuture.failedFuture(StacklessCompletionException.wrapFailure(failure)));
    }

    /** As in {@link ArrivalSurvey}, like the next method. */
    public void recordArrival(WriteTimestamp timestamp) {
        if (timestamp.source() == WriteTimestamp.Source.DRIVER) {
            survey.recordArrival(timestamp.writerId(), timestamp.micros());
        }
    }

    CompletableFuture<Long> findEarliestMicros(WriteTimestamp timestamp) {
        return survey.findEarliestMicros(timestamp.writerId(), timestamp.micros(), timestamp.getEarliestIssueMicros());
    }
}
