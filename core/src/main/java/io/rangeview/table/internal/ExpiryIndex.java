package io.rangeview.table.internal;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.CellSection;
import java.util.Arrays;

/**
 * The rows of one table and range that hold an expiring value or its tombstone, in the order of {@link
 * BaseRow#getCleanupSeconds}. Each has one entry, whose record is an empty {@link CellSection}.
 *
 * <pre>
 * key   internal table id (4 bytes), first token of the range (8), expiry in Unix seconds (8), row key
 * </pre>
 */
public final class ExpiryIndex {
    private ExpiryIndex() {}

    public static byte[] encodeKey(RangeKeyspace keyspace, long expirySeconds, byte[] rowKey) {
        return startKey(keyspace, RowKeys.getTableId(rowKey), expirySeconds)
                .writeRaw(rowKey)
                .toByteArray();
    }

    public static byte[] encodeRecord() {
        return CellSection.copySection(null);
    }

    /** Returns the keys of the table's entries that expire at {@code firstSeconds} or later. */
    public static KeyRange getKeys(RangeKeyspace keyspace, int baseTableId, long firstSeconds) {
        return keyspace.getRowKeys(InternalTables.getExpiryIndexId(baseTableId))
                .withStart(startKey(keyspace, baseTableId, firstSeconds).toByteArray());
    }

    public static long getExpirySeconds(byte[] key) {
        return InternalTables.readKey(key).readLong();
    }

    public static byte[] getRowKey(byte[] key) {
        return Arrays.copyOfRange(key, RowKeys.TOKEN_PREFIX_BYTES + Long.BYTES, key.length);
    }

    private static ByteWriter startKey(RangeKeyspace keyspace, int baseTableId, long expirySeconds) {
        return InternalTables.startKey(keyspace, InternalTables.getExpiryIndexId(baseTableId))
                .writeLong(expirySeconds);
    }
}
