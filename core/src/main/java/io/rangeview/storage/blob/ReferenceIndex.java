package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.rocks.RocksStore;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The references in RocksDB, and the lock under which a store's flushes and relocations write to it. Thread-safe.
 *
 * <p>Invariant: while the lock is free and nothing has failed, all that RocksDB holds is durable, and so is every blob file
 * that it refers to. After a failure nothing is flushed again, as RocksDB may hold a part of a write.
 */
final class ReferenceIndex {
    private final RocksStore database;
    private final Object writeLock = new Object();
    private volatile @Nullable RuntimeException failure;

    /** The copy of a value. A null {@code source} is a value that store format 1 left inside RocksDB. */
    record Relocation(byte[] key, @Nullable BlobReference source, BlobReference target) {}

    ReferenceIndex(RocksStore database) {
        this.database = database;
    }

    /** Runs {@code write}, which must flush what it writes, while no other write runs. */
    void runExclusively(Runnable write) {
        synchronized (writeLock) {
            checkNoFailure();
            try {
                write.run();
            } catch (RuntimeException exception) {
                failure = exception;
                throw exception;
            }
        }
    }

    /** Returns once all that a reader has seen so far is durable. */
    void waitUntilDurable() {
        runExclusively(() -> {});
    }

    void recordFailure(RuntimeException exception) {
        failure = exception;
    }

    void checkNoFailure() {
        RuntimeException currentFailure = failure;
        if (currentFailure != null) {
            throw currentFailure;
        }
    }

    /** Returns whether {@code key} exists and has the {@code expected} reference, or none if that is null. */
    boolean hasReference(byte[] key, @Nullable BlobReference expected) {
        byte[] storedValue = database.get(Family.LARGE_CELLS, key);
        return storedValue != null && Objects.equals(BlobReference.readFrom(new ByteReader(storedValue)), expected);
    }

    /** Durably points each key to its copy, unless it was written since. The copies must be durable. */
    void applyRelocations(List<Relocation> relocations) {
        runExclusively(() -> {
            database.write(sink -> {
                for (Relocation relocation : relocations) {
                    if (hasReference(relocation.key(), relocation.source())) {
                        sink.put(
                                Family.LARGE_CELLS,
                                relocation.key(),
                                relocation.target().toBytes());
                    }
                }
            });
            database.flush();
        });
    }

    /** Visits the records from {@code start} until {@code visitor} returns false. Returns the next start, or null at the end. */
    byte @Nullable [] scanFrom(byte[] start, Predicate<StoreIterator> visitor) {
        try (StoreIterator iterator = database.scanToEnd(Family.LARGE_CELLS, start)) {
            while (iterator.next()) {
                if (!visitor.test(iterator)) {
                    return Scan.getSuccessor(iterator.getKey());
                }
            }
            return null;
        }
    }
}
