package io.rangeview.storage.blob;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.rocks.RocksStore;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A write-through cache of the references in RocksDB. A base row's large cells are read whenever one of its view keys changes,
 * and RocksDB takes longer to find a reference than the file to deliver the value. Thread-safe; a reader never waits for the
 * writer, which has a low priority. See journal/design/shared-large-cells.md.
 *
 * <p>Invariant: a cached reference is the last one written. A reader adds one only if no write has overlapped its read.
 */
final class ReferenceCache {
    private static final Hasher64 HASHER = Hashing.xxh3_64();
    private static final int MAX_ENTRY_BYTES = 112;
    private static final int HEAP_BYTES_PER_SLOT = 128;
    private static final int SLOTS_PER_SET = 4;

    private final RocksStore database;
    private final int setCount;
    private final ReentrantLock changeLock = new ReentrantLock();

    /** Odd during a write. */
    private final AtomicLong writeVersion = new AtomicLong();

    /** Entries of {@code [key length:1][key][reference]}, the newest of each set first. Null while there is none. */
    private volatile @Nullable AtomicReferenceArray<byte @Nullable []> slots;

    /** The cache takes up to {@code heapBytes}, which may be 0. */
    ReferenceCache(RocksStore database, long heapBytes) {
        this.database = database;
        this.setCount = Math.toIntExact(heapBytes / (SLOTS_PER_SET * HEAP_BYTES_PER_SLOT));
    }

    long getWriteVersion() {
        return writeVersion.get();
    }

    /** Returns whether no write has run since {@link #getWriteVersion} returned {@code version}. */
    boolean isUnchangedSince(long version) {
        return version % 2 == 0 && version == writeVersion.get();
    }

    /** Returns what RocksDB holds for the large cell at {@code key}. */
    byte @Nullable [] readReference(byte[] key) {
        byte[] entry = findEntry(key);
        if (entry != null) {
            return Arrays.copyOfRange(entry, 1 + key.length, entry.length);
        }
        long version = writeVersion.get();
        byte[] reference = database.get(Family.LARGE_CELLS, key);
        if (reference != null && version % 2 == 0 && changeLock.tryLock()) {
            try {
                if (version == writeVersion.get()) {
                    replaceEntry(key, reference);
                }
            } finally {
                changeLock.unlock();
            }
        }
        return reference;
    }

    /** As {@link RocksStore#write} of both sources, of which only {@code referenceSource} has large cells. Calls must not overlap. */
    void writeThrough(Consumer<WriteSink> otherSource, Consumer<WriteSink> referenceSource) {
        writeVersion.incrementAndGet();
        database.write(otherSource.andThen(sink -> referenceSource.accept(new CachingSink(sink))));
        writeVersion.incrementAndGet();
    }

    private byte @Nullable [] findEntry(byte[] key) {
        var currentSlots = slots;
        if (currentSlots == null) {
            return null;
        }
        int firstSlot = computeFirstSlot(key);
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            byte[] entry = currentSlots.get(slot);
            if (entry != null && hasKey(entry, key)) {
                return entry;
            }
        }
        return null;
    }

    /** A null {@code reference} only removes the entry. The caller holds {@code changeLock}. */
    private void replaceEntry(byte[] key, byte @Nullable [] reference) {
        if (setCount == 0) {
            return;
        }
        var currentSlots = slots;
        if (currentSlots == null) {
            currentSlots = new AtomicReferenceArray<>(setCount * SLOTS_PER_SET);
            slots = currentSlots;
        }
        int firstSlot = computeFirstSlot(key);
        byte[] displacedEntry = reference == null ? null : encodeEntry(key, reference);
        for (int slot = firstSlot; slot < firstSlot + SLOTS_PER_SET; slot++) {
            byte[] entry = currentSlots.get(slot);
            boolean isReplaced = entry != null && hasKey(entry, key);
            if (displacedEntry != null || isReplaced) {
                currentSlots.set(slot, displacedEntry);
                displacedEntry = isReplaced ? null : entry;
            }
        }
    }

    private int computeFirstSlot(byte[] key) {
        return (int) Math.unsignedMultiplyHigh(HASHER.hashBytesToLong(key), setCount) * SLOTS_PER_SET;
    }

    private void runLocked(Runnable change) {
        changeLock.lock();
        try {
            change.run();
        } finally {
            changeLock.unlock();
        }
    }

    /** Returns null for an entry that is too long to cache. */
    private static byte @Nullable [] encodeEntry(byte[] key, byte[] reference) {
        int entryBytes = 1 + key.length + reference.length;
        return entryBytes > MAX_ENTRY_BYTES
                ? null
                : new ByteWriter(entryBytes)
                        .writeByte(key.length)
                        .writeRaw(key)
                        .writeRaw(reference)
                        .getArray();
    }

    private static boolean hasKey(byte[] entry, byte[] key) {
        return Arrays.equals(entry, 1, 1 + entry[0], key, 0, key.length);
    }

    private final class CachingSink implements WriteSink {
        private final WriteSink target;

        CachingSink(WriteSink target) {
            this.target = target;
        }

        @Override
        public void put(Family family, byte[] key, byte[] value) {
            runLocked(() -> replaceEntry(key, value));
            target.put(family, key, value);
        }

        @Override
        public void delete(Family family, byte[] key) {
            runLocked(() -> replaceEntry(key, null));
            target.delete(family, key);
        }

        @Override
        public void deleteRange(Family family, byte[] start, byte[] end) {
            runLocked(() -> slots = null);
            target.deleteRange(family, start, end);
        }
    }
}
