package io.rangeview.storage.log;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Checksums;
import io.rangeview.codec.DecodingException;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a segment file, version 1. Integers are big-endian and checksums are CRC32C.
 *
 * <pre>
 * segment = [magic:4][version:4][sequence:8][salt:8][checksum:4] frame... [seal] stale bytes
 * frame   = [salt:8][number:8][payload length:4][payload checksum:4][header checksum:4] record...
 * record  = [body length:4][body checksum:4] body (see LogRecord)
 * seal    = a frame header with payload length 0
 * </pre>
 *
 * <p>A frame is what one sync makes durable, and its number is the log's sync count. The first record of a segment is a
 * checkpoint. The salt is random per segment, so neither the stale frames of a recycled file nor a client's bytes look
 * like a frame.
 *
 * <p>A header with number n is written only after frame n - 1 is durable. So an invalid frame is a torn write if no
 * header with a higher number follows it, and corruption otherwise. When the log falls idle it writes a seal where the
 * next frame will go, which gives the last frame such a successor.
 */
final class SegmentFormat {
    static final int SEGMENT_HEADER_BYTES = 28;
    static final int FRAME_HEADER_BYTES = 28;
    static final int RECORD_HEADER_BYTES = 8;

    private static final int MAGIC = 0x52564C47; // "RVLG"
    private static final int VERSION = 1;
    private static final int HEADER_CHECKSUM_OFFSET = 24;

    record FrameHeader(long number, int payloadLength, int payloadChecksum) {}

    private SegmentFormat() {}

    static byte[] encodeSegmentHeader(long sequence, long salt) {
        ByteBuffer header = ByteBuffer.allocate(SEGMENT_HEADER_BYTES);
        header.putInt(MAGIC).putInt(VERSION).putLong(sequence).putLong(salt);
        return header.putInt(Checksums.computeCrc32c(header.array(), 0, HEADER_CHECKSUM_OFFSET))
                .array();
    }

    /** Checks the header of the segment {@code sequence} and returns its salt. */
    static long decodeSalt(ByteBuffer segment, long sequence) {
        if (segment.limit() < SEGMENT_HEADER_BYTES || segment.getInt(0) != MAGIC || !isHeaderIntact(segment, 0)) {
            throw new CorruptionException("log segment " + sequence + " has an invalid header");
        }
        if (segment.getInt(4) != VERSION) {
            throw new StorageException("log segment " + sequence + " has format version " + segment.getInt(4)
                    + ", and this program reads version " + VERSION);
        }
        if (segment.getLong(8) != sequence) {
            throw new CorruptionException("log segment " + sequence + " holds segment " + segment.getLong(8));
        }
        return segment.getLong(16);
    }

    /** Fills in the first {@link #FRAME_HEADER_BYTES} of {@code frame}, whose payload ends at {@code frameLength}. */
    static void encodeFrameHeader(byte[] frame, int frameLength, long salt, long number) {
        int payloadLength = frameLength - FRAME_HEADER_BYTES;
        ByteBuffer.wrap(frame)
                .putLong(salt)
                .putLong(number)
                .putInt(payloadLength)
                .putInt(Checksums.computeCrc32c(frame, FRAME_HEADER_BYTES, payloadLength))
                .putInt(Checksums.computeCrc32c(frame, 0, HEADER_CHECKSUM_OFFSET));
    }

    /** Returns the frame header at {@code offset}, or null if there is no valid one. */
    static @Nullable FrameHeader findFrameHeader(ByteBuffer segment, int offset, long salt) {
        if (segment.limit() - offset < FRAME_HEADER_BYTES
                || segment.getLong(offset) != salt
                || !isHeaderIntact(segment, offset)) {
            return null;
        }
        return new FrameHeader(segment.getLong(offset + 8), segment.getInt(offset + 16), segment.getInt(offset + 20));
    }

    /** Returns whether the frame at {@code offset} has a payload that matches {@code header}. A seal has none. */
    static boolean hasIntactPayload(ByteBuffer segment, int offset, FrameHeader header) {
        int payloadOffset = offset + FRAME_HEADER_BYTES;
        return header.payloadLength() > 0
                && header.payloadLength() <= segment.limit() - payloadOffset
                && Checksums.computeCrc32c(
                                segment.array(), segment.arrayOffset() + payloadOffset, header.payloadLength())
                        == header.payloadChecksum();
    }

    static void writeRecord(LogRecord record, ByteWriter writer) {
        int headerOffset = writer.getLength();
        int bodyOffset = headerOffset + RECORD_HEADER_BYTES;
        writer.writeLong(0);
        record.writeTo(writer);
        int bodyLength = writer.getLength() - bodyOffset;
        writer.setInt(headerOffset, bodyLength);
        writer.setInt(headerOffset + Integer.BYTES, Checksums.computeCrc32c(writer.getArray(), bodyOffset, bodyLength));
    }

    static LogRecord readRecord(ByteReader reader) {
        int bodyLength = reader.readInt();
        int checksum = reader.readInt();
        int bodyOffset = reader.skip(bodyLength);
        if (Checksums.computeCrc32c(reader.getArray(), bodyOffset, bodyLength) != checksum) {
            throw new DecodingException("record of " + bodyLength + " bytes does not match its checksum");
        }
        return LogRecord.readFrom(new ByteReader(reader.getArray(), bodyOffset, bodyLength));
    }

    private static boolean isHeaderIntact(ByteBuffer segment, int offset) {
        return segment.getInt(offset + HEADER_CHECKSUM_OFFSET)
                == Checksums.computeCrc32c(segment.array(), segment.arrayOffset() + offset, HEADER_CHECKSUM_OFFSET);
    }
}
