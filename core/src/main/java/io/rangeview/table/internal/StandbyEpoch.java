package io.rangeview.table.internal;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.CellSection;
import org.jspecify.annotations.Nullable;

/**
 * The record with the highest epoch whose images a range of a standby has applied. It shares its internal table with the {@link IntentLog}.
 *
 * <pre>
 * key     internal table id (4 bytes), first token of the range (8), 0xFD
 * record  an empty {@link CellSection}, epoch (8)
 * </pre>
 */
public final class StandbyEpoch {
    private static final int MARKER = 0xFD;

    private StandbyEpoch() {}

    public static byte[] encodeKey(RangeKeyspace keyspace) {
        return InternalTables.startKey(keyspace, InternalTables.BATCH_LOG_ID)
                .writeByte(MARKER)
                .toByteArray();
    }

    public static boolean isEpochKey(byte[] key) {
        return RowKeys.getTableId(key) == InternalTables.BATCH_LOG_ID
                && InternalTables.readKey(key).readByte() == MARKER;
    }

    public static byte[] encodeRecord(long epoch) {
        var writer = new ByteWriter();
        CellSection.EMPTY.writeTo(writer);
        return writer.writeLong(epoch).toByteArray();
    }

    /** Returns 0 for no record. */
    public static long decodeRecord(byte @Nullable [] record) {
        return record == null ? 0 : new ByteReader(record, record.length - Long.BYTES, Long.BYTES).readLong();
    }
}
