package io.rangeview.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.NettyEventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one shard's sockets through the handshake and into the {@link PeerTable}. Only that shard's event loop uses it.
 *
 * <p>Two nodes share one connection per shard, so that TCP acknowledgements travel with replies. Either may open it.
 * If both do at once, both keep the one that the lower node id opened.
 */
final class ConnectionManager implements Connection.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionManager.class);

    /** Receives the frames of established connections. */
    @FunctionalInterface
    interface FrameHandler {
        void handleFrame(long senderId, int type, ByteReader payload);
    }

    private final NettyEventLoop loop;
    private final ClusterClock clock;
    private final TransportOptions options;
    private final PeerTable peers;
    private final FrameHandler frameHandler;
    private final Preamble preamble;
    private final Hello self;
    private final SendBudget sendBudget;
    private final SendBudget bulkBudget;
    private final Dialer dialer;
    private final NameVerifier nameVerifier;
    private final RefusalLog refusalLog = new RefusalLog();
    private final Set<Connection> openConnections = new LinkedHashSet<>();
    private TrafficFilter filter = TrafficFilter.NONE;

    ConnectionManager(
            ShardRuntime runtime,
            NettyEventLoop loop,
            TransportOptions options,
            PeerTable peers,
            FrameHandler frameHandler) {
        this.loop = loop;
        this.clock = runtime.clusterClock();
        this.options = options;
        this.peers = peers;
        this.frameHandler = frameHandler;
        this.preamble = new Preamble(Preamble.PROTOCOL_VERSION, options.tls() != null, runtime.shardIndex());
        this.self = new Hello(
                options.clusterId(),
                runtime.shardCount(),
                runtime.shardIndex(),
                runtime.nodeId(),
                runtime.incarnation(),
                options.listenAddress(),
                FeatureVersions.SUPPORTED,
                options.claimedName());
        this.nameVerifier = new NameVerifier(loop, options.nameResolver());
        this.sendBudget = new SendBudget(options.maxQueuedBytes() / runtime.shardCount());
        this.bulkBudget = new SendBudget(options.maxQueuedBytes() / runtime.shardCount() / 2);
        this.dialer = new Dialer(loop, options, preamble, this::isConnectionNeeded, this::continueOutgoingHandshake);
    }

    void setPeerAddresses(List<InetSocketAddress> addresses) {
        dialer.setAddresses(addresses);
    }

    void setFilter(TrafficFilter newFilter) {
        filter = newFilter;
        openConnections.forEach(connection -> connection.applyFilter(newFilter));
    }

    void handleTick() {
        List.copyOf(openConnections).forEach(Connection::handleTick);
        dialer.handleTick();
    }

    /** Takes over an accepted socket that has sent {@code peerPreamble}. */
    void continueIncomingHandshake(Channel socket, Preamble peerPreamble) {
        socket.writeAndFlush(preamble.toBuffer());
        if (acceptPreamble(socket, peerPreamble)) {
            if (options.tls() != null) {
                socket.pipeline().addLast(options.tls().serverContext().newHandler(socket.alloc()));
            }
            openConnection(socket, false);
        }
    }

    @Override
    public void handleHello(Connection connection, Hello peer) {
        String mismatch = findMismatch(peer);
        boolean isAccepted = mismatch == null
                && !filter.blocksConnection(peer.listenAddress().getAddress())
                && !isRedundant(connection)
                && verifyClaimedName(connection, peer);
        if (!connection.isInitiator() && (isAccepted || !isSameCluster(peer) || !sharesFeatureVersion(peer))) {
            // A node of another cluster or version gets the reply too, so that its log can name the cause.
            connection.sendFrameNow(FrameWriter.HELLO_TYPE, createHello());
        }
        if (mismatch != null) {
            refusalLog.logRefusal(connection.getSocket(), mismatch);
        }
        if (!isAccepted) {
            connection.close();
            return;
        }
        dialer.resetBackoff(peer.listenAddress());
        peers.addConnection(connection);
        logPeerEvent(peer, "connected");
    }

    @Override
    public void handleFrame(long senderId, int type, ByteReader payload) {
        frameHandler.handleFrame(senderId, type, payload);
    }

    @Override
    public void handleReachabilityChange(Connection connection) {
        logPeerEvent(connection.getPeer(), connection.isReachable() ? "is reachable again" : "is silent");
        peers.notifyListeners(connection.getPeer().nodeId(), connection.isReachable());
    }

    @Override
    public void handleProtocolError(Connection connection, String reason) {
        refusalLog.logRefusal(connection.getSocket(), reason);
    }

    @Override
    public void handleClose(Connection connection) {
        openConnections.remove(connection);
        if (peers.removeConnection(connection)) {
            logPeerEvent(connection.getPeer(), "disconnected");
        }
    }

    private boolean isConnectionNeeded(InetSocketAddress address) {
        return !peers.isConnectedTo(address) && !filter.blocksConnection(address.getAddress());
    }

    private void continueOutgoingHandshake(Channel socket, Preamble peerPreamble) {
        if (!acceptPreamble(socket, peerPreamble)) {
            return;
        }
        if (options.tls() != null) {
            InetSocketAddress address = (InetSocketAddress) socket.remoteAddress();
            String host = address.getAddress().getHostAddress();
            socket.pipeline()
                    .addLast(options.tls().clientContext().newHandler(socket.alloc(), host, address.getPort()));
        }
        openConnection(socket, true).sendFrameNow(FrameWriter.HELLO_TYPE, createHello());
    }

    private boolean acceptPreamble(Channel socket, Preamble peerPreamble) {
        if (peerPreamble.equals(preamble)) {
            return true;
        }
        refusalLog.logRefusal(socket, "it sent " + peerPreamble + ", expected " + preamble);
        socket.close();
        return false;
    }

    private Connection openConnection(Channel socket, boolean isInitiator) {
        // Keeps unsent bulk data out of the kernel's buffer, where nothing can overtake it. NIO ignores the option.
        socket.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 2L * BulkQueue.FRAGMENT_BYTES);
        Connection connection = new Connection(socket, isInitiator, this, sendBudget, bulkBudget, loop, clock);
        socket.pipeline().addLast(connection);
        openConnections.add(connection);
        return connection;
    }

    private Hello createHello() {
        return self.withFeatureVersions(options.featureVersions().get());
    }

    private boolean sharesFeatureVersion(Hello peer) {
        return peer.featureVersions()
                .sharesVersionWith(options.featureVersions().get());
    }

    private boolean isSameCluster(Hello peer) {
        return peer.clusterId().equals(self.clusterId());
    }

    private @Nullable String findMismatch(Hello peer) {
        if (!isSameCluster(peer)) {
            return "it belongs to cluster " + peer.clusterId() + ", and this node to " + self.clusterId();
        }
        if (!sharesFeatureVersion(peer)) {
            return "it supports " + peer.featureVersions() + ", and this node "
                    + options.featureVersions().get()
                    + "; upgrade one release at a time, and do not roll back a finalized upgrade";
        }
        if (peer.shardCount() != self.shardCount() || peer.shardIndex() != self.shardIndex()) {
            return "it is shard " + peer.shardIndex() + " of " + peer.shardCount() + ", expected shard "
                    + self.shardIndex() + " of " + self.shardCount();
        }
        if (peer.nodeId() <= 0 || peer.nodeId() == self.nodeId()) {
            return "its node id " + peer.nodeId() + " is not positive, or is the id of this node";
        }
        Connection existing = peers.findConnection(peer.nodeId());
        if (existing != null
                && existing.isReachable()
                && !existing.getPeer().listenAddress().equals(peer.listenAddress())) {
            return "its node id " + peer.nodeId() + " is in use at "
                    + existing.getPeer().listenAddress() + "; a data directory must not be copied to a second node";
        }
        return null;
    }

    private boolean verifyClaimedName(Connection connection, Hello peer) {
        if (peer.claimedName().isEmpty()) {
            return true;
        }
        List<InetAddress> addresses = nameVerifier.findAddresses(peer.claimedName());
        boolean ownsName =
                addresses != null && addresses.contains(peer.listenAddress().getAddress());
        if (!ownsName && addresses != null) {
            refusalLog.logRefusal(
                    connection.getSocket(),
                    "it claims that node " + peer.nodeId() + " has moved to "
                            + peer.listenAddress().getHostString()
                            + ", but its name " + peer.claimedName() + " last resolved to "
                            + addresses.stream()
                                    .map(InetAddress::getHostAddress)
                                    .toList()
                            + " here. It is a copy, the DNS record is not current yet, or DNS is unavailable");
        }
        return ownsName;
    }

    /** Returns whether a working connection to the same process exists and takes precedence. */
    private boolean isRedundant(Connection connection) {
        Hello peer = connection.getPeer();
        Connection existing = peers.findConnection(peer.nodeId());
        if (existing == null || !existing.isReachable() || existing.getPeer().incarnation() != peer.incarnation()) {
            return false;
        }
        boolean isPreferredInitiator = self.nodeId() < peer.nodeId();
        return existing.isInitiator() == isPreferredInitiator && connection.isInitiator() != isPreferredInitiator;
    }

    private void logPeerEvent(Hello peer, String event) {
        if (self.shardIndex() == 0) {
            LOGGER.info("Node {} at {} {}", peer.nodeId(), peer.listenAddress().getHostString(), event);
        }
    }
}
