package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.response.Event;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.DecoderException;
import io.rangeview.codec.DecodingException;
import io.rangeview.protocol.codec.FrameCompression;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.protocol.codec.FrameSplitter;
import io.rangeview.protocol.codec.SegmentReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's socket: admits frames within the {@link CqlLimits}, and closes it on a timeout. */
final class ClientConnection extends ChannelDuplexHandler implements FrameSplitter.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final int MAX_HANDSHAKE_FRAME_BYTES = 16 * 1024;
    private static final long IDLE_POLL_INTERVAL_MICROS = 500;

    private final ServerContext server;
    private final CqlLimits limits;
    private final Channel channel;
    private final boolean isOverConnectionLimit;
    private final InFlightUsage usage;
    private final ReadWindow readWindow;
    private final ResponseQueue queue;
    private final WireFormat format;
    private final ResponseWriter responses;
    private final ClientSession session;
    private final FrameSplitter splitter;
    private final StopNotices stopNotices = new StopNotices();
    private final List<Future<?>> timers = new ArrayList<>();
    private final ResponseMemory.Share responseMemory;
    private final BufferEviction.Buffer segmentBuffer;
    private volatile int bufferedSegmentBytes;
    private long bufferedSegmentNumber;
    private long previousIncompleteFrameNumber;
    private long previousUnsentSliceNumber;
    private boolean hasTlsFailed;

    /** @param isOverConnectionLimit whether to refuse the first request and close */
    ClientConnection(ServerContext server, Channel channel, boolean isOverConnectionLimit) {
        this.server = server;
        this.limits = server.options().limits();
        this.channel = channel;
        this.isOverConnectionLimit = isOverConnectionLimit;
        this.usage = server.nodeUsage().createForConnection(limits);
        this.readWindow = new ReadWindow(channel, usage, server.database()::getReadBacklog);
        this.queue = new ResponseQueue(channel, usage, this::handleSentBytes);
        this.format = new WireFormat(queue, usage);
        this.responseMemory = server.responseMemory()
                .createShare(
                        channel,
                        usage,
                        () -> requestEviction("it does not read its responses, and others need the memory"));
        this.segmentBuffer = server.segmentEviction()
                .registerBuffer(
                        () -> bufferedSegmentBytes,
                        () -> true,
                        () -> requestEviction("its incomplete segment is the oldest, and others need the memory"));
        this.responses = new ResponseWriter(server, queue, responseMemory, format);
        this.session = new ClientSession(
                server,
                channel,
                responses,
                format,
                usage,
                readWindow,
                new LinkProbe(channel, responses, this::hasIncompleteRequest),
                queue::setReadingSuspended);
        this.splitter = new FrameSplitter(channel.alloc(), this);
    }

    /** Sends the events that the client registered for, or closes if its role can no longer log in. Thread-safe. */
    void handleClusterChange(List<Event> events) {
        channel.eventLoop().execute(() -> {
            if (session.isLoginRevoked()) {
                closeChannel("its role was dropped or has lost LOGIN");
                return;
            }
            for (Event event : events) {
                if (session.isRegisteredFor(event.type)) {
                    responses.writeMessage(FrameHeader.EVENT_STREAM_ID, event);
                }
            }
        });
    }

    /** Sends {@link StopNotices}, if this is the control connection of a Java driver. Thread-safe. */
    void handleStoppingNodes(Set<InetSocketAddress> addresses) {
        channel.eventLoop().execute(() -> {
            if (isJavaControlConnection()) {
                stopNotices
                        .computeEvents(addresses, server.database().getMetadata())
                        .forEach(event -> responses.writeMessage(FrameHeader.EVENT_STREAM_ID, event));
            }
        });
    }

    /** As in {@link ClientAdvisor}. Thread-safe. */
    @Nullable
    String getHint() {
        return session.getHint();
    }

    /** As in {@link StopNotices}. Thread-safe. */
    boolean mayLackNodes() {
        return stopNotices.mayLackNodes();
    }

    /** As {@link #closeWhenIdle}, unless the client closes this connection itself after another node's {@link StopNotices}. Thread-safe. */
    void closeUnlessClientLeaves() {
        channel.eventLoop().execute(() -> {
            if (!session.isJavaDriver() || isJavaControlConnection()) {
                closeWhenIdle();
            }
        });
    }

    /** That connection carries no request of the application. Thread-safe. */
    void closeIfJavaControlConnection() {
        channel.eventLoop().execute(() -> {
            if (isJavaControlConnection()) {
                closeWhenIdle();
            }
        });
    }

    private boolean isJavaControlConnection() {
        return session.isJavaDriver() && session.isRegisteredFor(ProtocolConstants.EventType.TOPOLOGY_CHANGE);
    }

    /**
     * Closes the connection at a moment when it has nothing in flight. It polls, because a client often sends its next request
     * right after a response. Thread-safe.
     */
    void closeWhenIdle() {
        var _ = channel.eventLoop()
                .schedule(
                        () -> {
                            if (usage.getRequestCount() == 0 && !session.hasBlockedResponses()) {
                                stopReading();
                                queue.requestClose();
                            } else if (channel.isActive()) {
                                closeWhenIdle();
                            }
                        },
                        IDLE_POLL_INTERVAL_MICROS,
                        TimeUnit.MICROSECONDS);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        server.connections().addConnection(this);
        long handshakeNanos = limits.handshakeTimeout().toNanos();
        long stallNanos = limits.stallTimeout().toNanos();
        timers.add(context.executor().schedule(this::closeUnlessReady, handshakeNanos, TimeUnit.NANOSECONDS));
        timers.add(context.executor()
                .scheduleWithFixedDelay(this::closeIfStalled, stallNanos, stallNanos, TimeUnit.NANOSECONDS));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        server.connections().removeConnection(this);
        timers.forEach(timer -> timer.cancel(false));
        stopReading();
        session.handleClose();
        readWindow.requestStart();
        queue.handleChannelChange();
        responseMemory.handleClose();
        segmentBuffer.unregisterBuffer();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            SegmentReader segments = format.getSegmentReader();
            if (segments == null) {
                splitter.handleInput(input);
            } else {
                readSegments(segments, input);
            }
        } finally {
            input.release();
        }
        queue.pauseReadingIfBacklogIsLarge();
    }

    private void handleSentBytes() {
        responseMemory.handleSentBytes();
        session.handleSentBytes();
        readWindow.requestStart();
    }

    private void readSegments(SegmentReader segments, ByteBuf input) {
        while (!splitter.isClosed()) {
            ByteBuf payload;
            try {
                payload = segments.pollPayload(
                        input, session.isReady() ? Integer.MAX_VALUE : FrameHeader.BYTES + MAX_HANDSHAKE_FRAME_BYTES);
            } catch (DecodingException exception) {
                LOGGER.warn(
                        "The CQL connection from {} sent a damaged segment: {}",
                        channel.remoteAddress(),
                        exception.getMessage());
                closeChannel("it sent a damaged segment");
                return;
            }
            if (payload == null) {
                break;
            }
            splitter.handleInput(payload);
        }
        long segmentNumber = segments.getIncompleteSegmentNumber();
        if (segmentNumber != 0 && segmentNumber != bufferedSegmentNumber) {
            bufferedSegmentNumber = segmentNumber;
            segmentBuffer.recordProgress();
        }
        bufferedSegmentBytes = segments.getBufferedBytes();
        if (segmentNumber != 0 && usage.exceedsBufferLimit()) {
            server.segmentEviction().tryEvictBuffers();
        }
    }

    /** Thread-safe. */
    private void requestEviction(String cause) {
        channel.eventLoop().execute(() -> closeChannel(cause));
    }

    /** Returns a number that identifies the incomplete frame or segment, or 0 if there is none. */
    private long getIncompleteInputNumber() {
        SegmentReader segments = format.getSegmentReader();
        long frameNumber = splitter.getIncompleteFrameNumber();
        return frameNumber != 0 || segments == null ? frameNumber : -segments.getIncompleteSegmentNumber();
    }

    private boolean hasIncompleteRequest() {
        return getIncompleteInputNumber() != 0 || splitter.hasIncompleteHeader();
    }

    /**
     * The Python driver sends a request in parts of 4 KiB without {@code TCP_NODELAY}, so the second part waits until the first is
     * acknowledged. The kernel would delay that acknowledgement by 40 ms. Channels other than epoll's ignore the option.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (getIncompleteInputNumber() != 0 && channel.isActive()) {
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, true);
        }
    }

    /** The responses of this turn would otherwise be flushed after the close. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        queue.flushIfRequested();
        var _ = context.close(promise);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        queue.handleChannelChange();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOGGER.error("The CQL connection from {} failed with an internal error", channel.remoteAddress(), cause);
        }
        if (cause.getCause() instanceof SSLException failure && !hasTlsFailed) {
            hasTlsFailed = true;
            server.auditLog().logFailedHandshake(session.getClientAddress(), TlsFailures.removeClientBytes(failure));
        }
        closeChannel(cause.getClass().getName());
    }

    @Override
    public boolean admitFrame(FrameHeader header) {
        session.recordStreamId(header.streamId());
        Message fatalError = findFatalError(header);
        if (fatalError != null) {
            stopReading();
            responses.writeMessageAndClose(header.streamId(), fatalError);
            return false;
        }
        Message refusal = tryAddRequest(header);
        if (refusal != null && header.opcode() == ProtocolConstants.Opcode.AUTH_RESPONSE) {
            stopReading();
            session.abortLogin(header.streamId(), refusal);
        } else if (refusal != null) {
            session.refuseFrame(header, refusal);
        }
        return refusal == null;
    }

    @Override
    public void handleFrame(FrameHeader header, ByteBuf body) {
        FrameCompression compression = format.getFrameCompression();
        if ((header.flags() & FrameFlag.COMPRESSED) != 0 && compression != null) {
            handleCompressedFrame(header, body, compression);
        } else {
            decodeRequest(header, body, null);
        }
    }

    /** Admits the frame again by its uncompressed size, before any memory is allocated for that. */
    private void handleCompressedFrame(FrameHeader header, ByteBuf body, FrameCompression compression) {
        usage.removeRequest(header.bodyLength());
        FrameHeader uncompressedHeader;
        try {
            uncompressedHeader = compression.readUncompressedHeader(header, body);
        } catch (DecodingException exception) {
            refuseMalformedFrame(header, exception);
            return;
        }
        if (admitFrame(uncompressedHeader)) {
            decodeRequest(uncompressedHeader, body, compression);
        }
    }

    private void decodeRequest(FrameHeader header, ByteBuf body, @Nullable FrameCompression compression) {
        Message request;
        try {
            request = server.decoder()
                    .decode(
                            header,
                            compression != null ? compression.decompressWithoutLength(body, header.bodyLength()) : body,
                            session::admitExecution);
        } catch (DecodingException exception) {
            usage.removeRequest(header.bodyLength());
            refuseMalformedFrame(header, exception);
            return;
        }
        if (request != null) {
            session.handleRequest(header, request);
        }
    }

    private void refuseMalformedFrame(FrameHeader header, DecodingException exception) {
        String cause = "malformed request: " + exception.getMessage();
        responses.writeMessage(header.streamId(), ErrorResponses.createProtocolError(cause));
    }

    /** Returns the error after which the connection cannot continue, if there is one. */
    private @Nullable Message findFatalError(FrameHeader header) {
        if (!format.tryUseVersion(header.version())) {
            server.versionProbes().recordRefusal(session.getClientAddress(), header.version());
            return ErrorResponses.createUnsupportedVersion(header.version());
        }
        if (header.bodyLength() < 0 || header.streamId() < 0) {
            return ErrorResponses.createProtocolError("body length and stream id must not be negative, got "
                    + header.bodyLength() + " and " + header.streamId());
        }
        if (isOverConnectionLimit) {
            return ErrorResponses.createOverloaded(
                    "the node has reached its limit of " + limits.maxConnections() + " connections");
        }
        if (!session.isReady() && header.bodyLength() > MAX_HANDSHAKE_FRAME_BYTES) {
            return ErrorResponses.createProtocolError(
                    describeOversizedFrame(header.bodyLength(), MAX_HANDSHAKE_FRAME_BYTES) + " during the handshake");
        }
        return null;
    }

    /** Counts the request and returns null, or returns its refusal. */
    private @Nullable Message tryAddRequest(FrameHeader header) {
        int bodyLength = header.bodyLength();
        if (bodyLength > limits.maxFrameBytes()) {
            return ErrorResponses.createError(
                    ErrorCode.INVALID, describeOversizedFrame(bodyLength, limits.maxFrameBytes()));
        }
        if (server.connections().isShuttingDown()) {
            return ErrorResponses.createShuttingDown();
        }
        // Drivers read the system tables with QUERY, and must be able to connect to an overloaded node.
        if (header.opcode() == ProtocolConstants.Opcode.EXECUTE
                && server.database().refuseIfOverloaded(false)) {
            return ErrorResponses.createOverloaded("the node has reached its limit of unfinished requests");
        }
        String reachedLimit = usage.tryAddRequest(bodyLength);
        return reachedLimit == null ? null : ErrorResponses.createOverloaded(reachedLimit);
    }

    private static String describeOversizedFrame(int bodyLength, int limit) {
        return "the request has " + bodyLength + " bytes, above the limit of " + limit;
    }

    private void stopReading() {
        SegmentReader segments = format.getSegmentReader();
        if (segments != null) {
            segments.discardPartialBytes();
        }
        FrameHeader undeliveredFrame = splitter.close();
        if (undeliveredFrame != null) {
            usage.removeRequest(undeliveredFrame.bodyLength());
        }
    }

    private void closeUnlessReady() {
        if (!session.isReady()) {
            closeChannel("its handshake timed out");
        }
    }

    private void closeIfStalled() {
        long unsentSliceNumber = queue.getUnsentSliceNumber();
        // A frame is not late while this node is the one that has stopped reading.
        long incompleteFrameNumber = channel.config().isAutoRead() ? getIncompleteInputNumber() : 0;
        if (unsentSliceNumber != 0 && unsentSliceNumber == previousUnsentSliceNumber) {
            closeChannel("it does not read its responses");
        } else if (incompleteFrameNumber != 0 && incompleteFrameNumber == previousIncompleteFrameNumber) {
            closeChannel("it left a frame unfinished");
        }
        previousUnsentSliceNumber = unsentSliceNumber;
        previousIncompleteFrameNumber = incompleteFrameNumber;
    }

    private void closeChannel(String cause) {
        LOGGER.debug("Closing the CQL connection from {}: {}", channel.remoteAddress(), cause);
        stopReading();
        channel.close();
    }
}
