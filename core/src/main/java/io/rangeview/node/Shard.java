package io.rangeview.node;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LocalReplica;
import io.rangeview.cluster.LocalSite;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaReconciler;
import io.rangeview.coordinator.CoordinatorEnvironment;
import io.rangeview.coordinator.ShardCoordinator;
import io.rangeview.coordinator.admission.ReplayMonitor;
import io.rangeview.coordinator.admission.ViewLagMeter;
import io.rangeview.flow.Connectivity;
import io.rangeview.flow.CostScheduler;
import io.rangeview.flow.DiskAdmission;
import io.rangeview.flow.HealthDirectory;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.LoadReport;
import io.rangeview.flow.MaintenanceBucket;
import io.rangeview.flow.MaintenanceBudget;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.NodeHealth;
import io.rangeview.flow.NodePhase;
import io.rangeview.flow.QueueProbe;
import io.rangeview.flow.SiteDistances;
import io.rangeview.flow.YieldingWorkers;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.peercopy.PeerCopyShard;
import io.rangeview.repair.BaseScrubber;
import io.rangeview.repair.OmittedRowFinder;
import io.rangeview.repair.ScrubPacer;
import io.rangeview.repair.digest.DigestClient;
import io.rangeview.repair.digest.DigestServer;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.RaftHost;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.storage.Store;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.space.DiskReservations;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.migration.bounds.RowBoundsScanner;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.ApplyBacklog;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.BehindReplicas;
import io.rangeview.table.replica.ImageLogTrimmer;
import io.rangeview.table.replica.LargeEntryPermits;
import io.rangeview.table.replica.PartSender;
import io.rangeview.table.replica.ProposerEnvironment;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaEnvironment;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.SchemaQuota;
import io.rangeview.table.replica.ShortLivedValues;
import io.rangeview.table.replica.StepScheduler;
import io.rangeview.table.snapshot.FileChunk;
import io.rangeview.transport.Transport;
import io.rangeview.view.gate.GateSample;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.gate.ViewReader;
import io.rangeview.view.gate.ViewReplicaControl;
import io.rangeview.view.source.FeedSource;
import io.rangeview.view.source.OversizedChunkPermits;
import io.rangeview.view.source.SourceEnvironment;
import io.rangeview.view.subscriber.SubscriberEnvironment;
import io.rangeview.view.subscriber.ViewHost;
import io.rangeview.view.subscriber.ViewStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The components of one shard, wired together. It is created and used on the shard's event loop. */
final class Shard {
    private static final long MIN_TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** A learner this close to the commit index does not hold up commits once it votes. */
    private static final long MAX_PROMOTION_LAG_ENTRIES = 1000;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final Transport maintenanceTransport;
    private final MetadataService metadataService;
    private final SharedState shared;
    private final MaintenanceBudget maintenanceBudget;
    private final ShardStatistics statistics;
    private final LoadDirectory loads;
    private final DiskReservations disk;
    private final DiskAdmission diskAdmission;
    private final RaftHost raftHost;
    private final ApplyBacklog applyBacklog;
    private final ViewLagMeter lagMeter;
    private final CostScheduler costScheduler;
    private final CpuMeter cpuMeter;
    private final YieldingWorkers replicaWorkers;
    private final NodeHealth health;
    private final SiteDistances distances;
    private final FeedSource feedSource;
    private final ReplicaHost replicas;
    private final ViewHost views;
    private final ShardCoordinator coordinator;
    private final ReplayMonitor replayMonitor;
    private final Connectivity connectivity;
    private final ShardLifecycle lifecycle;
    private final OmittedRowFinder omittedRowFinder;
    private final BaseScrubber scrubber;
    private final DigestClient digestClient;
    private final PeerCopyShard restoreShard = new PeerCopyShard();
    private final List<Runnable> metadataListeners = new ArrayList<>();
    private ClusterMetadata metadata;
    private boolean isMoveTarget;

    /** What all shards of a node share besides its environment. */
    record SharedState(
            MemoryAccounts memory,
            ViewStorage viewStorage,
            ViewGate gate,
            ViewReplicaControl viewControl,
            MaintenanceBucket maintenanceBucket,
            HealthDirectory health,
            PartSender partSender,
            LargeEntryPermits largeEntryPermits,
            ShortLivedValues shortLivedValues,

            OversizedChunkPermits chunkPermits,
            FaultInjector faults,
            Counters counters) {}

