package io.rangeview.table.row;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/** The hash functions of digests and delta chains. They are part of the disk format. */
public final class Hashes {
    private static final Hasher64 XXH3 = Hashing.xxh3_64();

    private Hashes() {}

    public static long hashBytes(byte[] bytes) {
        return XXH3.hashBytesToLong(bytes);
    }

    /** Hashes the remaining bytes of {@code bytes}, which it does not advance. */
    static long hashBytes(ByteReader bytes) {
        return hashBytes(bytes.getArray(), bytes.getPosition(), bytes.getRemaining());
    }

    public static long hashBytes(byte[] array, int offset, int length) {
        return XXH3.hashBytesToLong(array, offset, length);
    }

    /** Returns a row's term in a digest, or 0 for no row. The record includes the hashes of its large cells. */
    public static long hashRow(byte[] key, byte @Nullable [] record) {
        return record == null ? 0 : hashRow(hashBytes(key), hashBytes(record));
    }

    /** As {@link #hashRow(byte[], byte[])}, from the results of {@link #hashBytes}. */
    public static long hashRow(long keyHash, long recordHash) {
        return combine(keyHash, recordHash);
    }

    public static long combine(long first, long second) {
        return XXH3.hashLongLongToLong(first, second);
    }
}
