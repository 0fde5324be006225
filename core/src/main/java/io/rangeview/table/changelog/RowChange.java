package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * The keys and digest deltas of a change to one base record. It holds no values.
 *
 * @param largeColumns includes each column whose large cell the change wrote or removed
 */
public record RowChange(byte[] rowKey, long digestDelta, ColumnMask largeColumns, List<SegmentChange> segmentChanges)
        implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(rowKey).writeLong(digestDelta).writeVarLong(largeColumns.bits());
        writer.writeList(segmentChanges, SegmentChange::writeTo);
    }

    static RowChange readFrom(ByteReader reader, int formatVersion) {
        return new RowChange(
                reader.readBytes(),
                reader.readLong(),
                formatVersion == 1 ? ColumnMask.ALL : new ColumnMask(reader.readVarLong()),
                reader.readList(input -> SegmentChange.readFrom(input, formatVersion)));
    }
}
