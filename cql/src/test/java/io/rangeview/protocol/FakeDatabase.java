package io.rangeview.protocol;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.flow.NodePhase;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** The state behind all nodes of a {@link TestCluster}. It records requests, and the test supplies their results. */
final class FakeDatabase {
    record ReceivedWrite(long nodeId, PartitionWrite write) {}

    final List<ReceivedWrite> writes = new CopyOnWriteArrayList<>();
    final AtomicInteger readCount = new AtomicInteger();
    final Set<Long> unreachableNodeIds = ConcurrentHashMap.newKeySet();
    volatile Function<PartitionWrite, CompletableFuture<Void>> writeHandler =
            _ -> CompletableFuture.completedFuture(null);
    volatile Function<ReadRequest, CompletableFuture<ReadResult>> readHandler =
            _ -> CompletableFuture.completedFuture(new ReadResult(0, new byte[0], null, List.of()));
    /** Ends the wait of all subscriptions. */
    final CompletableFuture<Void> partitionChange = new CompletableFuture<>();

    volatile ConditionResult conditionResult = ConditionResult.APPLIED;
    /** Runs on each thread that reads a node's metadata. */
    volatile Runnable metadataReadListener = () -> {};

    volatile LongSupplier clusterClock = new SystemClock()::getWallClockMicros;
    volatile boolean isIsolated;
    final AtomicInteger timeConfirmationCount = new AtomicInteger();
    final Set<Long> stoppingNodeIds = ConcurrentHashMap.newKeySet();
    final Set<Long> slowNodeIds = ConcurrentHashMap.newKeySet();
    final AtomicInteger deferralCheckCount = new AtomicInteger();
    /** Applies to the node views that are created later. */
    volatile long memoryRootBytes = Runtime.getRuntime().maxMemory() / 9 * 5;

    /** The accounts of the server that has started last. */
    volatile MemoryAccounts latestMemoryAccounts;

    volatile boolean defersConnections;
    volatile boolean isAtWriteLimit;
    volatile boolean isMetadataGroupDown;
    /** A schema that is committed, but that the nodes see only after they refresh. */
    volatile Schema unseenSchema;

    private final List<Consumer<ClusterMetadata>> listeners = new CopyOnWriteArrayList<>();
    private volatile ClusterMetadata metadata;

    FakeDatabase(ClusterMetadata metadata) {
        this.metadata = metadata;
    }

    ClusterMetadata getMetadata() {
        return metadata;
    }

    synchronized void updateMetadata(UnaryOperator<ClusterMetadata> change) {
        ClusterMetadata newMetadata = change.apply(metadata);
        metadata = newMetadata;
        listeners.forEach(listener -> listener.accept(newMetadata));
    }

    Database createNodeView(long nodeId) {
        var view = new NodeView(nodeId);
        latestMemoryAccounts = view.getMemoryAccounts();
        return view;
    }

    private synchronized void addListener(Consumer<ClusterMetadata> listener) {
        listeners.add(listener);
        listener.accept(metadata);
    }

    private synchronized boolean applySchemaChange(UnaryOperator<Schema> change) {
        Schema schema = change.apply(metadata.schema());
        boolean isChanged = !schema.equals(metadata.schema());
        if (isChanged) {
            updateMetadata(current -> current.withSchema(schema));
        }
        return isChanged;
    }

    private final class NodeView implements Database {
        private final MemoryAccounts memory = new MemoryAccounts(memoryRootBytes, 1);
        private final long nodeId;

        NodeView(long nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public boolean refuseIfOverloaded(boolean isKnownWrite) {
            return isKnownWrite && isAtWriteLimit;
        }

        @Override
        public boolean defersConnections() {
            deferralCheckCount.incrementAndGet();
            return defersConnections;
        }

        @Override
        public boolean isSlowCoordinator(long memberId) {
            return slowNodeIds.contains(memberId);
        }

        @Override
        public NodePhase getPhase(long memberId) {
            return stoppingNodeIds.contains(memberId) ? NodePhase.STOPPING : NodePhase.SERVING;
        }

        @Override
        public ClusterMetadata getMetadata() {
            metadataReadListener.run();
            return metadata;
        }

        @Override
        public void addMetadataListener(Executor executor, Consumer<ClusterMetadata> listener) {
            addListener(version -> executor.execute(() -> listener.accept(version)));
        }

        @Override
        public CompletableFuture<ClusterMetadata> refreshMetadata() {
            Schema schema = unseenSchema;
            if (schema != null) {
                applySchemaChange(_ -> schema);
            }
            return isMetadataGroupDown ? new CompletableFuture<>() : CompletableFuture.completedFuture(metadata);
        }

        @Override
        public CompletableFuture<OptionalLong> confirmTimeMicros() {
            timeConfirmationCount.incrementAndGet();
            return CompletableFuture.completedFuture(isIsolated ? OptionalLong.empty() : findClusterTimeMicros());
        }

        @Override
        public OptionalLong findClusterTimeMicros() {
            return OptionalLong.of(clusterClock.getAsLong());
        }

        @Override
        public MemoryAccounts getMemoryAccounts() {
            return memory;
        }

        @Override
        public CompletableFuture<ReadResult> readChanges(ChangeRequest request) {
            throw new UnsupportedOperationException("this fake records no changes");
        }

        @Override
        public CompletableFuture<Void> waitForPartitionChange(
                Table view, ReadRequest request, SubscriptionCursor cursor) {
            return partitionChange.copy();
        }

        @Override
        public CompletableFuture<PartitionChanges> readPartitionChanges(
                Table view, ReadRequest request, SubscriptionCursor cursor) {
            return CompletableFuture.completedFuture(
                    new PartitionChanges(false, List.of(), List.of(), cursor, List.of()));
        }

        @Override
        public long getLocalNodeId() {
            return nodeId;
        }

        @Override
        public boolean isReachable(long peerId) {
            return !unreachableNodeIds.contains(peerId);
        }

        @Override
        public CompletableFuture<Void> write(PartitionWrite write) {
            writes.add(new ReceivedWrite(nodeId, write));
            return writeHandler.apply(write);
        }

        @Override
        public CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
            return write(write).thenApply(_ -> conditionResult);
        }

        @Override
        public CompletableFuture<ConditionalBatchResult> writeBatchIf(List<PartitionWrite> batch) {
            return writeBatch(batch).thenApply(_ -> ConditionalBatchResult.APPLIED);
        }

        @Override
        public CompletableFuture<Void> writeBatch(List<PartitionWrite> batch) {
            return CompletableFuture.allOf(batch.stream().map(this::write).toArray(CompletableFuture<?>[]::new));
        }

        @Override
        public CompletableFuture<ReadResult> read(ReadRequest request) {
            readCount.incrementAndGet();
            return readHandler.apply(request);
        }

        @Override
        public CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
            return CompletableFuture.completedFuture(change).thenApply(FakeDatabase.this::applySchemaChange);
        }

        @Override
        public CompletableFuture<CommandResult> submitRoleCommand(MetadataCommand command) {
            throw new UnsupportedOperationException("tests change roles with TestCluster.setRoles");
        }
    }
}
