package io.rangeview.server;

import io.rangeview.admin.service.AdminServer;
import io.rangeview.admin.service.StatusExchange;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RemovedNode;
import io.rangeview.cluster.metadata.DirectoryOrigin;
import io.rangeview.cluster.metadata.MetadataRecovery;
import io.rangeview.cluster.metadata.VersionSupport;
import io.rangeview.codec.ErrorTag;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.node.Node;
import io.rangeview.node.NodeEnvironment;
import io.rangeview.node.NodeStatus;
import io.rangeview.protocol.CqlLimits;
import io.rangeview.protocol.CqlServer;
import io.rangeview.protocol.CqlServerOptions;
import io.rangeview.query.system.SizeEstimatesTable;
import io.rangeview.query.system.ViewStatusSource;
import io.rangeview.query.system.ViewStatusTable;
import io.rangeview.replication.PlannedStop;
import io.rangeview.runtime.DescriptorBudget;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.FailStop;
import io.rangeview.runtime.netty.NettyEventLoop;
import io.rangeview.runtime.netty.NettyRuntime;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.schema.RangeLayout;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.server.directory.DiskProbe;
import io.rangeview.server.directory.FeatureVersionFile;
import io.rangeview.server.directory.FormerPeers;
import io.rangeview.server.directory.NodeIdentity;
import io.rangeview.server.directory.OriginalCluster;
import io.rangeview.server.directory.PeerNameResolver;
import io.rangeview.server.directory.PeerRecord;
import io.rangeview.server.directory.RangeStoreSalvage;
import io.rangeview.server.directory.ReadErrorCheck;
import io.rangeview.server.directory.SoleNodeRepair;
import io.rangeview.server.directory.StartReserve;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.server.security.NodeNames;
import io.rangeview.server.security.NodeSecurity;
import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.space.VolumeSpace;
import io.rangeview.transport.netty.InternodeServer;
import io.rangeview.transport.netty.TransportOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One start of one node id: it assembles the node, serves until the first {@link StopReason}, and closes everything in
 * reverse order. The CQL port opens only when the node is a member of a cluster whose ranges are placed, so that no
 * driver sees an empty ring; when the metadata lists no address from before a move or copy, so that no driver goes there;
 * and when it has replayed its log and begun to warm up, so that no request competes with that.
 */
final class NodeInstance {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeInstance.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration THREAD_EXIT_TIMEOUT = Duration.ofSeconds(20);

    private final NodeConfiguration configuration;
    private final ClusterIdentity clusterIdentity;
    private final DataDirectory directory;
    private final FeatureVersions featureVersions;
    private final DiskMeter diskMeter;
    private final CompletableFuture<StopReason> stopSignal = new CompletableFuture<>();
    private volatile boolean isStopRequested;
    private final CompletableFuture<Void> memberSignal = new CompletableFuture<>();
    private final FailStop failStop = new FailStop(this::handleFailure);
    private final ArrayDeque<AutoCloseable> openResources = new ArrayDeque<>();
    private boolean isClosedCompletely = true;
    private volatile boolean isRemovedAsDead;
    private volatile IntSupplier activeFeatureVersion = () -> 0;
    private volatile ToLongFunction<RefusalCause> refusalCounts = _ -> 0;
    private volatile Supplier<List<String>> clientHints = List::of;

    NodeInstance(
            NodeConfiguration configuration,
            ClusterIdentity clusterIdentity,
            DataDirectory directory,
            FeatureVersions featureVersions) {
        this.configuration = configuration;
        this.clusterIdentity = clusterIdentity;
        this.directory = directory;
        this.featureVersions = featureVersions;
        this.diskMeter = new DiskMeter(directory.getPath(), () -> VolumeSpace.readUsableBytes(directory.getPath()));
    }

    StopReason runUntilStopped() {
        try {
            startAndServe();
        } catch (RuntimeException | Error failure) {
            failStop.reportFailure(failure);
        }
        StopReason reason;
        try {
            reason = recordDamage(stopSignal.join());
        } finally {
            closeResources();
        }
        return reason instanceof StopReason.ReadError(CorruptionException error) ? checkReadError(error) : reason;
    }

