package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.List;

/**
 * What a list stores so that a write which arrives after a later one of its client can still take effect before it.
 *
 * <pre>
 * prependedCount (varint); count (varint) of the insertions, and for each: index (varint), stamp
 * count (varint) of the edits and each {@link ListEdit}; unless there are none, purgeSeconds (varint)
 * </pre>
 *
 * @param prependedCount how many of the first elements were prepended. The others were assigned or appended
 * @param insertions for the elements whose own stamp does not tell who inserted them: replaced and conditionally written ones
 * @param edits in log order, after their summaries
 * @param purgeSeconds the Unix time from which {@code edits} may be dropped, or 0 without any
 */
public record ListHistory(int prependedCount, List<Insertion> insertions, List<ListEdit> edits, long purgeSeconds) {
    public static final ListHistory NONE = new ListHistory(0, List.of(), List.of(), 0);

    /** The driver timestamp, writer and log time of the write that inserted the element at {@code index}. */
    public record Insertion(int index, Stamp stamp) {}

    public boolean isEmpty() {
        return prependedCount == 0 && insertions.isEmpty() && edits.isEmpty();
    }

    void writeTo(StampWriter stamps, ByteWriter writer) {
        writer.writeVarLong(prependedCount);
        writer.writeList(
                insertions,
                (insertion, output) -> stamps.writeStamp(insertion.stamp(), output.writeVarLong(insertion.index())));
        writer.writeList(edits, (edit, output) -> edit.writeTo(stamps, output));
        if (!edits.isEmpty()) {
            writer.writeVarLong(purgeSeconds);
        }
    }

    static ListHistory readFrom(StampTable stamps, ByteReader reader) {
        int prependedCount = reader.readVarInt();
        List<Insertion> insertions =
                reader.readList(input -> new Insertion(input.readVarInt(), stamps.readStamp(input)));
        List<ListEdit> edits = reader.readList(input -> ListEdit.readFrom(stamps, input));
        return new ListHistory(prependedCount, insertions, edits, edits.isEmpty() ? 0 : reader.readVarLong());
    }
}
