package io.rangeview.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.EventLoop;
import java.util.ArrayDeque;

/**
 * The bulk messages of one connection. Their frames form a second byte stream, which is cut into fragments of type {@link
 * FrameWriter#BULK_TYPE}. The socket gets the next fragment only when it has accepted the previous one, so any other
 * message waits for at most one fragment. Only the connection's event loop uses it.
 */
final class BulkQueue {
    static final int FRAGMENT_BYTES = 128 << 10;

    /** Enough to keep the socket busy until a sender has reacted to the writability signal. */
    private static final int WRITABLE_BYTES = 2 << 20;

    private final Channel socket;
    private final SendBudget budget;
    private final Runnable flushEarlierFrames;
    private final CoalescedTask writeTask;
    private final FrameWriter frameWriter = new FrameWriter();
    private final ArrayDeque<ByteBuf> frames = new ArrayDeque<>();
    private final ArrayDeque<Runnable> waitingSenders = new ArrayDeque<>();
    private long queuedBytes;
    private boolean isFragmentUnwritten;
    private boolean isClosed;

    BulkQueue(Channel socket, EventLoop loop, SendBudget budget, Runnable flushEarlierFrames) {
        this.socket = socket;
        this.budget = budget;
        this.flushEarlierFrames = flushEarlierFrames;
        this.writeTask = new CoalescedTask(loop, this::writeFragments);
    }

    /** Drops the frame only if its sender has ignored {@link #runWhenWritable} and the shard's budget is used up. */
    void queueFrame(int type, Encodable payload) {
        if (!isClosed && budget.canGrowQueue(queuedBytes)) {
            ByteBuf frame = frameWriter.encodeFrame(type, payload, socket.alloc());
            frames.add(frame);
            addQueuedBytes(frame.readableBytes());
            writeTask.requestRun();
        }
    }

    void runWhenWritable(Runnable sender) {
        if (waitingSenders.isEmpty() && isWritable()) {
            sender.run();
        } else {
            waitingSenders.add(sender);
            writeTask.requestRun();
        }
    }

    void shrinkBuffer() {
        frameWriter.shrinkBuffer();
    }

    /** Discards the frames. Waiting senders run in a later task, after the peer listeners have learned of the loss. */
    void close() {
        isClosed = true;
        frames.forEach(ByteBuf::release);
        frames.clear();
        addQueuedBytes(-queuedBytes);
        writeTask.requestRun();
    }

    private boolean isWritable() {
        return queuedBytes < WRITABLE_BYTES && budget.canGrowQueue(queuedBytes);
    }

    private void writeFragments() {
        while (!isFragmentUnwritten && !frames.isEmpty()) {
            writeFragment(frames.element());
        }
        while (!waitingSenders.isEmpty() && isWritable()) {
            waitingSenders.remove().run();
        }
    }

    private void writeFragment(ByteBuf frame) {
        flushEarlierFrames.run();
        int byteCount = Math.min(FRAGMENT_BYTES, frame.readableBytes());
        ByteBuf fragment = frame.readRetainedSlice(byteCount);
        if (!frame.isReadable()) {
            frames.remove().release();
        }
        addQueuedBytes(-byteCount);
        isFragmentUnwritten = true;
        socket.write(FrameWriter.createFragmentHeader(socket.alloc(), byteCount));
        socket.writeAndFlush(fragment).addListener(result -> {
            if (result.isSuccess()) {
                isFragmentUnwritten = false;
                writeTask.requestRun();
            } else {
                Connection.closeSocket(socket);
            }
        });
    }

    private void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
        budget.addUsedBytes(byteCount);
    }
}
