package io.rangeview.protocol;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assigns accepted sockets to the shards' event loops in turn, up to the connection limit. */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionAcceptor.class);

    /** This many connections above the limit are told why they are refused. Further ones are closed at once. */
    static final int MAX_REFUSED_CONNECTIONS = 64;

    /** Fewer unfinished handshakes of one address are ordinary, and would only evict each other. */
    static final int MIN_EVICTABLE_HANDSHAKES = 128;

    /** Under a low connection limit, the threshold is a fraction of that limit, but at least this. */
    static final int MIN_EVICTION_THRESHOLD = 32;

    private static final int EVICTION_THRESHOLD_DIVISOR = 16;

    private static final long DEFERRAL_POLL_INTERVAL_MILLIS = 100;

    private final ServerContext server;
    private final List<EventLoop> loops;
    private final ChannelGroup clientChannels;

    /** {@code clientChannels} without the refused and evicted ones, which hold a descriptor until they are closed. */
    private final Set<Channel> admittedChannels = ConcurrentHashMap.newKeySet();

    private int nextLoopIndex;

    ConnectionAcceptor(ServerContext server, List<EventLoop> loops, ChannelGroup clientChannels) {
        this.server = server;
        this.loops = loops;
        this.clientChannels = clientChannels;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel channel = (Channel) message;
        if (server.database().defersConnections()) {
            deferChannel(context, channel);
        } else {
            acceptChannel(channel);
        }
    }

    /** Further connections wait in the kernel's backlog. */
    private void deferChannel(ChannelHandlerContext context, Channel channel) {
        if (!context.channel().isOpen()) {
            channel.unsafe().closeForcibly();
        } else if (server.database().defersConnections()) {
            context.channel().config().setAutoRead(false);
            var _ = context.executor()
                    .schedule(
                            () -> deferChannel(context, channel), DEFERRAL_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            acceptChannel(channel);
            context.channel().config().setAutoRead(true);
        }
    }

    private void acceptChannel(Channel channel) {
        int maxConnections = server.options().limits().maxConnections();
        if (admittedChannels.size() >= maxConnections) {
            int threshold = Math.clamp(
                    maxConnections / EVICTION_THRESHOLD_DIVISOR, MIN_EVICTION_THRESHOLD, MIN_EVICTABLE_HANDSHAKES);
            ChannelEviction.evictChannel(clientChannels, admittedChannels, threshold);
        }
        if (clientChannels.size() - maxConnections >= MAX_REFUSED_CONNECTIONS) {
            channel.unsafe().closeForcibly();
            return;
        }
        boolean isAdmitted = admittedChannels.size() < maxConnections;
        channel.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel registeredChannel) {
                addHandlers(registeredChannel, !isAdmitted);
            }
        });
        ChannelEviction.allowEviction(channel);
        nextLoopIndex = (nextLoopIndex + 1) % loops.size();
        loops.get(nextLoopIndex).register(channel);
        if (isAdmitted) {
            admittedChannels.add(channel);
            channel.closeFuture().addListener(_ -> admittedChannels.remove(channel));
        }
        clientChannels.add(channel);
    }

    /** Pauses accepting, because the usual cause, a lack of file descriptors, would otherwise spin the loop. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.warn("Could not accept a CQL connection: {}", cause.toString());
        context.channel().config().setAutoRead(false);
        context.executor().schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }

    private void addHandlers(Channel channel, boolean isOverConnectionLimit) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        SslContext sslContext = server.options().sslContext();
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }
        channel.pipeline().addLast(new ClientConnection(server, channel, isOverConnectionLimit));
    }
}