    /** Returns the damage that {@code error} stands for, or the error itself if it was transient. */
    private StopReason checkReadError(CorruptionException error) {
        LOGGER.error("This node stops serving to check a read error: {}", error.getMessage());
        try {
            return new ReadErrorCheck(directory.getPath(), this::hasOtherMember, () -> isStopRequested)
                            .confirmDamage(error)
                    ? recordDamage(StopReason.classifyDamage(error))
                    : new StopReason.ReadError(error);
        } catch (CancellationException _) {
            return new StopReason.ReadError(error);
        }
    }

    /** Writes the mark that {@code reason} needs. Returns {@link StopReason.FullDisk} if it does not fit; a later start finds the damage again. */
    private StopReason recordDamage(StopReason reason) {
        try {
            if (reason instanceof StopReason.UntrustedData(String detail)) {
                LOGGER.error("This node cannot trust its data and stops serving it: {}", detail);
                new StartReserve(directory.getPath()).releaseFileIfNeeded();
                directory.markUntrusted(detail);
            } else if (reason instanceof StopReason.DamagedStore damage) {
                LOGGER.error(
                        "This node restarts to replace a damaged store: {}",
                        damage.mark().reason());
                new StartReserve(directory.getPath()).releaseFileIfNeeded();
                damage.mark().writeMark(damage.storeDirectory());
            }
            return reason;
        } catch (RuntimeException failure) {
            if (StopReason.classifyFailure(failure) instanceof StopReason.FullDisk fullDisk) {
                return fullDisk;
            }
            throw failure;
        }
    }

    /** Returns true only on evidence: the metadata or, if that is unreadable, the record in the cluster directory. */
    private boolean hasOtherMember() {
        try {
            return readMemberPosition(ShardRuntime.NO_NODE).memberCount() > 1;
        } catch (CorruptionException _) {
            return hasRecordedPeers();
        }
    }

    private boolean hasRecordedPeers() {
        try {
            return new PeerRecord(
                            configuration.clusterDirectory(),
                            directory.readIdentity().nodeId())
                    .hasPeers();
        } catch (CorruptionException | ConfigurationException | UncheckedIOException _) {
            return false;
        }
    }

    /** Thread-safe. Only the first reason counts. */
    void requestStop(StopReason reason) {
        isStopRequested = true;
        stopSignal.complete(reason);
        if (!(reason instanceof StopReason.Requested) && !(reason instanceof StopReason.Removed)) {
            failStop.stopTasks();
        }
    }

    /** Returns whether all threads have ended and all files are closed. */
    boolean isClosedCompletely() {
        return isClosedCompletely;
    }

    /** Returns whether the cluster has removed this node id because it was down. That says nothing about its disk. */
    boolean isRemovedAsDead() {
        return isRemovedAsDead;
    }

