package io.rangeview.transport.netty;

import io.rangeview.runtime.netty.FailStop;
import io.rangeview.runtime.netty.NettyRuntime;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/** A runtime with transports and no protocol logic. It records what arrives on {@link Channel#RAFT}. */
final class TransportNode {
    static final int SHARD_COUNT = 2;
    static final long MAX_QUEUED_BYTES = 32 << 20;

    record Delivery(long senderId, int shardIndex, boolean isOnShardLoop, byte[] payload) {}

    record ReachabilityChange(long nodeId, boolean isReachable) {}

    final long nodeId;
    final InetSocketAddress address;
    final NettyRuntime runtime;
    final InternodeServer server;
    final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();

    /** The changes on shard 0. */
    final BlockingQueue<ReachabilityChange> changes = new LinkedBlockingQueue<>();

    TransportNode(long nodeId, UUID clusterId, InetSocketAddress address, SocketProvider provider) throws IOException {
        this.nodeId = nodeId;
        this.address = address;
        runtime = new NettyRuntime(nodeId, SHARD_COUNT, provider, new FailStop(failure::complete));
        server = new InternodeServer(runtime, new TransportOptions(clusterId, address, MAX_QUEUED_BYTES, null));
        for (int index = 0; index < SHARD_COUNT; index++) {
            recordDeliveries(index);
        }
        server.getTransports()
                .getFirst()
                .addPeerListener((peerId, isReachable) -> changes.add(new ReachabilityChange(peerId, isReachable)));
        server.bindPort();
        server.start();
    }

    <T> T callOnShard(int shardIndex, Function<Transport, T> function) {
        Transport transport = server.getTransports().get(shardIndex);
        return CompletableFuture.supplyAsync(
                        () -> function.apply(transport), runtime.getLoops().get(shardIndex))
                .join();
    }

    void sendPayload(int shardIndex, long recipientId, byte[] payload) {
        callOnShard(shardIndex, transport -> {
            transport.send(recipientId, Channel.RAFT, writer -> writer.writeBytes(payload));
            return true;
        });
    }

    void setPeerAddresses(InetSocketAddress... addresses) {
        for (int index = 0; index < SHARD_COUNT; index++) {
            callOnShard(index, transport -> {
                transport.setPeerAddresses(List.of(addresses));
                return true;
            });
        }
    }

    void waitUntilReachable(long peerId) throws InterruptedException {
        for (int index = 0; index < SHARD_COUNT; index++) {
            while (!callOnShard(index, transport -> transport.isReachable(peerId))) {
                Thread.sleep(5);
            }
        }
    }

    void shutDown() throws InterruptedException {
        runtime.shutDown(Duration.ofSeconds(30));
    }

    private void recordDeliveries(int shardIndex) {
        server.getTransports().get(shardIndex).setHandler(Channel.RAFT, (senderId, reader) -> {
            boolean isOnShardLoop =
                    runtime.getLoops().get(shardIndex).getNettyLoop().inEventLoop();
            deliveries.add(new Delivery(senderId, shardIndex, isOnShardLoop, reader.readBytes()));
        });
    }
}
