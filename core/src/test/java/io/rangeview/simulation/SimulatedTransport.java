package io.rangeview.simulation;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Channel;
import io.rangeview.transport.DeferralSchedule;
import io.rangeview.transport.Transport;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's connections. A connection opens when one end has the other's address and both directions work. It closes
 * when an end is killed, resets it, or hears nothing for {@link #CLOSE_TIMEOUT_NANOS}.
 */
public final class SimulatedTransport implements Transport {
    private static final long TICK_NANOS = 100_000_000;
    private static final long REACHABILITY_TIMEOUT_NANOS = 1_000_000_000;
    private static final long CLOSE_TIMEOUT_NANOS = 5_000_000_000L;
    /** What a node with 1 GiB of memory and four shards queues for one peer before it drops messages. */
    private static final long MAX_QUEUED_BYTES = 4608 << 10;
    /** Smaller writes fit in the socket buffer, and leave the queue at once. */
    private static final long SOCKET_BUFFER_BYTES = 256 << 10;

    private static final long NANOS_PER_BYTE = 2;

    private record Message(Channel channel, byte[] bytes, long reachedSeconds) {}

    /** This transport's end of a connection. */
    private final class Endpoint {
        private Endpoint remote = this;
        private List<Message> outgoing = new ArrayList<>();
        private final SimulatedBulkQueue bulkQueue = new SimulatedBulkQueue(process);
        private long queuedBytes;
        private long lastDeliveryNanos;
        private long lastHeardNanos = simulator.getNowNanos();
        private boolean isTransmissionDue;
        private boolean isReachable;
        private boolean isClosed;

        SimulatedTransport getOwner() {
            return SimulatedTransport.this;
        }
    }

    private final SimulatedNetwork network;
    private final Simulator simulator;
    private final SimulatedProcess process;
    private final ShardRuntime shard;
    private final Map<Channel, MessageHandler> handlers = new EnumMap<>(Channel.class);
    private final List<PeerListener> listeners = new ArrayList<>();
    private final Map<Long, Endpoint> endpoints = new TreeMap<>();
    private final Set<Endpoint> deferredEndpoints = new LinkedHashSet<>();
    private final DeferralSchedule deferralSchedule;
    private List<InetSocketAddress> peerAddresses = List.of();
    /** The connectivity version at which the last full tick heard every peer. While it holds, a tick visits no endpoint. */
    private long healthyVersion = -1;

    private long allHeardNanos;

    private long distanceNanos;

    SimulatedTransport(SimulatedNetwork network, SimulatedProcess process, ShardRuntime shard) {
        this.network = network;
        this.simulator = network.getSimulator();
        this.process = process;
        this.shard = shard;
        this.deferralSchedule = new DeferralSchedule(shard, this::transmitDeferredMessages);
        shard.loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
    }

    @Override
    public void send(long nodeId, Channel channel, Encodable message) {
        queueMessage(nodeId, channel, message, false);
    }

    @Override
    public void sendDeferrable(long nodeId, Channel channel, Encodable message) {
        queueMessage(nodeId, channel, message, defersMessagesTo(nodeId));
    }

    private void queueMessage(long nodeId, Channel channel, Encodable message, boolean isDeferred) {
        network.observeMessage(channel, message);
        byte[] bytes = message.toBytes();
        if (bytes.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("message of " + bytes.length + " bytes exceeds MAX_MESSAGE_BYTES");
        }
        simulator.addToTrace(Arrays.hashCode(bytes));
        network.reportSend(shard, nodeId, channel, bytes);
        if (nodeId == shard.nodeId()) {
            if (!network.isBlocked(channel)) {
                process.schedule(0, () -> dispatch(nodeId, new Message(channel, bytes, 0)));
            }
            return;
        }
        Endpoint endpoint = endpoints.get(nodeId);
        if (endpoint == null
                || network.isBlocked(channel)
                || endpoint.queuedBytes >= MAX_QUEUED_BYTES
                || network.drawLoss(shard.nodeId(), nodeId, channel, bytes)) {
            return;
        }
        if (isDeferred) {
            deferTransmission(endpoint);
        } else if (!endpoint.isTransmissionDue) {
            endpoint.isTransmissionDue = true;
            process.schedule(0, () -> {
                endpoint.isTransmissionDue = false;
                transmit(endpoint);
            });
        }
        endpoint.outgoing.add(new Message(channel, bytes, shard.clusterClock().getReachedSeconds()));
        endpoint.queuedBytes += bytes.length;
    }

    @Override
    public boolean defersMessagesTo(long nodeId) {
        return endpoints.size() > MAX_PEER_COUNT_WITHOUT_DEFERRAL && nodeId != shard.nodeId();
    }

    @Override
    public void runBeforeDeferredWrites(Runnable sender) {
        deferralSchedule.addSender(sender);
    }

    @Override
    public void sendBulk(long nodeId, Channel channel, Encodable message) {
        Endpoint endpoint = endpoints.get(nodeId);
        if (endpoint == null) {
            send(nodeId, channel, message);
            return;
        }
        network.observeMessage(channel, message);
        byte[] bytes = message.toBytes();
        endpoint.bulkQueue.addMessage(bytes.length, () -> {
            if (!endpoint.isClosed) {
                send(nodeId, channel, writer -> writer.writeRaw(bytes));
            }
        });
    }

    @Override
    public void runWhenBulkWritable(long nodeId, Runnable sender) {
        Endpoint endpoint = endpoints.get(nodeId);
        if (endpoint == null) {
            sender.run();
        } else {
            endpoint.bulkQueue.runWhenWritable(sender);
        }
    }

    @Override
    public void setHandler(Channel channel, MessageHandler handler) {
        handlers.put(channel, handler);
    }

    @Override
    public void addPeerListener(PeerListener listener) {
        listeners.add(listener);
    }

    @Override
    public @Nullable InetSocketAddress findPeerAddress(long nodeId) {
        Endpoint endpoint = endpoints.get(nodeId);
        return endpoint == null ? null : endpoint.remote.getOwner().process.getAddress();
    }

    @Override
    public boolean isReachable(long nodeId) {
        Endpoint endpoint = endpoints.get(nodeId);
        return nodeId == shard.nodeId() || (endpoint != null && endpoint.isReachable);
    }

    @Override
    public List<Long> getReachablePeers() {
        return endpoints.keySet().stream().filter(this::isReachable).toList();
    }

    /** Sets the distance that this transport states for all peers. It delays no message. */
    public void setDistanceNanos(long distanceNanos) {
        this.distanceNanos = distanceNanos;
    }

    @Override
    public long getDistanceNanos(long nodeId) {
        return distanceNanos;
    }

    @Override
    public long getQueuedBytes(long nodeId) {
        Endpoint endpoint = endpoints.get(nodeId);
        return endpoint == null ? 0 : endpoint.queuedBytes;
    }

    @Override
    public void setPeerAddresses(List<InetSocketAddress> addresses) {
        peerAddresses = List.copyOf(addresses);
        healthyVersion = -1;
        process.schedule(network.drawDelayNanos(), this::openConnections);
    }

    /** Closes the connection to {@code nodeId}, losing what is in transit. It reopens within about 100 ms. */
    public void resetConnection(long nodeId) {
        Endpoint endpoint = endpoints.get(nodeId);
        if (endpoint != null) {
            process.schedule(0, () -> close(endpoint));
        }
    }

    /** Passes {@code bytes} to their handler as a message of {@code senderId}, and returns whether they were decoded. */
    public boolean injectMessage(long senderId, Channel channel, byte[] bytes) {
        try {
            dispatch(senderId, new Message(channel, bytes, 0));
            return true;
        } catch (DecodingException exception) {
            return false;
        }
    }

    public MessageHandler getHandler(Channel channel) {
        return handlers.get(channel);
    }

    /** Tells every peer that this process has ended. */
    void closeConnections() {
        endpoints.values().forEach(this::sendClose);
    }

    private void handleTick() {
        long nowNanos = simulator.getNowNanos();
        if (healthyVersion == network.getConnectivityVersion()) {
            allHeardNanos = nowNanos;
            return;
        }
        healthyVersion = network.getConnectivityVersion();
        for (Endpoint endpoint : List.copyOf(endpoints.values())) {
            SimulatedProcess peer = endpoint.remote.getOwner().process;
            if (peer.isRunning() && !endpoint.remote.isClosed && network.isLinkOpen(peer, process)) {
                endpoint.lastHeardNanos = nowNanos;
            } else {
                healthyVersion = -1;
            }
            long silenceNanos = nowNanos - Math.max(endpoint.lastHeardNanos, allHeardNanos);
            if (silenceNanos > CLOSE_TIMEOUT_NANOS) {
                close(endpoint);
            } else {
                setReachable(endpoint, silenceNanos < REACHABILITY_TIMEOUT_NANOS);
            }
        }
        openConnections();
    }

    private void openConnections() {
        for (InetSocketAddress address : peerAddresses) {
            SimulatedProcess peer = network.findProcess(address);
            if (peer == null || peer.getNodeId() == shard.nodeId() || !peer.isRunning()) {
                continue;
            }
            SimulatedTransport other = peer.getTransport(shard.shardIndex());
            Endpoint existing = endpoints.get(peer.getNodeId());
            boolean isConnected = existing != null && existing.remote.getOwner() == other && !existing.remote.isClosed;
            if (!isConnected && network.isLinkOpen(process, peer) && network.isLinkOpen(peer, process)) {
                Endpoint local = new Endpoint();
                Endpoint remote = other.new Endpoint();
                local.remote = remote;
                remote.remote = local;
                install(local);
                other.install(remote);
            }
        }
    }

    private void install(Endpoint endpoint) {
        Endpoint replaced = endpoints.get(getPeerId(endpoint));
        if (replaced != null) {
            close(replaced);
        }
        endpoints.put(getPeerId(endpoint), endpoint);
        setReachable(endpoint, true);
    }

    private void close(Endpoint endpoint) {
        if (!endpoint.isClosed) {
            endpoint.isClosed = true;
            network.recordConnectivityChange();
            endpoints.remove(getPeerId(endpoint));
            sendClose(endpoint);
            setReachable(endpoint, false);
        }
    }

    private void sendClose(Endpoint endpoint) {
        SimulatedTransport other = endpoint.remote.getOwner();
        if (network.isLinkOpen(process, other.process)) {
            other.process.schedule(network.drawDelayNanos(), () -> other.close(endpoint.remote));
        }
    }

    private void setReachable(Endpoint endpoint, boolean isReachable) {
        if (endpoint.isReachable != isReachable) {
            endpoint.isReachable = isReachable;
            for (PeerListener listener : List.copyOf(listeners)) {
                listener.handleReachabilityChange(getPeerId(endpoint), isReachable);
            }
        }
    }

    private void deferTransmission(Endpoint endpoint) {
        deferralSchedule.requestRound();
        deferredEndpoints.add(endpoint);
    }

    private int transmitDeferredMessages() {
        deferredEndpoints.removeIf(endpoint -> endpoint.outgoing.isEmpty());
        deferredEndpoints.forEach(this::transmit);
        int writeCount = deferredEndpoints.size();
        deferredEndpoints.clear();
        return writeCount;
    }

    private void transmit(Endpoint endpoint) {
        List<Message> messages = endpoint.outgoing;
        if (messages.isEmpty()) {
            return;
        }
        process.getProcessor().chargePacket(messages.size(), countBytes(messages));
        endpoint.outgoing = new ArrayList<>();
        long transferNanos = occupySocket(endpoint, messages);
        SimulatedTransport other = endpoint.remote.getOwner();
        if (endpoint.isClosed || !network.isLinkOpen(process, other.process)) {
            return;
        }
        long nowNanos = simulator.getNowNanos();
        endpoint.lastDeliveryNanos = Math.max(
                endpoint.lastDeliveryNanos,
                nowNanos
                        + transferNanos
                        + network.drawPacketDelayNanos(process.getAddress())
                        + network.getOneWayDistanceNanos(process.getAddress(), other.process.getAddress()));
        long delayNanos = endpoint.lastDeliveryNanos - nowNanos;
        other.process.schedule(delayNanos, () -> other.receive(endpoint.remote, messages));
        for (Message message : messages) {
            if (network.drawDuplication()) {
                List<Message> duplicate =
                        List.of(new Message(message.channel(), message.bytes().clone(), message.reachedSeconds()));
                long extraNanos = simulator.drawDelayNanos(10_000, 2_000_000_000);
                other.process.schedule(delayNanos + extraNanos, () -> other.receive(endpoint.remote, duplicate));
            }
        }
    }

    /** Returns how long the socket takes to accept {@code messages}, which count as queued until then. */
    private long occupySocket(Endpoint endpoint, List<Message> messages) {
        long byteCount = countBytes(messages);
        if (byteCount < SOCKET_BUFFER_BYTES) {
            endpoint.queuedBytes -= byteCount;
            return 0;
        }
        long transferNanos = endpoint.queuedBytes * NANOS_PER_BYTE;
        process.schedule(transferNanos, () -> endpoint.queuedBytes -= byteCount);
        return transferNanos;
    }

    private void receive(Endpoint endpoint, List<Message> messages) {
        if (!endpoint.isClosed) {
            endpoint.lastHeardNanos = simulator.getNowNanos();
            setReachable(endpoint, true);
            process.getProcessor().chargePacket(messages.size(), countBytes(messages));
            messages.forEach(message -> dispatch(getPeerId(endpoint), message));
        }
    }

    /** Overwrites the bytes afterwards, as a reused socket buffer would, to expose a handler that keeps them. */
    private void dispatch(long senderId, Message message) {
        shard.clusterClock().addPeerSeconds(message.reachedSeconds());
        MessageHandler handler = handlers.get(message.channel());
        if (handler != null) {
            handler.handleMessage(senderId, new ByteReader(message.bytes()));
            Arrays.fill(message.bytes(), (byte) 0xA5);
        }
    }

    private static long countBytes(List<Message> messages) {
        long byteCount = 0;
        for (Message message : messages) {
            byteCount += message.bytes().length;
        }
        return byteCount;
    }

    private static long getPeerId(Endpoint endpoint) {
        return endpoint.remote.getOwner().shard.nodeId();
    }
}
