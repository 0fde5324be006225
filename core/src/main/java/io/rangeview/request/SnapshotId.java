package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * Identifies a snapshot of {@code viewRange} that {@code nodeId} retains for later reads. From its cluster times,
 * any replica can tell which changes of a view may be missing from it, even after it is closed.
 *
 * @param provenMicros the snapshot has every write that was committed before this time
 * @param openMicros the snapshot has no write that was committed after this time
 * @param originMicros the rows of the earlier pages were all in their partition at some time after this one, by the clock of {@code nodeId}
 */
public record SnapshotId(long nodeId, int viewRange, long number, long provenMicros, long openMicros, long originMicros)
        implements Encodable {
    public SnapshotId(long nodeId, int viewRange, long number, long provenMicros, long openMicros) {
        this(nodeId, viewRange, number, provenMicros, openMicros, provenMicros);
    }

    public SnapshotId withOriginMicros(long newOriginMicros) {
        return new SnapshotId(nodeId, viewRange, number, provenMicros, openMicros, newOriginMicros);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(nodeId).writeVarLong(viewRange).writeLong(number);
        writer.writeLong(provenMicros).writeLong(openMicros).writeLong(originMicros);
    }

    public static SnapshotId readFrom(ByteReader reader) {
        return new SnapshotId(
                reader.readLong(),
                reader.readVarInt(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong());
    }
}
