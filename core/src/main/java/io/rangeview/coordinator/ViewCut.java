package io.rangeview.coordinator;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import java.util.concurrent.CompletableFuture;

/**
 * Snapshots of some keys of a view, on any number of nodes, that all reflect the same log index of each base range (invariant I20). So a base row
 * has at most one view row in them, and it is the one that the row had at that index. The one exception needs a raised {@code max_staleness}, and adds a
 * warning to each result: see {@link DistributedCut}. Thread-safe.
 */
public interface ViewCut {
    /** As {@link Database#read}, but it ignores the request's retention, and the result names no snapshot. */
    CompletableFuture<ReadResult> read(ReadRequest request);

    /** Releases the snapshots, without waiting. */
    void close();
}