    private final class UnfinishedWork implements NodeHealth.ShardWork {
        private final BehindReplicas behindReplicas = new BehindReplicas(runtime);

        @Override
        public long measureApplyBacklogNanos() {
            return applyBacklog.measureBacklogNanos(replicas.listMembers());
        }

        @Override
        public List<Integer> listBehindRanges(boolean isSlow) {
            return behindReplicas.listRanges(isSlow ? replicas.listMembers() : List.of());
        }

        @Override
        public boolean isCpuSaturated() {
            return cpuMeter.isSaturated();
        }

        @Override
        public int countClientRequests() {
            return coordinator.countUnfinishedRequests();
        }
    }

    Shard(
            ShardRuntime runtime,
            Transport shardTransport,
            RaftHost raftHost,
            MetadataService metadataService,
            NodeEnvironment environment,
            SharedState shared) {
        NodeOptions options = environment.options();
        this.runtime = runtime;
        this.distances = new SiteDistances(new LocalSite(runtime.nodeId(), this::getMetadata));
        this.transport = new SiteAwareTransport(shardTransport, distances);
        this.maintenanceTransport = new MaintenanceTransport(transport, runtime.nodeId(), raftHost.getAvailability());
        this.metadataService = metadataService;
        this.shared = shared;
        this.maintenanceBudget = new MaintenanceBudget(shared.maintenanceBucket(), runtime, environment.raftLog());
        this.statistics = new ShardStatistics(runtime);
        this.loads = new LoadDirectory(runtime, transport);
        this.metadata = metadataService.getMetadata();
        this.raftHost = raftHost;
        this.disk = environment.disk();
        this.diskAdmission = new DiskAdmission(runtime, transport, disk, this::getMetadata);
        raftHost.setFeatureVersion(() -> getMetadata().features().activeVersion());
        raftHost.setAppendPolicy(diskAdmission::mayAppend);
        raftHost.setMemoryAccounts(getAccount(MemoryUse.LOG_CACHE), getAccount(MemoryUse.LOADED_ENTRIES));
        raftHost.getStallDetector().monitorFlushes(environment.baseStore());
        raftHost.getStallDetector().monitorFlushes(environment.viewStore());
        raftHost.setLoadPacer((byteCount, entryCount, next) ->
                maintenanceBudget.paceRead(MaintenancePriority.RESTORE, byteCount, entryCount, next));
        ViewGate gate = shared.gate();
        this.applyBacklog = new ApplyBacklog(runtime);
        this.cpuMeter = environment.cpuMeter();
        this.replicaWorkers = new YieldingWorkers(runtime);
        this.costScheduler = new CostScheduler(runtime.clock());
        this.lagMeter = new ViewLagMeter(runtime, this::sampleGate);
        transport.addPeerListener((_, isReachable) -> {
            if (!isReachable) {
                lagMeter.recordPeerLoss();
            }
        });
        this.health = new NodeHealth(
                runtime,
                transport,
                distances,
                new QueueProbe(runtime, environment.raftLog()),
                new UnfinishedWork(),
                shared.health());
        this.connectivity = new Connectivity(
                runtime, transport, this::getMetadata, loads::isInFullService, health::isReturnPingUnanswered);
        this.feedSource = new FeedSource(
                new SourceEnvironment(
                        runtime,
                        maintenanceBudget,
                        shared.faults(),
                        shared.counters(),
                        shared.chunkPermits(),
                        this::isSlow),
                transport,
                () -> getMetadata().features().activeVersion(),
                metadata.getLayout().rangeCount(),
                shared.memory(),
                this::findReplica);
        this.scrubber = new BaseScrubber(
                runtime,
                this::getMetadata,
                this::findReplica,
                new ScrubPacer(maintenanceBudget, shared.faults()),
                statistics.getLargestPartitions());
        this.replicas = new ReplicaHost(
                createReplicaEnvironment(options.queueBytes()),
                createProposerEnvironment(),
                environment.baseStore(),
                raftHost,
                new ReplicaObservers(feedSource, scrubber, costScheduler));
        this.views = new ViewHost(createSubscriberEnvironment(), shared.viewStorage(), gate);
        this.omittedRowFinder =
                new OmittedRowFinder(runtime, maintenanceBudget, shared.counters(), replicas::listReplicas);
        var digestServer = new DigestServer(runtime, metadata.getLayout(), this::findReplica, scrubber);
        this.digestClient =
                new DigestClient(runtime, maintenanceTransport, this::getMetadata, this::isSlow, digestServer);
        ReadThrottle readThrottle =
                new ReadThrottle(runtime, raftHost.getStallDetector().getStoreTasks(), shared.memory(), costScheduler);
        ViewReader viewReader = new ViewReader(
                runtime,
                this::getMetadata,
                metadataService,
                readThrottle,
                environment.viewStore(),
                gate,
                shared.viewControl(),
                shared.memory().getAccount(MemoryUse.CUT_ROWS),
                shared.memory().getAccount(MemoryUse.PARTITION_WATCHES),
                connectivity::isIsolated);
        this.replayMonitor = new ReplayMonitor(runtime, this::getMetadata, replicas);
        var recoveryGate = new RecoveryGate(
                runtime.getNowNanos(),
                transport,
                loads,
                () -> metadata.schema().getViews().stream()
                        .map(view -> gate.sampleStatus(view.id(), runtime.shardIndex())));
        this.lifecycle = new ShardLifecycle(
                runtime,
                replayMonitor,
                recoveryGate,
                connectivity,
                loads,
                replicas,
                () -> isMoveTarget,
                environment.compiler());
        this.coordinator = createCoordinator(environment.viewStore(), viewReader, readThrottle, options);

        runtime.loop().scheduleRepeatedly(LoadDirectory.TICK_NANOS, () -> {
            publishLoad();
            health.getLoopDelayMeter().takeSample();
            diskAdmission.handleTick();
            if (runtime.shardIndex() == 0) {
                RaftLog log = environment.raftLog();
                log.limitDiskBytes(log.getDiskBytes() + disk.getAvailableLogBytes());
            }
            coordinator.retainReplacedValues(environment.baseStore());
        });
        health.getLoopDelayMeter().setListener(coordinator::recordLoopDelay);
        raftHost.setLeadershipListener(coordinator::announceLeadership);
        long changeLogBytes = options.changeLogMaxBytes() / runtime.shardCount();
        runtime.loop()
                .scheduleRepeatedly(
                        Math.clamp(
                                TimeUnit.NANOSECONDS.convert(options.changeLogRetention()) / 2,
                                MIN_TRIM_INTERVAL_NANOS,
                                MAX_TRIM_INTERVAL_NANOS),
                        () -> replicas.trimChangeLogs(options.changeLogRetention(), changeLogBytes));
        runtime.loop()
                .scheduleRepeatedly(
                        ImageLogTrimmer.INTERVAL_NANOS,
                        () -> replicas.trimImageLogs(options.imageLogMaxBytes() / runtime.shardCount()));
    }

