package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.Segment;
import com.datastax.oss.protocol.internal.SegmentCodec;
import com.datastax.oss.protocol.internal.util.Crc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32;

/**
 * Wraps one connection's outgoing frames in the segments of version 5. A segment holds either whole frames, or a part of one
 * frame. Not thread-safe.
 */
public final class SegmentWriter {
    private static final int MAX_OVERHEAD_BYTES = 12;

    // The format without compression: a header, its CRC-24, the payload and its CRC-32, all little-endian.
    private static final int PLAIN_HEADER_BYTES = 3;
    private static final int SELF_CONTAINED_FLAG = Segment.MAX_PAYLOAD_LENGTH + 1;
    private static final int CHECKSUM_PREFIX = 0xFA2D55CA;

    private final SegmentCodec<ByteBuf> codec;
    private final ByteBufAllocator allocator;
    private final List<Object> parts = new ArrayList<>();
    private final CRC32 checksum = new CRC32();
    private final byte[] checksumPrefix = Values.encodeInt(CHECKSUM_PREFIX);
    private int remainingFrameBytes;

    public SegmentWriter(SegmentCodec<ByteBuf> codec, ByteBufAllocator allocator) {
        this.codec = codec;
        this.allocator = allocator;
    }

    /** A segment, and the number of frame bytes in it. */
    public record EncodedSegment(ByteBuf bytes, int payloadLength) {}

    /**
     * Moves the next bytes of {@code frames} into a segment, and releases the buffers that it empties. A frame that fits one segment is never divided,
     * because the Java driver decodes a frame of several segments from a composite buffer, which is slower for every value.
     *
     * @param frames end with a whole frame. The first buffer is not empty, and none ends within a frame header
     */
    public EncodedSegment encodeNextSegment(Deque<ByteBuf> frames) {
        int length = remainingFrameBytes == 0 ? measureWholeFrames(frames) : 0;
        boolean isSelfContained = length > 0;
        if (!isSelfContained) {
            remainingFrameBytes = remainingFrameBytes == 0 ? getFrameLength(frames.element(), 0) : remainingFrameBytes;
            length = Math.min(remainingFrameBytes, Segment.MAX_PAYLOAD_LENGTH);
            remainingFrameBytes -= length;
        }
        ByteBuf segment = allocator.ioBuffer(length + MAX_OVERHEAD_BYTES);
        if (codec.headerLength() == PLAIN_HEADER_BYTES) {
            writePlainSegment(frames, length, isSelfContained, segment);
        } else {
            writeCompressedSegment(frames, length, isSelfContained, segment);
        }
        return new EncodedSegment(segment, length);
    }

    /** Returns the length of as many whole frames as fit one segment. */
    private static int measureWholeFrames(Deque<ByteBuf> frames) {
        int length = 0;
        int bufferOffset = 0;
        for (ByteBuf buffer : frames) {
            int bufferEnd = bufferOffset + buffer.readableBytes();
            while (length < bufferEnd) {
                int frameLength = getFrameLength(buffer, length - bufferOffset);
                if (frameLength > Segment.MAX_PAYLOAD_LENGTH - length) {
                    return length;
                }
                length += frameLength;
            }
            bufferOffset = bufferEnd;
        }
        return length;
    }

    /** The library would return three buffers, which cost more than a segment of a few results. */
    private void writePlainSegment(Deque<ByteBuf> frames, int length, boolean isSelfContained, ByteBuf segment) {
        int header = length | (isSelfContained ? SELF_CONTAINED_FLAG : 0);
        segment.writeMediumLE(header).writeMediumLE(Crc.computeCrc24(header, PLAIN_HEADER_BYTES));
        int payloadIndex = segment.writerIndex();
        moveBytes(frames, length, segment);
        checksum.reset();
        checksum.update(checksumPrefix);
        checksum.update(segment.internalNioBuffer(payloadIndex, length));
        segment.writeIntLE((int) checksum.getValue());
    }

    private void writeCompressedSegment(Deque<ByteBuf> frames, int length, boolean isSelfContained, ByteBuf segment) {
        ByteBuf payload = Unpooled.buffer(length);
        moveBytes(frames, length, payload);
        codec.encode(new Segment<>(payload, isSelfContained), parts);
        for (Object part : parts) {
            segment.writeBytes((ByteBuf) part);
            ((ByteBuf) part).release();
        }
        parts.clear();
    }

    private static void moveBytes(Deque<ByteBuf> source, int length, ByteBuf target) {
        for (int remainingBytes = length; remainingBytes > 0; ) {
            ByteBuf buffer = source.element();
            int byteCount = Math.min(remainingBytes, buffer.readableBytes());
            target.writeBytes(buffer, byteCount);
            remainingBytes -= byteCount;
            if (!buffer.isReadable()) {
                source.remove().release();
            }
        }
    }

    private static int getFrameLength(ByteBuf frames, int frameOffset) {
        return FrameHeader.BYTES + frames.getInt(frames.readerIndex() + frameOffset + FrameHeader.BODY_LENGTH_OFFSET);
    }
}
