package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * The keys and digest deltas of a change to one base record. It holds no values.
 *
 * @param oldLargeColumnIds the row's large cells before the change
 */
public record RowChange(
        byte[] rowKey, long digestDelta, List<Integer> oldLargeColumnIds, List<SegmentChange> segmentChanges)
        implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(rowKey).writeLong(digestDelta);
        writer.writeList(oldLargeColumnIds, (columnId, output) -> output.writeVarLong(columnId));
        writer.writeList(segmentChanges, SegmentChange::writeTo);
    }

    static RowChange readFrom(ByteReader reader) {
        return new RowChange(
                reader.readBytes(),
                reader.readLong(),
                reader.readList(ByteReader::readVarInt),
                reader.readList(SegmentChange::readFrom));
    }
}
