package io.rangeview.query.system;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The state of every view across the cluster, for {@link ViewStatusTable}. Thread-safe and non-blocking. */
public interface ViewStatusSource {
    /** One view. A replica is one range of the view on one node. */
    record ViewStatus(
            String keyspace,
            String name,
            String state,
            int replicaCount,
            int completeReplicaCount,
            int freshReplicaCount,
            long maxLagMillis) {}

    /** Completes once {@link #listViews} is up to date. */
    CompletableFuture<Void> refreshViews();

    /** Returns the result of the latest refresh, ordered by keyspace and name. */
    List<ViewStatus> listViews();
}