    void start() {
        omittedRowFinder.start();
        new RowBoundsScanner(runtime, maintenanceBudget, replicas::listReplicas).start();
        addMetadataListener(replicas::handleMetadataChange);
        addMetadataListener(views::handleMetadataChange);
        addMetadataListener(() -> isMoveTarget = metadata.ranges().stream()
                .map(RangePlacement::move)
                .anyMatch(move -> move != null && move.targetId() == runtime.nodeId()));
        addMetadataListener(() -> lifecycle.handleMetadataChange(metadata));
        metadataService.addListener(getLoop(), newMetadata -> {
            metadata = newMetadata;
            metadataListeners.forEach(Runnable::run);
        });
        var reconciler = new ReplicaReconciler(
                runtime,
                transport,
                metadataService,
                this::findLocalReplica,
                this::shouldAvoid,
                (peerId, range) -> loads.acceptsLeadership(peerId, range, connectivity.isIsolated()));
        reconciler.start();
        health.setSlownessListener(reconciler::reconcileRanges);
    }

    /** Runs {@code listener} now and after each change of the shard's metadata. */
    void addMetadataListener(Runnable listener) {
        metadataListeners.add(listener);
        listener.run();
    }

    EventLoop getLoop() {
        return runtime.loop();
    }

    ShardRuntime getRuntime() {
        return runtime;
    }

    Transport getTransport() {
        return transport;
    }

    Transport getMaintenanceTransport() {
        return maintenanceTransport;
    }

