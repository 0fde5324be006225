package io.rangeview.coordinator;

import io.rangeview.request.EncodedWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.table.changelog.WriteId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write to one range, and the future of its result.
 *
 * @param tableId the table that an error names
 * @param partId the id of a part of a logged batch; null for a write that the coordinator numbers
 * @param resultDecoder converts the rows of the reply, which only a failed condition has
 */
record WriteRequest<T extends @Nullable Object>(
        int tableId,
        EncodedWrite write,
        @Nullable WriteId partId,
        long resendHash,
        Function<@Nullable ReadResult, T> resultDecoder,
        CompletableFuture<T> future) {

    void complete(@Nullable ReadResult result) {
        future.complete(resultDecoder.apply(result));
    }
}