    private void startAndServe() {
        FeatureVersionFile versionFile = new FeatureVersionFile(directory.getPath());
        versionFile.checkIsSupported(featureVersions);
        addResource(diskMeter).startSampling();
        SoleNodeRepair.repairFiles(
                directory,
                configuration.clusterDirectory(),
                clusterIdentity.clusterId(),
                configuration.getInternodeAddress());
        boolean hasNameMoved = directory.hasNameMoved(configuration.hostName(), configuration.getInternodeAddress());
        if (hasNameMoved) {
            LOGGER.info(
                    "The address of {} has changed. Each peer accepts this node once it resolves that name to {}",
                    configuration.hostName(),
                    configuration.address().getHostAddress());
        } else {
            directory.checkAddress(configuration.getInternodeAddress());
        }
        Set<InetSocketAddress> originalAddresses = readOriginalAddresses();
        NodeIdentity identity = directory.loadIdentity(clusterIdentity.clusterId());
        if (!identity.hasStarted()) {
            configuration.checkHasKnownSeed();
        }
        deleteDiskProof(identity);
        PeerRecord peerRecord = new PeerRecord(configuration.clusterDirectory(), identity.nodeId());
        DirectoryOrigin origin = new DirectoryOrigin(
                directory.isCopied(identity) || peerRecord.isNewerThan(directory), originalAddresses);
        LOGGER.info(
                "Starting node {} of cluster '{}' at {}, version {}",
                identity.nodeId(),
                clusterIdentity.clusterName(),
                configuration.address().getHostAddress(),
                BuildVersion.readVersion());
        new StoreRecovery(directory.getPath())
                .replaceDamagedStores(
                        new RangeLayout(clusterIdentity.rangeCount()),
                        configuration.memory().getStoreBytes(),
                        diskMeter.getReservations(),
                        () -> readMemberPosition(identity.nodeId()),
                        stopSignal::isDone);
        NodeStorage storage =
                addResource(NodeStorage.startOpening(directory, configuration, diskMeter.getReservations()));
        NodeSecurity security = configuration.requiresCredentials() ? createSecurity() : null;
        NettyRuntime runtime = new NettyRuntime(
                identity.nodeId(),
                clusterIdentity.shardCount(),
                configuration.maxEventLoopCount(),
                SocketProvider.selectFastest(),
                failStop);
        openResources.push(() -> shutDownRuntime(runtime));
        InternodeServer internodeServer =
                bindInternodeServer(runtime, security, hasNameMoved, new PeerNameResolver(directory));
        checkPortIsFree("admin_port", configuration.adminPort());
        checkPortIsFree("cql_port", configuration.cqlPort());

        NodeEnvironment environment = new NodeEnvironmentFactory(
                        configuration,
                        clusterIdentity,
                        directory,
                        diskMeter.getReservations(),
                        new VersionSupport(featureVersions, version -> {
                            versionFile.raiseVersion(version);
                            storage.setRequiredVersion(version);
                        }))
                .createEnvironment(
                        identity,
                        origin,
                        runtime.getShards(),
                        internodeServer.getTransports(),
                        storage,
                        addResource(new SeedResolver(listSeeds())));
        storage.awaitStores().setWaitsForSpace(true);
        // Workers that wait for a flush must end before the runtime can.
        openResources.push(() -> storage.awaitStores().setWaitsForSpace(false));
        storage.requireLogSegment(identity.hasStarted());
        directory.markStarted(identity, configuration.getInternodeAddress());
        directory.recordHostName(configuration.hostName());
        addResource(new RangeStoreSalvage(
                        new StoreRecovery(directory.getPath()),
                        new RangeLayout(clusterIdentity.rangeCount()),
                        storage.awaitStores(),
                        storage.awaitLog(),
                        diskMeter.getReservations(),
                        readMemberPosition(identity.nodeId()).memberCount() > 1))
                .startSalvage(failStop::reportFailure);
        CompletableFuture<Node> startedNode = Node.start(environment);
        if (awaitUnlessStopped(startedNode)) {
            startRecordingPeers(startedNode.join(), runtime, peerRecord);
            serveUntilStopped(startedNode.join(), storage, identity, origin, runtime, internodeServer, security);
        }
    }

    /** After a rollback to a snapshot from before the upgrade, 0.4.0 would take its file as proof that the disk is current. */
    private static void deleteDiskProof(NodeIdentity identity) {
        Path file = Path.of("/dev/shm", "rangeview-" + identity.clusterId() + "-" + identity.nodeId());
        try {
            Files.deleteIfExists(file);
        } catch (IOException exception) {
            LOGGER.warn("Delete {} before any rollback to 0.4.0: {}", file, exception.toString());
        }
    }

    private List<InetSocketAddress> listSeeds() {
        return Stream.concat(
                        configuration.seeds().stream(),
                        FormerPeers.listAddresses(directory, clusterIdentity.clusterId()).stream())
                .toList();
    }

