package io.rangeview.coordinator.subscription;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.request.ReadResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a request that changes no rows to a replica of a range, with retries. Thread-safe. */
@FunctionalInterface
public interface RangeReader {
    CompletableFuture<@Nullable ReadResult> startRead(int range, RangeRequest request);
}
