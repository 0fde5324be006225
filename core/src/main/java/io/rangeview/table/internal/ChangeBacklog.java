package io.rangeview.table.internal;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.RangeKeyspace;

/**
 * The keys of the changes of a table whose stream cannot take them yet, because they must follow a deferred truncation. Unlike an image log,
 * the backlog is equal on all replicas, so apply may read it. It shares its internal table with the {@link IntentLog}.
 *
 * <pre>
 * internal table id (4 bytes), first token of the range (8), 0xFE, table id (4), log index (8), ordinal in that entry (4)
 * </pre>
 */
public final class ChangeBacklog {
    private static final int MARKER = 0xFE;

    private ChangeBacklog() {}

    public static byte[] encodeKey(RangeKeyspace keyspace, int tableId, long index, int ordinal) {
        return startKey(keyspace, tableId).writeLong(index).writeInt(ordinal).toByteArray();
    }

    public static KeyRange getKeys(RangeKeyspace keyspace, int tableId) {
        return KeyRange.ofPrefix(startKey(keyspace, tableId).toByteArray());
    }

    public static boolean isBacklogKey(byte[] key) {
        return RowKeys.getTableId(key) == InternalTables.BATCH_LOG_ID
                && InternalTables.readKey(key).readByte() == MARKER;
    }

    private static ByteWriter startKey(RangeKeyspace keyspace, int tableId) {
        return InternalTables.startKey(keyspace, InternalTables.BATCH_LOG_ID)
                .writeByte(MARKER)
                .writeInt(tableId);
    }
}
