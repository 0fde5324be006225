package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RangeLayout;
import java.util.BitSet;

/**
 * Encodes a set of view ranges as its size and the difference of each range from the previous one (varints). Each live frame
 * rewrites a feed's record, and nearly all feeds have the same set, so the last encoding is cached. Not thread-safe.
 */
final class RangeSetCodec {
    private BitSet cachedRanges = new BitSet();
    private byte[] cachedEncoding = encodeRanges(cachedRanges);

    ByteWriter writeRanges(BitSet ranges, ByteWriter writer) {
        if (!ranges.equals(cachedRanges)) {
            cachedRanges = (BitSet) ranges.clone();
            cachedEncoding = encodeRanges(ranges);
        }
        return writer.writeRaw(cachedEncoding);
    }

    static BitSet readRanges(ByteReader reader, RangeLayout layout) {
        BitSet ranges = new BitSet(layout.rangeCount());
        long range = 0;
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            range += reader.readVarInt();
            if (range < 0 || range >= layout.rangeCount()) {
                throw new DecodingException("view range " + range + " must be below " + layout.rangeCount());
            }
            ranges.set((int) range);
        }
        return ranges;
    }

    private static byte[] encodeRanges(BitSet ranges) {
        ByteWriter writer = new ByteWriter().writeVarLong(ranges.cardinality());
        int previousRange = 0;
        for (int range = ranges.nextSetBit(0); range >= 0; range = ranges.nextSetBit(range + 1)) {
            writer.writeVarLong(range - previousRange);
            previousRange = range;
        }
        return writer.toByteArray();
    }
}
