package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/** A record of an image log, as a snapshot copies it. */
public record StoredImageRecord(byte[] key, byte[] value) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(key).writeBytes(value);
    }

    public static StoredImageRecord readFrom(ByteReader reader) {
        return new StoredImageRecord(reader.readBytes(), reader.readBytes());
    }
}
