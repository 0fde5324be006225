package io.rangeview.protocol.codec;

import com.datastax.oss.protocol.internal.PrimitiveCodec;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.DecodingException;
import io.rangeview.query.api.QueryOptions;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The native protocol's primitive types on Netty buffers. A length is checked against the input before anything is
 * allocated for it. Decoded values are copies, each wrapping a whole array, so they outlive the buffer.
 */
public final class ByteBufCodec implements PrimitiveCodec<ByteBuf> {
    private static final int NULL_LENGTH = -1;
    private static final int UNSET_LENGTH = -2;
    private static final int MAX_UNSIGNED_SHORT = 0xFFFF;

    @Override
    public ByteBuf allocate(int size) {
        return Unpooled.buffer(size);
    }

    @Override
    public void release(ByteBuf buffer) {
        buffer.release();
    }

    @Override
    public int sizeOf(ByteBuf buffer) {
        return buffer.readableBytes();
    }

    @Override
    public ByteBuf concat(ByteBuf left, ByteBuf right) {
        return Unpooled.wrappedBuffer(left, right);
    }

    @Override
    public void markReaderIndex(ByteBuf source) {
        source.markReaderIndex();
    }

    @Override
    public void resetReaderIndex(ByteBuf source) {
        source.resetReaderIndex();
    }

    @Override
    public byte readByte(ByteBuf source) {
        return checkReadable(source, Byte.BYTES).readByte();
    }

    @Override
    public int readInt(ByteBuf source) {
        return checkReadable(source, Integer.BYTES).readInt();
    }

    @Override
    public int readInt(ByteBuf source, int offset) {
        return source.getInt(source.readerIndex() + offset);
    }

    @Override
    public InetAddress readInetAddr(ByteBuf source) {
        byte[] address = readArray(source, readByte(source));
        try {
            return InetAddress.getByAddress(address);
        } catch (UnknownHostException exception) {
            throw new DecodingException("address length must be 4 or 16, got " + address.length, exception);
        }
    }

    @Override
    public long readLong(ByteBuf source) {
        return checkReadable(source, Long.BYTES).readLong();
    }

    @Override
    public int readUnsignedShort(ByteBuf source) {
        return checkReadable(source, Short.BYTES).readUnsignedShort();
    }

    /** Also decodes bound values, which is why it recognizes the length that means unset. */
    @Override
    public @Nullable ByteBuffer readBytes(ByteBuf source) {
        byte[] value = readValue(source);
        if (value == null) {
            return null;
        }
        return QueryOptions.isUnset(value) ? ProtocolConstants.UNSET_VALUE : ByteBuffer.wrap(value);
    }

    /** Returns a bound value: null, {@link QueryOptions#UNSET} or its bytes. */
    public static byte @Nullable [] readValue(ByteBuf source) {
        int length = checkReadable(source, Integer.BYTES).readInt();
        return isSpecialLength(length) ? getSpecialValue(length) : readArray(source, length);
    }

    /** Returns whether the {@code length} of a {@code [value]} stands for null or for {@link QueryOptions#UNSET}. */
    public static boolean isSpecialLength(int length) {
        return length == NULL_LENGTH || length == UNSET_LENGTH;
    }

    public static byte @Nullable [] getSpecialValue(int length) {
        return length == NULL_LENGTH ? null : QueryOptions.UNSET;
    }

    @Override
    public byte[] readShortBytes(ByteBuf source) {
        return readArray(source, readUnsignedShort(source));
    }

    @Override
    public String readString(ByteBuf source) {
        return readUtf8(source, readUnsignedShort(source));
    }

    @Override
    public String readLongString(ByteBuf source) {
        return readUtf8(source, readInt(source));
    }

    @Override
    public ByteBuf readRetainedSlice(ByteBuf source, int sliceLength) {
        return checkReadable(source, sliceLength).readRetainedSlice(sliceLength);
    }

    @Override
    public void updateCrc(ByteBuf source, CRC32 crc) {
        for (ByteBuffer component : source.nioBuffers()) {
            crc.update(component);
        }
    }

    @Override
    public void writeByte(byte value, ByteBuf destination) {
        destination.writeByte(value);
    }

    @Override
    public void writeInt(int value, ByteBuf destination) {
        destination.writeInt(value);
    }

    @Override
    public void writeInetAddr(InetAddress address, ByteBuf destination) {
        byte[] bytes = address.getAddress();
        destination.writeByte(bytes.length).writeBytes(bytes);
    }

    @Override
    public void writeLong(long value, ByteBuf destination) {
        destination.writeLong(value);
    }

    @Override
    public void writeUnsignedShort(int value, ByteBuf destination) {
        if (value < 0 || value > MAX_UNSIGNED_SHORT) {
            throw new IllegalArgumentException("a [short] must be from 0 to 65535, got " + value);
        }
        destination.writeShort(value);
    }

    @Override
    public void writeString(String text, ByteBuf destination) {
        writeShortBytes(text.getBytes(StandardCharsets.UTF_8), destination);
    }

    @Override
    public void writeLongString(String text, ByteBuf destination) {
        writeBytes(text.getBytes(StandardCharsets.UTF_8), destination);
    }

    @Override
    public void writeBytes(@Nullable ByteBuffer bytes, ByteBuf destination) {
        if (bytes == null) {
            destination.writeInt(NULL_LENGTH);
        } else {
            destination.writeInt(bytes.remaining()).writeBytes(bytes.duplicate());
        }
    }

    @Override
    public void writeBytes(byte @Nullable [] bytes, ByteBuf destination) {
        if (bytes == null) {
            destination.writeInt(NULL_LENGTH);
        } else {
            destination.writeInt(bytes.length).writeBytes(bytes);
        }
    }

    @Override
    public void writeShortBytes(byte[] bytes, ByteBuf destination) {
        writeUnsignedShort(bytes.length, destination);
        destination.writeBytes(bytes);
    }

    private static String readUtf8(ByteBuf source, int length) {
        checkReadable(source, length);
        if (!ByteBufUtil.isText(source, source.readerIndex(), length, StandardCharsets.UTF_8)) {
            throw new DecodingException("string at offset " + source.readerIndex() + " is not valid UTF-8");
        }
        return source.readString(length, StandardCharsets.UTF_8);
    }

    private static byte[] readArray(ByteBuf source, int length) {
        checkReadable(source, length);
        byte[] bytes = new byte[length];
        source.readBytes(bytes);
        return bytes;
    }

    private static ByteBuf checkReadable(ByteBuf source, int length) {
        if (length < 0 || length > source.readableBytes()) {
            throw new DecodingException("expected " + length + " bytes at offset " + source.readerIndex() + ", found "
                    + source.readableBytes());
        }
        return source;
    }
}
