package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one base row change on one segment.
 *
 * @param removedKey the view key that the row left, or null if it was inserted or updated in place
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