    MetadataService getMetadataService() {
        return metadataService;
    }

    /** Returns the metadata that this shard's components have been told of. */
    ClusterMetadata getMetadata() {
        return metadata;
    }

    MaintenanceBudget getMaintenanceBudget() {
        return maintenanceBudget;
    }

    MaintenanceBucket getMaintenanceBucket() {
        return shared.maintenanceBucket();
    }

    boolean isSlow() {
        return isSlow(runtime.nodeId());
    }

    boolean isSlow(long nodeId) {
        return shared.health().isSlow(nodeId);
    }

    HealthDirectory getHealthDirectory() {
        return shared.health();
    }

    ShardStatistics getStatistics() {
        return statistics;
    }

    FaultInjector getFaults() {
        return shared.faults();
    }

    Counters getCounters() {
        return shared.counters();
    }

    void awaitSafeStop(IntConsumer callback) {
        raftHost.awaitSafeStop(nodeId -> loads.getPhase(nodeId) == NodePhase.STOPPING, callback);
    }

    RaftHost getRaftHost() {
        return raftHost;
    }

    ReplicaHost getReplicas() {
        return replicas;
    }

    ViewHost getViews() {
        return views;
    }

    ShardCoordinator getCoordinator() {
        return coordinator;
    }

    OmittedRowFinder getOmittedRowFinder() {
        return omittedRowFinder;
    }

    BaseScrubber getScrubber() {
        return scrubber;
    }

    DigestClient getDigestClient() {
        return digestClient;
    }

    /** Tells the peers to take this shard's work. */
    void announceStop() {
        lifecycle.startStopping();
        publishLoad();
    }

    ShardLifecycle getLifecycle() {
        return lifecycle;
    }

    PeerCopyShard getRestoreShard() {
        return restoreShard;
    }

    /** Returns a future that completes when this shard has replayed its log. Any thread may call this. */
    CompletableFuture<Void> getReplayCompletion() {
        return replayMonitor.getCompletion();
    }

    private ReplicaEnvironment createReplicaEnvironment(long queueBytes) {
        return new ReplicaEnvironment(
                runtime.withForegroundWorkers(replicaWorkers),
                maintenanceTransport,
                metadata.getLayout(),
                this::getMetadata,
                metadataService,
                maintenanceBudget,
                this::isSlow,
                shared.faults(),
                shared.counters(),
                queueBytes,
                shared.memory(),
                shared.largeEntryPermits(),
                shared.shortLivedValues(),
                disk,
                FileChunk.createBufferPool(runtime.shardCount()));
    }

    private ProposerEnvironment createProposerEnvironment() {
        var deleteSteps = new StepScheduler(runtime.loop(), maintenanceBudget, MaintenancePriority.REBUILD, loads);
        var cleanupSteps = new StepScheduler(runtime.loop(), maintenanceBudget, MaintenancePriority.SCRUB, loads);
        return new ProposerEnvironment(
                runtime,
                () -> metadata,
                loads,
                diskAdmission,
                shared.memory().getAccount(MemoryUse.WRITE_PROPOSALS, runtime.shardIndex()),
                new SchemaQuota(runtime, shared.memory().getAccount(MemoryUse.SCHEMA_PROPOSALS, runtime.shardIndex())),
                shared.partSender(),
                deleteSteps,
                cleanupSteps);
    }

    private ShardCoordinator createCoordinator(
            Store viewStore, ViewReader viewReader, ReadThrottle readThrottle, NodeOptions options) {
        var environment = new CoordinatorEnvironment(
                runtime,
                transport,
                this::getMetadata,
                loads,
                connectivity,
                health::areAllPeersSilent,
                lifecycle::defersConnections,
                this::shouldAvoid,
                () -> diskAdmission.shouldAvoid(runtime.nodeId()),
                viewStore::exceedsScanCache,
                this::isViewRangeFresh,
                maintenanceBudget,
                shared.counters(),
                statistics,
                shared.memory());
        return new ShardCoordinator(
                environment, replicas, viewReader, readThrottle, shared.shortLivedValues(), options.requestTimeout());
    }

