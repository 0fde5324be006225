package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.SlowNode;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.cluster.time.ArrivalSurvey;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.scan.ScanDirectory;
import io.rangeview.coordinator.scan.ScanTable;
import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.coordinator.trace.TraceStore;
import io.rangeview.flow.HealthDirectory;
import io.rangeview.flow.NodePhase;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.metrics.Counters;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ConditionalBatchResult;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RetainedCut;
import io.rangeview.request.SnapshotId;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.table.replica.PartSender;
import io.rangeview.table.transaction.IssueBounds;
import io.rangeview.table.transaction.TransactionCoordinator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link Database} of a node. It hands each request to the coordinator of the shard that owns its range. */
public final class ClusterDatabase implements Database {

    private static final int MAX_PARALLEL_BARRIERS = 256;

    private final long nodeId;
    private final MetadataService metadataService;
    private final List<ShardCoordinator> coordinators;
    private final Counters counters;
    private final RangeLayout layout;
    private final ClusterClock clock;
    private final EventLoop loop;
    private final WriteRouter writeRouter;
    private final IssueBounds issueBounds;
    private final ReadRouter readRouter;
    private final TransactionCoordinator transactions;
    private final SchemaChanger schemaChanger;
    private final BatchGate batchGate;
    private final TraceStore traces;
    private final ScanDirectory scans;
    private final MemoryAccounts memory;
    private final HealthDirectory health;
    private final Set<Long> reachableNodeIds = ConcurrentHashMap.newKeySet();

    /** Creates the database. Call it on the loop of the first shard. */
    public ClusterDatabase(
            MetadataService metadataService,
            List<ShardCoordinator> coordinators,
            ArrivalSurvey arrivalSurvey,
            HealthDirectory health) {
        this.health = health;
        CoordinatorEnvironment firstShard = coordinators.getFirst().getEnvironment();
        this.nodeId = firstShard.runtime().nodeId();
        this.metadataService = metadataService;
        this.coordinators = coordinators;
        this.counters = firstShard.counters();
        this.layout = metadataService.getMetadata().getLayout();
        this.clock = firstShard.runtime().clusterClock();
        this.loop = firstShard.runtime().loop();
        this.writeRouter = new WriteRouter(layout, this::getCoordinator, reachableNodeIds::contains);
        this.issueBounds = new IssueBounds(arrivalSurvey);
        this.transactions = new TransactionCoordinator(
                nodeId,
                firstShard.runtime().incarnation(),
                layout,
                loop,
                () -> findClusterTimeMicros().orElse(0),
                () -> metadataService.getMetadata().features().activeVersion(),
                writeRouter,
                issueBounds);
        this.batchGate = new BatchGate(loop);
        this.traces = new TraceStore(firstShard.runtime(), firstShard.transport());
        this.scans = new ScanDirectory(firstShard.runtime(), firstShard.transport(), metadataService);
        this.memory = firstShard.memory();
        this.readRouter = new ReadRouter(metadataService, firstShard, this::getCoordinator);
        this.schemaChanger = new SchemaChanger(metadataService, version -> awaitSchema(version, 0));
        reachableNodeIds.add(nodeId);
        reachableNodeIds.addAll(firstShard.transport().getReachablePeers());
        firstShard.transport().addPeerListener((peerId, isReachable) -> {
            if (isReachable) {
                reachableNodeIds.add(peerId);
            } else {
                reachableNodeIds.remove(peerId);
            }
        });
    }

    /** Returns the sender by which this node's leaders deliver logged batches. */
    public PartSender getPartSender() {
        return writeRouter;
    }

    public BatchGate getBatchGate() {
        return batchGate;
    }

    /** Sends {@code write}, which has rows of a backup, to the leader of {@code range}. */
    public CompletableFuture<?> writeRestoredRows(int range, EncodedWrite write) {
        return writeRouter.writeRestoredRows(range, write);
    }

    @Override
    public ClusterMetadata getMetadata() {
        return metadataService.getMetadata();
    }

    @Override
    public void addMetadataListener(Executor executor, Consumer<ClusterMetadata> listener) {
        metadataService.addListener(executor, listener);
    }

    @Override
    public CompletableFuture<ClusterMetadata> refreshMetadata() {
        return SchemaChanger.translateTimeout(metadataService.readLatest(), RequestException.Kind.UNAVAILABLE);
    }

    @Override
    public MemoryAccounts getMemoryAccounts() {
        return memory;
    }

    @Override
    public TraceStore findTraceStore() {
        return traces;
    }

    @Override
    public long getLocalNodeId() {
        return nodeId;
    }

    @Override
    public boolean isReachable(long peerId) {
        return reachableNodeIds.contains(peerId)
                && coordinators.stream()
                        .noneMatch(coordinator ->
                                coordinator.getEnvironment().loads().getPhase(peerId) == NodePhase.REPLAYING);
    }

