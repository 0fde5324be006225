package io.rangeview.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.netty.FailStop;
import io.rangeview.runtime.netty.NettyEventLoop;
import io.rangeview.transport.Transport;
import java.io.IOException;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket after its preamble: frames in both directions. Only its shard's event loop uses it.
 *
 * <p>Silence is counted in ticks that have run, not in elapsed time. A stall of the local loop is one tick however long
 * it lasts, and the loop reads its sockets before the next.
 */
final class Connection extends ChannelInboundHandlerAdapter {
    private static final int UNREACHABLE_TICK_COUNT = 5;

    /** A new connection recovers sooner from a partition than TCP's exponential retransmission does. */
    private static final int CLOSE_TICK_COUNT = 25;

    /** A batch of this size is written before the end of the turn, which bounds the encoding buffer. */
    private static final int EARLY_FLUSH_BYTES = 256 << 10;

    /** The events of a connection. */
    interface Listener {
        void handleHello(Connection connection, Hello hello);

        void handleFrame(long senderId, int type, ByteReader payload);

        void handleReachabilityChange(Connection connection);

        /** Reports a protocol or TLS error. The connection closes next. */
        void handleProtocolError(Connection connection, String reason);

        void handleClose(Connection connection);
    }

    private final Channel socket;
    private final boolean isInitiator;
    private final Listener listener;
    private final SendBudget sendBudget;
    private final FailStop failStop;
    private final ClusterClock clock;
    private final FrameReader frameReader = new FrameReader();
    private final FrameWriter frameWriter = new FrameWriter();
    private final FrameReader bulkReader = new FrameReader();
    private final BulkQueue bulkQueue;
    private @Nullable Hello peer;
    private long unwrittenBytes;
    private long sentSeconds;
    private int silentTickCount;
    private boolean hasWrittenSinceTick;
    private boolean isFlushRequested;
    private boolean isFlushDeferred;
    private boolean isInboundBlocked;
    private boolean isOutboundBlocked;
    private boolean isClosed;

    Connection(
            Channel socket,
            boolean isInitiator,
            Listener listener,
            SendBudget sendBudget,
            SendBudget bulkBudget,
            NettyEventLoop loop,
            ClusterClock clock) {
        this.clock = clock;
        this.socket = socket;
        this.isInitiator = isInitiator;
        this.listener = listener;
        this.sendBudget = sendBudget;
        this.failStop = loop.getFailStop();
        this.bulkQueue = new BulkQueue(socket, loop, bulkBudget, this::flushFrames);
    }

    Channel getSocket() {
        return socket;
    }

    boolean isInitiator() {
        return isInitiator;
    }

    boolean hasPeer() {
        return peer != null;
    }

    Hello getPeer() {
        return Objects.requireNonNull(peer);
    }

    boolean isReachable() {
        return silentTickCount <= UNREACHABLE_TICK_COUNT;
    }

    long getQueuedBytes() {
        return unwrittenBytes + frameWriter.getLength();
    }

    void applyFilter(TrafficFilter filter) {
        if (peer != null) {
            isInboundBlocked =
                    filter.blockedSenders().contains(peer.listenAddress().getAddress());
            isOutboundBlocked =
                    filter.blockedRecipients().contains(peer.listenAddress().getAddress());
        }
    }

    /** Queues or drops a frame, and returns whether it waits for a flush. */
    boolean queueFrame(int type, boolean isControl, Encodable payload) {
        boolean hasRoom = isControl
                ? sendBudget.canGrowQueueForControl(getQueuedBytes())
                : sendBudget.canGrowQueue(getQueuedBytes());
        if (isOutboundBlocked || !hasRoom) {
            return false;
        }
        if (type != FrameWriter.HELLO_TYPE) {
            queueReachedSeconds();
        }
        frameWriter.appendFrame(type, payload);
        if (frameWriter.getLength() >= EARLY_FLUSH_BYTES) {
            flushFrames();
            return false;
        }
        return true;
    }

    void queueBulkFrame(int type, Encodable payload) {
        if (!isOutboundBlocked) {
            queueReachedSeconds();
            bulkQueue.queueFrame(type, payload);
        }
    }

    /** Release 0.4.0 ignores the payload of a keep-alive frame. */
    private void queueReachedSeconds() {
        long seconds = clock.getReachedSeconds();
        if (seconds != sentSeconds) {
            sentSeconds = seconds;
            frameWriter.appendFrame(FrameWriter.KEEP_ALIVE_TYPE, writer -> writer.writeLong(seconds));
        }
    }

    void runWhenBulkWritable(Runnable sender) {
        bulkQueue.runWhenWritable(sender);
    }

    /** Returns whether the caller must arrange a call of {@link #runRequestedFlush}, because none is pending. */
    boolean requestFlush() {
        boolean isNew = !isFlushRequested;
        isFlushRequested = true;
        return isNew;
    }

    void runRequestedFlush() {
        isFlushRequested = false;
        flushFrames();
    }

    /** Returns whether the caller must arrange a call of {@link #runDeferredFlush}, because no flush is pending. */
    boolean requestDeferredFlush() {
        boolean isNew = !isFlushRequested && !isFlushDeferred;
        isFlushDeferred |= isNew;
        return isNew;
    }

