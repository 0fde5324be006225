package io.rangeview.coordinator;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.coordinator.scan.ScanTable;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.coordinator.trace.TraceStore;
import io.rangeview.flow.NodePhase;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the query layer sees it from one node. Thread-safe and non-blocking.
 *
 * <p>Every future completes within the request timeout, usually on an event loop, so its dependants must not block. It
 * fails with a {@link io.rangeview.request.RequestException}.
 */
public interface Database {
    /** Returns this node's copy of the metadata, which includes the schema. */
    ClusterMetadata getMetadata();

    /** Passes the current metadata and later versions to {@code listener}, in order, on {@code executor}. */
    void addMetadataListener(Executor executor, Consumer<ClusterMetadata> listener);

    /** Completes once {@link #getMetadata} includes every change committed before this call. */
    CompletableFuture<ClusterMetadata> refreshMetadata();

    long getLocalNodeId();

    MemoryAccounts getMemoryAccounts();

    /** Returns null if the database records no traces. */
    default @Nullable TraceStore findTraceStore() {
        return null;
    }

    /** Returns the time on which a majority of the cluster's clocks agree, or none while this node does not know it. */
    OptionalLong findClusterTimeMicros();

    /** See {@link io.rangeview.runtime.ClusterClock#getUncertaintyMicros}. */
    default long getTimeUncertaintyMicros() {
        return 0;
    }

    /** See {@link io.rangeview.runtime.ClusterClock#confirmTimeMicros}. */
    default CompletableFuture<OptionalLong> confirmTimeMicros() {
        return CompletableFuture.completedFuture(findClusterTimeMicros());
    }

    /** Returns whether this node currently hears from {@code nodeId}, and that node has replayed its log. */
    boolean isReachable(long nodeId);

    /** Returns the phase of the first shard of {@code nodeId} that is not {@code SERVING}, as far as this node knows. */
    default NodePhase getPhase(long nodeId) {
        return NodePhase.SERVING;
    }

    /** Returns whether the member is slow, and requests have queued up on it. Thread-safe. */
    default boolean isSlowCoordinator(long memberId) {
        return false;
    }

    /** Returns whether new connections should wait, because this node has just been paused and others serve. */
    default boolean defersConnections() {
        return false;
    }

    /**
     * Returns whether any write, and unless {@code isKnownWrite} any read too, would now fail as {@code OVERLOADED}, and
     * then counts one refusal. The caller can refuse a request without the cost of decoding or planning it.
     */
    default boolean refuseIfOverloaded(boolean isKnownWrite) {
        return false;
    }

    /** Returns whether a connection that has a running read should hold back its next ones. */
    default ReadBacklog getReadBacklog() {
        return ReadBacklog.NONE;
    }

    /** Returns how many unfinished writes this node accepts, if each shard has the lowest limit of any. */
    default int getWriteLimit() {
        return Integer.MAX_VALUE;
    }

    /** Returns whether most view ranges lag by more than a queue should delay them. */
    default boolean areViewsLagging() {
        return false;
    }

    /** Completes when a majority has synced {@code write} and the leader has applied it. It is applied at most once. */
    CompletableFuture<Void> write(PartitionWrite write);

    /** As {@link #write(PartitionWrite)}, and completes with {@code result}. */
    default <T> CompletableFuture<T> write(PartitionWrite write, T result) {
        return write(write).thenApply(_ -> result);
    }

    /** Fails as {@link #write} would, and changes nothing. */
    default CompletableFuture<Void> checkWrite(PartitionWrite write) {
        return CompletableFuture.completedFuture(null);
    }

    /** As {@link #write}, for a write with conditions. It is linearizable. */
    CompletableFuture<ConditionResult> writeIf(PartitionWrite write);

    /**
     * Applies all of {@code writes} or none, each once, even if nodes crash. A read that has seen one of them precedes no read that lacks another. After a
     * {@code TIMEOUT}, either none is ever applied, or all are once their ranges are available.
     *
     * @param writes unconditional, at most one for each partition of each table
     */
    CompletableFuture<Void> writeBatch(List<PartitionWrite> writes);

    /**
     * As {@link #writeBatch}, if the conditions of all {@code writes} hold. It is strictly serializable, and all writes store one
     * cluster time.
     *
     * @param writes at most one for each partition of each table. Each may lack conditions or operations
     */
    CompletableFuture<ConditionalBatchResult> writeBatchIf(List<PartitionWrite> writes);

    /**
     * Reads the first rows of {@code request.keys()} from a base table or view. One call reads within one token range
     * and returns a bounded number of bytes, so the result may be short, even empty, while more rows remain.
     */
    CompletableFuture<ReadResult> read(ReadRequest request);

