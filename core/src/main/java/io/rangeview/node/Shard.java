package io.rangeview.node;

import io.rangeview.cluster.LocalReplica;
import io.rangeview.cluster.ReplicaReconciler;
import io.rangeview.coordinator.CoordinatorEnvironment;
import io.rangeview.coordinator.ShardCoordinator;
import io.rangeview.coordinator.admission.ReplayMonitor;
import io.rangeview.coordinator.admission.ViewLagMeter;
import io.rangeview.flow.LoadDirectory;
import io.rangeview.flow.LoadReport;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.flow.NodeHealth;
import io.rangeview.flow.QueueProbe;
import io.rangeview.repair.BaseScrubber;
import io.rangeview.repair.OmittedRowFinder;
import io.rangeview.repair.ScrubPacer;
import io.rangeview.repair.digest.DigestClient;
import io.rangeview.repair.digest.DigestMessage;
import io.rangeview.repair.digest.DigestServer;
import io.rangeview.replication.RaftGroup;
import io.rangeview.replication.RaftHost;
import io.rangeview.restore.RestoreShard;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.table.replica.ApplyBacklog;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.gate.ViewReader;
import io.rangeview.view.gate.ViewReplicaControl;
import io.rangeview.view.source.FeedSource;
import io.rangeview.view.source.SourceEnvironment;
import io.rangeview.view.subscriber.SubscriberEnvironment;
import io.rangeview.view.subscriber.ViewHost;
import io.rangeview.view.subscriber.ViewStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The components of one shard, wired together. It is created and used on the shard's event loop. */
final class Shard {
    private static final long MIN_TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** A learner this close to the commit index does not hold up commits once it votes. */
    private static final long MAX_PROMOTION_LAG_ENTRIES = 1000;

    private final ShardContext context;
    private final RaftHost raftHost;
    private final ApplyBacklog applyBacklog;
    private final ViewLagMeter lagMeter;
    private final NodeHealth health;
    private final FeedSource feedSource;
    private final ReplicaHost replicas;
    private final ViewHost views;
    private final ShardCoordinator coordinator;
    private final ReplayMonitor replayMonitor;
    private final OmittedRowFinder omittedRowFinder;
    private final BaseScrubber scrubber;
    private final DigestClient digestClient;
    private final RestoreShard restoreShard = new RestoreShard();
    private final List<Runnable> metadataListeners = new ArrayList<>();

    /** What all shards of a node share besides its environment. */
    record SharedState(ViewStorage viewStorage, ViewGate gate, ViewReplicaControl viewControl) {}

    Shard(ShardContext context, RaftHost raftHost, NodeEnvironment environment, SharedState shared) {
        NodeOptions options = environment.options();
        ShardRuntime runtime = context.getRuntime();
        this.context = context;
        this.raftHost = raftHost;
        raftHost.setMaxCachedBytes(options.queueBytes());
        raftHost.setLoadPacer((byteCount, entryCount, next) ->
                context.getMaintenanceBudget().paceRead(MaintenancePriority.RESTORE, byteCount, entryCount, next));
        ViewGate gate = shared.gate();
        this.applyBacklog = new ApplyBacklog(runtime);
        this.lagMeter = new ViewLagMeter(runtime, gate);
        context.getTransport().addPeerListener((_, isReachable) -> {
            if (!isReachable) {
                lagMeter.recordPeerLoss();
            }
        });
        this.health = new NodeHealth(
                runtime,
                context.getTransport(),
                new QueueProbe(runtime, environment.raftLog()),
                () -> applyBacklog.measureBacklogNanos(getReplicas().listReplicas()));
        this.feedSource = new FeedSource(
                new SourceEnvironment(
                        runtime, context.getMaintenanceBudget(), context.getFaults(), context.getCounters()),
                context.getTransport(),
                context.getLayout().rangeCount(),
                options.queueBytes(),
                this::findReplica);
        this.scrubber = new BaseScrubber(
                runtime,
                context::getMetadata,
                this::findReplica,
                new ScrubPacer(context.getMaintenanceBudget(), context.getFaults()),
                context.getStatistics().getLargestPartitions());
        this.replicas =
                new ReplicaHost(context, environment.baseStore(), raftHost, new ReplicaObservers(feedSource, scrubber));
        this.views = new ViewHost(createSubscriberEnvironment(options.queueBytes()), shared.viewStorage(), gate);
        this.omittedRowFinder = new OmittedRowFinder(
                runtime, context.getMaintenanceBudget(), context.getCounters(), replicas::listReplicas);
        this.digestClient = new DigestClient(runtime, context.getTransport(), context::getMetadata);
        var digestServer =
                new DigestServer(runtime, context.getTransport(), context.getLayout(), this::findReplica, scrubber);
        DigestMessage.routeMessages(context.getTransport(), digestServer, digestClient);
        ReadThrottle readThrottle = new ReadThrottle(runtime, options.queueBytes());
        ViewReader viewReader = new ViewReader(
                runtime,
                context::getMetadata,
                context.getMetadataService(),
                readThrottle,
                environment.viewStore(),
                gate,
                shared.viewControl());
        this.coordinator = createCoordinator(viewReader, readThrottle, options.requestTimeout());
        this.replayMonitor = new ReplayMonitor(runtime, context::getMetadata, replicas);
        runtime.loop().scheduleRepeatedly(LoadDirectory.TICK_NANOS, this::publishLoad);
        raftHost.setLeadershipListener(coordinator::announceLeadership);
        long changeLogBytes = options.changeLogMaxBytes() / runtime.shardCount();
        runtime.loop()
                .scheduleRepeatedly(
                        Math.clamp(
                                TimeUnit.NANOSECONDS.convert(options.changeLogRetention()) / 2,
                                MIN_TRIM_INTERVAL_NANOS,
                                MAX_TRIM_INTERVAL_NANOS),
                        () -> replicas.trimChangeLogs(options.changeLogRetention(), changeLogBytes));
    }

