package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.Segment;
import com.datastax.oss.protocol.internal.SegmentCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Wraps one connection's outgoing frames in the segments of version 5. A segment holds either whole frames, or a part of one
 * frame. Not thread-safe.
 */
public final class SegmentWriter {
    private static final int MAX_OVERHEAD_BYTES = 12;

    private final SegmentCodec<ByteBuf> codec;
    private final ByteBufAllocator allocator;
    private final List<Object> parts = new ArrayList<>();
    private int remainingFrameBytes;

    public SegmentWriter(SegmentCodec<ByteBuf> codec, ByteBufAllocator allocator) {
        this.codec = codec;
        this.allocator = allocator;
    }

    /**
     * Returns whether {@code frames} ends within its first frame, and that would fit one segment. The Java driver decodes a
     * frame of several segments from a composite buffer, which is slower for every value.
     */
    public boolean needsMoreBytes(ByteBuf frames) {
        if (remainingFrameBytes > 0) {
            return false;
        }
        int frameLength = getFrameLength(frames, 0);
        return frames.readableBytes() < frameLength && frameLength <= Segment.MAX_PAYLOAD_LENGTH;
    }

    /** Reads some bytes of {@code frames}, which must not end within a frame header, and returns their segment. */
    public ByteBuf encodeNextSegment(ByteBuf frames) {
        int maxLength = Math.min(frames.readableBytes(), Segment.MAX_PAYLOAD_LENGTH);
        int length = 0;
        while (remainingFrameBytes == 0 && length < maxLength) {
            int frameLength = getFrameLength(frames, length);
            if (frameLength > maxLength - length) {
                remainingFrameBytes = length == 0 ? frameLength : 0;
                break;
            }
            length += frameLength;
        }
        boolean isSelfContained = remainingFrameBytes == 0;
        if (!isSelfContained) {
            length = Math.min(remainingFrameBytes, maxLength);
            remainingFrameBytes -= length;
        }
        codec.encode(new Segment<>(frames.readRetainedSlice(length), isSelfContained), parts);
        ByteBuf segment = allocator.ioBuffer(length + MAX_OVERHEAD_BYTES);
        for (Object part : parts) {
            segment.writeBytes((ByteBuf) part);
            ((ByteBuf) part).release();
        }
        parts.clear();
        return segment;
    }

    private static int getFrameLength(ByteBuf frames, int frameOffset) {
        return FrameHeader.BYTES + frames.getInt(frames.readerIndex() + frameOffset + FrameHeader.BODY_LENGTH_OFFSET);
    }
}
