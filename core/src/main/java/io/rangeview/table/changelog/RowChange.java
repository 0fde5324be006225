package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/** The keys and digest deltas of a change to one base record. It holds no values. */
public record RowChange(byte[] rowKey, long digestDelta, List<SegmentChange> segmentChanges) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(rowKey).writeLong(digestDelta);

        writer.writeList(segmentChanges, SegmentChange::writeTo);
    }

    static RowChange readFrom(ByteReader reader) {
        return new RowChange(reader.readBytes(), reader.readLong(), reader.readList(SegmentChange::readFrom));
    }
}
