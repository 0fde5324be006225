package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.InternalCommand;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.SlowNode;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.codec.ByteReader;
import io.rangeview.replication.RaftHost;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.DurableFile;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.rpc.RpcChannel;
import io.rangeview.transport.rpc.RpcEndpoint;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link MetadataService} of a node, on the Raft host and event loop of shard 0. Thread-safe. */
public final class ReplicatedMetadataService implements MetadataService {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedMetadataService.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A listener with at most one queued delivery. */
    private final class Subscription {
        private final Executor executor;
        private final Consumer<ClusterMetadata> listener;
        private final AtomicBoolean isQueued = new AtomicBoolean();
        private long deliveredVersion = -1;

        Subscription(Executor executor, Consumer<ClusterMetadata> listener) {
            this.executor = executor;
            this.listener = listener;
        }

        void requestDelivery() {
            if (isQueued.compareAndSet(false, true)) {
                executor.execute(this::deliverMetadata);
            }
        }

        private synchronized void deliverMetadata() {
            isQueued.set(false);
            ClusterMetadata latest = metadata;
            if (latest.version() != deliveredVersion) {
                deliveredVersion = latest.version();
                listener.accept(latest);
            }
        }
    }

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RpcChannel<MetadataMessage> channel;
    private final MetadataOptions options;
    private final MetadataReplica replica;
    private final CommandForwarder forwarder;
    private final LinearizableReader reader;
    private final NodeReporter reporter;
    private final MetadataLeader leader;
    private final RoleLease roleLease;
    private final StalenessBarrier stalenessBarrier;
    private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
    private final List<Runnable> confirmationListeners = new CopyOnWriteArrayList<>();
    private final List<Runnable> seedListeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<RemovedNode> removal = new CompletableFuture<>();
    private volatile ClusterMetadata metadata;
    private volatile long leaderId;
    private boolean isUpgradeCommandPending;
    private boolean isRoleCommandPending;
    private List<InetSocketAddress> announcedSeeds;

    /**
     * Reads {@code file}, and so blocks.
     *
     * @throws io.rangeview.storage.CorruptionException if the file is damaged; the node must then rejoin as an empty one
     */
    public ReplicatedMetadataService(
            ShardRuntime runtime,
            Transport transport,
            RaftHost raftHost,
            DurableFile file,
            RangeSchemaSource rangeSchemas,
            MetadataOptions options) {
        this.runtime = runtime;
        this.transport = transport;
        this.options = options;
        announcedSeeds = options.seeds().get();
        channel = new RpcChannel<>(runtime, transport, Channel.METADATA);
        replica = new MetadataReplica(
                runtime,
                raftHost,
                file,
                rangeSchemas,
                options.versionSupport(),
                new RevocationSender(runtime, transport, channel));
        forwarder = new CommandForwarder(runtime, channel, replica);
        reader = new LinearizableReader(runtime, replica);
        reporter = new NodeReporter(runtime, transport, channel, options, replica, forwarder);
        leader = new MetadataLeader(runtime, transport, options, replica, forwarder);
        MetadataSnapshot durable = replica.getDurable();
        metadata = durable == null ? ClusterMetadata.createEmpty(options.identity()) : durable.getMetadata();
        roleLease = new RoleLease(runtime, transport, channel, metadata);
        stalenessBarrier = new StalenessBarrier(runtime, channel, forwarder);
    }

    /** Sets the source of the slow nodes, by id, that the planner and the group's leadership avoid. Call it on the service's loop. */
    public void setSlowNodeSupplier(Supplier<Map<Long, SlowNode>> supplier) {
        leader.setSlowNodeSupplier(supplier);
    }

    /** Opens, founds or joins the group, and from then on maintains the peer addresses of shard 0. */
    public void start() {
        maintainPeerAddresses(runtime.loop(), transport);
        runtime.loop().execute(() -> {
            channel.startServer(MetadataMessage.class, this::handleMessage);
            transport.addPeerListener((peerId, _) -> roleLease.recordContact(peerId));
            replica.addChangeListener(this::handleReplicaChange);
            replica.start(options);
            handleReplicaChange();
            runtime.loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
        });
    }

    /** Keeps {@code shardTransport}, which belongs to {@code loop}, connected to the seeds and all other members. */
    public void maintainPeerAddresses(EventLoop loop, Transport shardTransport) {
        List<NodeInfo> knownNodes = new ArrayList<>(List.of(options.self()));
        Runnable update = () -> loop.execute(() -> shardTransport.setPeerAddresses(listPeerAddresses(knownNodes)));
        seedListeners.add(update);
        update.run();
        addListener(loop, latest -> {
            List<NodeInfo> nodes = latest.members().stream().map(Member::info).toList();
            if (!nodes.equals(knownNodes)) {
                knownNodes.clear();
                knownNodes.addAll(nodes);
                shardTransport.setPeerAddresses(listPeerAddresses(nodes));
            }
        });
    }