    private StoreRecovery.MemberPosition readMemberPosition(long nodeId) {
        ClusterMetadata metadata = MetadataRecovery.readMetadata(new ChecksummedFile(directory.getMetadataFile()));
        List<Long> nodeIds = metadata == null
                ? List.of()
                : metadata.members().stream()
                        .map(member -> member.getId())
                        .sorted()
                        .toList();
        return new StoreRecovery.MemberPosition(nodeIds.indexOf(nodeId), nodeIds.size());
    }

    private void serveUntilStopped(
            Node node,
            NodeStorage storage,
            NodeIdentity identity,
            DirectoryOrigin origin,
            NettyRuntime runtime,
            InternodeServer internodeServer,
            @Nullable NodeSecurity security) {
        // Reading the memory limit takes 50 ms, which need not delay the start.
        CompletableFuture<NodeStatus.ProcessState> processState = CompletableFuture.supplyAsync(
                () -> ProcessInspector.describeProcess(configuration.memory(), security, featureVersions),
                Thread::startVirtualThread);
        Supplier<CompletableFuture<NodeStatus>> localStatusSupplier = () -> node.getLocalStatus()
                .thenCombine(
                        processState,
                        (status, process) -> status.withProcess(
                                process.withDiskState(diskMeter.getDiskState())
                                        .withClientHints(clientHints.get())
                                        .withMigration(storage.awaitStores()
                                                .getBaseRouter()
                                                .getMigration()),
                                diskMeter.getFreeBytes()))
                .thenApply(status -> status.withRefusalCounts(refusalCounts));
        StatusExchange statusExchange = new StatusExchange(
                runtime.getShards().getFirst(),
                internodeServer.getTransports().getFirst(),
                localStatusSupplier,
                node::pollSurvivorChecks,
                new DiskProbe(directory)::startWrite);
        statusExchange.start();
        activeFeatureVersion =
                () -> findActiveFeatureVersion(node.getMetadataService().getMetadata());
        internodeServer.start();
        node.getMetadataService()
                .addListener(runtime.getLoops().getFirst(), metadata -> observeMembership(identity, origin, metadata));
        AdministeredNodeAdapter adapter = new AdministeredNodeAdapter(
                identity,
                configuration.address(),
                node,
                storage,
                localStatusSupplier,
                statusExchange,
                internodeServer,
                runtime.listStageTimes());
        AdminServer adminServer = startAdminServer(adapter, security);
        if (awaitUnlessStopped(memberSignal) && awaitUnlessStopped(node.awaitClientReadiness())) {
            adapter.setCqlServer(startCqlServer(node, runtime, adminServer.getViewStatusSource(), security));
        }
        if (origin.isCopied()
                && !directory.hasNameMoved(configuration.hostName(), configuration.getInternodeAddress())
                && awaitUnlessStopped(awaitMetadataLeader(node))) {
            directory.recordLocation(identity.clusterId(), configuration.getInternodeAddress());
            directory.recordHostName(configuration.hostName());
        }
        StopReason reason = stopSignal.join();
        adapter.setCqlServer(null);
        if (reason instanceof StopReason.Requested) {
            LOGGER.info("Handing over leadership and stopping");
            awaitStopStep(node.handOverLeadership(), HANDOVER_TIMEOUT);
            awaitStopStep(
                    node.awaitSafeStop().thenAccept(NodeInstance::logUnsafeGroups),
                    HANDOVER_TIMEOUT.plusNanos(PlannedStop.MAX_WAIT_NANOS));
            awaitStopStep(node.storeCheckpoints(), HANDOVER_TIMEOUT);
        }
    }

