package io.rangeview.storage;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of one base range, both inclusive, and the keys that it has in the base store. Each key has a token after a prefix:
 *
 * <pre>
 * ROWS, LARGE_CELLS   table id (4 bytes), token with the sign bit inverted (8)
 * LARGE_CELLS         {@link #STAGING_TAG}, the range's first token (8)
 * CHANGE_LOG, STATE   the range's first token with the sign bit inverted (8)
 * </pre>
 */
public record RangeBounds(long firstToken, long lastToken) {
    public static final RangeBounds ALL_TOKENS = new RangeBounds(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Starts the keys of a staged snapshot, which follow those of all tables. */
    public static final byte STAGING_TAG = (byte) 0x80;

    /** No key of a range is as long and has only bytes of 0xFF. */
    private static final int END_KEY_BYTES = 17;

    public static RangeBounds ofRange(RangeLayout layout, int range) {
        return new RangeBounds(layout.getFirstToken(range), layout.getLastToken(range));
    }

    /** Returns the token of a key or of the start of a scan. Missing bytes count as zero. */
    public static long getToken(Family family, byte[] key) {
        int offset = getPrefixLength(family, key);
        long token = new ByteReader(Arrays.copyOf(key, offset + Long.BYTES), offset, Long.BYTES).readLong();
        return isStagingKey(family, key) ? token : token ^ Long.MIN_VALUE;
    }

    /** Returns a bound above the keys of all ranges. */
    public static byte[] getEndOfKeys() {
        byte[] end = new byte[END_KEY_BYTES];
        Arrays.fill(end, (byte) 0xFF);
        return end;
    }

    /** Returns one key for each prefix in {@code family}. {@code keyFinder} returns the lowest key from its argument on, or null. */
    public static List<byte[]> listPrefixKeys(Family family, Function<byte[], byte @Nullable []> keyFinder) {
        List<byte[]> keys = new ArrayList<>();
        for (byte[] key = keyFinder.apply(new byte[0]); key != null; key = keyFinder.apply(getPrefixEnd(family, key))) {
            keys.add(key);
        }
        return keys;
    }

    public boolean containsToken(long token) {
        return firstToken <= token && token <= lastToken;
    }

    public boolean overlapsTokens(RangeBounds other) {
        return firstToken <= other.lastToken && other.firstToken <= lastToken;
    }

    /** Returns this range's keys that have the same prefix as {@code key}. */
    public KeyRange getKeys(Family family, byte[] key) {
        byte[] prefix = Arrays.copyOf(key, getPrefixLength(family, key));
        if (isStagingKey(family, key)) {
            return KeyRange.ofPrefix(appendLong(prefix, firstToken));
        }
        byte[] end = lastToken == Long.MAX_VALUE
                ? getPrefixEnd(family, key)
                : appendLong(prefix, (lastToken + 1) ^ Long.MIN_VALUE);
        return new KeyRange(appendLong(prefix, firstToken ^ Long.MIN_VALUE), end);
    }

    /** Returns whether all stored keys in {@code keys} belong to this range. */
    public boolean containsKeys(Family family, KeyRange keys) {
        return keys.isEmpty()
                || (containsToken(getToken(family, keys.start()))
                        && Arrays.compareUnsigned(
                                        keys.end(),
                                        getKeys(family, keys.start()).end())
                                <= 0);
    }

    /** Returns false only if no key in {@code keys} belongs to this range. */
    public boolean mayOverlapKeys(Family family, KeyRange keys) {
        return !getKeys(family, keys.start()).intersect(keys).isEmpty()
                || Arrays.compareUnsigned(keys.end(), getPrefixEnd(family, keys.start())) > 0;
    }

    /** Returns the intervals in which {@code store} has records of this range, in key order. It blocks on the disk. */
    public List<KeyRange> listStoredKeys(StoreReader store, Family family) {
        return listPrefixKeys(family, start -> findFirstKey(store, family, new KeyRange(start, getEndOfKeys())))
                .stream()
                .map(key -> getKeys(family, key))
                .filter(keys -> findFirstKey(store, family, keys) != null)
                .toList();
    }

    private static byte @Nullable [] findFirstKey(StoreReader store, Family family, KeyRange keys) {
        try (StoreIterator records = store.openIterator(family, keys.start(), keys.end(), false, false)) {
            return records.next() ? records.getKey() : null;
        }
    }

    private static byte[] getPrefixEnd(Family family, byte[] key) {
        int length = getPrefixLength(family, key);
        return length == 0
                ? getEndOfKeys()
                : KeyRange.ofPrefix(Arrays.copyOf(key, length)).end();
    }

    private static int getPrefixLength(Family family, byte[] key) {
        return switch (family) {
            case CHANGE_LOG, STATE -> 0;
            case ROWS, LARGE_CELLS -> isStagingKey(family, key) ? 1 : Integer.BYTES;
        };
    }

    private static boolean isStagingKey(Family family, byte[] key) {
        return family == Family.LARGE_CELLS && key.length > 0 && key[0] == STAGING_TAG;
    }

    private static byte[] appendLong(byte[] prefix, long value) {
        return new ByteWriter(prefix.length + Long.BYTES)
                .writeRaw(prefix)
                .writeLong(value)
                .getArray();
    }
}