    @Override
    public NodePhase getPhase(long memberId) {
        return coordinators.stream()
                .map(coordinator -> coordinator.getEnvironment().loads().getPhase(memberId))
                .filter(phase -> phase != NodePhase.SERVING)
                .findFirst()
                .orElse(NodePhase.SERVING);
    }

    @Override
    public boolean isSlowCoordinator(long memberId) {
        SlowNode node = health.findSlowNode(memberId);
        return node != null && node.hasClientQueue();
    }

    @Override
    public boolean defersConnections() {
        return coordinators.getFirst().getEnvironment().defersConnections().getAsBoolean();
    }

    @Override
    public boolean refuseIfOverloaded(boolean isKnownWrite) {
        if (!isAtLimit(true) || !(isKnownWrite || isAtLimit(false))) {
            return false;
        }
        counters.increment(Counters.Counter.OVERLOADED_REQUESTS);
        for (ShardCoordinator coordinator : coordinators) {
            coordinator.getLimiter(true).recordRefusal();
        }
        return true;
    }

    @Override
    public ReadBacklog getReadBacklog() {
        ReadBacklog backlog = ReadBacklog.NONE;
        for (int index = 0; index < coordinators.size() && backlog == ReadBacklog.NONE; index++) {
            backlog = coordinators.get(index).getReadBacklog();
        }
        return backlog;
    }

    @Override
    public int getWriteLimit() {
        int minLimit = Integer.MAX_VALUE;
        for (ShardCoordinator coordinator : coordinators) {
            minLimit = Math.min(minLimit, coordinator.getLimiter(true).getLimit());
        }
        return minLimit * coordinators.size();
    }

    @Override
    public boolean areViewsLagging() {
        for (ShardCoordinator coordinator : coordinators) {
            if (coordinator.getEnvironment().loads().areMostRangesLagging()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public CompletableFuture<Void> write(PartitionWrite write) {
        return write(write, true).thenRun(() -> {});
    }

    @Override
    public <T> CompletableFuture<T> write(PartitionWrite write, T result) {
        RequestException refusal = ModeGate.findWriteRefusal(getMetadata(), write);
        return refusal != null
                ? CompletableFuture.failedFuture(refusal)
                : issueBounds.submitWrite(write, boundedWrite -> writeRouter.write(boundedWrite, result));
    }

    @Override
    public CompletableFuture<Void> checkWrite(PartitionWrite write) {
        RequestException refusal = ModeGate.findWriteRefusal(getMetadata(), write);
        return refusal != null
                ? CompletableFuture.failedFuture(refusal)
                : issueBounds.submitWrite(write, writeRouter::checkWrite);
    }

    @Override
    public CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
        RequestException refusal = ModeGate.findWriteRefusal(getMetadata(), write);
        return refusal != null
                ? CompletableFuture.failedFuture(refusal)
                : issueBounds.submitWrite(write, writeRouter::writeIf);
    }

    @Override
    public CompletableFuture<Void> writeBatch(List<PartitionWrite> writes) {
        if (writes.size() <= 1) {
            return writes.isEmpty() ? CompletableFuture.completedFuture(null) : write(writes.getFirst());
        }
        return writeBatchIf(writes).thenRun(() -> {});
    }

    @Override
    public CompletableFuture<ConditionalBatchResult> writeBatchIf(List<PartitionWrite> writes) {
        ClusterMetadata metadata = getMetadata();
        for (PartitionWrite write : writes) {
            RequestException refusal = ModeGate.findWriteRefusal(metadata, write);
            if (refusal != null) {
                return CompletableFuture.failedFuture(refusal);
            }
        }
        return batchGate.runBatch(() -> transactions.runTransaction(writes));
    }

    @Override
    public OptionalLong findClusterTimeMicros() {
        return clock.isSynchronized() ? OptionalLong.of(clock.getTimeMicros()) : OptionalLong.empty();
    }

    @Override
    public long getTimeUncertaintyMicros() {
        return clock.getUncertaintyMicros();
    }

    @Override
    public CompletableFuture<OptionalLong> confirmTimeMicros() {
        return clock.confirmTimeMicros();
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest plannedRequest) {
        return readRouter.readRows(plannedRequest);
    }

    @Override
    public boolean supportsViewCuts() {
        return getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY;
    }

    @Override
    public CompletableFuture<ViewCut> openViewCut(ReadRequest request, List<KeyRange> keyRanges) {
        return readRouter.openViewCut(request, keyRanges);
    }

    @Override
    public CompletableFuture<Optional<ScanTable.Response>> sendScanRequest(ScanTable.Request request) {
        return scans.sendRequest(request);
    }

    @Override
    public ViewCut findViewCut(ReadRequest request, RetainedCut cut) {
        return readRouter.findViewCut(request, cut);
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        TraceRecorder.bindExecutor(boundTask -> loop.schedule(delayNanos, boundTask))
                .execute(task);
    }

    @Override
    public CompletableFuture<ReadResult> readChanges(ChangeRequest request) {
        if (getMetadata().schema().isStandby()) {
            return CompletableFuture.failedFuture(new RequestException(
                    RequestException.Kind.INVALID, "A standby has no change streams. They begin at its promotion"));
        }
        return readRouter
                .startRead(layout.getRange(request.cursor().firstToken()), new RangeRequest.ChangeRead(request))
                .thenApply(result -> requireNonNull(result));
    }

    @Override
    public CompletableFuture<Void> waitForPartitionChange(Table view, ReadRequest request, SubscriptionCursor cursor) {
        return getMetadata().features().activeVersion() < FeatureVersions.DATA_PATH
                ? CompletableFuture.completedFuture(null)
                : readRouter.getSubscriptionReader().waitForChange(view, request, cursor);
    }

    @Override
    public CompletableFuture<PartitionChanges> readPartitionChanges(
            Table view, ReadRequest request, @Nullable SubscriptionCursor cursor) {
        if (getMetadata().features().activeVersion() < FeatureVersions.DATA_PATH) {
            return CompletableFuture.failedFuture(new RequestException(
                    RequestException.Kind.INVALID,
                    "A subscription needs feature version " + FeatureVersions.DATA_PATH
                            + "; run 'rangeview upgrade --finalize'"));
        }
        Table baseTable =
                getMetadata().schema().findTable(requireNonNull(view.view()).baseTableId());
        if (baseTable == null) {
            return CompletableFuture.failedFuture(RequestException.createStaleSchema(view.id()));
        }
        return readRouter
                .getSubscriptionReader()
                .readChanges(baseTable, view, request, cursor)
                .thenApply(changes -> {
                    counters.increment(Counters.Counter.SUBSCRIPTION_QUERIES);
                    if (cursor != null && changes.isReset()) {
                        counters.increment(Counters.Counter.SUBSCRIPTION_RESETS);
                    }
                    return changes;
                });
    }

    @Override
    public void releaseSnapshots(List<SnapshotId> snapshotIds) {
        readRouter.releaseSnapshots(snapshotIds);
    }

    @Override
    public CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
        return changeSchema(change, CommandOrigin.INTERNAL);
    }

    @Override
    public CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change, CommandOrigin origin) {
        return schemaChanger.changeSchema(change, origin);
    }

