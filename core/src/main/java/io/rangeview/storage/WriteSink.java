package io.rangeview.storage;

/** A receiver of writes, which take effect in the order of the calls. */
public interface WriteSink {
    void put(Family family, byte[] key, byte[] value);

    void delete(Family family, byte[] key);

    void deleteRange(Family family, byte[] start, byte[] end);
}
