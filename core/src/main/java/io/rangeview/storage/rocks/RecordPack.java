package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import java.util.Arrays;

/**
 * Consecutive change log records in one RocksDB value, stored under the key of the last. Packs are large enough for RocksDB's
 * blob files, so compactions rewrite only their keys. See journal/design/change-log-packs.md.
 *
 * <pre>
 * 0x00, 0xFF, and for each record: length of the prefix shared with the previous key (varint), rest of the key, value
 * </pre>
 *
 * <p>Invariant: the keys of a pack have one {@link #getGroupEnd group}, and no other key is stored between them. A value that does
 * not start with the two marker bytes is a single record: a large one, or any of store format 1 or 2.
 */
final class RecordPack {
    /** A reader of one record decodes this much, and a scan reads this much at a time. Every record of a pack starts within it. */
    static final int PACK_BYTES = 64 << 10;

    static final int MARKER_BYTES = 2;

    private static final byte[] MARKER = {0, (byte) 0xFF};
    private static final int GROUP_PREFIX_BYTES = Long.BYTES;

    /** One record. */
    record Entry(byte[] key, byte[] value) {
        boolean precedesKey(byte[] otherKey) {
            return Arrays.compareUnsigned(key, otherKey) < 0;
        }
    }

    private final ByteWriter writer = new ByteWriter().writeRaw(MARKER);
    private byte[] lastKey = {};

    /** Returns an exclusive upper bound of the keys that may share a pack with {@code key}: those of its base range. */
    static byte[] getGroupEnd(byte[] key) {
        if (key.length <= GROUP_PREFIX_BYTES || key[GROUP_PREFIX_BYTES] == (byte) 0xFF) {
            return KeyRange.getSuccessor(key);
        }
        byte[] end = Arrays.copyOf(key, GROUP_PREFIX_BYTES + 1);
        end[GROUP_PREFIX_BYTES] = (byte) 0xFF;
        return end;
    }

    /** Returns whether the value at {@code reader}, which it does not advance, is a pack and not a single record. */
    static boolean hasMarker(ByteReader reader) {
        int offset = reader.getPosition();
        return reader.getRemaining() >= MARKER.length
                && Arrays.equals(reader.getArray(), offset, offset + MARKER.length, MARKER, 0, MARKER.length);
    }

    /** Returns whether {@code key} may follow the records of this pack, which must not be empty. */
    boolean acceptsKey(byte[] key) {
        return Arrays.compareUnsigned(lastKey, key) < 0 && Arrays.compareUnsigned(key, getGroupEnd(lastKey)) < 0;
    }

    void addRecord(byte[] key, byte[] value) {
        int sharedLength = Math.max(0, Arrays.mismatch(lastKey, key));
        int suffixLength = key.length - sharedLength;
        writer.writeVarLong(sharedLength).writeVarLong(suffixLength);
        writer.writeRaw(key, sharedLength, suffixLength).writeBytes(value);
        lastKey = key;
    }

    boolean isEmpty() {
        return writer.getLength() == MARKER.length;
    }

    int getByteCount() {
        return writer.getLength();
    }

    /** Returns the key and value to store, and empties this pack. */
    Entry takeStoredEntry() {
        Entry storedEntry = new Entry(lastKey, writer.toByteArray());
        writer.truncate(MARKER.length);
        lastKey = new byte[0];
        return storedEntry;
    }
}
