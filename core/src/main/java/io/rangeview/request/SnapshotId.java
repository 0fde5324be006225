package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/** Identifies a snapshot of {@code viewRange} that {@code nodeId} retains for the later reads of one page. */
public record SnapshotId(long nodeId, int viewRange, long number) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(nodeId).writeVarLong(viewRange).writeLong(number);
    }

    public static SnapshotId readFrom(ByteReader reader) {
        return new SnapshotId(reader.readLong(), reader.readVarInt(), reader.readLong());
    }
}
