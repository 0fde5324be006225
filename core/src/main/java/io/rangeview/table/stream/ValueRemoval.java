package io.rangeview.table.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * An image of a removal log. It states that a {@link ChangeImage} of the same entry holds a large value.
 *
 * @param referenceHash the hash of the value's reference
 * @param ordinal that of the {@link ChangeImage}
 */
record ValueRemoval(long referenceHash, int ordinal) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(referenceHash).writeVarLong(ordinal);
    }

    static ValueRemoval readFrom(ByteReader reader) {
        return new ValueRemoval(reader.readLong(), reader.readVarInt());
    }
}
