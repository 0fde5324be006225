package io.rangeview.admin.service;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.rangeview.protocol.ChannelEviction;
import io.rangeview.query.log.AuditLog;
import io.rangeview.runtime.DescriptorBudget;
import io.rangeview.runtime.netty.SocketProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP connections, on a thread of its own. At its limit it closes an idle connection, so that those lock nobody out. */
final class HttpPort implements AutoCloseable {
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 2;

    /** Answers a request on a virtual thread. {@code body} is null if it exceeds {@link HttpConnection#MAX_BODY_BYTES}. */
    @FunctionalInterface
    interface Handler {
        FullHttpResponse handleRequest(HttpRequest request, byte @Nullable [] body, String clientAddress);
    }

    private final SocketProvider sockets = SocketProvider.createPortable();
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("admin-http", true), sockets.ioHandlerFactory());
    private final ChannelGroup clientChannels = new DefaultChannelGroup(loop.next());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final int maxConnections = DescriptorBudget.readFromProcess().getMaxAdminConnections();
    private final InetSocketAddress localAddress;

    /** Binds {@code address}. With a null {@code sslContext}, it uses plain HTTP. */
    HttpPort(InetSocketAddress address, @Nullable SSLContext sslContext, AuditLog auditLog, Handler handler)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channelFactory(sockets.serverChannelFactory())
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childOption(ChannelOption.ALLOCATOR, new UnpooledByteBufAllocator(false))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addConnection(channel, sslContext, new HttpConnection(channel, handler, executor, auditLog));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(binding.cause().getMessage(), binding.cause());
        }
        localAddress = (InetSocketAddress) binding.channel().localAddress();
    }

    InetSocketAddress getAddress() {
        return localAddress;
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        executor.shutdownNow();
    }

    private void addConnection(Channel channel, @Nullable SSLContext sslContext, HttpConnection connection) {
        if (sslContext != null) {
            SSLEngine engine = sslContext.createSSLEngine();
            engine.setUseClientMode(false);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                        new FlowControlHandler(),
                        new HttpServerExpectContinueHandler(),
                        connection);
        ChannelEviction.allowEviction(channel);
        clientChannels.add(channel);
        if (clientChannels.size() > maxConnections) {
            ChannelEviction.evictChannel(clientChannels, 1);
        }
    }
}
