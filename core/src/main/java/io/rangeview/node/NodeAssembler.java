package io.rangeview.node;

import io.rangeview.backup.RemovalMonitor;
import io.rangeview.backup.task.LocalReplicas;
import io.rangeview.backup.task.TaskChannel;
import io.rangeview.backup.task.TaskEnvironment;
import io.rangeview.backup.task.TaskExecutor;
import io.rangeview.backup.task.TimedStorage;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.metadata.ReplicatedMetadataService;
import io.rangeview.cluster.time.ArrivalSurvey;
import io.rangeview.cluster.time.ClockSynchronizer;
import io.rangeview.coordinator.ClusterDatabase;
import io.rangeview.coordinator.migration.FormatUpgrader;
import io.rangeview.flow.HealthDirectory;
import io.rangeview.flow.MaintenanceBucket;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.MemoryQueue;
import io.rangeview.flow.MinimumRates;
import io.rangeview.job.JobRunner;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Counters;
import io.rangeview.peercopy.PeerCopyEnvironment;
import io.rangeview.peercopy.PeerCopyShard;
import io.rangeview.peercopy.ViewRangeHandler;
import io.rangeview.peercopy.ViewRangeSizes;
import io.rangeview.repair.digest.DigestFetcher;
import io.rangeview.replication.RaftHost;
import io.rangeview.request.CutPosition;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.command.StoredSchemas;
import io.rangeview.table.replica.LargeEntryPermits;
import io.rangeview.table.replica.PartSender;
import io.rangeview.table.replica.ShortLivedValues;
import io.rangeview.transport.Transport;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.gate.ViewReplicaControl;
import io.rangeview.view.source.OversizedChunkPermits;
import io.rangeview.view.subscriber.ViewRangeId;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds a {@link Node}: the metadata service on shard 0, then each shard on its own loop, one after another. */
final class NodeAssembler implements ViewReplicaControl {

    private final NodeEnvironment environment;
    private final FaultInjector faults = new FaultInjector();
    private final Counters counters = new Counters();
    private final RangeLayout layout;
    private final ViewRangeSizes viewRangeSizes = new ViewRangeSizes();
    private final ViewGate gate;
    private final MaintenanceBucket maintenanceBucket;
    private final Shard.SharedState sharedState;
    private final List<Shard> shards = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Node> future = new CompletableFuture<>();
    private volatile @Nullable PartSender partSender;

    NodeAssembler(NodeEnvironment environment) {
        int shardCount = environment.shards().size();
        this.layout = new RangeLayout(environment.metadataOptions().identity().rangeCount());
        this.environment = environment;
        this.gate = new ViewGate(shardCount);
        this.maintenanceBucket =
                new MaintenanceBucket(environment.shards().getFirst().clock(), environment.cpuMeter());
        var memory = new MemoryAccounts(environment.options().memoryBytesPerShard() * shardCount, shardCount);
        this.sharedState = new Shard.SharedState(
                memory,
                new ViewStorage(environment.viewStore(), layout, shardCount),
                gate,
                this,
                maintenanceBucket,
                new HealthDirectory(),
                new ForwardingPartSender(),
                new LargeEntryPermits(memory.getAccount(MemoryUse.LARGE_ENTRIES)),
                new ShortLivedValues(memory.getAccount(MemoryUse.SHORT_LIVED_VALUES)),
                new OversizedChunkPermits(memory.getAccount(MemoryUse.OVERSIZED_CHUNKS)),
                faults,
                counters);
    }

    private MinimumRates computeMinimumRates(ClusterMetadata metadata) {
        String rack = environment.metadataOptions().self().getQualifiedRack();
        return MinimumRates.computeRates(
                environment.baseStore().getDiskBytes() + environment.viewStore().getDiskBytes(),
                metadata.members().stream()
                        .filter(member -> member.info().getQualifiedRack().equals(rack))
                        .count());
    }

    CompletableFuture<Node> assembleNode() {
        ShardRuntime runtime = environment.shards().getFirst();
        runtime.loop().execute(() -> {
            Transport transport = createTransport(0);
            RaftHost raftHost =
                    new RaftHost(runtime, transport, environment.raftLog(), environment.isDiskNeverRestored());
            ReplicatedMetadataService metadataService = new ReplicatedMetadataService(
                    runtime,
                    transport,
                    raftHost,
                    environment.metadataFile(),
                    new StoredSchemas(environment.baseStore(), environment.raftLog()),
                    environment.metadataOptions().withDiskUsageSupplier(this::measureDiskUsage));
            metadataService.setSlowNodeSupplier(sharedState.health()::getSlowNodes);
            metadataService.start();
            ClockSynchronizer synchronizer = new ClockSynchronizer(runtime, transport);
            synchronizer.start(metadataService);
            addShard(runtime, transport, raftHost, metadataService, synchronizer.getArrivalSurvey());
        });
        return future;
    }

