package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * LZ4 compression of frame bodies. A compressed body is {@code [uncompressed length:4][LZ4 block]}.
 *
 * <p>Each frame has its own flag, so a connection that negotiated compression may still carry uncompressed frames. The
 * codec is the bounds-checked Java one, because its input comes from clients. Thread-safe.
 */
public final class FrameCompression {
    public static final String ALGORITHM = "lz4";

    /** A smaller body saves no packet. */
    private static final int MIN_BODY_BYTES = 512;

    /** Compressing a larger body would delay the other work of the event loop. */
    private static final int MAX_BODY_BYTES = 4 << 20;

    /** One byte of an LZ4 block produces at most this many. */
    private static final int MAX_RATIO = 255;

    private final LZ4Compressor compressor = LZ4Factory.safeInstance().fastCompressor();
    private final LZ4SafeDecompressor decompressor = LZ4Factory.safeInstance().safeDecompressor();

    public static boolean shouldCompress(int bodyLength) {
        return bodyLength >= MIN_BODY_BYTES && bodyLength <= MAX_BODY_BYTES;
    }

    /** Reads the start of a compressed body, and returns the header that the frame would have without compression. */
    public static FrameHeader readUncompressedHeader(FrameHeader header, ByteBuf body) {
        if (body.readableBytes() < Integer.BYTES) {
            throw new DecodingException("the compressed body has no length");
        }
        int length = body.readInt();
        if (length < 0 || length > (long) MAX_RATIO * body.readableBytes()) {
            throw new DecodingException(
                    "an LZ4 block of " + body.readableBytes() + " bytes cannot hold " + length + " bytes");
        }
        int flags = header.flags() & ~FrameFlag.COMPRESSED;
        return new FrameHeader(header.version(), flags, header.streamId(), header.opcode(), length);
    }

    /** Decompresses {@code block}, which must produce exactly {@code length} bytes. */
    public ByteBuf decompressBlock(ByteBuf block, int length) {
        byte[] body = new byte[length];
        int actualLength;
        try {
            actualLength = length == 0 ? 0 : decompressor.decompress(ByteBufUtil.getBytes(block), body);
        } catch (LZ4Exception | IndexOutOfBoundsException exception) {
            throw new DecodingException("the LZ4 block is invalid or holds more than " + length + " bytes", exception);
        }
        if (actualLength != length) {
            throw new DecodingException("the LZ4 block holds " + actualLength + " bytes, expected " + length);
        }
        return Unpooled.wrappedBuffer(body);
    }

    /** Returns {@code frame}, a header and a body, compressed if that makes it smaller. */
    public byte[] compressFrame(byte[] frame) {
        int bodyLength = frame.length - FrameHeader.BYTES;
        if (!shouldCompress(bodyLength)) {
            return frame;
        }
        int blockOffset = FrameHeader.BYTES + Integer.BYTES;
        byte[] output = new byte[blockOffset + compressor.maxCompressedLength(bodyLength)];
        int frameLength = blockOffset + compressor.compress(frame, FrameHeader.BYTES, bodyLength, output, blockOffset);
        if (frameLength >= frame.length) {
            return frame;
        }
        ByteBuffer.wrap(output)
                .put(frame, 0, FrameHeader.BYTES - Integer.BYTES)
                .putInt(frameLength - FrameHeader.BYTES)
                .putInt(bodyLength);
        output[FrameHeader.FLAGS_OFFSET] |= FrameFlag.COMPRESSED;
        return Arrays.copyOf(output, frameLength);
    }
}