    /** Returns false if the deferred frames have already left with others. */
    boolean runDeferredFlush() {
        boolean hasFrames = frameWriter.getLength() > 0;
        isFlushDeferred = false;
        flushFrames();
        return hasFrames;
    }

    void sendFrameNow(int type, Encodable payload) {
        queueFrame(type, true, payload);
        flushFrames();
    }

    private void flushFrames() {
        int byteCount = frameWriter.getLength();
        if (byteCount == 0 || isClosed || failStop.isStopped()) {
            return;
        }
        ByteBuf buffer = socket.alloc().directBuffer(byteCount);
        frameWriter.drainTo(buffer);
        hasWrittenSinceTick = true;
        addUnwrittenBytes(byteCount);
        socket.writeAndFlush(buffer).addListener(result -> {
            addUnwrittenBytes(-byteCount);
            if (!result.isSuccess()) {
                // This may run inside Transport.send. Netty reports channelInactive later.
                closeSocket(socket);
            }
        });
    }

    void handleTick() {
        silentTickCount++;
        if (silentTickCount > CLOSE_TICK_COUNT) {
            close();
            return;
        }
        if (peer == null) {
            return;
        }
        // A keep-alive counts as a write of the next interval, so an idle connection has one every second tick.
        boolean isIdle = !hasWrittenSinceTick;
        hasWrittenSinceTick = false;
        if (isIdle) {
            sendFrameNow(FrameWriter.KEEP_ALIVE_TYPE, _ -> {});
        }
        frameReader.shrinkBuffer();
        frameWriter.shrinkBuffer();
        bulkReader.shrinkBuffer();
        bulkQueue.shrinkBuffer();
        if (silentTickCount == UNREACHABLE_TICK_COUNT + 1) {
            listener.handleReachabilityChange(this);
        }
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            closeSocket(socket);
            bulkQueue.close();
            listener.handleClose(this);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        try {
            if (!isClosed) {
                frameReader.appendBytes(bytes);
                failStop.runTask(this::handleReceivedBytes);
            }
        } finally {
            bytes.release();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failStop.runTask(this::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The TLS handler can report an error inside a write, where listeners must not run.
        context.executor().execute(() -> handleSocketError(cause));
    }

    private void handleSocketError(Throwable cause) {
        Throwable failure = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        switch (failure) {
            case NotSslRecordException _ ->
                failStop.runTask(() -> closeAfterError("TLS failed: it sent no TLS record"));
            case SSLException _ -> failStop.runTask(() -> closeAfterError("TLS failed: " + failure.getMessage()));
            case IOException _ -> failStop.runTask(this::close);
            default -> failStop.reportFailure(failure);
        }
    }

    private void handleReceivedBytes() {
        if (peer != null && !isInboundBlocked) {
            boolean wasReachable = isReachable();
            silentTickCount = 0;
            if (!wasReachable) {
                listener.handleReachabilityChange(this);
            }
        }
        try {
            while (!isClosed && !failStop.isStopped()) {
                ByteReader frame = frameReader.readFrame(peer == null ? Hello.MAX_BYTES : Transport.MAX_MESSAGE_BYTES);
                if (frame == null) {
                    return;
                }
                handleFrame(frame.readByte(), frame);
            }
        } catch (DecodingException exception) {
            closeAfterError("malformed message: " + exception.getMessage());
        }
    }

    private void handleFrame(int type, ByteReader payload) {
        if (peer == null) {
            if (type != FrameWriter.HELLO_TYPE) {
                throw new DecodingException("expected a hello frame, found frame type " + type);
            }
            peer = Hello.readFrom(payload);
            silentTickCount = 0;
            listener.handleHello(this, peer);
        } else if (type == FrameWriter.BULK_TYPE) {
            bulkReader.appendBytes(payload.getArray(), payload.getPosition(), payload.getRemaining());
            ByteReader frame = bulkReader.readFrame(Transport.MAX_MESSAGE_BYTES);
            if (frame != null) {
                handleMessageFrame(frame.readByte(), frame);
            }
        } else {
            handleMessageFrame(type, payload);
        }
    }

    private void handleMessageFrame(int type, ByteReader payload) {
        if (isInboundBlocked) {
            return;
        }
        if (type != FrameWriter.KEEP_ALIVE_TYPE) {
            listener.handleFrame(getPeer().nodeId(), type, payload);
        } else if (payload.hasRemaining()) {
            clock.addPeerSeconds(payload.readLong());
        }
    }

    /** Reports {@code reason} even after the close: the TLS handler closes the socket before its error arrives here. */
    private void closeAfterError(String reason) {
        listener.handleProtocolError(this, reason);
        close();
    }

    /** Closes below the TLS handler, which would otherwise wait to flush its closure alert to a stalled peer. */
    static void closeSocket(Channel socket) {
        ChannelHandlerContext firstContext = socket.pipeline().firstContext();
        if (firstContext != null) {
            firstContext.close();
        }
    }

    private void addUnwrittenBytes(int byteCount) {
        unwrittenBytes += byteCount;
        sendBudget.addUsedBytes(byteCount);
    }
}