    /** Gives one shard's Raft host the cluster's knowledge of disks and recoveries. Call it on that shard's event loop. */
    public void supplyDiskEvidence(ShardRuntime shard, Transport shardTransport, RaftHost raftHost) {
        MemberDiskEvidence evidence = new MemberDiskEvidence(shard, shardTransport, raftHost, this, options);
        evidence.start();
        raftHost.setDiskEvidence(evidence);
        raftHost.setRecoveryFence(replica.getRecoveryFence());
        confirmationListeners.add(() -> shard.loop().execute(raftHost::confirmDisks));
    }

    /** Calls {@link RaftHost#confirmDisks} on every shard of every reachable node, this one included. */
    public void confirmDisks() {
        runtime.loop().execute(() -> {
            MetadataMessage message = new MetadataMessage.DiskConfirmation();
            transport.getReachablePeers().forEach(peerId -> channel.sendNotification(peerId, message));
            channel.sendNotification(runtime.nodeId(), message);
        });
    }

    /** Returns a future that completes when this node learns that it is no longer a member. */
    public CompletableFuture<RemovedNode> getRemoval() {
        return removal;
    }

    @Override
    public long getLeaderId() {
        return leaderId;
    }

    /** Returns the members that this node cannot reach if it is the leader, and otherwise none. */
    public List<NodeFailure> listNodeFailures() {
        return leaderId == runtime.nodeId() ? leader.getNodeFailures() : List.of();
    }

    @Override
    public ClusterMetadata getMetadata() {
        return metadata;
    }

    @Override
    public void addListener(Executor executor, Consumer<ClusterMetadata> listener) {
        Subscription subscription = new Subscription(executor, listener);
        subscriptions.add(subscription);
        subscription.requestDelivery();
    }

    @Override
    public CompletableFuture<CommandResult> submit(MetadataCommand command) {
        if (LayoutChange.findLayout(command).isPresent()) {
            return readLatest().thenComposeAsync(_ -> startLayoutChange(command), runtime.loop());
        }
        CompletableFuture<CommandResult> future = new CompletableFuture<>();
        runtime.loop().execute(() -> forwarder.submitCommand(command, future));
        return future;
    }

    private CompletableFuture<CommandResult> startLayoutChange(MetadataCommand command) {
        CompletableFuture<CommandResult> future = new CompletableFuture<>();
        new LayoutChange(runtime, channel, forwarder, command, future).pollMembers(this::getMetadata);
        return future;
    }

    @Override
    public CompletableFuture<ClusterMetadata> readLatest() {
        CompletableFuture<ClusterMetadata> future = new CompletableFuture<>();
        runtime.loop().execute(() -> reader.startRead(future));
        return future;
    }

    @Override
    public CompletableFuture<RoleHistory.Snapshot> readRoleHistory() {
        return readLatest()
                .thenApplyAsync(
                        _ -> {
                            MetadataState state =
                                    Objects.requireNonNull(replica.getApplied()).state();
                            if (state.roleHistory() == null) {
                                throw new IllegalStateException(
                                        "the roles have no history, because the archive job has ended");
                            }
                            return new RoleHistory.Snapshot(state.metadata().roles(), state.roleHistory());
                        },
                        runtime.loop());
    }

    @Override
    public RoleSnapshot getRoles() {
        return roleLease.getRoles();
    }

    @Override
    public CompletableFuture<Void> awaitRoleConfirmation() {
        return runtime.clusterClock().confirmTimeMicros().thenCompose(_ -> awaitLease());
    }

    private CompletableFuture<Void> awaitLease() {
        if (getRoles().isConfirmed()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> future = new CompletableFuture<>();
        runtime.loop().execute(() -> roleLease.addWaiter(future));
        return future;
    }

    @Override
    public CompletableFuture<Void> awaitRolesOnAllNodes() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        runtime.loop().execute(() -> new RevocationBarrier(runtime, channel, metadata, future).startPolling());
        return future;
    }

