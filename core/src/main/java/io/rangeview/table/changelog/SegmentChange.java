package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one base row change on one segment.
 *
 * @param removedKey the view key that the row left or under which it lost a large cell, otherwise null. A catch-up
 *     chunk that ends before the row's next move needs the latter to delete that cell
 */
public record SegmentChange(int viewId, int viewRange, long digestDelta, byte @Nullable [] removedKey)
        implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(viewId)
                .writeVarLong(viewRange)
                .writeLong(digestDelta)
                .writeNullableBytes(removedKey);
    }

    static SegmentChange readFrom(ByteReader reader) {
        return new SegmentChange(
                reader.readVarInt(), reader.readVarInt(), reader.readLong(), reader.readNullableBytes());
    }
}
