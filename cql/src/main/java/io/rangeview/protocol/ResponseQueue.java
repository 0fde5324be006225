package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.SegmentCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadEventLoop;
import io.rangeview.protocol.codec.SegmentWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection's outgoing bytes. Confined to the connection's event loop.
 *
 * <p>The responses of one loop turn share a buffer and a flush. Large arrays stay on the heap and pass to the socket in
 * slices, as it accepts them, so a slow client holds little direct memory. While the socket is full, the connection
 * reads no further requests.
 */
final class ResponseQueue {
    private static final int INITIAL_BUFFER_BYTES = 512;
    private static final int MAX_SHARED_BUFFER_BYTES = 8 * 1024;
    private static final int MAX_RESERVED_BYTES = 96 * 1024;
    private static final int MAX_SLICE_BYTES = 128 * 1024;
    private static final int MAX_BACKLOG_BYTES_WHILE_READING = 1 << 20;

    /** After a flush with several refusals for load, the next one waits this long. The socket writes would otherwise cost more than the refusals. */
    private static final long FLUSH_DELAY_IN_OVERLOAD_MILLIS = 5;

    private final Channel channel;
    private final InFlightUsage usage;
    private final Runnable sendListener;
    private final Runnable flushTask = this::flushIfRequested;
    private final Deque<ByteBuf> backlog = new ArrayDeque<>();
    private @Nullable ByteBuf openBuffer;
    private @Nullable SegmentWriter segmentWriter;

    /** The bytes at the start of the backlog that precede the first segment. */
    private int handshakeBytes;

    private boolean isFlushQueued;
    private int unflushedRefusalCount;
    private boolean delaysNextFlush;
    private boolean isCloseRequested;
    private boolean isReadingSuspended;
    private long submittedSliceCount;
    private long completedSliceCount;

    /** @param sendListener runs after the socket has accepted some bytes */
    ResponseQueue(Channel channel, InFlightUsage usage, Runnable sendListener) {
        this.sendListener = sendListener;
        this.channel = channel;
        this.usage = usage;
    }

    /** Wraps all later frames in segments. */
    void enableSegments(SegmentCodec<ByteBuf> codec) {
        sealOpenBuffer();
        handshakeBytes = backlog.stream().mapToInt(ByteBuf::readableBytes).sum();
        segmentWriter = new SegmentWriter(codec, channel.alloc());
    }

    /** Returns the buffer at the end of the queue. It is valid until the next call of any method. */
    ByteBuf getOpenBuffer() {
        return getOpenBuffer(0);
    }

    /** As {@link #getOpenBuffer()}, for {@code byteCount} bytes. Many bytes get their own buffer, because growing one copies it. */
    ByteBuf getOpenBuffer(int byteCount) {
        requestFlush();
        int maxReservedBytes = shouldUseHeap() ? MAX_SHARED_BUFFER_BYTES : MAX_RESERVED_BYTES;
        int reservedBytes = byteCount <= maxReservedBytes ? byteCount : 0;
        if (openBuffer != null
                && (openBuffer.readableBytes() >= MAX_SHARED_BUFFER_BYTES
                        || reservedBytes > Math.max(openBuffer.writableBytes(), INITIAL_BUFFER_BYTES))) {
            sealOpenBuffer();
        }
        if (openBuffer == null) {
            int capacity = Math.max(reservedBytes, INITIAL_BUFFER_BYTES);
            openBuffer = shouldUseHeap()
                    ? Unpooled.buffer(capacity)
                    : channel.alloc().ioBuffer(capacity);
        }
        return openBuffer;
    }

    /** Appends {@code bytes}, which must not change afterwards. */
    void appendBytes(byte[] bytes) {
        if (openBuffer != null && bytes.length <= openBuffer.writableBytes()) {
            openBuffer.writeBytes(bytes);
        } else if (bytes.length <= MAX_SHARED_BUFFER_BYTES) {
            getOpenBuffer(bytes.length).writeBytes(bytes);
        } else {
            sealOpenBuffer();
            addToBacklog(Unpooled.wrappedBuffer(bytes));
            requestFlush();
        }
    }

    /** Returns a number that identifies the oldest slice that the socket has not accepted, or 0 if there is none. */
    long getUnsentSliceNumber() {
        return completedSliceCount < submittedSliceCount ? completedSliceCount + 1 : 0;
    }

