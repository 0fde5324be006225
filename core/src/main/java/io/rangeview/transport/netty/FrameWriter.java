package io.rangeview.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.codec.SplitEncodable;
import io.rangeview.transport.Transport;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the frames of one turn into one reused array. A frame is
 * {@code [payload length:4][CRC-32C of type and payload:4][type:1][payload]}. The type is the ordinal of a
 * {@link io.rangeview.transport.Channel}, {@link #HELLO_TYPE},
 * {@link #KEEP_ALIVE_TYPE} or {@link #BULK_TYPE}.
 */
final class FrameWriter {
    static final int TYPE_OFFSET = 2 * Integer.BYTES;
    static final int HEADER_BYTES = TYPE_OFFSET + 1;

    /** A fragment of the frames of a {@link BulkQueue}. Those have checksums, so its own is 0. */
    static final int BULK_TYPE = 253;

    static final int HELLO_TYPE = 254;

    /** Its payload is empty, or the sender's new {@link io.rangeview.runtime.ClusterClock#getReachedSeconds}. */
    static final int KEEP_ALIVE_TYPE = 255;

    static final int INITIAL_CAPACITY = 4 << 10;

    private static final long MIN_REGULAR_HEAP_BYTES = 256 << 20;

    /**
     * A larger array is freed after each use, because every connection could otherwise keep four of the largest row's size, which no memory
     * account counts.
     */
    static final int MAX_REUSED_CAPACITY =
            Runtime.getRuntime().maxMemory() < MIN_REGULAR_HEAP_BYTES ? 512 << 10 : 6 << 20;

    private final CRC32C checksum = new CRC32C();
    private ByteWriter writer = new ByteWriter(INITIAL_CAPACITY);
    private int peakLength;

    static ByteBuf createFragmentHeader(ByteBufAllocator allocator, int payloadLength) {
        return allocator
                .directBuffer(HEADER_BYTES)
                .writeInt(payloadLength)
                .writeInt(0)
                .writeByte(BULK_TYPE);
    }

    /** Appends one frame, or nothing if encoding throws. */
    void appendFrame(int type, Encodable payload) {
        appendFrameHead(type, payload, null);
    }

    /** Returns one frame in a buffer of its own. This writer must be empty, and stays so. */
    ByteBuf encodeFrame(int type, Encodable payload, ByteBufAllocator allocator) {
        ByteBuffer tail = payload instanceof SplitEncodable split ? split.getTail() : null;
        appendFrameHead(type, payload instanceof SplitEncodable split ? split::writeHeadTo : payload, tail);
        ByteBuf frame = allocator.directBuffer(getLength() + (tail == null ? 0 : tail.remaining()));
        drainTo(frame);
        return tail == null ? frame : frame.writeBytes(tail);
    }

    private void appendFrameHead(int type, Encodable payload, @Nullable ByteBuffer tail) {
        int frameOffset = writer.getLength();
        try {
            writer.writeLong(0).writeByte(type);
            payload.writeTo(writer);
            fillHeader(frameOffset, tail);
        } catch (RuntimeException exception) {
            writer.truncate(frameOffset);
            throw exception;
        }
    }

    int getLength() {
        return writer.getLength();
    }

    /** Moves all frames to {@code target}. */
    void drainTo(ByteBuf target) {
        target.writeBytes(writer.getArray(), 0, writer.getLength());
        clearFrames();
    }

    /** Moves all frames to {@code target}. */
    void drainTo(FrameReader target) {
        target.appendBytes(writer.getArray(), 0, writer.getLength());
        clearFrames();
    }

    /** Frees the array if it is much larger than any batch since the previous call. */
    void shrinkBuffer() {
        int neededCapacity = Math.max(INITIAL_CAPACITY, peakLength);
        if (writer.getLength() == 0 && writer.getArray().length / 16 > neededCapacity) {
            writer = new ByteWriter(neededCapacity);
        }
        peakLength = 0;
    }

    private void clearFrames() {
        peakLength = Math.max(peakLength, writer.getLength());
        writer.truncate(0);
        if (writer.getArray().length > MAX_REUSED_CAPACITY) {
            writer = new ByteWriter(INITIAL_CAPACITY);
        }
    }

    private void fillHeader(int frameOffset, @Nullable ByteBuffer tail) {
        int headLength = writer.getLength() - frameOffset - HEADER_BYTES;
        int payloadLength = headLength + (tail == null ? 0 : tail.remaining());
        if (payloadLength > Transport.MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "a message of " + payloadLength + " bytes exceeds the limit of " + Transport.MAX_MESSAGE_BYTES);
        }
        checksum.reset();
        checksum.update(writer.getArray(), frameOffset + TYPE_OFFSET, headLength + 1);
        if (tail != null) {
            checksum.update(tail.duplicate());
        }
        writer.setInt(frameOffset, payloadLength);
        writer.setInt(frameOffset + Integer.BYTES, (int) checksum.getValue());
    }
}
