package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.CrcMismatchException;
import com.datastax.oss.protocol.internal.SegmentCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.DecodingException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Cuts one connection's input into the segments of version 5, and verifies them. A segment that arrives in one read is not copied. Not thread-safe. */
public final class SegmentReader {
    private final SegmentCodec<ByteBuf> codec;
    private final IntConsumer memoryListener;
    private SegmentCodec.@Nullable Header header;
    private @Nullable ByteBuf partialBytes;
    private long segmentCount;

    /** @param memoryListener receives each change in the number of buffered bytes */
    public SegmentReader(SegmentCodec<ByteBuf> codec, IntConsumer memoryListener) {
        this.codec = codec;
        this.memoryListener = memoryListener;
    }

    /**
     * Returns the next payload, which is valid as long as {@code input} is, or null once {@code input} is consumed.
     *
     * @throws DecodingException if a checksum or the compression is wrong, or the payload exceeds {@code maxLength}
     */
    public @Nullable ByteBuf pollPayload(ByteBuf input, int maxLength) {
        try {
            if (header == null) {
                ByteBuf headerBytes = pollBytes(input, codec.headerLength() + SegmentCodec.CRC24_LENGTH);
                if (headerBytes == null) {
                    return null;
                }
                header = codec.decodeHeader(headerBytes);
            }
            if (header.payloadLength > maxLength) {
                throw new DecodingException(
                        "the payload has " + header.payloadLength + " bytes, above the limit of " + maxLength);
            }
            ByteBuf body = pollBytes(input, header.payloadLength + SegmentCodec.CRC32_LENGTH);
            if (body == null) {
                return null;
            }
            int bodyIndex = body.readerIndex();
            // The library would leak a reference if decompression fails.
            ByteBuf payload = codec.decode(header, Unpooled.unreleasableBuffer(body)).payload;
            if (header.uncompressedPayloadLength <= 0) {
                // Each read of the library's slice would pass through the wrapper.
                payload = body.slice(bodyIndex, header.payloadLength);
            }
            header = null;
            segmentCount++;
            return payload;
        } catch (CrcMismatchException exception) {
            throw new DecodingException(String.valueOf(exception.getMessage()), exception);
        }
    }

    /** Returns a positive number that identifies the incomplete segment, or 0 if there is none. */
    public long getIncompleteSegmentNumber() {
        return header != null || partialBytes != null ? segmentCount + 1 : 0;
    }

    /** Returns the size of the buffer for the incomplete segment, or 0. */
    public int getBufferedBytes() {
        return partialBytes == null ? 0 : partialBytes.capacity();
    }

    public void discardPartialBytes() {
        if (partialBytes != null) {
            memoryListener.accept(-partialBytes.capacity());
            partialBytes = null;
        }
    }

    private @Nullable ByteBuf pollBytes(ByteBuf input, int length) {
        if (!input.isReadable()) {
            return null;
        }
        ByteBuf bytes = partialBytes;
        if (bytes == null) {
            if (input.readableBytes() >= length) {
                return input.readSlice(length);
            }
            bytes = Unpooled.buffer(length, length);
            partialBytes = bytes;
            memoryListener.accept(length);
        }
        bytes.writeBytes(input, Math.min(bytes.writableBytes(), input.readableBytes()));
        if (bytes.isWritable()) {
            return null;
        }
        discardPartialBytes();
        return bytes;
    }
}
