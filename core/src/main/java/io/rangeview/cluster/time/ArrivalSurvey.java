package io.rangeview.cluster.time;

import java.util.concurrent.CompletableFuture;

/** Bounds the time at which a client's writes first reached any node. Thread-safe. */
public interface ArrivalSurvey {
    /** Call this before the write reads the cluster time or is sent to a range. */
    void recordArrival(long writerId, long timestampMicros);

    /**
     * Returns {@link ArrivalBound#computeEarliestMicros} for all nodes, or {@code knownMicros} if one does not answer. It never fails.
     * It holds for the times that nodes have read before this call, because a cluster time can step back afterwards.
     */
    CompletableFuture<Long> findEarliestMicros(long writerId, long timestampMicros, long knownMicros);
}
