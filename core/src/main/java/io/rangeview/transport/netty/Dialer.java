package io.rangeview.transport.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.rangeview.runtime.netty.NettyEventLoop;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Opens one shard's outgoing sockets and exchanges their preambles. Only that shard's event loop uses it. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    /** Retries may be this far apart, because a node that restarts connects by itself. */
    private static final int MAX_BACKOFF_TICK_COUNT = 4;

    private static final class Target {
        private boolean hasOpenSocket;
        private int backoffTickCount;
        private int remainingTickCount;
    }

    private final NettyEventLoop loop;
    private final TransportOptions options;
    private final Preamble preamble;
    private final Predicate<InetSocketAddress> isConnectionNeeded;
    private final BiConsumer<Channel, Preamble> preambleHandler;
    private final Map<InetSocketAddress, Target> targets = new LinkedHashMap<>();

    Dialer(
            NettyEventLoop loop,
            TransportOptions options,
            Preamble preamble,
            Predicate<InetSocketAddress> isConnectionNeeded,
            BiConsumer<Channel, Preamble> preambleHandler) {
        this.loop = loop;
        this.options = options;
        this.preamble = preamble;
        this.isConnectionNeeded = isConnectionNeeded;
        this.preambleHandler = preambleHandler;
    }

    void setAddresses(List<InetSocketAddress> addresses) {
        targets.keySet().retainAll(Set.copyOf(addresses));
        for (InetSocketAddress address : addresses) {
            if (!address.equals(options.listenAddress()) && targets.putIfAbsent(address, new Target()) == null) {
                loop.execute(() -> connectIfNeeded(address));
            }
        }
    }

    void handleTick() {
        targets.forEach((address, target) -> {
            if (target.remainingTickCount > 0) {
                target.remainingTickCount--;
            } else {
                connectIfNeeded(address);
            }
        });
    }

    void resetBackoff(InetSocketAddress address) {
        Target target = targets.get(address);
        if (target != null) {
            target.backoffTickCount = 0;
            target.remainingTickCount = 0;
        }
    }

    private void connectIfNeeded(InetSocketAddress address) {
        Target target = targets.get(address);
        if (target == null || target.hasOpenSocket || !isConnectionNeeded.test(address)) {
            return;
        }
        target.remainingTickCount = target.backoffTickCount;
        target.backoffTickCount = Math.min(MAX_BACKOFF_TICK_COUNT, target.backoffTickCount + 1);
        target.hasOpenSocket = true;
        openSocket(address).addListener((ChannelFutureListener) result -> {
            if (result.isSuccess()) {
                result.channel().closeFuture().addListener(_ -> target.hasOpenSocket = false);
                result.channel().writeAndFlush(preamble.toBuffer());
            } else {
                target.hasOpenSocket = false;
            }
        });
    }

    private ChannelFuture openSocket(InetSocketAddress address) {
        return new Bootstrap()
                .group(loop.getNettyLoop())
                .channelFactory(loop.getSocketProvider().clientChannelFactory())
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel socket) {
                        socket.pipeline().addLast(new PreambleDecoder(reply -> preambleHandler.accept(socket, reply)));
                    }
                })
                .connect(address, new InetSocketAddress(options.bindAddress(), 0));
    }
}
