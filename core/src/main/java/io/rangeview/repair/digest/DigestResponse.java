package io.rangeview.repair.digest;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * Answers a {@link DigestRequest}.
 *
 * @param digests one array for each query, which is empty if the source cannot state its digests now
 */
record DigestResponse(List<long[]> digests, boolean isScrubPending) implements Encodable {
    static final DigestResponse EMPTY = new DigestResponse(List.of(), false);

    static DigestResponse readFrom(ByteReader reader) {
        return new DigestResponse(reader.readList(DigestResponse::readDigests), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(digests, DigestResponse::writeDigests).writeBoolean(isScrubPending);
    }

    private static void writeDigests(long[] digests, ByteWriter writer) {
        writer.writeVarLong(digests.length);
        for (long digest : digests) {
            writer.writeLong(digest);
        }
    }

    private static long[] readDigests(ByteReader reader) {
        long[] digests = new long[reader.readCount()];
        for (int index = 0; index < digests.length; index++) {
            digests[index] = reader.readLong();
        }
        return digests;
    }
}
