package io.rangeview.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import io.rangeview.transport.netty.TransportNode.Delivery;
import io.rangeview.transport.netty.TransportNode.ReachabilityChange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    private final Random random = new Random();
    private final String addressPrefix = "127." + random.nextInt(64, 255) + "." + random.nextInt(256) + ".";
    private final List<TransportNode> nodes = new ArrayList<>();
    private SocketProvider socketProvider = SocketProvider.selectFastest();

    @AfterEach
    void shutDownNodes() throws InterruptedException {
        for (TransportNode node : nodes) {
            node.shutDown();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversMessagesOfAnySizeInOrderOnTheSameShard(boolean usesNio) throws Exception {
        socketProvider = usesNio ? SocketProvider.createPortable() : socketProvider;
        TransportNode sender = startNode(1);
        TransportNode receiver = startConnectedNode(2, sender);
        List<byte[]> payloads = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            payloads.add(createPayload(index == 250 ? 3 << 20 : random.nextInt(1 << random.nextInt(15))));
        }

        payloads.forEach(payload -> sender.sendPayload(1, 2, payload));

        for (byte[] payload : payloads) {
            assertThat(receiver.deliveries.take())
                    .usingRecursiveComparison()
                    .withEqualsForType(Arrays::equals, byte[].class)
                    .isEqualTo(new Delivery(1, 1, true, payload));
        }
        assertThat(sender.callOnShard(1, Transport::getReachablePeers)).containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messageCarriesTheSecondThatItsSenderHasReached(boolean isBulk) throws Exception {
        TransportNode sender = startNode(1);
        TransportNode receiver = startConnectedNode(2, sender);
        ClusterClock senderClock = sender.runtime.getShards().getFirst().clusterClock();
        ClusterClock receiverClock = receiver.runtime.getShards().getFirst().clusterClock();
        for (ClusterClock clock : List.of(senderClock, receiverClock)) {
            clock.setAgreement(clock.getWallOffsetMicros(), 0, clock.getWallOffsetMicros());
        }
        Encodable message = writer -> writer.writeBytes(new byte[] {7});

        long seconds = sender.callOnShard(1, transport -> {
            long senderSeconds = senderClock.getCausalSeconds();
            if (isBulk) {
                transport.sendBulk(2, Channel.RAFT, message);
            } else {
                transport.send(2, Channel.RAFT, message);
            }
            return senderSeconds;
        });

        assertThat(receiver.deliveries.take().payload()).containsExactly(7);
        assertThat(receiverClock.getReachedSeconds()).isEqualTo(seconds);
    }

    @Test
    void deliversToItselfAfterSendReturns() throws Exception {
        TransportNode node = startNode(1);
        boolean wasDeliveredInsideSend = node.callOnShard(1, transport -> {
            transport.send(1, Channel.RAFT, writer -> writer.writeBytes(new byte[] {7}));
            return !node.deliveries.isEmpty();
        });
        assertThat(wasDeliveredInsideSend).isFalse();
        assertThat(node.deliveries.take().payload()).containsExactly(7);
    }

    @Test
    void passesItsOwnMessagesToADecodingHandlerInOrderWithoutEncodingThem() throws Exception {
        TransportNode node = startNode(1);
        BlockingQueue<Encodable> received = new LinkedBlockingQueue<>();
        Encodable liveMessage = _ -> fail("the live message was encoded");
        Encodable bulkMessage = _ -> fail("the bulk message was encoded");
        boolean wasDeliveredInsideSend = node.callOnShard(0, transport -> {
            transport.setDecodingHandler(
                    Channel.FEED_SUBSCRIBER,
                    Encodable.class,
                    _ -> fail("a message was decoded"),
                    (_, message) -> received.add(message));
            transport.sendDeferrable(1, Channel.FEED_SUBSCRIBER, liveMessage);
            transport.sendBulk(1, Channel.FEED_SUBSCRIBER, bulkMessage);
            return !received.isEmpty();
        });
        assertThat(wasDeliveredInsideSend).isFalse();
        assertThat(List.of(received.take(), received.take())).containsExactly(liveMessage, bulkMessage);
    }

    @Test
    void exchangesMessagesAfterBothNodesConnectAtOnce() throws Exception {
        TransportNode first = startNode(1);
        TransportNode second = startNode(2);
        Semaphore gate = new Semaphore(0);
        for (TransportNode node : nodes) {
            node.runtime.getLoops().getFirst().execute(() -> {
                gate.acquireUninterruptibly();
                node.server.getTransports().getFirst().setPeerAddresses(List.of(first.address, second.address));
            });
        }
        gate.release(2);
        while (first.deliveries.size() < 20 || second.deliveries.size() < 20) {
            first.sendPayload(0, 2, new byte[1]);
            second.sendPayload(0, 1, new byte[1]);
            Thread.sleep(5);
        }
    }

    @Test
    void reportsAClosedSocketAndReconnectsToTheRestartedNode() throws Exception {
        TransportNode peer = startNode(1);
        TransportNode observer = startConnectedNode(2, peer);
        peer.shutDown();
        assertThat(observer.changes.take()).isEqualTo(new ReachabilityChange(1, false));

        TransportNode restartedPeer = startNode(1);

        assertThat(observer.changes.take()).isEqualTo(new ReachabilityChange(1, true));
        observer.sendPayload(0, 1, new byte[] {9});
        assertThat(restartedPeer.deliveries.take().payload()).containsExactly(9);
    }

    @Test
    void boundsTheQueueToAStalledNodeWhichDoesNotMarkItsPeerUnreachable() throws Exception {
        TransportNode stalled = startNode(1);
        TransportNode observer = startConnectedNode(2, stalled);
        Semaphore gate = new Semaphore(0);
        stalled.runtime.getLoops().getFirst().execute(gate::acquireUninterruptibly);

        byte[] payload = new byte[1 << 20];
        for (int index = 0; index < 64; index++) {
            observer.sendPayload(0, 1, payload);
        }
        long queuedBytes = observer.callOnShard(0, transport -> transport.getQueuedBytes(1));
        ReachabilityChange changeDuringStall = observer.changes.take();
        gate.release();

        assertThat(queuedBytes).isBetween(1L, TransportNode.MAX_QUEUED_BYTES / TransportNode.SHARD_COUNT);
        assertThat(changeDuringStall).isEqualTo(new ReachabilityChange(1, false));
        assertThat(observer.changes.take()).isEqualTo(new ReachabilityChange(1, true));
        assertThat(stalled.changes).isEmpty();
        while (observer.callOnShard(0, transport -> transport.getQueuedBytes(1)) > 0) {
            Thread.sleep(5);
        }
    }

    @Test
    void sendsControlMessagesPastBulkMessagesAndLosesNoneOfEither() throws Exception {
        TransportNode stalled = startNode(1);
        TransportNode sender = startConnectedNode(2, stalled);
        Semaphore gate = new Semaphore(0);
        stalled.runtime.getLoops().getFirst().execute(gate::acquireUninterruptibly);
        List<byte[]> chunks = new ArrayList<>();
        for (int index = 0; index < 48; index++) {
            byte[] chunk = createPayload((1 << 20) + index);
            chunks.add(chunk);
            sender.callOnShard(0, transport -> {
                transport.runWhenBulkWritable(
                        1, () -> transport.sendBulk(1, Channel.RAFT, writer -> writer.writeBytes(chunk)));
                return true;
            });
        }
        byte[] controlPayload = {7};
        sender.sendPayload(0, 1, controlPayload);
        gate.release();

        List<byte[]> received = new ArrayList<>();
        while (received.size() <= chunks.size()) {
            received.add(stalled.deliveries.take().payload());
        }
        assertThat(received.subList(0, 8)).contains(controlPayload);
        received.removeIf(payload -> payload.length == controlPayload.length);
        assertThat(received).containsExactlyElementsOf(chunks);
    }

    @Test
    void losesMessagesInTheBlockedDirectionOnly() throws Exception {
        TransportNode first = startNode(1);
        TransportNode second = startConnectedNode(2, first);
        first.server
                .setFilter(new TrafficFilter(Set.of(second.address.getAddress()), Set.of()))
                .get();

        second.sendPayload(0, 1, new byte[] {1});
        first.sendPayload(0, 2, new byte[] {2});
        assertThat(second.deliveries.take().payload()).containsExactly(2);
        assertThat(first.changes.take()).isEqualTo(new ReachabilityChange(2, false));

        first.server.setFilter(TrafficFilter.NONE).get();
        assertThat(first.changes.take()).isEqualTo(new ReachabilityChange(2, true));
        second.sendPayload(0, 1, new byte[] {3});
        assertThat(first.deliveries.take().payload()).containsExactly(3);
    }

    @Test
    void closesTheConnectionButNotTheNodeWhenAHandlerCannotDecodeAMessage() throws Exception {
        TransportNode receiver = startNode(1);
        TransportNode sender = startConnectedNode(2, receiver);
        sender.callOnShard(0, transport -> {
            transport.send(1, Channel.RAFT, writer -> writer.writeVarLong(1_000));
            return true;
        });
        assertThat(receiver.changes.take()).isEqualTo(new ReachabilityChange(2, false));
        assertThat(receiver.changes.take()).isEqualTo(new ReachabilityChange(2, true));
        assertThat(receiver.failure).isNotDone();
    }

    @Test
    void stopsTheNodeWhenAHandlerThrowsAnotherException() throws Exception {
        TransportNode receiver = startNode(1);
        TransportNode sender = startConnectedNode(2, receiver);
        receiver.callOnShard(0, transport -> {
            transport.setHandler(Channel.RAFT, (_, _) -> {
                throw new IllegalStateException("expected by the test");
            });
            return true;
        });
        sender.sendPayload(0, 1, new byte[1]);
        assertThat(receiver.failure.get()).hasMessage("expected by the test");
    }

    @Test
    void refusesAHandshakeThatDoesNotMatch() throws Exception {
        TransportNode node = startNode(1);
        InetSocketAddress address = new InetSocketAddress(addressPrefix + 9, 7000);
        Preamble preamble = new Preamble(Preamble.PROTOCOL_VERSION, false, 0);

        sendHandshakeAndAwaitClose(
                node, preamble, new Hello(new UUID(3, 4), 2, 0, 9, 1, address, FeatureVersions.SUPPORTED));
        sendHandshakeAndAwaitClose(
                node, preamble, new Hello(CLUSTER_ID, 3, 0, 9, 1, address, FeatureVersions.SUPPORTED));
        sendHandshakeAndAwaitClose(
                node, preamble, new Hello(CLUSTER_ID, 2, 0, 1, 1, address, FeatureVersions.SUPPORTED));
        int laterVersion = FeatureVersions.SUPPORTED.latest() + 1;
        sendHandshakeAndAwaitClose(
                node,
                preamble,
                new Hello(CLUSTER_ID, 2, 0, 9, 1, address, new FeatureVersions(laterVersion, laterVersion + 1)));
        sendHandshakeAndAwaitClose(node, new Preamble(Preamble.PROTOCOL_VERSION + 1, false, 0), null);
        sendHandshakeAndAwaitClose(node, new Preamble(Preamble.PROTOCOL_VERSION, true, 0), null);
        sendHandshakeAndAwaitClose(node, new Preamble(Preamble.PROTOCOL_VERSION, false, 2), null);

        assertThat(node.changes).isEmpty();
        assertThat(node.failure).isNotDone();
    }

    @Test
    void refusesASecondNodeWithTheIdOfAConnectedOne() throws Exception {
        TransportNode node = startNode(1);
        startConnectedNode(2, node);
        Hello clone = new Hello(
                CLUSTER_ID, 2, 0, 2, 1, new InetSocketAddress(addressPrefix + 9, 7000), FeatureVersions.SUPPORTED);
        sendHandshakeAndAwaitClose(node, new Preamble(Preamble.PROTOCOL_VERSION, false, 0), clone);
        assertThat(node.changes).isEmpty();
    }

    @Test
    void connectsFromItsOwnAddress() throws Exception {
        TransportNode node = startNode(5);
        try (ServerSocket listener = new ServerSocket()) {
            listener.bind(new InetSocketAddress(addressPrefix + 6, 0));
            node.setPeerAddresses((InetSocketAddress) listener.getLocalSocketAddress());
            try (Socket socket = listener.accept()) {
                assertThat(socket.getInetAddress()).isEqualTo(node.address.getAddress());
            }
        }
    }

    private static void sendHandshakeAndAwaitClose(TransportNode node, Preamble preamble, Hello hello)
            throws IOException {
        try (Socket socket = new Socket(node.address.getAddress(), node.address.getPort())) {
            socket.getOutputStream().write(ByteBufUtil.getBytes(preamble.toBuffer()));
            assertThat(socket.getInputStream().readNBytes(Preamble.BYTE_COUNT)).hasSize(Preamble.BYTE_COUNT);
            if (hello != null) {
                FrameWriter writer = new FrameWriter();
                writer.appendFrame(FrameWriter.HELLO_TYPE, hello);
                ByteBuf frame = Unpooled.buffer();
                writer.drainTo(frame);
                socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
            }
            socket.getInputStream().readAllBytes();
        }
    }

    private TransportNode startNode(long nodeId) throws IOException {
        InetSocketAddress address = new InetSocketAddress(addressPrefix + nodeId, 7000);
        TransportNode node = new TransportNode(nodeId, CLUSTER_ID, address, socketProvider);
        nodes.add(node);
        return node;
    }

    private TransportNode startConnectedNode(long nodeId, TransportNode peer) throws Exception {
        TransportNode node = startNode(nodeId);
        node.setPeerAddresses(peer.address);
        node.waitUntilReachable(peer.nodeId);
        peer.waitUntilReachable(nodeId);
        assertThat(node.changes.take()).isEqualTo(new ReachabilityChange(peer.nodeId, true));
        assertThat(peer.changes.take()).isEqualTo(new ReachabilityChange(nodeId, true));
        return node;
    }

    private byte[] createPayload(int length) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        return payload;
    }
}
