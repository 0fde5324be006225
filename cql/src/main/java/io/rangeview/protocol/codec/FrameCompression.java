package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.DecodingException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/**
 * Compresses the frame bodies of version 4, each of which has its own flag, and the segments of version 5. Both codecs check
 * their bounds, because the input comes from clients. Thread-safe.
 */
public enum FrameCompression implements Compressor<ByteBuf> {
    /** A frame body is {@code [uncompressed length:4][block]}. */
    LZ4 {
        @Override
        public ByteBuf compress(ByteBuf body) {
            return Unpooled.wrappedBuffer(Unpooled.copyInt(body.readableBytes()), compressWithoutLength(body));
        }

        @Override
        int readLength(ByteBuf body) {
            return body.readInt();
        }

        @Override
        byte[] compressBlock(byte[] input) {
            return Lz4Holder.FACTORY.fastCompressor().compress(input);
        }

        @Override
        int decompressBlock(byte[] block, byte[] output) {
            return Lz4Holder.FACTORY.safeDecompressor().decompress(block, output);
        }
    },

    /** A block starts with its uncompressed length. */
    SNAPPY {
        @Override
        public ByteBuf compress(ByteBuf body) {
            return compressWithoutLength(body);
        }

        @Override
        int readLength(ByteBuf body) throws IOException {
            return Snappy.uncompressedLength(ByteBufUtil.getBytes(body));
        }

        @Override
        byte[] compressBlock(byte[] input) throws IOException {
            return Snappy.compress(input);
        }

        // The library trusts the length in the block, and would write beyond a shorter output.
        @Override
        int decompressBlock(byte[] block, byte[] output) throws IOException {
            int length = Snappy.uncompressedLength(block);
            return length == output.length ? Snappy.uncompress(block, 0, block.length, output, 0) : length;
        }
    };

    /** One byte of a block produces at most this many. */
    private static final int MAX_RATIO = 255;

    /** A smaller body saves no packet. */
    private static final int MIN_BODY_BYTES = 512;

    /** Compressing a larger body would delay the other work of the event loop. */
    private static final int MAX_BODY_BYTES = 4 << 20;

    private static final class Lz4Holder {
        static final LZ4Factory FACTORY = LZ4Factory.safeInstance();
    }

    /** Snappy unpacks a native library to the temporary directory, which may be full or mounted noexec. */
    private static final class SnappyHolder {
        static final boolean IS_AVAILABLE = loadLibrary();

        private static boolean loadLibrary() {
            try {
                return Snappy.maxCompressedLength(0) > 0;
            } catch (LinkageError | SnappyError error) {
                LoggerFactory.getLogger(FrameCompression.class)
                        .warn("Clients cannot use Snappy, because its library cannot be loaded: {}", error.toString());
                return false;
            }
        }
    }

    /** Returns the uncompressed length of a frame body, and leaves {@code body} at its block. */
    abstract int readLength(ByteBuf body) throws IOException;

    abstract byte[] compressBlock(byte[] input) throws IOException;

    /** Returns the number of bytes that {@code block} holds. */
    abstract int decompressBlock(byte[] block, byte[] output) throws IOException;

    public static List<String> listAlgorithms() {
        return listAvailable().stream().map(FrameCompression::algorithm).toList();
    }

    /** Returns the codecs that work in this process. */
    public static List<FrameCompression> listAvailable() {
        return SnappyHolder.IS_AVAILABLE ? List.of(values()) : List.of(LZ4);
    }

    public static boolean shouldCompress(int bodyLength) {
        return bodyLength >= MIN_BODY_BYTES && bodyLength <= MAX_BODY_BYTES;
    }

    @Override
    public String algorithm() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Reads the start of a compressed body, and returns the header that the frame would have without compression. */
    public FrameHeader readUncompressedHeader(FrameHeader header, ByteBuf body) {
        int flags = header.flags() & ~FrameFlag.COMPRESSED;
        return new FrameHeader(header.version(), flags, header.streamId(), header.opcode(), readValidLength(body));
    }

    @Override
    public ByteBuf decompress(ByteBuf body) {
        return decompressWithoutLength(body, readValidLength(body));
    }

    /** Throws {@link DecodingException} unless {@code block} produces exactly {@code length} bytes. */
    @Override
    public ByteBuf decompressWithoutLength(ByteBuf block, int length) {
        byte[] output = new byte[length];
        int actualLength;
        try {
            actualLength = length == 0 ? 0 : decompressBlock(ByteBufUtil.getBytes(block), output);
        } catch (IOException | LZ4Exception | IndexOutOfBoundsException exception) {
            throw new DecodingException(
                    "the " + this + " block is invalid or holds more than " + length + " bytes", exception);
        }
        if (actualLength != length) {
            throw new DecodingException("the " + this + " block holds " + actualLength + " bytes, expected " + length);
        }
        return Unpooled.wrappedBuffer(output);
    }

    @Override
    public ByteBuf compressWithoutLength(ByteBuf input) {
        try {
            return Unpooled.wrappedBuffer(compressBlock(ByteBufUtil.getBytes(input)));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns {@code frame}, a header and a body, compressed if that makes it smaller. */
    public byte[] compressFrame(byte[] frame) {
        int bodyLength = frame.length - FrameHeader.BYTES;
        if (!shouldCompress(bodyLength)) {
            return frame;
        }
        ByteBuf body = compress(Unpooled.wrappedBuffer(frame, FrameHeader.BYTES, bodyLength));
        if (body.readableBytes() >= bodyLength) {
            return frame;
        }
        byte[] output = new byte[FrameHeader.BYTES + body.readableBytes()];
        Unpooled.wrappedBuffer(output)
                .clear()
                .writeBytes(frame, 0, FrameHeader.BODY_LENGTH_OFFSET)
                .writeInt(body.readableBytes())
                .writeBytes(body);
        output[FrameHeader.FLAGS_OFFSET] |= FrameFlag.COMPRESSED;
        return output;
    }

    private int readValidLength(ByteBuf body) {
        int length;
        try {
            length = readLength(body);
        } catch (IOException | IndexOutOfBoundsException exception) {
            throw new DecodingException("the compressed body has no length", exception);
        }
        if (length < 0 || length > (long) MAX_RATIO * body.readableBytes()) {
            throw new DecodingException(
                    "the " + this + " block of " + body.readableBytes() + " bytes cannot hold " + length + " bytes");
        }
        return length;
    }
}