    /** Stops reading until the next flush. One loop turn could otherwise read a megabyte of small requests. */
    void pauseReadingIfBacklogIsLarge() {
        if (usage.getResponseBytes() > MAX_BACKLOG_BYTES_WHILE_READING) {
            channel.config().setAutoRead(false);
            requestFlush();
        }
    }

    /** Stops or continues reading requests, whatever the backlog of responses. */
    void setReadingSuspended(boolean isSuspended) {
        if (isReadingSuspended != isSuspended) {
            isReadingSuspended = isSuspended;
            if (isSuspended) {
                channel.config().setAutoRead(false);
            } else {
                requestFlush();
            }
        }
    }

    /** Counts a response that refuses a request for load. */
    void countRefusal() {
        unflushedRefusalCount++;
    }

    /** Closes the channel once the socket has accepted everything. */
    void requestClose() {
        isCloseRequested = true;
        requestFlush();
    }

    /** Continues after the channel has become writable, or releases the buffers after it has closed. */
    void handleChannelChange() {
        if (!channel.isActive() || (channel.isWritable() && !channel.config().isAutoRead())) {
            requestFlush();
        }
    }

    /** A backlog means that new bytes may wait long, which is what direct memory is too small for. A segment is a direct copy anyway. */
    private boolean shouldUseHeap() {
        return segmentWriter != null || !channel.config().isAutoRead() || usage.getResponseBytes() >= MAX_SLICE_BYTES;
    }

    private void requestFlush() {
        if (!isFlushQueued) {
            isFlushQueued = true;
            if (delaysNextFlush) {
                var _ = channel.eventLoop().schedule(flushTask, FLUSH_DELAY_IN_OVERLOAD_MILLIS, TimeUnit.MILLISECONDS);
            } else if (channel.eventLoop() instanceof SingleThreadEventLoop loop) {
                loop.executeAfterEventLoopIteration(flushTask);
            } else {
                channel.eventLoop().execute(flushTask);
            }
        }
    }

    void flushIfRequested() {
        if (!isFlushQueued) {
            return;
        }
        isFlushQueued = false;
        delaysNextFlush = unflushedRefusalCount > 1;
        unflushedRefusalCount = 0;
        sealOpenBuffer();
        while (!backlog.isEmpty() && channel.isWritable()) {
            submitNextSlice();
            if (backlog.isEmpty() || !channel.isWritable()) {
                channel.flush();
            }
        }
        if (!channel.isActive()) {
            discardBacklog();
            return;
        }
        channel.config().setAutoRead(channel.isWritable() && !isReadingSuspended);
        closeIfRequestedAndSent();
    }

    private void submitNextSlice() {
        ByteBuf head = backlog.element();
        if (segmentWriter != null && handshakeBytes == 0 && head.isReadable()) {
            SegmentWriter.EncodedSegment segment = segmentWriter.encodeNextSegment(backlog);
            submitSlice(segment.bytes(), segment.payloadLength());
            return;
        }
        int byteCount = Math.min(head.readableBytes(), MAX_SLICE_BYTES);
        ByteBuf slice = head.readRetainedSlice(byteCount);
        handshakeBytes = Math.max(handshakeBytes - byteCount, 0);
        if (!head.isReadable()) {
            backlog.remove().release();
        }
        submitSlice(slice, byteCount);
    }

    private void submitSlice(ByteBuf slice, int byteCount) {
        submittedSliceCount++;
        channel.write(slice).addListener(result -> {
            usage.addResponseBytes(-byteCount);
            completedSliceCount++;
            if (result.isSuccess()) {
                closeIfRequestedAndSent();
                sendListener.run();
            } else {
                channel.close();
            }
        });
    }

    private void closeIfRequestedAndSent() {
        if (isCloseRequested && openBuffer == null && backlog.isEmpty() && getUnsentSliceNumber() == 0) {
            channel.close();
        }
    }

    private void sealOpenBuffer() {
        if (openBuffer != null) {
            addToBacklog(openBuffer);
            openBuffer = null;
        }
    }

    private void addToBacklog(ByteBuf buffer) {
        usage.addResponseBytes(buffer.readableBytes());
        backlog.add(buffer);
    }

    private void discardBacklog() {
        for (ByteBuf buffer = backlog.poll(); buffer != null; buffer = backlog.poll()) {
            usage.addResponseBytes(-buffer.readableBytes());
            buffer.release();
        }
    }
}