    @Override
    public CompletableFuture<Void> awaitMaxStalenessOnAllNodes(String viewName) {
        if (!metadata.schema().getStalenessDecreases().containsKey(viewName)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> future = new CompletableFuture<>();
        runtime.loop().execute(() -> stalenessBarrier.addWaiter(viewName, future));
        return future;
    }

    private void handleMessage(RpcEndpoint.Caller caller, MetadataMessage message) {
        long senderId = caller.route().nodeId();
        switch (message) {
            case MetadataMessage.Submit submit -> leader.proposeBatch(submit.batch());
            case MetadataMessage.Snapshot snapshot ->
                replica.installSnapshot(MetadataSnapshot.readFrom(new ByteReader(snapshot.content())));
            case MetadataMessage.NodeReport report -> {
                leader.recordDiskUsage(senderId, report.diskUsage());
                reporter.handleReport(report);
            }
            case MetadataMessage.LeaseRequest request -> {
                roleLease.handleRequest(caller, request);
                submitRoleCommandIfDue();
            }
            case MetadataMessage.VersionQuery(long absentNodeId) ->
                channel.sendResponse(
                        caller,
                        new MetadataMessage.VersionReport(
                                metadata.version(),
                                roleLease.getVersion(),
                                roleLease.getRemainingGrantNanos(absentNodeId),
                                roleLease.computeRemovedNodeGrantNanos()));
            case MetadataMessage.RevocationReport report -> {
                if (replica.storeRevocations(report)) {
                    channel.sendResponse(caller, new MetadataMessage.RevocationReceipt());
                }
            }
            case MetadataMessage.DiskConfirmation _ -> {
                LOGGER.info(
                        "An operator has confirmed through node {} that no reachable disk is an old copy", senderId);
                confirmationListeners.forEach(Runnable::run);
            }
        }
    }

    private void handleTick() {
        announceSeedsIfChanged();
        updateRoleLease();
        roleLease.handleTick();
        stalenessBarrier.handleTick(metadata, leaderId == runtime.nodeId());
        submitUpgradeCommandIfDue();
        submitRoleCommandIfDue();
        forwarder.handleTick();
        reader.advanceReads();
        reporter.sendReportIfDue();
        leader.performDuties();
    }

    private void announceSeedsIfChanged() {
        List<InetSocketAddress> seeds = options.seeds().get();
        if (!seeds.equals(announcedSeeds)) {
            LOGGER.info("The seeds now have the addresses {}", seeds);
            announcedSeeds = seeds;
            seedListeners.forEach(Runnable::run);
        }
    }

    private void submitUpgradeCommandIfDue() {
        MetadataCommand command = options.versionSupport().findDueCommand(metadata.features(), runtime.nodeId());
        if (command != null && !isUpgradeCommandPending) {
            isUpgradeCommandPending = true;
            forwarder.submitCommand(command, () -> isUpgradeCommandPending = false);
        }
    }

    private void submitRoleCommandIfDue() {
        if (isRoleCommandPending || leaderId == ShardRuntime.NO_NODE) {
            return;
        }
        List<MissedRevocation> revocations = replica.getPendingRevocations();
        MetadataCommand releaseCommand = leaderId == runtime.nodeId() ? roleLease.findReleaseCommand() : null;
        MetadataCommand command =
                revocations.isEmpty() ? releaseCommand : new InternalCommand.ApplyMissedRevocations(revocations);
        if (command != null) {
            isRoleCommandPending = true;
            forwarder.submitCommand(command, () -> isRoleCommandPending = false);
        }
    }

    private void updateRoleLease() {
        MetadataSnapshot applied = replica.getApplied();
        if (applied != null) {
            roleLease.handleAppliedState(applied);
        }
    }

    private void handleReplicaChange() {
        updateRoleLease();
        leaderId = replica.getLeaderId();
        MetadataSnapshot durable = replica.getDurable();
        if (durable != null && durable.getMetadata().version() != metadata.version()) {
            logMemberChanges(metadata, durable.getMetadata());
            int featureVersion = durable.getMetadata().features().activeVersion();
            if (featureVersion > metadata.features().activeVersion()) {
                LOGGER.info("Feature version {} is active", featureVersion);
            }
            metadata = durable.getMetadata();
            subscriptions.forEach(Subscription::requestDelivery);
        }
        forwarder.advanceBatch();
        reader.advanceReads();
        reporter.sendReportIfDue();
        leader.performDuties();
        RemovedNode removedSelf = metadata.findRemovedNode(runtime.nodeId());
        if (removedSelf != null) {
            removal.complete(removedSelf);
        }
    }

    private List<InetSocketAddress> listPeerAddresses(List<NodeInfo> nodes) {
        Set<InetSocketAddress> addresses = new LinkedHashSet<>(options.seeds().get());
        addresses.removeIf(InetSocketAddress::isUnresolved);
        nodes.stream()
                .filter(node -> node.id() != runtime.nodeId())
                .forEach(node -> addresses.add(node.getInternodeAddress()));
        addresses.remove(options.self().getInternodeAddress());
        addresses.removeAll(options.origin().originalAddresses());
        return List.copyOf(addresses);
    }

    private static void logMemberChanges(ClusterMetadata previous, ClusterMetadata current) {
        if (previous.members().equals(current.members())) {
            return;
        }
        for (Member member : current.members()) {
            if (!member.equals(previous.findMember(member.getId()))) {
                LOGGER.info(
                        "Node {} at {} is {}",
                        member.getId(),
                        member.info().address(),
                        member.isActive() ? "active" : "leaving: " + member.leaveCause());
            }
        }
        for (Member member : previous.members()) {
            if (current.findMember(member.getId()) == null) {
                LOGGER.info(
                        "Node {} at {} is removed",
                        member.getId(),
                        member.info().address());
            }
        }
    }
}