    private SubscriberEnvironment createSubscriberEnvironment() {
        return new SubscriberEnvironment(
                runtime,
                transport,
                this::getMetadata,
                metadataService,
                maintenanceBudget,
                shared.counters(),
                statistics,
                this::shouldAvoid,
                loads::mayPeerBeReplaying,
                nodeId -> loads.getPhase(nodeId).isOutOfService(),
                loads::isBehind,
                disk,
                () -> diskAdmission.isBypassed(runtime.nodeId()),
                getAccount(MemoryUse.INCOMING_FRAMES),
                getAccount(MemoryUse.STAGED_ROWS));
    }

    private MemoryAccount getAccount(MemoryUse use) {
        return shared.memory().getAccount(use, runtime.shardIndex());
    }

    private boolean isViewRangeFresh(int viewId, int viewRange) {
        Table view = getMetadata().schema().findTable(viewId);
        return view != null
                && view.view() != null
                && shared.gate()
                        .getStatus(viewId, viewRange)
                        .isFresh(
                                runtime.clock(),
                                TimeUnit.MILLISECONDS.toNanos(view.view().maxStalenessMillis()));
    }

    private GateSample sampleGate(int viewId) {
        return views.sampleGate(viewId);
    }

    private boolean shouldAvoid(long nodeId) {
        return isSlow(nodeId) || diskAdmission.shouldAvoid(nodeId);
    }

    /** Clients and an operator's repair wait for this slow node, but no quorum or proof does while its ranges' other replicas are healthy. */
    private boolean shouldReplicasYield() {
        long nodeId = runtime.nodeId();
        boolean isAwaited =
                (health.areWritesDelayed() && shared.maintenanceBucket().hasForegroundWork())
                        || metadata.jobs().stream().anyMatch(job -> job.isOperatorRepairWaitingFor(nodeId));
        return isAwaited
                && cpuMeter.isSaturated()
                && metadata.ranges().stream()
                        .map(RangePlacement::replicas)
                        .filter(replicaIds -> replicaIds.contains(nodeId))
                        .allMatch(replicaIds -> replicaIds.stream()
                                        .filter(id -> transport.isReachable(id)
                                                && !shouldAvoid(id)
                                                && !loads.getPhase(id).isOutOfService())
                                        .count()
                                > replicaIds.size() / 2);
    }

    private void publishLoad() {
        // A write waits to be applied, and then to be stored in its views. The gate shows later what both queues miss.
        long queueLagNanos = applyBacklog.getCommonBacklogNanos() + views.getBacklogNanos();
        long gateLagNanos = lagMeter.measureLagNanos(metadata.schema().getViews(), health.getQueueNanos());
        LoadReport load = lifecycle.handleTick(Math.max(queueLagNanos, gateLagNanos), health.getQueueNanos());
        if (load.phase().isOutOfService() || connectivity.isIsolated()) {
            lagMeter.recordAbsence();
        }
        loads.publishReport(load, metadata.ranges());
        replicaWorkers.addSample(isSlow() && shouldReplicasYield());
        maintenanceBudget.recordLoad(health.getQueueNanos(), queueLagNanos, loads.getMaxViewLagNanos());
        long distanceNanos = distances.getMaxDistanceNanos(transport.getReachablePeers());
        maintenanceBudget.setDistanceNanos(distanceNanos);
        coordinator.setDistanceNanos(distanceNanos);
        coordinator.adjustWriteLimit();
        costScheduler.handleTick(
                Math.max(queueLagNanos, health.getLoopDelayMeter().getLocalDelayNanos()),
                coordinator.checkWriteOverload(cpuMeter::isSaturated));
    }

    private @Nullable BaseReplica findReplica(int range) {
        return replicas.findReplica(range);
    }

    private @Nullable LocalReplica findLocalReplica(int range) {
        RangeMember member = replicas.findMember(range);
        if (member == null) {
            return replicas.getWitnesses().getWitnessesByRange().get(range);
        }
        return new LocalReplica() {
            @Override
            public RaftGroup getRaftGroup() {
                return member.getRaftGroup();
            }

            @Override
            public boolean isReadyForPromotion() {
                BaseReplica replica = member.getReplica();
                return replica != null
                        && replica.getSurvivorCheck().prepareShrink()
                        && getRaftGroup().getCommitIndex() - replica.getAppliedIndex() <= MAX_PROMOTION_LAG_ENTRIES
                        && restoreShard.areViewsReadyForPromotion(range);
            }
        };
    }
}
