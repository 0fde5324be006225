package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.BitSet;
import java.util.List;

/**
 * What one node's snapshot contributes to a cut of a view.
 *
 * @param viewRanges the requested view ranges that have passed the gate in the snapshot
 * @param cursors by base range, the log index that the rows of all {@code viewRanges} reflect
 * @param stalledBaseRanges those whose cursor the node cannot advance, because they have no leader or it reaches no majority of their replicas
 */
public record CutPosition(BitSet viewRanges, List<Long> cursors, BitSet stalledBaseRanges) implements Encodable {
    public CutPosition(BitSet viewRanges, List<Long> cursors) {
        this(viewRanges, cursors, new BitSet());
    }

    public CutPosition withStalledBaseRanges(BitSet baseRanges) {
        return new CutPosition(viewRanges, cursors, baseRanges);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeCursors(cursors, writer.writeBytes(viewRanges.toByteArray()));
        writer.writeBytes(stalledBaseRanges.toByteArray());
    }

    public static CutPosition readFrom(ByteReader reader) {
        return new CutPosition(
                BitSet.valueOf(reader.readBytes()),
                reader.readList(ByteReader::readVarLong),
                BitSet.valueOf(reader.readBytes()));
    }

    public static void writeCursors(List<Long> cursors, ByteWriter writer) {
        writer.writeList(cursors, (cursor, output) -> output.writeVarLong(cursor));
    }
}
