package io.rangeview.query.system;

import io.rangeview.coordinator.Database;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Brings the local metadata up to date for requests that must also succeed while the metadata group is down. */
public final class MetadataRefresh {
    /** Well under the shortest timeout that a driver gives to its own queries, which is 2 s. */
    private static final long TIMEOUT_MILLIS = 200;

    private MetadataRefresh() {}

    /** Completes, never exceptionally, when the local metadata is current or after a short timeout. */
    public static CompletableFuture<Void> tryRefresh(Database database) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        database.refreshMetadata().whenComplete((_, _) -> result.complete(null));
        return result.completeOnTimeout(null, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
