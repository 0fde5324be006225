package io.rangeview.codec;

/** A value with a binary encoding. By convention its type has a static {@code readFrom(ByteReader)}. */
@FunctionalInterface
public interface Encodable {
    void writeTo(ByteWriter writer);

    default byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        writeTo(writer);
        return writer.finishArray();
    }
}
