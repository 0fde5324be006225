package io.rangeview.repair.digest;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * Asks for the digests of segments from one base range, as of {@code index}.
 *
 * @param sinceIndex if not 0, asks only for their change after this index, which needs no scrub
 */
public record DigestQuery(int baseRange, int epoch, long sinceIndex, long index) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(baseRange)
                .writeVarLong(epoch)
                .writeVarLong(sinceIndex)
                .writeVarLong(index);
    }

    static DigestQuery readFrom(ByteReader reader) {
        return new DigestQuery(reader.readVarInt(), reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
    }
}
