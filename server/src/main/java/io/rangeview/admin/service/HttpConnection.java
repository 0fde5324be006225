package io.rangeview.admin.service;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.rangeview.protocol.ChannelEviction;
import io.rangeview.protocol.TlsFailures;
import io.rangeview.query.log.AuditLog;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and answers the requests of one connection of an {@link HttpPort}, one at a time. Confined to the port's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the outcome of a close.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 64 << 10;
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final int REQUEST_TIMEOUT_SECONDS = 30;
    private static final int RESPONSE_TIMEOUT_SECONDS = 60;

    private final Channel channel;
    private final HttpPort.Handler handler;
    private final Executor executor;
    private final AuditLog auditLog;
    private final String clientAddress;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest request;
    private @Nullable Future<?> timer;
    private boolean isAnswering;
    private boolean isInputClosed;

    HttpConnection(Channel channel, HttpPort.Handler handler, Executor executor, AuditLog auditLog) {
        this.channel = channel;
        this.handler = handler;
        this.executor = executor;
        this.auditLog = auditLog;
        clientAddress = channel.remoteAddress() instanceof InetSocketAddress address
                ? address.getAddress().getHostAddress()
                : "-";
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        awaitRequest();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimer();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
        if (part instanceof HttpRequest head) {
            request = head;
            body.reset();
        }
        if (part instanceof HttpContent content && body.size() <= MAX_BODY_BYTES) {
            body.writeBytes(ByteBufUtil.getBytes(content.content()));
        }
        if (request != null
                && (part instanceof LastHttpContent || part.decoderResult().isFailure())) {
            request.setDecoderResult(part.decoderResult());
            startResponse(request, body.size() > MAX_BODY_BYTES ? null : body.toByteArray());
            request = null;
        }
    }

    /** A client may close its output and still expect the response. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputClosed = true;
            if (!isAnswering) {
                channel.close();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause.getCause() instanceof SSLException failure && !isInputClosed) {
            auditLog.logFailedHandshake(clientAddress, TlsFailures.removeClientBytes(failure));
        }
        isInputClosed = true;
        channel.close();
    }

    private void awaitRequest() {
        isAnswering = false;
        restartTimer(REQUEST_TIMEOUT_SECONDS);
        channel.config().setAutoRead(true);
    }

    private void startResponse(HttpRequest head, byte @Nullable [] content) {
        isAnswering = true;
        channel.config().setAutoRead(false);
        ChannelEviction.preventEviction(channel);
        restartTimer(RESPONSE_TIMEOUT_SECONDS);
        CompletableFuture.supplyAsync(() -> handler.handleRequest(head, content, clientAddress), executor)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                sendResponse(head, response);
                            } else {
                                LOGGER.error("An admin request from {} failed", clientAddress, failure);
                                channel.close();
                            }
                        },
                        channel.eventLoop());
    }

    private void sendResponse(HttpRequest head, FullHttpResponse response) {
        ChannelEviction.allowEviction(channel);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        // The decoder discards all input after a malformed request.
        boolean isKeptAlive = HttpUtil.isKeepAlive(head) && head.decoderResult().isSuccess() && !isInputClosed;
        response.headers().set("Connection", isKeptAlive ? "keep-alive" : "close");
        channel.writeAndFlush(response).addListener(write -> {
            if (isKeptAlive && write.isSuccess() && channel.isActive()) {
                awaitRequest();
            } else {
                channel.close();
            }
        });
    }

    private void restartTimer(int timeoutSeconds) {
        cancelTimer();
        timer = channel.eventLoop().schedule(() -> channel.close(), timeoutSeconds, TimeUnit.SECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
