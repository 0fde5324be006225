package io.rangeview.transport.netty;

import static io.rangeview.transport.netty.FrameWriter.HEADER_BYTES;
import static io.rangeview.transport.netty.FrameWriter.INITIAL_CAPACITY;
import static io.rangeview.transport.netty.FrameWriter.TYPE_OFFSET;

import io.netty.buffer.ByteBuf;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Collects received bytes in one reused array, and splits them into the frames of {@link FrameWriter}. */
final class FrameReader {
    private final CRC32C checksum = new CRC32C();
    private byte[] array = new byte[INITIAL_CAPACITY];
    private int start;
    private int end;
    private int peakLength;

    void appendBytes(ByteBuf source) {
        int byteCount = source.readableBytes();
        reserveBytes(byteCount);
        source.readBytes(array, end, byteCount);
        end += byteCount;
    }

    void appendBytes(byte[] source, int offset, int byteCount) {
        reserveBytes(byteCount);
        System.arraycopy(source, offset, array, end, byteCount);
        end += byteCount;
    }

    /**
     * Returns the type byte and payload of the next frame, or null until it is complete. They are valid until the next
     * append.
     *
     * @throws DecodingException if the length or the checksum is wrong
     */
    @Nullable
    ByteReader readFrame(int maxPayloadBytes) {
        if (end - start < HEADER_BYTES) {
            return null;
        }
        ByteReader header = new ByteReader(array, start, HEADER_BYTES);
        int payloadLength = header.readInt();
        if (payloadLength < 0 || payloadLength > maxPayloadBytes) {
            throw new DecodingException("frame length " + payloadLength + " must be from 0 to " + maxPayloadBytes);
        }
        if (end - start < HEADER_BYTES + payloadLength) {
            return null;
        }
        checksum.reset();
        if (Byte.toUnsignedInt(array[start + TYPE_OFFSET]) != FrameWriter.BULK_TYPE) {
            checksum.update(array, start + TYPE_OFFSET, payloadLength + 1);
        }
        if (header.readInt() != (int) checksum.getValue()) {
            throw new DecodingException("a frame of " + payloadLength + " bytes has a wrong checksum");
        }
        ByteReader frame = new ByteReader(array, start + TYPE_OFFSET, payloadLength + 1);
        start += HEADER_BYTES + payloadLength;
        if (payloadLength > FrameWriter.MAX_REUSED_CAPACITY) {
            moveContentTo(new byte[Math.max(INITIAL_CAPACITY, end - start)]);
        }
        return frame;
    }

    /** Frees the array if it is much larger than its content has been since the previous call. */
    void shrinkBuffer() {
        int neededCapacity = Math.max(INITIAL_CAPACITY, Math.max(peakLength, end - start));
        if (array.length / 16 > neededCapacity) {
            moveContentTo(new byte[neededCapacity]);
        }
        peakLength = 0;
    }

    private void reserveBytes(int byteCount) {
        int neededLength = end - start + byteCount;
        peakLength = Math.max(peakLength, neededLength);
        if (neededLength > array.length) {
            moveContentTo(new byte[Math.max(neededLength, array.length * 2)]);
        } else if (start == end || end + byteCount > array.length) {
            moveContentTo(array);
        }
    }

    private void moveContentTo(byte[] target) {
        System.arraycopy(array, start, target, 0, end - start);
        array = target;
        end -= start;
        start = 0;
    }
}
