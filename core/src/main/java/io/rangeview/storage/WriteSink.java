package io.rangeview.storage;

import io.rangeview.codec.ByteSlice;

/** A receiver of writes, which take effect in the order of the calls. */
public interface WriteSink {
    void put(Family family, byte[] key, byte[] value);

    default void put(Family family, ByteSlice key, ByteSlice value) {
        put(family, key.toByteArray(), value.toByteArray());
    }

    void delete(Family family, byte[] key);

    void deleteRange(Family family, byte[] start, byte[] end);
}
