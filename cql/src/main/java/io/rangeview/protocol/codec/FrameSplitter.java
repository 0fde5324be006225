package io.rangeview.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's input into frames. Not thread-safe.
 *
 * <p>The listener admits or refuses a frame by its header, so the body of a refused frame is skipped without being
 * buffered. A body that arrives in one read is not copied.
 */
public final class FrameSplitter {
    public interface Listener {
        /** Returns whether to deliver the frame's body. */
        boolean admitFrame(FrameHeader header);

        /** Receives the body of an admitted frame. It is valid only during the call. */
        void handleFrame(FrameHeader header, ByteBuf body);
    }

    private static final int FIRST_VERSION_WITH_SHORT_STREAM_ID = 3;

    private final ByteBufAllocator allocator;
    private final Listener listener;
    private final ByteBuf partialHeader =
            Unpooled.wrappedBuffer(new byte[FrameHeader.BYTES]).clear();
    private @Nullable PartialFrame partialFrame;
    private int bytesToSkip;
    private long headerCount;
    private boolean isClosed;

    private record PartialFrame(FrameHeader header, ByteBuf body) {}

    public FrameSplitter(ByteBufAllocator allocator, Listener listener) {
        this.allocator = allocator;
        this.listener = listener;
    }

    /** Consumes {@code input}, without releasing it. */
    public void handleInput(ByteBuf input) {
        while (input.isReadable() && !isClosed) {
            if (bytesToSkip > 0) {
                int byteCount = Math.min(bytesToSkip, input.readableBytes());
                input.skipBytes(byteCount);
                bytesToSkip -= byteCount;
            } else if (partialFrame != null) {
                continueBody(partialFrame, input);
            } else {
                FrameHeader header = pollHeader(input);
                if (header != null) {
                    startBody(header, input);
                }
            }
        }
    }

    /** Returns a number that identifies the frame whose body is incomplete, or 0 if there is none. */
    public long getIncompleteFrameNumber() {
        return partialFrame != null || bytesToSkip > 0 ? headerCount : 0;
    }

    public boolean hasIncompleteHeader() {
        return partialHeader.isReadable();
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Ignores all further input. Returns the header of the admitted frame that will not be delivered, if any. */
    @Nullable
    public FrameHeader close() {
        isClosed = true;
        PartialFrame frame = partialFrame;
        if (frame == null) {
            return null;
        }
        partialFrame = null;
        frame.body().release();
        return frame.header();
    }

    private @Nullable FrameHeader pollHeader(ByteBuf input) {
        if (!partialHeader.isReadable() && input.readableBytes() >= FrameHeader.BYTES) {
            return readHeader(input);
        }
        partialHeader.writeByte(input.readByte());
        int headerBytes =
                hasShortStreamId(partialHeader.getUnsignedByte(0)) ? FrameHeader.BYTES : FrameHeader.BYTES - 1;
        if (partialHeader.readableBytes() < headerBytes) {
            return null;
        }
        FrameHeader header = readHeader(partialHeader);
        partialHeader.clear();
        return header;
    }

    private static FrameHeader readHeader(ByteBuf source) {
        int version = source.readUnsignedByte();
        int flags = source.readUnsignedByte();
        int streamId = hasShortStreamId(version) ? source.readShort() : source.readByte();
        return new FrameHeader(version, flags, streamId, source.readUnsignedByte(), source.readInt());
    }

    private static boolean hasShortStreamId(int version) {
        return version >= FIRST_VERSION_WITH_SHORT_STREAM_ID;
    }

    private void startBody(FrameHeader header, ByteBuf input) {
        headerCount++;
        int length = header.bodyLength();
        if (!listener.admitFrame(header)) {
            bytesToSkip = Math.max(length, 0);
        } else if (input.readableBytes() >= length) {
            listener.handleFrame(header, input.readSlice(length));
        } else {
            partialFrame = new PartialFrame(header, allocator.buffer(length, length));
        }
    }

    private void continueBody(PartialFrame frame, ByteBuf input) {
        ByteBuf body = frame.body();
        int missingBytes = frame.header().bodyLength() - body.readableBytes();
        body.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
        if (body.readableBytes() == frame.header().bodyLength()) {
            partialFrame = null;
            try {
                listener.handleFrame(frame.header(), body);
            } finally {
                body.release();
            }
        }
    }
}
