package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RowKeys;
import java.util.Arrays;

/**
 * The stored form of one base range's share of a group of an aggregate view.
 *
 * <pre>
 * group key     the {@linkplain RowKeys row key} that the group has in the view
 * view key      group key, (the Unix second from which the row counts) * 2^20 + base range (8 bytes)
 * base key      internal table id (4 bytes), first token of the range (8), the view key after its table id
 * view record   a {@link ViewRow} with one cell, the payload
 * base record   a {@link BaseRow} with that cell as a key cell
 * </pre>
 */
public final class PartialRows {
    private static final int SUFFIX_BYTES = Long.BYTES;
    private static final int RANGE_BITS = 20;
    private static final int CELL_ID = 0;

    /** No liveness marker, no deletion, no stamp of the cell, and no tombstones. */
    private static final byte[] BASE_RECORD_END = new byte[4];

    private PartialRows() {}

    /** @param keyPrefix the internal table id and the first token of {@code baseRange} */
    public static byte[] encodeBaseKey(byte[] keyPrefix, byte[] groupKey, long seconds, int baseRange) {
        int groupBytes = groupKey.length - Integer.BYTES;
        return new ByteWriter(keyPrefix.length + groupBytes + SUFFIX_BYTES)
                .writeRaw(keyPrefix)
                .writeRaw(groupKey, Integer.BYTES, groupBytes)
                .writeLong(seconds << RANGE_BITS | baseRange)
                .finishArray();
    }

    /** Returns the lowest view key of the group whose row counts only after {@code seconds}. */
    public static byte[] encodeKeyAfter(byte[] groupKey, long seconds) {
        return new ByteWriter(groupKey.length + SUFFIX_BYTES)
                .writeRaw(groupKey)
                .writeLong((seconds + 1) << RANGE_BITS)
                .finishArray();
    }

    /** Returns the view key of the same group and base range that counts one second later. */
    public static byte[] addSecond(byte[] viewKey) {
        int groupBytes = viewKey.length - SUFFIX_BYTES;
        return new ByteWriter(viewKey.length)
                .writeRaw(viewKey, 0, groupBytes)
                .writeLong(ByteReader.getLong(viewKey, groupBytes) + (1 << RANGE_BITS))
                .finishArray();
    }

    public static byte[] getGroupKey(ByteSlice viewKey) {
        return Arrays.copyOfRange(viewKey.getArray(), viewKey.getOffset(), getSuffixOffset(viewKey));
    }

    public static boolean hasGroupKey(ByteSlice viewKey, byte[] groupKey) {
        return Arrays.equals(
                viewKey.getArray(), viewKey.getOffset(), getSuffixOffset(viewKey), groupKey, 0, groupKey.length);
    }

    public static long getSeconds(ByteSlice viewKey) {
        return ByteReader.getLong(viewKey.getArray(), getSuffixOffset(viewKey)) >>> RANGE_BITS;
    }

    public static byte[] encodeBaseRecord(ByteWriter payload) {
        return startRecord(payload.getArray(), 0, payload.getLength())
                .writeRaw(BASE_RECORD_END)
                .finishArray();
    }

    /** Advances {@code record}, a base or view record, to its payload, and returns the length of that. */
    public static int skipToPayload(ByteReader record) {
        int header = record.readVarInt();
        if (header != CellSection.encodePlainHeader(1) || record.readVarInt() != CELL_ID) {
            throw new DecodingException("a partial row must have one cell, got the header " + header);
        }
        return CellSection.getPayloadLength(record.readVarInt());
    }

    public static byte[] deriveViewKey(int viewId, byte[] baseKey) {
        int length = baseKey.length - RowKeys.TOKEN_PREFIX_BYTES;
        return new ByteWriter(Integer.BYTES + length)
                .writeInt(viewId)
                .writeRaw(baseKey, RowKeys.TOKEN_PREFIX_BYTES, length)
                .finishArray();
    }

    public static byte[] deriveViewRecord(byte[] baseKey, byte[] baseRecord) {
        ByteWriter writer =
                new ByteWriter(baseRecord.length).writeRaw(baseRecord, 0, baseRecord.length - BASE_RECORD_END.length);
        ViewRow.writeBaseToken(RowKeys.getToken(baseKey), writer);
        return writer.finishArray();
    }

    /** As {@link #deriveViewKey} and {@link #deriveViewRecord}, from the {@code cell} of a decoded base record. */
    static ViewRow deriveViewRow(int viewId, byte[] baseKey, Cell cell) {
        ByteWriter writer = startRecord(cell.array(), cell.payloadOffset(), cell.payloadLength());
        ViewRow.writeBaseToken(RowKeys.getToken(baseKey), writer);
        return new ViewRow(deriveViewKey(viewId, baseKey), writer.finishArray());
    }

    private static ByteWriter startRecord(byte[] array, int offset, int length) {
        return new ByteWriter(CellSection.getHeaderBytes(1) + CellSection.getCellBytes(CELL_ID, length) + Integer.BYTES)
                .writeVarLong(CellSection.encodePlainHeader(1))
                .writeVarLong(CELL_ID)
                .writeVarLong(2L * length)
                .writeRaw(array, offset, length);
    }

    private static int getSuffixOffset(ByteSlice viewKey) {
        return viewKey.getOffset() + viewKey.getLength() - SUFFIX_BYTES;
    }
}
