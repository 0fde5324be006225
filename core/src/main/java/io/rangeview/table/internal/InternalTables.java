package io.rangeview.table.internal;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.table.changelog.RangeKeyspace;

/**
 * The tables that no schema lists. Their records lie in the ROWS family like rows without cells, so digests, the change
 * log, snapshots and scrubs cover them. Each key starts with the table id and the first token of its range.
 */
public final class InternalTables {
    /** The id of the batch log of release 0.3.0. That of a table's {@link ExpiryIndex} is this plus the table's id. */
    public static final int BATCH_LOG_ID = 1 << 30;

    /** The id of the table of an aggregate view's partial rows is this plus the view's id. */
    private static final int PARTIAL_TABLE_BASE_ID = BATCH_LOG_ID + (1 << 29);

    private static final int ESTIMATED_KEY_BYTES = 64;

    private InternalTables() {}

    public static boolean isInternal(int tableId) {
        return tableId >= BATCH_LOG_ID;
    }

    public static boolean isExpiryIndex(int tableId) {
        return tableId > BATCH_LOG_ID && !isPartialTable(tableId);
    }

    public static boolean isPartialTable(int tableId) {
        return tableId > PARTIAL_TABLE_BASE_ID;
    }

    public static int getPartialTableId(int viewId) {
        return PARTIAL_TABLE_BASE_ID + viewId;
    }

    /** Returns the id of the table or view that an internal table belongs to, 0 for the batch log, and otherwise {@code tableId}. */
    public static int getOwnerId(int tableId) {
        return isPartialTable(tableId) ? tableId - PARTIAL_TABLE_BASE_ID : tableId % BATCH_LOG_ID;
    }

    public static int getExpiryIndexId(int baseTableId) {
        return BATCH_LOG_ID + baseTableId;
    }

    /** Returns whether a range with {@code schema} keeps the records of {@code tableId}, which may be internal. */
    public static boolean isStored(int tableId, Schema schema) {
        return tableId == BATCH_LOG_ID || schema.findStoredTable(getOwnerId(tableId)) != null;
    }

    public static ByteWriter startKey(RangeKeyspace keyspace, int tableId) {
        long firstToken = keyspace.layout().getFirstToken(keyspace.range());
        return new ByteWriter(ESTIMATED_KEY_BYTES).writeInt(tableId).writeLong(firstToken ^ Long.MIN_VALUE);
    }

    /** Returns a reader of what follows {@link #startKey}. */
    public static ByteReader readKey(byte[] key) {
        return new ByteReader(key, RowKeys.TOKEN_PREFIX_BYTES, key.length - RowKeys.TOKEN_PREFIX_BYTES);
    }
}
