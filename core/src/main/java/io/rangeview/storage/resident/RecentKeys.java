package io.rangeview.storage.resident;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A lossy set of key hashes, in which a new key replaces an arbitrary one. Thread-safe. */
final class RecentKeys {
    private static final int CAPACITY_BYTES_PER_KEY = 8 << 10;
    private static final int MAX_KEY_COUNT = 4 << 20;

    private final AtomicIntegerArray hashes;

    /** The set's size is proportional to the {@code capacityBytes} of its cache. */
    RecentKeys(long capacityBytes) {
        this(capacityBytes, CAPACITY_BYTES_PER_KEY);
    }

    RecentKeys(long capacityBytes, int capacityBytesPerKey) {
        this.hashes = new AtomicIntegerArray(Math.clamp(capacityBytes / capacityBytesPerKey + 1, 1, MAX_KEY_COUNT));
    }

    /** Adds {@code key}, and returns whether the set already had it. */
    boolean recordKey(byte[] key) {
        return recordHash(Hashing.xxh3_64().hashBytesToLong(key));
    }

    /** As {@link #recordKey}, for the key with {@code hash}. */
    boolean recordHash(long hash) {
        int index = (int) Math.unsignedMultiplyHigh(hash, hashes.length());
        return hashes.getAndSet(index, (int) hash) == (int) hash;
    }
}
