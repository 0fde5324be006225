package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.function.IntPredicate;

/** How the value of a multi-cell column divides into elements. It lets a read hide elements without the column's type. */
public enum ElementLayout {
    /** A list or set: an int count, and one value for each element. */
    VALUES,
    /** A map: an int count, and a key and a value for each element. */
    ENTRIES,
    /** A user type: one value or null for each field. */
    FIELDS;

    static final ElementLayout[] LAYOUTS = values();

    private static final int NULL_LENGTH = -1;

    /** Returns {@code value} without the elements whose index matches {@code isRemoved}. A removed field becomes null. */
    byte[] removeElements(byte[] value, IntPredicate isRemoved) {
        ByteReader reader = new ByteReader(value);
        ByteWriter writer = new ByteWriter(value.length);
        if (this != FIELDS) {
            writer.writeInt(reader.readInt());
        }
        int keptCount = 0;
        for (int index = 0; reader.hasRemaining(); index++) {
            int offset = reader.getPosition();
            skipValue(reader);
            if (this == ENTRIES) {
                skipValue(reader);
            }
            if (!isRemoved.test(index)) {
                writer.writeRaw(value, offset, reader.getPosition() - offset);
                keptCount++;
            } else if (this == FIELDS) {
                writer.writeInt(NULL_LENGTH);
            }
        }
        if (this != FIELDS) {
            writer.setInt(0, keptCount);
        }
        return writer.toByteArray();
    }

    private static void skipValue(ByteReader reader) {
        reader.skip(Math.max(0, reader.readInt()));
    }
}
