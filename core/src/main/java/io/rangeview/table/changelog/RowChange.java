package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * The keys and digest deltas of a change to one base record. It holds no values.
 *
 * @param rowHash the term of the new record in its table's digest, or {@link #UNKNOWN_HASH}
 * @param largeColumns includes each column whose large cell the change wrote or removed
 */
public record RowChange(
        byte[] rowKey, long digestDelta, long rowHash, ColumnMask largeColumns, List<SegmentChange> segmentChanges)
        implements Encodable {
    /** Change log records before format 3 have no row hashes. */
    public static final long UNKNOWN_HASH = -1;

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(rowKey).writeLong(digestDelta).writeLong(rowHash).writeVarLong(largeColumns.bits());
        writer.writeList(segmentChanges, SegmentChange::writeTo);
    }

    static RowChange readFrom(ByteReader reader, int formatVersion) {
        return new RowChange(
                reader.readBytes(),
                reader.readLong(),
                formatVersion < 3 ? UNKNOWN_HASH : reader.readLong(),
                formatVersion == 1 ? ColumnMask.ALL : new ColumnMask(reader.readVarLong()),
                reader.readList(input -> SegmentChange.readFrom(input, formatVersion)));
    }
}
