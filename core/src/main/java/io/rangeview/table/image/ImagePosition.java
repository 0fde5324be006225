package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/** The position of an image: the {@code index} of its log entry, and its {@code ordinal} among that entry's images in the same log. */
public record ImagePosition(long index, int ordinal) implements Comparable<ImagePosition>, Encodable {
    public static final ImagePosition MIN = new ImagePosition(0, 0);
    public static final ImagePosition MAX = afterEntry(Long.MAX_VALUE);

    /** Returns the position between the images of the entry at {@code index} and those of later entries. */
    public static ImagePosition afterEntry(long index) {
        return new ImagePosition(index, Integer.MAX_VALUE);
    }

    /** Returns the highest position before this one. */
    public ImagePosition getPredecessor() {
        return ordinal == 0 ? afterEntry(index - 1) : new ImagePosition(index, ordinal - 1);
    }

    public boolean isAfter(ImagePosition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(ImagePosition other) {
        return index == other.index ? Integer.compare(ordinal, other.ordinal) : Long.compare(index, other.index);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(index).writeVarLong(ordinal);
    }

    public static ImagePosition readFrom(ByteReader reader) {
        return new ImagePosition(reader.readVarLong(), reader.readVarInt());
    }
}