    @Override
    public void requestProofs(int viewId) {
        shards.forEach(shard -> shard.getLoop().execute(() -> shard.getViews().requestProofs()));
    }

    @Override
    public void replaceViewRange(int viewId, int viewRange, String cause) {
        Shard owner = shards.get(viewRange % shards.size());
        var id = new ViewRangeId(viewId, viewRange);
        owner.getLoop().execute(() -> owner.getRestoreShard().replaceViewRange(id, cause));
    }

    @Override
    public CutPosition loadCutPosition(StoreReader snapshot, int viewId, int viewRange, BitSet viewRanges) {
        return sharedState.viewStorage().loadCutPosition(snapshot, viewId, viewRange, viewRanges);
    }

    @Override
    public void findStalledBaseRanges(int viewId, BitSet viewRanges, Consumer<BitSet> callback) {
        AtomicInteger pendingCount = new AtomicInteger(shards.size());
        BitSet baseRanges = new BitSet();
        shards.forEach(shard -> shard.getLoop().execute(() -> {
            BitSet shardRanges = shard.getViews().findStalledBaseRanges(viewId, viewRanges);
            synchronized (baseRanges) {
                baseRanges.or(shardRanges);
            }
            if (pendingCount.decrementAndGet() == 0) {
                callback.accept(baseRanges);
            }
        }));
    }

    @Override
    public void awaitCutPosition(int viewId, CutPosition position, long deadlineNanos, Consumer<Boolean> callback) {
        AtomicInteger pendingCount = new AtomicInteger(shards.size());
        AtomicBoolean hasFailed = new AtomicBoolean();
        Consumer<Boolean> shardCallback = isReached -> {
            hasFailed.compareAndSet(false, !isReached);
            if (pendingCount.decrementAndGet() == 0) {
                callback.accept(!hasFailed.get());
            }
        };
        shards.forEach(shard -> shard.getLoop()
                .execute(() -> shard.getViews().awaitCutPosition(viewId, position, deadlineNanos, shardCallback)));
    }

    private DiskUsage measureDiskUsage() {
        return environment
                .metadataOptions()
                .diskUsageSupplier()
                .get()
                .withHotRanges(viewRangeSizes.getExtraBytesByHotRange());
    }

    private void recordViewDamage(ViewRangeId id, String cause) {
        Shard owner = shards.get(id.range() % shards.size());
        owner.getLoop().execute(() -> owner.getRestoreShard().recordDamage(id, cause));
    }

    private void addShard(
            ShardRuntime shardRuntime,
            Transport shardTransport,
            RaftHost raftHost,
            ReplicatedMetadataService metadataService,
            ArrivalSurvey arrivalSurvey) {
        metadataService.supplyDiskEvidence(shardRuntime, shardTransport, raftHost);
        Shard shard = new Shard(shardRuntime, shardTransport, raftHost, metadataService, environment, sharedState);
        shard.start();
        shards.add(shard);
        if (shards.size() == environment.shards().size()) {
            shards.getFirst().getLoop().execute(() -> finishNode(metadataService, arrivalSurvey));
            return;
        }
        ShardRuntime runtime = environment.shards().get(shards.size());
        runtime.loop().execute(() -> {
            Transport transport = createTransport(runtime.shardIndex());
            RaftHost nextRaftHost =
                    new RaftHost(runtime, transport, environment.raftLog(), environment.isDiskNeverRestored());
            metadataService.maintainPeerAddresses(runtime.loop(), transport);
            addShard(runtime, transport, nextRaftHost, metadataService, arrivalSurvey);
        });
    }