    void start() {
        omittedRowFinder.start();
        addMetadataListener(replicas::handleMetadataChange);
        addMetadataListener(views::handleMetadataChange);
        context.getMetadataService().addListener(getLoop(), metadata -> {
            context.setMetadata(metadata);
            metadataListeners.forEach(Runnable::run);
        });
        new ReplicaReconciler(
                        context.getRuntime(),
                        context.getTransport(),
                        context.getMetadataService(),
                        this::findLocalReplica,
                        health::isSlow)
                .start();
    }

    /** Runs {@code listener} now and after each change of the shard's metadata. */
    void addMetadataListener(Runnable listener) {
        metadataListeners.add(listener);
        listener.run();
    }

    EventLoop getLoop() {
        return context.getRuntime().loop();
    }

    ShardContext getContext() {
        return context;
    }

    RaftHost getRaftHost() {
        return raftHost;
    }

    ReplicaHost getReplicas() {
        return replicas;
    }

    FeedSource getFeedSource() {
        return feedSource;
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

    RestoreShard getRestoreShard() {
        return restoreShard;
    }

    /** Returns a future that completes when this shard has replayed its log. Any thread may call this. */
    CompletableFuture<Void> getReplayCompletion() {
        return replayMonitor.getCompletion();
    }

    private ShardCoordinator createCoordinator(
            ViewReader viewReader, ReadThrottle readThrottle, Duration requestTimeout) {
        var environment = new CoordinatorEnvironment(
                context.getRuntime(),
                context.getTransport(),
                context::getMetadata,
                context.getLoads(),
                health::isSlow,
                context.getMaintenanceBudget(),
                context.getCounters(),
                context.getStatistics(),
                context.getQueueBytes());
        return new ShardCoordinator(environment, replicas, viewReader, readThrottle, requestTimeout);
    }

    private SubscriberEnvironment createSubscriberEnvironment(long queueBytes) {
        return new SubscriberEnvironment(
                context.getRuntime(),
                context.getTransport(),
                context::getMetadata,
                context.getMetadataService(),
                context.getMaintenanceBudget(),
                context.getCounters(),
                context.getStatistics(),
                health::isSlow,
                context.getLoads()::isBehind,
                queueBytes);
    }

    private void publishLoad() {
        // A write waits to be applied, and then to be stored in its views. The gate shows later what both queues miss.
        long queueLagNanos = applyBacklog.getCommonBacklogNanos() + views.getBacklogNanos();
        long gateLagNanos =
                lagMeter.measureLagNanos(context.getMetadata().schema().getViews(), health.getQueueNanos());
        LoadReport load = new LoadReport(Math.max(queueLagNanos, gateLagNanos), replayMonitor.pollReplay());
        context.getLoads().publishReport(load, context.getMetadata().ranges());
        coordinator.adjustWriteLimit();
    }

    private @Nullable BaseReplica findReplica(int range) {
        return replicas.findReplica(range);
    }

    private @Nullable LocalReplica findLocalReplica(int range) {
        RangeMember member = replicas.findMember(range);
        if (member == null) {
            return null;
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
                        && getRaftGroup().getCommitIndex() - replica.getAppliedIndex() <= MAX_PROMOTION_LAG_ENTRIES
                        && restoreShard.areViewsReadyForPromotion(range);
            }
        };
    }
}
