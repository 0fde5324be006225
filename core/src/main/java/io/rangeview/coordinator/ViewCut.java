package io.rangeview.coordinator;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.ViewKeyChange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Snapshots of some keys of a view, on any number of nodes, that all reflect the same log index of each base range (invariant I20). So a base row
 * has at most one view row in them, and it is the one that the row had at that index. Thread-safe.
 */
public interface ViewCut {
    /** As {@link Database#read}, but it ignores the request's retention, and the result names no snapshot. */
    CompletableFuture<ReadResult> read(ReadRequest request);

    /** Keeps the snapshots for a later page, without waiting. Call it in place of {@link #close}. */
    RetainedCut retainSnapshots();

    /** Starts a later page. It fails with {@code EXPIRED_PAGE} unless all snapshots are retained and within {@code max_staleness}. */
    CompletableFuture<Void> resumeSnapshots();

    /** Returns true only if no key of the cut's partitions has been deleted since {@code earlierCut}, so that no row has moved. */
    CompletableFuture<Boolean> hasAllKeysOf(RetainedCut earlierCut);

    /**
     * Returns, with plain keys and in any order, at least the deletes in the cut's partitions since {@code earlierCut}, and the inserts of their rows and of {@code removedRowIds}.
     * The result is empty if a replica lacks that history, or the list is too long to need no memory reservation.
     */
    CompletableFuture<Optional<List<ViewKeyChange>>> listChangesOfRemovedRows(
            RetainedCut earlierCut, List<Long> removedRowIds);

    /**
     * Passes to {@code evaluator}, with plain keys and in any order, at least the changes of the cut's partitions since {@code earlierCut} and since the cluster time
     * {@code originMicros}. The result is empty if a replica lacks that history, or the node has no memory for it in time. The list is counted only until {@code evaluator} returns.
     */
    <T> CompletableFuture<Optional<T>> evaluateKeyChanges(
            RetainedCut earlierCut, long originMicros, Function<List<ViewKeyChange>, T> evaluator);

    /** Releases the snapshots, without waiting. */
    void close();
}