    private static void awaitStopStep(CompletableFuture<Void> step, Duration timeout) {
        step.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null)
                .join();
    }

    private static void logUnsafeGroups(int groupCount) {
        if (groupCount > 0) {
            LOGGER.warn(
                    "Stopping although {} Raft groups cannot continue without this node, or still count it",
                    groupCount);
        }
    }

    /** Returns 0 on a node that has not joined, which accepts a cluster of any version that it supports. */
    private static int findActiveFeatureVersion(ClusterMetadata metadata) {
        return metadata.version() == 0 ? 0 : metadata.features().activeVersion();
    }

    private void startRecordingPeers(Node node, NettyRuntime runtime, PeerRecord peerRecord) {
        ExecutorService writer = addResource(new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(1),
                Thread.ofVirtual().factory(),
                new ThreadPoolExecutor.DiscardOldestPolicy()));
        var _ = awaitMetadataLeader(node)
                .thenRun(() -> node.getMetadataService()
                        .addListener(
                                runtime.getLoops().getFirst(),
                                metadata -> writer.execute(() -> peerRecord.recordMembers(metadata))));
    }

    private NodeSecurity createSecurity() {
        List<String> dnsNames = configuration.dnsNames().isEmpty()
                ? NodeNames.findDefaultDnsNames(configuration.address())
                : configuration.dnsNames();
        return new ClusterDirectory(configuration.clusterDirectory())
                .createNodeSecurity(configuration.address(), dnsNames);
    }

    private Set<InetSocketAddress> readOriginalAddresses() {
        OriginalCluster original = new ClusterDirectory(configuration.clusterDirectory()).readOriginal();
        if (original == null) {
            return Set.of();
        }
        original.checkIsNotReferencedBy(configuration);
        LOGGER.info("This cluster is a clone. It serves CQL once each copied node has started or was removed");
        return original.getAddresses();
    }

    /** A leader shows that this node's disk is current or is being caught up. */
    private static CompletableFuture<ClusterMetadata> awaitMetadataLeader(Node node) {
        return node.getMetadataService().readLatest().exceptionallyCompose(_ -> awaitMetadataLeader(node));
    }

    /** Returns whether {@code future} completed before a stop. */
    private boolean awaitUnlessStopped(CompletableFuture<?> future) {
        CompletableFuture.anyOf(future, stopSignal).join();
        return !stopSignal.isDone();
    }

    private InternodeServer bindInternodeServer(
            NettyRuntime runtime,
            @Nullable NodeSecurity security,
            boolean hasNameMoved,
            PeerNameResolver nameResolver) {
        InetSocketAddress address = configuration.getInternodeAddress();
        TransportOptions options = new TransportOptions(
                clusterIdentity.clusterId(),
                address,
                configuration.memory().getInternodeQueueBytes(),
                security == null ? null : security.internode(),
                () -> featureVersions.withoutVersionsBefore(activeFeatureVersion.getAsInt()),
                configuration.listenAddress(),
                hasNameMoved ? configuration.hostName() : "",
                nameResolver::resolveName);
        InternodeServer server = new InternodeServer(runtime, options);
        try {
            server.bindPort();
        } catch (IOException exception) {
            throw createBindFailure("internode_port", getAddress(address.getPort()), exception);
        }
        return server;
    }

    /** Fails before the node joins the cluster. The socket does not listen, so no client connects to it. */
    private void checkPortIsFree(String key, int port) {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(getAddress(port));
        } catch (IOException exception) {
            throw createBindFailure(key, getAddress(port), exception);
        }
    }

    private AdminServer startAdminServer(AdministeredNodeAdapter adapter, @Nullable NodeSecurity security) {
        InetSocketAddress address = getAddress(configuration.adminPort());
        try {
            return addResource(new AdminServer(
                    address,
                    adapter,
                    security == null ? null : security.admin(),
                    configuration.isFaultInjectionEnabled()));
        } catch (IOException exception) {
            throw createBindFailure("admin_port", address, exception);
        }
    }

    private CqlServer startCqlServer(
            Node node, NettyRuntime runtime, ViewStatusSource viewStatusSource, @Nullable NodeSecurity security) {
        InetSocketAddress address = getAddress(configuration.cqlPort());
        // The default limits let buffers take 3/8 of the given size, and those buffers are direct.
        CqlLimits limits = CqlLimits.createForHeap(configuration.memory().getCqlBufferBytes() / 3 * 8)
                .withMaxFrameBytes(configuration.memory().getMaxRequestBytes())
                .withMaxSockets(DescriptorBudget.readFromProcess().getMaxCqlSockets());
        CqlServerOptions options = CqlServerOptions.createDefault(address)
                .withLimits(limits)
                .withRequestTimeout(configuration.requestTimeout())
                .withLeaderRouting(configuration.isLeaderRoutingEnabled())
                .withSlowRequestThreshold(configuration.slowRequestThreshold())
                .withExtraTables(List.of(
                        new ViewStatusTable(viewStatusSource),
                        new SizeEstimatesTable(node.getDatabase(), node::estimateRangeSize).createTable()));
        if (security != null) {
            options = options.withSslContext(security.cql())
                    .withLoginRequired(true)
                    .withSuperuser(security.admin().superuser());
        }
        CqlServer server = new CqlServer(
                node.getDatabase(),
                runtime.getLoops().stream().map(NettyEventLoop::getNettyLoop).toList(),
                runtime.getLoops().getFirst().getSocketProvider().serverChannelFactory(),
                options);
        refusalCounts = server::getRefusalCount;
        clientHints = server::listClientHints;
        openResources.push(() -> drainCqlServer(server));
        try {
            server.start();
        } catch (IOException exception) {
            throw createBindFailure("cql_port", address, exception);
        }
        LOGGER.info("Serving CQL on {}:{}", configuration.address().getHostAddress(), address.getPort());
        return server;
    }

    private void observeMembership(NodeIdentity identity, DirectoryOrigin origin, ClusterMetadata metadata) {
        RemovedNode removal = metadata.findRemovedNode(identity.nodeId());
        if (removal != null && removal.shouldStop()) {
            requestStop(new StopReason.Removed());
        } else if (removal != null) {
            isRemovedAsDead = true;
            requestStop(new StopReason.UntrustedData(ErrorTag.REMOVED_IN_ABSENCE.tagMessage(
                    "the cluster removed node " + removal.id() + " in its absence")));
        } else if (!metadata.ranges().isEmpty() && areAddressesCurrent(identity, origin, metadata)) {
            memberSignal.complete(null);
        }
    }

    private boolean areAddressesCurrent(NodeIdentity identity, DirectoryOrigin origin, ClusterMetadata metadata) {
        Member self = metadata.findMember(identity.nodeId());
        return self != null
                && self.info().getInternodeAddress().equals(configuration.getInternodeAddress())
                && metadata.members().stream()
                        .noneMatch(member -> origin.originalAddresses()
                                .contains(member.info().getInternodeAddress()));
    }

    private void handleFailure(Throwable failure) {
        StopReason reason = StopReason.classifyFailure(failure);
        if (reason instanceof StopReason.Failure) {
            LOGGER.error("Stopping after {}", failure.toString());
        }
        stopSignal.complete(reason);
    }

    /** After a failure no request can complete, and waiting would only delay the closing of all sockets. */
    private void drainCqlServer(CqlServer server) {
        if (!failStop.isStopped()) {
            server.close();
        }
    }

    private void shutDownRuntime(NettyRuntime runtime) throws InterruptedException {
        if (!runtime.shutDown(THREAD_EXIT_TIMEOUT)) {
            // Closing the stores would block on the same task. The end of the process releases them.
            openResources.clear();
            throw new IllegalStateException("a task was still running after " + THREAD_EXIT_TIMEOUT.toSeconds() + " s");
        }
    }

    private void closeResources() {
        while (!openResources.isEmpty()) {
            try {
                openResources.pop().close();
            } catch (Exception exception) {
                LOGGER.warn("Incomplete shutdown: {}", exception.toString());
                isClosedCompletely = false;
            }
        }
    }

    private <T extends AutoCloseable> T addResource(T resource) {
        openResources.push(resource);
        return resource;
    }

    private InetSocketAddress getAddress(int port) {
        return new InetSocketAddress(configuration.listenAddress(), port);
    }

    private static ConfigurationException createBindFailure(String key, InetSocketAddress address, IOException cause) {
        return new ConfigurationException(
                "cannot listen on " + address.getHostString() + ":" + address.getPort() + " (" + key + "): "
                        + cause.getMessage(),
                cause);
    }
}
