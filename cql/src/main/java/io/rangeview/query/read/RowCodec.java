package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes rows as the native protocol has them: for each value an int length, -1 for null, and its bytes. */
final class RowCodec {
    private static final int NULL_LENGTH = -1;

    private RowCodec() {}

    static List<byte @Nullable []> readRow(ByteReader reader, int valueCount) {
        List<byte @Nullable []> row = new ArrayList<>(valueCount);
        for (int index = 0; index < valueCount; index++) {
            int length = reader.readInt();
            row.add(length == NULL_LENGTH ? null : reader.readRaw(length));
        }
        return row;
    }

    static void writeValue(byte @Nullable [] value, ByteWriter writer) {
        if (value == null) {
            writer.writeInt(NULL_LENGTH);
        } else {
            writer.writeInt(value.length).writeRaw(value);
        }
    }
}
