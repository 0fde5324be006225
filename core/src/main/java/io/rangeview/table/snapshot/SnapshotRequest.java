package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * Asks another replica for the {@link SnapshotChunk}s of a base range at {@code minIndex} or later.
 *
 * @param isCheckedFirst the source checks all its rows, sending empty chunks meanwhile, before it sends any, so that a
 *     drifted receiver never gives up its rows for those of another drifted replica
 * @param base what the receiver holds, or null if it needs all rows
 */
public record SnapshotRequest(
        int range,
        int epoch,
        long minIndex,
        boolean isCheckedFirst,
        @Nullable SnapshotBase base) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(range).writeVarLong(epoch).writeVarLong(minIndex).writeBoolean(isCheckedFirst);
        SnapshotBase.writeNullable(base, writer);
    }

    public static SnapshotRequest readFrom(ByteReader reader) {
        return new SnapshotRequest(
                reader.readVarInt(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readBoolean(),
                SnapshotBase.readNullable(reader));
    }
}
