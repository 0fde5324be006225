package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.response.Event;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.role.Role;
import io.rangeview.coordinator.Database;
import io.rangeview.flow.NodePhase;
import io.rangeview.memory.MemoryUse;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.query.QueryProcessor;
import io.rangeview.query.system.AdvertisedNode;
import io.rangeview.query.system.SystemTables;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a {@link Database} to Cassandra drivers over native protocol versions 4 and 5.
 *
 * <p>Connections run on the node's shard loops, so a request for a range of the same shard changes no thread. A frame
 * passes through {@link FrameSplitter}, {@link ClientConnection} (limits), {@link ClientSession} (handshake) and {@link
 * StatementDispatcher}; its response through {@link ResponseWriter} and {@link ResponseQueue}.
 */
public final class CqlServer implements AutoCloseable {
    public static final int MAX_CLIENT_HINT_COUNT = 8;

    /**
     * A client with this application name gets {@code Unavailable} and timeouts as {@code ServerError}, whose text the
     * Java driver shows. It must not retry a write after one.
     */
    public static final String SHELL_APPLICATION_NAME = "rangeview-shell";

    private static final long STATUS_POLL_INTERVAL_MILLIS = 500;

    /** The Java driver acts on events once none has arrived for a second. */
    private static final long LEAVE_TIMEOUT_MILLIS = 5000;

    /**
     * Only another node can announce a slow one, so that closes the control connections of Java drivers. One may return to it, or know no other
     * node. So the slow node repeats that after this many ticks, and then at doubling intervals.
     */
    private static final long MIN_RECONNECTION_TICKS = 8;

    private static final long IDLE_TIMEOUT_MILLIS = 1000;
    private static final long DRAIN_TIMEOUT_MILLIS = 2000;
    private static final long DRAIN_POLL_INTERVAL_MILLIS = 10;

    private final ServerContext context;
    private final List<EventLoop> shardLoops;
    private final ChannelFactory<? extends ServerChannel> channelFactory;
    private final ChannelGroup clientChannels;
    private @Nullable ServerChannel serverChannel;
    private @Nullable Future<?> statusTimer;
    /** Confined to the first loop. */
    private @Nullable ClusterMetadata publishedMetadata;

    /** Confined to the first loop. */
    private List<Role> publishedRoles = List.of();

    /** Confined to the first loop. */
    private boolean hasPublishedAvoidedNodes;

    /** The consecutive ticks in which this node was a slow coordinator. Confined to the first loop. */
    private long slowTickCount;

    /** @param channelFactory creates a server channel of the transport that {@code shardLoops} use */
    public CqlServer(
            Database database,
            List<? extends EventLoop> shardLoops,
            ChannelFactory<? extends ServerChannel> channelFactory,
            CqlServerOptions options) {
        QueryProcessor processor = new QueryProcessor(
                database,
                SystemTables.createTables(
                        database, options.bindAddress(), options.extraTables(), options.isLeaderRoutingEnabled()),
                options.isLoginRequired());
        this.context = new ServerContext(
                options,
                database,
                new StatementDispatcher(database, processor, options.slowRequestThreshold()),
                new Authenticator(database, options.superuser(), processor.getAuditLog()),
                processor.getAuditLog(),
                new ConnectionRegistry(),
                new ClientOffsetCache(),
                new VersionProbes(),
                new Challenges(System::nanoTime),
                new SettledSchema(System.nanoTime()),
                InFlightUsage.createForNode(options.limits()),
                new ResponseMemory(
                        options.limits(), database.getMemoryAccounts().getAccount(MemoryUse.UNSENT_RESULTS)),
                new BufferEviction(options.limits().perNode().maxRequestBytes(), 0),
                new ClientActivity(),
                new ErrorCounters(),
                new RequestDecoder());
        this.shardLoops = List.copyOf(shardLoops);
        this.channelFactory = channelFactory;
        this.clientChannels = new DefaultChannelGroup(shardLoops.getFirst(), true);
    }

