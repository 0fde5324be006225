package io.rangeview.codec.protobuf;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * A record that is encoded as a length-delimited Protocol Buffers message, or a sealed interface of such records, which is a
 * {@code oneof} (see {@link OneofField}). Control messages and checkpoints use it. What is sent for each write or read has a positional codec.
 *
 * <p><b>A component's position is its field number, from 1: append new ones, and never reorder or remove released ones.</b> A reader
 * skips unknown fields. An absent field is null if the component is {@code @Nullable}, and otherwise zero or empty. A nested value or BitSet
 * has no default, so an added one must be {@code @Nullable}. An unknown enum constant or {@code oneof} field is an error.
 *
 * <pre>
 * boolean, long, String, enum    bool, uint64, string, the ordinal
 * int                            uint32; a negative value is refused
 * byte[], BitSet, long[]         bytes; eight for each long, little-endian
 * List, Map                      repeated and not packed; a map's entries are sorted by key
 * ProtobufMessage                message
 * another Encodable              bytes of its own encoding
 * any other type                 bytes of its {@link io.rangeview.codec.Json}, in which the metadata stores it too
 * </pre>
 */
public interface ProtobufMessage extends Encodable {
    static <T extends ProtobufMessage> T readMessage(ByteReader reader, Class<T> type) {
        return type.cast(MessageCodec.getCodec(type).decodeMessage(reader.readBytes()));
    }

    @Override
    default void writeTo(ByteWriter writer) {
        writer.writeBytes(MessageCodec.getCodec(getClass()).encodeMessage(this));
    }
}
