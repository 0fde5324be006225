package io.rangeview.table.snapshot;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The rows that the receiver of a snapshot has already. Each reflects one index from {@code index} to {@code
 * highWaterMark}, so the change log after {@code index} names all that may differ from a snapshot at a later one.
 *
 * @param chain the delta chain at {@code index}
 * @param nextKey null for an intact replica. After an interrupted transfer, the receiver has only the rows below this key
 */
public record SnapshotBase(long index, long chain, long highWaterMark, byte @Nullable [] nextKey) implements Encodable {
    public static SnapshotBase ofIntactReplica(long index, long chain) {
        return new SnapshotBase(index, chain, index, null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(index).writeLong(chain).writeVarLong(highWaterMark).writeNullableBytes(nextKey);
    }

    public static SnapshotBase readFrom(ByteReader reader) {
        return new SnapshotBase(
                reader.readVarLong(), reader.readLong(), reader.readVarLong(), reader.readNullableBytes());
    }

    static void writeNullable(@Nullable SnapshotBase base, ByteWriter writer) {
        writer.writeBoolean(base != null);
        if (base != null) {
            base.writeTo(writer);
        }
    }

    static @Nullable SnapshotBase readNullable(ByteReader reader) {
        return reader.readBoolean() ? readFrom(reader) : null;
    }
}
