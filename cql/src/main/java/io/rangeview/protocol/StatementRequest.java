package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.ProtocolConstants.QueryFlag;
import com.datastax.oss.protocol.internal.ProtocolConstants.Version;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.query.api.QueryOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A QUERY or EXECUTE request. It is the hot path, so it is decoded straight into {@link QueryOptions}, with one array
 * for each value. After the statement's text or prepared id, the body is:
 *
 * <pre>
 * consistency:2  flags:1  [value count:2, ([name] value)...]  [page size:4]  [paging state]  [serial consistency:2]
 * [timestamp:8]  [keyspace]  [now in seconds:4]
 * </pre>
 *
 * <p>Version 5 has four bytes of flags, the last two fields, and a result metadata id after the prepared id.
 */
final class StatementRequest extends Message implements OrderPayload.Carrier {
    private static final byte[] NO_PREPARED_ID = {};

    /** Null for EXECUTE. */
    final @Nullable String text;

    /** Empty for QUERY. */
    final byte[] preparedId;

    final int consistency;
    final QueryOptions options;

    /** Replaces the keyspace of the connection for this request. */
    final @Nullable String keyspace;

    final boolean hasNowInSeconds;
    private final @Nullable OrderPayload orderPayload;

    /** Reads the request after its {@code preparedId}, which is null for QUERY, or throws {@link DecodingException}. */
    StatementRequest(
            FrameHeader header,
            byte @Nullable [] preparedId,
            ByteBuf body,
            ByteBufCodec primitives,
            @Nullable OrderPayload orderPayload) {
        super(false, header.opcode());
        this.orderPayload = orderPayload;
        text = opcode == Opcode.QUERY ? primitives.readLongString(body) : null;
        this.preparedId = preparedId == null ? NO_PREPARED_ID : preparedId;
        // One copy costs less than reading each field through the layers of a pooled buffer.
        ByteReader reader = new ByteReader(ByteBufUtil.getBytes(body));
        boolean isVersion5 = header.version() == Version.V5;
        if (isVersion5 && opcode == Opcode.EXECUTE) {
            reader.skip(readUnsignedShort(reader));
        }
        consistency = readUnsignedShort(reader);
        int flags = isVersion5 ? reader.readInt() : reader.readByte() & (QueryFlag.WITH_KEYSPACE - 1);
        options = readOptions(consistency, flags, reader, primitives);
        keyspace = (flags & QueryFlag.WITH_KEYSPACE) == 0 ? null : readString(reader, primitives);
        hasNowInSeconds = (flags & QueryFlag.NOW_IN_SECONDS) != 0;
    }

    @Override
    public @Nullable OrderPayload getOrderPayload() {
        return orderPayload;
    }

    private static QueryOptions readOptions(int consistency, int flags, ByteReader reader, ByteBufCodec primitives) {
        int valueCount = (flags & QueryFlag.VALUES) == 0 ? 0 : readUnsignedShort(reader);
        List<byte @Nullable []> values = new ArrayList<>(Math.min(valueCount, reader.getRemaining() / Integer.BYTES));
        List<String> names = valueCount > 0 && (flags & QueryFlag.VALUE_NAMES) != 0 ? new ArrayList<>() : null;
        for (int index = 0; index < valueCount; index++) {
            if (names != null) {
                names.add(readString(reader, primitives));
            }
            values.add(readValue(reader));
        }
        int pageSize = (flags & QueryFlag.PAGE_SIZE) == 0 ? 0 : reader.readInt();
        byte[] pagingState = (flags & QueryFlag.PAGING_STATE) == 0 ? null : readValue(reader);
        if ((flags & QueryFlag.SERIAL_CONSISTENCY) != 0) {
            readUnsignedShort(reader); // Every conditional write is linearizable.
        }
        long timestampMicros =
                (flags & QueryFlag.DEFAULT_TIMESTAMP) == 0 ? QueryOptions.NO_TIMESTAMP : reader.readLong();
        boolean isSerial = consistency == ConsistencyLevel.SERIAL
                || consistency == ConsistencyLevel.LOCAL_SERIAL
                || consistency == ConsistencyLevel.ALL;
        return new QueryOptions(values, names, isSerial, pageSize, pagingState, timestampMicros);
    }

    private static int readUnsignedShort(ByteReader reader) {
        return reader.readByte() << Byte.SIZE | reader.readByte();
    }

    private static byte @Nullable [] readValue(ByteReader reader) {
        int length = reader.readInt();
        return ByteBufCodec.isSpecialLength(length) ? ByteBufCodec.getSpecialValue(length) : reader.readRaw(length);
    }

    private static String readString(ByteReader reader, ByteBufCodec primitives) {
        ByteBuf bytes = Unpooled.wrappedBuffer(reader.getArray(), reader.getPosition(), reader.getRemaining());
        String text = primitives.readString(bytes);
        reader.skip(bytes.readerIndex());
        return text;
    }
}