    private void finishNode(ReplicatedMetadataService metadataService, ArrivalSurvey arrivalSurvey) {
        Shard firstShard = shards.getFirst();
        ClusterDatabase database = new ClusterDatabase(
                metadataService,
                shards.stream().map(Shard::getCoordinator).toList(),
                arrivalSurvey,
                sharedState.health());
        new FormatUpgrader(database, firstShard.getRuntime().loop()).start();
        var backupEnvironment = new TaskEnvironment(
                firstShard.getRuntime(),
                new TimedStorage(environment.backupStorage(), firstShard.getRuntime()),
                environment.scratchLocation(),
                environment.restoreLimitCheck(),
                firstShard.getMaintenanceBudget(),
                new MemoryQueue(sharedState.memory().getAccount(MemoryUse.BACKUP_READERS)),
                environment.baseStore(),
                environment.disk(),
                faults,
                metadataService,
                database,
                MaintenancePriority.REBUILD);
        var backupTasks = new TaskExecutor(
                backupEnvironment,
                new LocalReplicas(firstShard.getRuntime(), createCalls(firstShard, Shard::getReplicas)));
        var workerFactory = new JobWorkerFactory(
                firstShard,
                sharedState,
                createCalls(firstShard, Shard::getViews),
                createCalls(firstShard, Shard::getScrubber),
                new DigestFetcher(createCalls(firstShard, Shard::getDigestClient)),
                createCalls(firstShard, shard -> shard.getRuntime().backgroundWorkers()),
                environment.cpuMeter().getCpuCount(),
                backupEnvironment,
                new TaskChannel(
                        firstShard.getRuntime(), firstShard.getMaintenanceTransport(), backupTasks::executeTask));
        var jobRunner = new JobRunner(
                firstShard.getRuntime(), metadataService, firstShard::getMetadata, workerFactory::createWorker);
        shards.getFirst().addMetadataListener(jobRunner::handleMetadataChange);
        var removalMonitor = new RemovalMonitor(
                backupEnvironment,
                environment.options().undropRetention(),
                () -> metadataService.getLeaderId() == firstShard.getRuntime().nodeId());
        database.addMetadataListener(firstShard.getLoop(), removalMonitor::handleMetadataChange);
        List<PeerCopyShard> restoreShards =
                shards.stream().map(Shard::getRestoreShard).toList();
        for (Shard shard : shards) {
            var shardEnvironment = new PeerCopyEnvironment(
                    shard.getRuntime(),
                    shard.getMaintenanceTransport(),
                    layout,
                    shard::getMetadata,
                    shard.getMetadataService(),
                    shard.getMaintenanceBudget(),
                    shard::isSlow,
                    faults,
                    counters,
                    createCalls(shard, Shard::getViews),
                    new DigestFetcher(createCalls(shard, Shard::getDigestClient)),
                    environment.viewStore(),
                    environment.disk(),
                    sharedState
                            .memory()
                            .getAccount(
                                    MemoryUse.TRANSFER_CHUNKS,
                                    shard.getRuntime().shardIndex()));
            shard.getLoop()
                    .execute(() -> shard.addMetadataListener(shard.getRestoreShard()
                            .startPeerCopies(shardEnvironment, shard.getViews().getTargetSegments(), restoreShards)));
            if (shard.equals(firstShard)) {
                shard.getLoop().execute(() -> viewRangeSizes.startMeasuring(shardEnvironment));
            }
        }
        environment.baseStore().startMaintenance(firstShard.getMaintenanceBudget()::paceStoreWork);
        environment.viewStore().setRangeHandler(new ViewRangeHandler(layout, this::recordViewDamage));
        environment.viewStore().startMaintenance(firstShard.getMaintenanceBudget()::paceStoreWork);
        maintenanceBucket.setMinimumRateSupplier(
                () -> computeMinimumRates(firstShard.getMetadataService().getMetadata()));

        partSender = database.getPartSender();
        future.complete(new Node(environment, List.copyOf(shards), metadataService, database, gate, removalMonitor));
    }

    private <C> ShardCalls<C> createCalls(Shard caller, Function<Shard, C> componentGetter) {
        return new ShardCalls<>(
                caller.getLoop(),
                shards.stream().map(Shard::getLoop).toList(),
                shards.stream().map(componentGetter).toList());
    }

    /** A part may belong to any shard. Until all have started it fails, and its leader retries it. */
    private final class ForwardingPartSender implements PartSender {
        @Override
        public CompletableFuture<?> sendPart(int range, WriteId id, PartitionWrite part) {
            PartSender sender = partSender;
            return sender == null
                    ? CompletableFuture.failedFuture(
                            new RequestException(RequestException.Kind.UNAVAILABLE, "Its node is starting"))
                    : sender.sendPart(range, id, part);
        }

        @Override
        public CompletableFuture<@Nullable ReadResult> sendRequest(
                int range, TransactionRequest request, long resendHash) {
            PartSender sender = partSender;
            return sender == null
                    ? CompletableFuture.failedFuture(
                            new RequestException(RequestException.Kind.UNAVAILABLE, "Its node is starting"))
                    : sender.sendRequest(range, request, resendHash);
        }

        @Override
        public boolean isReachable(long nodeId) {
            PartSender sender = partSender;
            return sender == null || sender.isReachable(nodeId);
        }

        @Override
        public void abortBatch(PartitionWrite emptyPart) {
            PartSender sender = partSender;
            if (sender != null) {
                sender.abortBatch(emptyPart);
            }
        }
    }

    private Transport createTransport(int shardIndex) {
        long nodeId = environment.shards().get(shardIndex).nodeId();
        return new InstrumentedTransport(environment.transports().get(shardIndex), nodeId, faults, counters);
    }
}
