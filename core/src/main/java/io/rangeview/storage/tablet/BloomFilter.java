package io.rangeview.storage.tablet;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** A Bloom filter in a part of an array. All bits of a key are in one group of 64 bytes. With 10 bits a key, it accepts about 1% of the absent keys. */
final class BloomFilter {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int GROUP_BYTES = 64;
    private static final int GROUP_BITS_LOG2 = 9;

    private static final int PROBE_COUNT = 6;
    private static final long PROBE_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private BloomFilter() {}

    static long hashKey(byte[] array, int offset, int length) {
        return HASHER.hashBytesToLong(array, offset, length);
    }

    static int computeByteCount(int keyCount, int bitsPerKey) {
        return Math.ceilDiv(keyCount * bitsPerKey, GROUP_BYTES * Byte.SIZE) * GROUP_BYTES;
    }

    static void addHash(byte[] array, int offset, int length, long hash) {
        int groupOffset = offset + selectGroup(length, hash);
        long probe = hash;
        for (int count = 0; count < PROBE_COUNT; count++) {
            probe *= PROBE_MULTIPLIER;
            int bit = (int) (probe >>> (Long.SIZE - GROUP_BITS_LOG2));
            array[groupOffset + bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
        }
    }

    /** It has no branch, so the processor overlaps the cache misses of several filters. */
    static boolean mayContainHash(byte[] array, int offset, int length, long hash) {
        int groupOffset = offset + selectGroup(length, hash);
        long probe = hash;
        int result = 1;
        for (int count = 0; count < PROBE_COUNT; count++) {
            probe *= PROBE_MULTIPLIER;
            int bit = (int) (probe >>> (Long.SIZE - GROUP_BITS_LOG2));
            result &= array[groupOffset + bit / Byte.SIZE] >> (bit % Byte.SIZE);
        }
        return result != 0;
    }

    private static int selectGroup(int length, long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, length / GROUP_BYTES) * GROUP_BYTES;
    }
}
