package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * The insert or delete of a view key. A move is one of each.
 *
 * @param rowId identifies the base row
 */
public record ViewKeyChange(byte[] key, long rowId, boolean isDelete) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(key).writeLong(rowId).writeBoolean(isDelete);
    }

    public static ViewKeyChange readFrom(ByteReader reader) {
        return new ViewKeyChange(reader.readBytes(), reader.readLong(), reader.readBoolean());
    }
}
