package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a {@link WriteBuffer}'s keys, each identified by its address in the {@link Arena}:
 *
 * <pre>
 * sequence (8 bytes), address of the key's previous version (8), key length (4), value length or -1 for a deletion (4),
 * value capacity (4), key, value
 * </pre>
 *
 * A large value is not copied, so a write of many needs their memory only once. Its capacity is the complement of its index among the adopted arrays.
 */
final class Versions {
    private static final int PREVIOUS_OFFSET = 8;
    private static final int KEY_LENGTH_OFFSET = 16;
    private static final int VALUE_LENGTH_OFFSET = 20;
    private static final int CAPACITY_OFFSET = 24;
    private static final int KEY_OFFSET = 28;
    private static final int DELETION = -1;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCH_BYTES = 512;

    /** Lets a value that grows a little be overwritten in place. */
    private static final int SPARE_VALUE_BYTES = 24;

    private final Arena arena;

    Versions(Arena arena) {
        this.arena = arena;
    }

    /** Adds a version and returns its address. A null {@code value} is a deletion. */
    long appendVersion(long sequence, long previousVersion, byte[] key, byte @Nullable [] value) {
        int capacity = value == null ? 0 : value.length + SPARE_VALUE_BYTES;
        long version = arena.allocate(KEY_OFFSET + key.length + capacity);
        arena.writeLong(version + PREVIOUS_OFFSET, previousVersion);
        arena.writeInt(version + KEY_LENGTH_OFFSET, key.length);
        arena.writeInt(version + CAPACITY_OFFSET, capacity);
        arena.writeBytes(version + KEY_OFFSET, key);
        overwriteVersion(version, sequence, value);
        return version;
    }

    /** As {@link #appendVersion}, but it keeps {@code value}, which nobody may change. */
    long appendAdoptedVersion(long sequence, long previousVersion, byte[] key, byte[] value) {
        long version = appendVersion(sequence, previousVersion, key, null);
        arena.writeInt(version + VALUE_LENGTH_OFFSET, value.length);
        arena.writeInt(version + CAPACITY_OFFSET, ~arena.adoptArray(value));
        return version;
    }

    boolean hasCapacity(long version, byte @Nullable [] value) {
        return value == null || value.length <= arena.readInt(version + CAPACITY_OFFSET);
    }

    void overwriteVersion(long version, long sequence, byte @Nullable [] value) {
        arena.writeLong(version, sequence);
        arena.writeInt(version + VALUE_LENGTH_OFFSET, value == null ? DELETION : value.length);
        if (value != null) {
            arena.writeBytes(getValueAddress(version), value);
        }
    }

    long getSequence(long version) {
        return arena.readLong(version);
    }

    /** Returns the first version, from {@code newestVersion} backwards, that is at or below {@code sequence}, if any. */
    long findVersion(long newestVersion, long sequence) {
        long version = newestVersion;
        while (version != Arena.NULL_ADDRESS && getSequence(version) > sequence) {
            version = arena.readLong(version + PREVIOUS_OFFSET);
        }
        return version;
    }

    boolean isDeletion(long version) {
        return arena.readInt(version + VALUE_LENGTH_OFFSET) == DELETION;
    }

    /** Returns the length of the key and the value. */
    int countBytes(long version) {
        return arena.readInt(version + KEY_LENGTH_OFFSET)
                + (isDeletion(version) ? 0 : arena.readInt(version + VALUE_LENGTH_OFFSET));
    }

    byte[] copyKey(long version) {
        return arena.readBytes(version + KEY_OFFSET, arena.readInt(version + KEY_LENGTH_OFFSET));
    }

    /** Makes {@code key} refer to the version's key in place, and returns it. */
    ByteSlice borrowKey(long version, ByteSlice key) {
        return key.setBytes(
                arena.getChunk(version), (int) version + KEY_OFFSET, arena.readInt(version + KEY_LENGTH_OFFSET));
    }

    /** Returns the value of a version that is not a deletion. */
    byte[] copyValue(long version) {
        byte[] adoptedValue = findAdoptedValue(version);
        return adoptedValue != null
                ? adoptedValue.clone()
                : arena.readBytes(getValueAddress(version), arena.readInt(version + VALUE_LENGTH_OFFSET));
    }

    /** As {@link #copyValue}, for a caller that does not change the array. */
    byte[] shareValue(long version) {
        byte[] adoptedValue = findAdoptedValue(version);
        return adoptedValue != null ? adoptedValue : copyValue(version);
    }

    /** As {@link #copyValue}, but reads in place. The caller holds a pin while it uses the reader. */
    ByteReader borrowValue(long version) {
        byte[] adoptedValue = findAdoptedValue(version);
        if (adoptedValue != null) {
            return new ByteReader(adoptedValue);
        }
        int length = arena.readInt(version + VALUE_LENGTH_OFFSET);
        return new ByteReader(arena.getChunk(version), (int) getValueAddress(version), length);
    }

    /**
     * Loads the first cache lines of {@code count} pinned versions or null addresses at once. Parsing their values would
     * wait for one line after another.
     */
    void prefetchVersions(long[] addresses, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += addresses[index] == Arena.NULL_ADDRESS ? 0 : sumCacheLines(addresses[index]);
        }
        // The compiler removes loads whose result has no effect.
        if (sum == Long.MIN_VALUE) {
            Thread.onSpinWait();
        }
    }

    /** Compares the version's key with {@code key}, in unsigned byte order. */
    int compareKey(long version, byte[] key) {
        int keyEnd = (int) getValueAddress(version);
        return Arrays.compareUnsigned(arena.getChunk(version), (int) version + KEY_OFFSET, keyEnd, key, 0, key.length);
    }

    private int sumCacheLines(long version) {
        byte[] chunk = arena.getChunk(version);
        int valueEnd = (int) getValueAddress(version)
                + (findAdoptedValue(version) == null ? arena.readInt(version + VALUE_LENGTH_OFFSET) : 0);
        int endOffset = Math.min(valueEnd, (int) version + MAX_PREFETCH_BYTES);
        int sum = chunk[endOffset - 1];
        for (int offset = (int) version + CACHE_LINE_BYTES; offset < endOffset; offset += CACHE_LINE_BYTES) {
            sum += chunk[offset];
        }
        return sum;
    }

    private byte @Nullable [] findAdoptedValue(long version) {
        int capacity = arena.readInt(version + CAPACITY_OFFSET);
        return capacity < 0 ? arena.getAdoptedArray(~capacity) : null;
    }

    private long getValueAddress(long version) {
        return version + KEY_OFFSET + arena.readInt(version + KEY_LENGTH_OFFSET);
    }
}
