package io.rangeview.transport.netty;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.EventLoop;
import io.rangeview.transport.Transport;
import java.util.function.Consumer;

/** The messages that a shard sends to itself. They are encoded like any other, and delivered by a later task. */
final class LocalQueue {
    private final FrameWriter frameWriter = new FrameWriter();
    private final FrameReader frameReader = new FrameReader();
    private final EventLoop loop;
    private final long maxQueuedBytes;
    private final Consumer<ByteReader> frameHandler;
    private final CoalescedTask deliveryTask;

    LocalQueue(EventLoop loop, long maxQueuedBytes, Consumer<ByteReader> frameHandler) {
        this.loop = loop;
        this.maxQueuedBytes = maxQueuedBytes;
        this.frameHandler = frameHandler;
        this.deliveryTask = new CoalescedTask(loop, this::deliverFrames);
    }

    void queueFrame(int type, Encodable payload) {
        if (getQueuedBytes() < maxQueuedBytes) {
            frameWriter.appendFrame(type, payload);
            deliveryTask.requestRun();
        }
    }

    /** Runs {@code sender} once the queue has room for a bulk message and for the messages that follow it. */
    void runWhenWritable(Runnable sender) {
        if (getQueuedBytes() < maxQueuedBytes / 4) {
            sender.run();
        } else {
            loop.execute(() -> runWhenWritable(sender));
        }
    }

    long getQueuedBytes() {
        return frameWriter.getLength();
    }

    void shrinkBuffers() {
        frameWriter.shrinkBuffer();
        frameReader.shrinkBuffer();
    }

    private void deliverFrames() {
        frameWriter.drainTo(frameReader);
        ByteReader frame = frameReader.readFrame(Transport.MAX_MESSAGE_BYTES);
        while (frame != null) {
            frameHandler.accept(frame);
            frame = frameReader.readFrame(Transport.MAX_MESSAGE_BYTES);
        }
    }
}