    @Override
    public CompletableFuture<CommandResult> submitStatement(MetadataCommand.RunStatement statement) {
        return submitRoleCommand(statement);
    }

    @Override
    public CompletableFuture<Void> awaitSchemaInAllRanges() {
        return schemaChanger.awaitSchema(getMetadata().schema().version());
    }

    @Override
    public CompletableFuture<Void> awaitMaxStalenessOnAllNodes(String viewName) {
        return schemaChanger.awaitMaxStaleness(viewName);
    }

    @Override
    public CompletableFuture<CommandResult> submitRoleCommand(MetadataCommand command) {
        return SchemaChanger.translateTimeout(metadataService.submit(command), RequestException.Kind.TIMEOUT);
    }

    @Override
    public RoleSnapshot getRoles() {
        return metadataService.getRoles();
    }

    @Override
    public CompletableFuture<Void> awaitRoleConfirmation() {
        return metadataService.awaitRoleConfirmation();
    }

    @Override
    public CompletableFuture<Void> awaitRolesOnAllNodes() {
        return metadataService
                .awaitRolesOnAllNodes()
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        new RequestException(RequestException.Kind.TIMEOUT, String.valueOf(failure.getMessage()))));
    }

    private boolean isAtLimit(boolean isWrite) {
        for (int index = 0; index < coordinators.size(); index++) {
            if (!coordinators.get(index).getLimiter(isWrite).isAtLimit()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public CompletableFuture<Void> awaitMode(ClusterMode mode) {
        return awaitSchema(mode.version(), 0);
    }

    /** Waits until every range from {@code firstRange} on has committed {@code schemaVersion}. */
    private CompletableFuture<Void> awaitSchema(long schemaVersion, int firstRange) {
        int rangeCount = getMetadata().ranges().size();
        if (firstRange >= rangeCount) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?>[] barriers = IntStream.range(
                        firstRange, Math.min(rangeCount, firstRange + MAX_PARALLEL_BARRIERS))
                .mapToObj(range -> readRouter.startRead(range, new RangeRequest.SchemaBarrier(schemaVersion)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(barriers)
                .thenCompose(_ -> awaitSchema(schemaVersion, firstRange + MAX_PARALLEL_BARRIERS));
    }

    /** Returns the answer to a {@link RangeRequest.LargeColumnsRead}. */
    public CompletableFuture<ReadResult> readLargeColumns(int tableId, int range) {
        return readRouter
                .startRead(range, new RangeRequest.LargeColumnsRead(tableId))
                .thenApply(result -> requireNonNull(result));
    }

    private ShardCoordinator getCoordinator(int range) {
        return coordinators.get(range % coordinators.size());
    }
}