    /** Opens the port and returns its address. It blocks, so do not call it on a shard loop. */
    public synchronized InetSocketAddress start() throws IOException {
        EventLoop firstLoop = shardLoops.getFirst();
        ServerChannel channel = channelFactory.newChannel();
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        channel.pipeline().addLast(new ConnectionAcceptor(context, shardLoops, clientChannels));
        firstLoop.register(channel).syncUninterruptibly();
        context.database().addMetadataListener(firstLoop, this::publishMetadata);

        InetSocketAddress address = context.options().bindAddress();
        ChannelFuture binding = channel.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            channel.close();
            throw new IOException(
                    "cannot listen for CQL on " + address.getHostString() + ":" + address.getPort() + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        serverChannel = channel;
        NodeStatusMonitor monitor = new NodeStatusMonitor(context.database());
        statusTimer = firstLoop.scheduleWithFixedDelay(
                () -> handleTick(monitor), 0, STATUS_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return (InetSocketAddress) channel.localAddress();
    }

    public int getConnectionCount() {
        return clientChannels.size();
    }

    /** Returns the number of error responses since the start, by the name of the error code. */
    public Map<String, Long> getErrorCounts() {
        return context.errors().toMap();
    }

    public long getRefusalCount(RefusalCause cause) {
        return context.errors().getRefusalCount(cause);
    }

    /** Returns one sentence for each of the first connected clients that can lose or reorder their writes. */
    public List<String> listClientHints() {
        return context.connections().listHints();
    }

    public int getInFlightRequestCount() {
        return context.nodeUsage().getRequestCount();
    }

    /** Returns the bytes of the requests in flight and of the unsent responses. */
    public long getInFlightBytes() {
        return context.nodeUsage().getRequestBytes() + context.nodeUsage().getResponseBytes();
    }

    /**
     * Waits for Java drivers to add the nodes that this one has announced as removed, and then to close their connections ({@link StopNotices}).
     * Serves each other connection until it is idle, and closes it. A refusal would make the Java driver retry a write with a new
     * timestamp, and so after its successors. Only connections that stay busy for a second refuse new requests, and get two
     * more seconds for those in flight. It blocks, so do not call it on a shard loop.
     */
    @Override
    public synchronized void close() {
        if (statusTimer != null) {
            statusTimer.cancel(false);
        }
        context.connections().publishStoppingNodes(Set.of());
        waitUntil(context.connections()::areNodesRestored, LEAVE_TIMEOUT_MILLIS);
        startLeaving();
        waitUntil(() -> context.connections().isEmpty() || !isStopAnnounced(), LEAVE_TIMEOUT_MILLIS);
        startDraining();
        waitUntil(context.connections()::isEmpty, IDLE_TIMEOUT_MILLIS);
        context.connections().startShutdown();
        waitUntil(() -> getInFlightRequestCount() == 0 && getInFlightBytes() == 0, DRAIN_TIMEOUT_MILLIS);
        clientChannels.close().awaitUninterruptibly(DRAIN_TIMEOUT_MILLIS);
        context.authenticator().close();
    }

    synchronized void startLeaving() {
        closePort();
        context.connections().closeConnectionsUnlessClientsLeave();
    }

    synchronized void startDraining() {
        closePort();
        context.connections().closeConnectionsWhenIdle();
    }

    private void closePort() {
        if (serverChannel != null) {
            serverChannel.close().awaitUninterruptibly(DRAIN_TIMEOUT_MILLIS);
        }
    }

    /** Returns whether some peer tells drivers that this node is stopping or has been removed. */
    private boolean isStopAnnounced() {
        Database database = context.database();
        ClusterMetadata metadata = database.getMetadata();
        long nodeId = database.getLocalNodeId();
        Set<InetSocketAddress> addresses = StopNotices.selectAddresses(metadata, this::isStopping);
        return metadata.findRemovedNode(nodeId) != null
                || (AdvertisedNode.listNodes(metadata).stream()
                                .anyMatch(node -> node.hasMember(nodeId) && addresses.contains(node.cqlAddress()))
                        && metadata.members().stream()
                                .anyMatch(
                                        member -> database.isReachable(member.getId()) && !isStopping(member.getId())));
    }

    private boolean isStopping(long nodeId) {
        return context.database().getPhase(nodeId) == NodePhase.STOPPING;
    }

    private static void waitUntil(BooleanSupplier condition, long timeoutMillis) {
        for (long elapsed = 0; elapsed < timeoutMillis; elapsed += DRAIN_POLL_INTERVAL_MILLIS) {
            if (condition.getAsBoolean()) {
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(DRAIN_POLL_INTERVAL_MILLIS));
        }
    }

    private void handleTick(NodeStatusMonitor monitor) {
        context.activity().handleTick();
        context.settledSchema().recordSchema(context.database().getMetadata().schema(), System.nanoTime());
        publishEvents(monitor.pollEvents());
        ClusterMetadata metadata = context.database().getMetadata();
        long localId = context.database().getLocalNodeId();
        boolean hasAvoidedNodes = metadata.members().stream()
                .anyMatch(member ->
                        isStopping(member.getId()) || context.database().isSlowCoordinator(member.getId()));
        if ((hasAvoidedNodes || hasPublishedAvoidedNodes) && !isStopping(localId)) {
            hasPublishedAvoidedNodes = hasAvoidedNodes;
            Set<InetSocketAddress> addresses = new HashSet<>(StopNotices.selectAddresses(metadata, this::isStopping));
            addresses.addAll(StopNotices.selectSlowAddresses(context.database(), this::isStopping));
            context.connections().publishStoppingNodes(addresses);
        }
        slowTickCount = context.database().isSlowCoordinator(localId) ? slowTickCount + 1 : 0;
        if (slowTickCount == 1 || (slowTickCount >= MIN_RECONNECTION_TICKS && Long.bitCount(slowTickCount) == 1)) {
            context.connections().closeJavaControlConnections();
        }
    }

    private void publishMetadata(ClusterMetadata metadata) {
        ClusterMetadata previous = publishedMetadata;
        publishedMetadata = metadata;
        if (previous == null) {
            return;
        }
        publishEvents(MetadataEvents.computeEvents(previous, metadata));
    }

    /** The roles can change without the metadata, if this node's disk stalls. */
    private void publishEvents(List<Event> events) {
        List<Role> roles = context.database().getRoles().roles();
        if (!events.isEmpty() || !roles.equals(publishedRoles)) {
            publishedRoles = roles;
            context.connections().publishClusterChange(events);
        }
    }
}
