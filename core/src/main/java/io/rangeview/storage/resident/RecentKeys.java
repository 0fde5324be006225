package io.rangeview.storage.resident;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A lossy set of key hashes, in which a new key replaces an arbitrary one. Thread-safe. */
final class RecentKeys {
    private static final int CAPACITY_BYTES_PER_KEY = 8 << 10;

    private final AtomicIntegerArray hashes;

    /** The set's size is proportional to the {@code capacityBytes} of its cache. */
    RecentKeys(long capacityBytes) {
        this.hashes = new AtomicIntegerArray(Math.toIntExact(capacityBytes / CAPACITY_BYTES_PER_KEY + 1));
    }

    /** Adds {@code key}, and returns whether the set already had it. */
    boolean recordKey(byte[] key) {
        long hash = Hashing.xxh3_64().hashBytesToLong(key);
        int index = (int) Math.unsignedMultiplyHigh(hash, hashes.length());
        return hashes.getAndSet(index, (int) hash) == (int) hash;
    }
}
