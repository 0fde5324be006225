package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.ProtocolConstants.ResultKind;
import com.datastax.oss.protocol.internal.ProtocolConstants.RowsFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.protocol.codec.ResultMetadata;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryResult;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes response frames. VOID, ROWS and {@code Overloaded}, the hot path, go straight into the connection's buffer; the rest use the
 * library's codecs. Thread-safe.
 *
 * <p>ROWS always has its column metadata, even if the request says to skip it. A prepared id can outlast a change of
 * the result columns, and version 4 cannot tell a client that the columns it remembers are obsolete.
 */
final class ResponseEncoder {
    /** Covers the frame header, the counts and a usual paging state. */
    private static final int ESTIMATED_HEADER_BYTES = 160;

    private static final ResponseEncoder VERSION_4 = new ResponseEncoder(Version.V4);
    private static final ResponseEncoder VERSION_5 = new ResponseEncoder(Version.V5);

    private final ByteBufCodec primitives = new ByteBufCodec();
    private final FrameCodec<ByteBuf> frameCodec = FrameCodec.defaultServer(primitives, Compressor.none());
    private final int version;
    private final ResultMetadata resultMetadata;

    private ResponseEncoder(int version) {
        this.version = version;
        this.resultMetadata = new ResultMetadata(version);
    }

    static ResponseEncoder getForVersion(int version) {
        return version == Version.V4 ? VERSION_4 : VERSION_5;
    }

    int getVersion() {
        return version;
    }

    byte[] encodePrepared(int streamId, @Nullable UUID traceId, PreparedStatement statement) {
        return encodeFrame(streamId, traceId, resultMetadata.describeStatement(statement), List.of());
    }

    byte[] encodeFrame(int streamId, @Nullable UUID traceId, Message message, List<String> warnings) {
        Frame frame = Frame.forResponse(version, streamId, traceId, Map.of(), warnings, message);
        ByteBuf buffer = frameCodec.encode(frame);
        return ByteBufUtil.getBytes(buffer, 0, buffer.readableBytes(), false);
    }

    void writeVoid(int streamId, ResponseQueue queue) {
        writeHeader(Opcode.RESULT, streamId, 0, Integer.BYTES, queue.getOpenBuffer())
                .writeInt(ResultKind.VOID);
    }

    void writeOverloaded(int streamId, String message, ResponseQueue queue) {
        byte[] text = message.getBytes(StandardCharsets.UTF_8);
        writeHeader(Opcode.ERROR, streamId, 0, Integer.BYTES + Short.BYTES + text.length, queue.getOpenBuffer())
                .writeInt(ErrorCode.OVERLOADED)
                .writeShort(text.length)
                .writeBytes(text);
    }

    /** Leaves {@code queue} without a partial frame if it throws. */
    void writeRows(int streamId, @Nullable UUID traceId, QueryResult.Rows rows, ResponseQueue queue) {
        byte[] columns = resultMetadata.getEncodedColumns(rows.columns());
        int estimatedBytes = ESTIMATED_HEADER_BYTES + columns.length + countRowBytes(rows);
        writeRowsHeader(streamId, traceId, rows, columns, queue.getOpenBuffer(estimatedBytes));
        for (byte[] chunk : rows.chunks()) {
            queue.appendBytes(chunk);
        }
    }

    /** Returns the frame that {@link #writeRows} writes. */
    byte[] encodeRows(int streamId, @Nullable UUID traceId, QueryResult.Rows rows) {
        ByteBuf header = Unpooled.buffer();
        writeRowsHeader(streamId, traceId, rows, resultMetadata.getEncodedColumns(rows.columns()), header);
        ByteBuffer frame = ByteBuffer.allocate(header.readableBytes() + countRowBytes(rows));
        frame.put(header.nioBuffer());
        rows.chunks().forEach(frame::put);
        return frame.array();
    }

    /** Writes the frame up to its first row, or nothing if it throws. */
    private void writeRowsHeader(
            int streamId, @Nullable UUID traceId, QueryResult.Rows rows, byte[] columns, ByteBuf buffer) {
        byte[] pagingState = rows.pagingState();
        boolean hasWarnings = !rows.warnings().isEmpty();
        int frameOffset = buffer.writerIndex();
        try {
            int flags = (hasWarnings ? FrameFlag.WARNING : 0) | (traceId == null ? 0 : FrameFlag.TRACING);
            writeHeader(Opcode.RESULT, streamId, flags, 0, buffer);
            if (traceId != null) {
                primitives.writeUuid(traceId, buffer);
            }
            if (hasWarnings) {
                primitives.writeStringList(rows.warnings(), buffer);
            }
            buffer.writeInt(ResultKind.ROWS);
            buffer.writeInt(RowsFlag.GLOBAL_TABLES_SPEC | (pagingState == null ? 0 : RowsFlag.HAS_MORE_PAGES));
            buffer.writeInt(rows.columns().size());
            if (pagingState != null) {
                primitives.writeBytes(pagingState, buffer);
            }
            buffer.writeBytes(columns).writeInt(rows.rowCount());
        } catch (RuntimeException exception) {
            buffer.writerIndex(frameOffset);
            throw exception;
        }
        int bodyOffset = frameOffset + FrameHeader.BYTES;
        buffer.setInt(bodyOffset - Integer.BYTES, buffer.writerIndex() - bodyOffset + countRowBytes(rows));
    }

    static int countRowBytes(QueryResult.Rows rows) {
        int byteCount = 0;
        for (byte[] chunk : rows.chunks()) {
            byteCount += chunk.length;
        }
        return byteCount;
    }

    private ByteBuf writeHeader(int opcode, int streamId, int flags, int bodyLength, ByteBuf buffer) {
        return buffer.writeByte(FrameHeader.RESPONSE_BIT | version)
                .writeInt(flags << 24 | (streamId & 0xFFFF) << 8 | opcode)
                .writeInt(bodyLength);
    }
}
