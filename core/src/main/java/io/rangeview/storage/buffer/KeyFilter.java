package io.rangeview.storage.buffer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A Bloom filter with all bits of a key in one word, so a test costs one cache miss and no lock. One thread adds keys at a
 * time, and any thread may test them.
 */
final class KeyFilter {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final AtomicLongArray words;
    private volatile boolean matchesAllKeys;

    /** A {@code byteCount} of 0 matches all keys. */
    KeyFilter(long byteCount) {
        words = new AtomicLongArray(Math.toIntExact(byteCount / Long.BYTES));
        matchesAllKeys = words.length() == 0;
    }

    void addKey(byte[] key) {
        if (!matchesAllKeys) {
            long hash = HASHER.hashBytesToLong(key);
            int index = getWordIndex(hash);
            words.setRelease(index, words.getPlain(index) | getBitMask(hash));
        }
    }

    void addAllKeys() {
        matchesAllKeys = true;
    }

    boolean mayContainKey(byte[] key) {
        if (matchesAllKeys) {
            return true;
        }
        long hash = HASHER.hashBytesToLong(key);
        return (getBitMask(hash) & ~words.getAcquire(getWordIndex(hash))) == 0;
    }

    private int getWordIndex(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length());
    }

    /** A shift uses only the lowest 6 bits of its distance. */
    private static long getBitMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }
}
