package io.rangeview.codec;

import java.nio.ByteBuffer;

/** A value whose encoding ends with the content of a buffer, which a consumer can take without a copy on the heap. */
public interface SplitEncodable extends Encodable {
    /** Writes what precedes the tail. */
    void writeHeadTo(ByteWriter writer);

    /** Returns a buffer whose position the caller may advance. */
    ByteBuffer getTail();

    @Override
    default void writeTo(ByteWriter writer) {
        writeHeadTo(writer);
        writer.writeRaw(getTail());
    }

    /** Returns {@code first} followed by {@code second}, whose tail it keeps. */
    static Encodable concatenate(Encodable first, Encodable second) {
        if (!(second instanceof SplitEncodable split)) {
            return writer -> {
                first.writeTo(writer);
                second.writeTo(writer);
            };
        }
        return new SplitEncodable() {
            @Override
            public void writeHeadTo(ByteWriter writer) {
                first.writeTo(writer);
                split.writeHeadTo(writer);
            }

            @Override
            public ByteBuffer getTail() {
                return split.getTail();
            }
        };
    }
}
