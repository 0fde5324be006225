package io.rangeview.transport.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.netty.NettyEventLoop;
import io.rangeview.runtime.netty.NettyRuntime;
import io.rangeview.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The internode port of a node and the transports of its shards. Shard 0 accepts each socket, reads its
 * {@link Preamble} and moves it to the loop of the shard that it names. Shutting down the runtime closes all sockets.
 */
public final class InternodeServer {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final TransportOptions options;
    private final List<NettyEventLoop> loops;
    private final List<NettyTransport> transports = new ArrayList<>();
    private @Nullable Channel serverSocket;

    public InternodeServer(NettyRuntime runtime, TransportOptions options) {
        this.options = options;
        this.loops = runtime.getLoops();
        for (ShardRuntime shard : runtime.getShards()) {
            transports.add(new NettyTransport(shard, loops.get(shard.shardIndex()), options));
        }
    }

    /** Returns the transports by shard index. */
    public List<Transport> getTransports() {
        return List.copyOf(transports);
    }

    /**
     * Takes the port without accepting connections. Call it before anything connects to a peer: a second node at an
     * address that is in use would look like the replacement of the first. It blocks, so no event loop may call it.
     */
    public void bindPort() throws IOException {
        NettyEventLoop acceptorLoop = loops.getFirst();
        ChannelFuture bindResult = new ServerBootstrap()
                .group(acceptorLoop.getNettyLoop())
                .channelFactory(acceptorLoop.getSocketProvider().serverChannelFactory())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel socket) {
                        socket.pipeline().addLast(new PreambleDecoder(preamble -> moveToShard(socket, preamble)));
                    }
                })
                .bind(options.bindAddress(), options.listenAddress().getPort())
                .awaitUninterruptibly();
        if (!bindResult.isSuccess()) {
            throw new IOException(bindResult.cause().getMessage(), bindResult.cause());
        }
        serverSocket = bindResult.channel();
    }

    /** Starts to accept connections, send keep-alives and reconnect. Call it after {@link #bindPort}. */
    public void start() {
        Objects.requireNonNull(serverSocket, "the port is not bound").config().setAutoRead(true);
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).scheduleRepeatedly(TICK_NANOS, transports.get(index)::handleTick);
        }
    }

    /** Replaces the injected partition. The result completes when all shards apply it. Thread-safe. */
    public CompletableFuture<Void> setFilter(TrafficFilter filter) {
        CompletableFuture<?>[] updates = new CompletableFuture<?>[loops.size()];
        for (int index = 0; index < loops.size(); index++) {
            ConnectionManager manager = transports.get(index).getConnectionManager();
            updates[index] = CompletableFuture.runAsync(() -> manager.setFilter(filter), loops.get(index));
        }
        return CompletableFuture.allOf(updates);
    }

    private void moveToShard(Channel socket, Preamble preamble) {
        // Shard 0 refuses a preamble whose shard does not exist.
        int shardIndex = preamble.shardIndex() < loops.size() ? preamble.shardIndex() : 0;
        ConnectionManager manager = transports.get(shardIndex).getConnectionManager();
        if (shardIndex == 0) {
            manager.continueIncomingHandshake(socket, preamble);
            return;
        }
        // The initiator sends nothing until it has the reply, so no bytes arrive while the socket moves.
        socket.deregister()
                .addListener(_ -> loops.get(shardIndex)
                        .getNettyLoop()
                        .register(socket)
                        .addListener(registration -> {
                            if (registration.isSuccess()) {
                                manager.continueIncomingHandshake(socket, preamble);
                            }
                        }));
    }
}
