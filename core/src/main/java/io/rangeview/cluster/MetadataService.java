package io.rangeview.cluster;

import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.cluster.role.RoleSnapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One node's access to the replicated metadata. Thread-safe. Futures complete on the event loop of shard 0. */
public interface MetadataService {
    /** Returns the local copy. It is never older than one that was returned before a restart. */
    ClusterMetadata getMetadata();

    /** Returns the metadata group's leader as this node knows it, or 0. */
    default long getLeaderId() {
        return 0;
    }

    /** Passes the current value, then later ones, in order, to {@code listener}. It may skip versions. */
    void addListener(Executor executor, Consumer<ClusterMetadata> listener);

    /**
     * Applies {@code command} at most once, and completes when {@link #getMetadata} shows its effect. One node's
     * commands apply in submission order. Fails with {@code TimeoutException} if the outcome is unknown.
     */
    CompletableFuture<CommandResult> submit(MetadataCommand command);

    /** Returns metadata that holds every command completed before this call, or fails with {@code TimeoutException}. */
    CompletableFuture<ClusterMetadata> readLatest();

    /** As {@link #readLatest}, for the roles and their history. Fails unless an archive job is unfinished. */
    CompletableFuture<RoleHistory.Snapshot> readRoleHistory();

    /** Returns the roles by which to authorize a request. They are at least as new as those of {@link #getMetadata}. */
    default RoleSnapshot getRoles() {
        return new RoleSnapshot(getMetadata().roles(), true);
    }

    /** Completes, never exceptionally, once {@link #getRoles} is confirmed or has been unconfirmed for 2 s. */
    default CompletableFuture<Void> awaitRoleConfirmation() {
        return CompletableFuture.completedFuture(null);
    }

    /** Completes once no node has confirmed roles older than {@link #getMetadata}, or fails with {@code TimeoutException}. */
    default CompletableFuture<Void> awaitRolesOnAllNodes() {
        return CompletableFuture.completedFuture(null);
    }

    /**
     * Completes once no node serves the view with the qualified {@code viewName} under a raised {@code max_staleness} that was
     * lowered, or fails with {@code TimeoutException}.
     */
    default CompletableFuture<Void> awaitMaxStalenessOnAllNodes(String viewName) {
        return CompletableFuture.completedFuture(null);
    }
}