    /** Returns whether the active feature version allows {@link #openViewCut}. */
    default boolean supportsViewCuts() {
        return false;
    }

    /**
     * Opens a cut of a view that passes the gate as {@code request} would. The caller must close it.
     *
     * @param keyRanges include the keys of all its reads. They are parts of partitions, or adjacent ranges of tokens
     */
    default CompletableFuture<ViewCut> openViewCut(ReadRequest request, List<KeyRange> keyRanges) {
        throw new UnsupportedOperationException("supportsViewCuts is false");
    }

    /** Passes {@code request} to the {@link ScanTable} that has its scan. The result is empty if that node does not answer. */
    default CompletableFuture<Optional<ScanTable.Response>> sendScanRequest(ScanTable.Request request) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns the cut that {@link ViewCut#retainSnapshots} has kept, on any coordinator. It sends no message. */
    default ViewCut findViewCut(ReadRequest request, RetainedCut cut) {
        throw new UnsupportedOperationException("supportsViewCuts is false");
    }

    /** Runs {@code task} on an event loop after {@code delayNanos}. */
    default void scheduleTask(long delayNanos, Runnable task) {}
    /** Reads the next changes of one range of a table that has a change stream. */
    CompletableFuture<ReadResult> readChanges(ChangeRequest request);

    /**
     * Completes once {@link #readPartitionChanges} with these arguments may find a change, or after 1 s. The caller may cancel it.
     *
     * @param cursor is at its end
     */
    default CompletableFuture<Void> waitForPartitionChange(Table view, ReadRequest request, SubscriptionCursor cursor) {
        throw new UnsupportedOperationException("this database has no subscriptions");
    }

    /**
     * Continues a subscription to one partition of {@code view}, or starts it without a {@code cursor}. A failure of the cursor's replica can add a
     * second request timeout. It needs feature version 8.
     *
     * @param request has the keys of all rows of the partition
     */
    default CompletableFuture<PartitionChanges> readPartitionChanges(
            Table view, ReadRequest request, @Nullable SubscriptionCursor cursor) {
        throw new UnsupportedOperationException("this database has no subscriptions");
    }

    /** Releases the {@link ReadResult#snapshotIds} of a result, without waiting. If that fails, they expire. */
    default void releaseSnapshots(List<SnapshotId> snapshotIds) {}

    /**
     * Commits {@code change} of the latest schema, and calls it again if another change commits first. It returns its
     * argument for no change, or a schema whose version is one higher; what it throws fails the future.
     *
     * @return whether the schema changed
     */
    CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change);

    /**
     * As {@link #changeSchema(UnaryOperator)}, but it fails with a challenge if another attempt of the statement may have come first, and fails with
     * {@code STALE_SCHEMA} if the statement must be authorized again.
     */
    default CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change, CommandOrigin origin) {
        return changeSchema(change);
    }

    /** Completes once every range has applied this node's schema, and so refuses the plans that it outdates. */
    default CompletableFuture<Void> awaitSchemaInAllRanges() {
        return CompletableFuture.completedFuture(null);
    }

    /** See {@link io.rangeview.cluster.MetadataService#awaitMaxStalenessOnAllNodes}. */
    default CompletableFuture<Void> awaitMaxStalenessOnAllNodes(String viewName) {
        return CompletableFuture.completedFuture(null);
    }

    /** See {@link io.rangeview.cluster.MetadataService#getRoles}. */
    default RoleSnapshot getRoles() {
        return new RoleSnapshot(getMetadata().roles(), true);
    }

    /** See {@link io.rangeview.cluster.MetadataService#awaitRoleConfirmation}. */
    default CompletableFuture<Void> awaitRoleConfirmation() {
        return CompletableFuture.completedFuture(null);
    }

    /** Completes once no node authorizes requests by older roles than those of {@link #getMetadata}. */
    default CompletableFuture<Void> awaitRolesOnAllNodes() {
        return CompletableFuture.completedFuture(null);
    }

    /** Commits a command that changes roles. If it is accepted, {@link #getMetadata} shows it on completion. */
    CompletableFuture<CommandResult> submitRoleCommand(MetadataCommand command);

    /** As {@link #submitRoleCommand}, for a command that must apply in at most one attempt of its statement. */
    default CompletableFuture<CommandResult> submitStatement(MetadataCommand.RunStatement statement) {
        return statement.command() == null
                ? CompletableFuture.completedFuture(CommandResult.ACCEPTED)
                : submitRoleCommand(statement.command());
    }

    /** Waits until every range has applied the schema that has set {@code mode}, and the batches that were prepared before it. */
    default CompletableFuture<Void> awaitMode(ClusterMode mode) {
        return awaitSchemaInAllRanges();
    }
}
