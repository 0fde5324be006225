package io.rangeview.transport.netty;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.NettyEventLoop;
import io.rangeview.transport.Channel;
import io.rangeview.transport.DeferralSchedule;
import io.rangeview.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Transport} of one shard. {@link Preamble} describes the wire protocol. */
public final class NettyTransport implements Transport {
    private final long nodeId;
    private final NettyEventLoop loop;
    private final @Nullable MessageHandler[] handlers = new MessageHandler[Channel.values().length];
    private final Map<Channel, Consumer<Encodable>> localHandlers = new EnumMap<>(Channel.class);
    private final PeerTable peers = new PeerTable();
    private final List<Connection> unflushedConnections = new ArrayList<>();
    private final List<Connection> deferredConnections = new ArrayList<>();
    private final LocalQueue localQueue;
    private final ConnectionManager connectionManager;
    private final DeferralSchedule deferralSchedule;

    NettyTransport(ShardRuntime runtime, NettyEventLoop loop, TransportOptions options) {
        this.nodeId = runtime.nodeId();
        this.loop = loop;
        this.deferralSchedule = new DeferralSchedule(runtime, this::flushDeferredConnections);
        this.localQueue = new LocalQueue(
                loop,
                options.maxQueuedBytes() / runtime.shardCount(),
                frame -> deliverMessage(runtime.nodeId(), frame.readByte(), frame));
        this.connectionManager = new ConnectionManager(runtime, loop, options, peers, this::deliverMessage);
    }

    @Override
    public void send(long recipientId, Channel channel, Encodable message) {
        loop.recordMessage();
        if (recipientId == nodeId) {
            sendLocally(channel, message);
            return;
        }
        Connection connection = peers.findConnection(recipientId);
        if (connection != null
                && connection.queueFrame(channel.ordinal(), channel.isControl(), message)
                && connection.requestFlush()) {
            if (unflushedConnections.isEmpty()) {
                loop.executeAtEndOfTurn(this::flushConnections);
            }
            unflushedConnections.add(connection);
        }
    }

    @Override
    public void sendDeferrable(long recipientId, Channel channel, Encodable message) {
        if (!defersMessagesTo(recipientId)) {
            send(recipientId, channel, message);
            return;
        }
        loop.recordMessage();
        Connection connection = peers.findConnection(recipientId);
        if (connection != null
                && connection.queueFrame(channel.ordinal(), channel.isControl(), message)
                && connection.requestDeferredFlush()) {
            deferralSchedule.requestRound();
            deferredConnections.add(connection);
        }
    }

    @Override
    public boolean defersMessagesTo(long recipientId) {
        return peers.getConnectionCount() > MAX_PEER_COUNT_WITHOUT_DEFERRAL && recipientId != nodeId;
    }

    @Override
    public void runBeforeDeferredWrites(Runnable sender) {
        deferralSchedule.addSender(sender);
    }

    @Override
    public void sendBulk(long recipientId, Channel channel, Encodable message) {
        loop.recordMessage();
        Connection connection = peers.findConnection(recipientId);
        if (recipientId == nodeId) {
            sendLocally(channel, message);
        } else if (connection != null) {
            connection.queueBulkFrame(channel.ordinal(), message);
        }
    }

    @Override
    public void runWhenBulkWritable(long recipientId, Runnable sender) {
        Connection connection = peers.findConnection(recipientId);
        if (recipientId == nodeId) {
            localQueue.runWhenWritable(sender);
        } else if (connection != null) {
            connection.runWhenBulkWritable(sender);
        } else {
            sender.run();
        }
    }

    @Override
    public void setHandler(Channel channel, MessageHandler handler) {
        handlers[channel.ordinal()] = handler;
    }

    @Override
    public <T extends Encodable> void setDecodingHandler(
            Channel channel, Class<T> type, Function<ByteReader, T> decoder, DecodedMessageHandler<T> handler) {
        Transport.super.setDecodingHandler(channel, type, decoder, handler);
        localHandlers.put(channel, message -> handler.handleMessage(nodeId, type.cast(message)));
    }

    @Override
    public void addPeerListener(PeerListener listener) {
        peers.addListener(listener);
    }

    @Override
    public @Nullable InetSocketAddress findPeerAddress(long nodeId) {
        Connection connection = peers.findConnection(nodeId);
        return connection == null ? null : connection.getPeer().listenAddress();
    }

    @Override
    public boolean isReachable(long peerId) {
        Connection connection = peers.findConnection(peerId);
        return connection == null ? peerId == nodeId : connection.isReachable();
    }

    @Override
    public List<Long> getReachablePeers() {
        return peers.getReachableNodeIds();
    }

    @Override
    public long getQueuedBytes(long peerId) {
        if (peerId == nodeId) {
            return localQueue.getQueuedBytes();
        }
        Connection connection = peers.findConnection(peerId);
        return connection == null ? 0 : connection.getQueuedBytes();
    }

    @Override
    public void setPeerAddresses(List<InetSocketAddress> addresses) {
        connectionManager.setPeerAddresses(addresses);
    }

    ConnectionManager getConnectionManager() {
        return connectionManager;
    }

    void handleTick() {
        connectionManager.handleTick();
        localQueue.shrinkBuffers();
    }

    private void sendLocally(Channel channel, Encodable message) {
        Consumer<Encodable> handler = localHandlers.get(channel);
        if (handler == null) {
            localQueue.queueFrame(channel.ordinal(), message);
        } else {
            loop.execute(() -> handler.accept(message));
        }
    }

    private void flushConnections() {
        unflushedConnections.forEach(Connection::runRequestedFlush);
        unflushedConnections.clear();
    }

    private int flushDeferredConnections() {
        int writeCount = 0;
        for (Connection connection : deferredConnections) {
            writeCount += connection.runDeferredFlush() ? 1 : 0;
        }
        deferredConnections.clear();
        return writeCount;
    }

    private void deliverMessage(long senderId, int type, ByteReader payload) {
        if (type >= handlers.length) {
            throw new DecodingException("frame type " + type + " is not a channel");
        }
        MessageHandler handler = handlers[type];
        if (handler != null) {
            handler.handleMessage(senderId, payload);
        }
    }
}
