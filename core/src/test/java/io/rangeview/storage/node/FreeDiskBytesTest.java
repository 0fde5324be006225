package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.blob.BlobOptions;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.storage.rocks.CompactionSpace;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

/** A view store with two tables of {@link #TABLE_BYTES}, on a volume with constant free space. */
final class FreeDiskBytesTest {
    private static final long FREE_BYTES = 100_000_000;
    private static final long TABLE_BYTES = 1_000_000;
    private static final long BUFFER_BYTES = 8 << 20;

    private final FlushPacer pacer = new FlushPacer();
    private final SplittableRandom random = new SplittableRandom(1);
    private volatile long freeBytes = FREE_BYTES;
    private final DiskReservations disk = new DiskReservations(() -> freeBytes);
    private final CompactionSpace compactionSpace = new CompactionSpace();
    private Cache cache;
    private BlobStore blobStore;
    private ResidentStore store;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        cache = new LRUCache(1 << 20);
        var role = RocksOptions.Role.VIEW;
        var database = new RocksStore(
                directory, new RocksOptions(role, cache, pacer, BUFFER_BYTES).setCompactionSpace(compactionSpace));
        blobStore = new BlobStore(database, pacer, BlobOptions.forStore(role, BUFFER_BYTES), disk);
        store = TestStores.openStore(blobStore, BUFFER_BYTES);
        disk.addStore(store);
        writeTable(Family.ROWS, 1);
        writeTable(Family.ROWS, 2);
        store.flush();
        blobStore.refreshStatistics();
    }

    static {
        RocksLibrary.load();
    }

    @AfterEach
    void closeStore() {
        store.close();
        pacer.close();
        cache.close();
        compactionSpace.close();
    }

    @Test
    void unflushedWritesCountAsReserved() {
        long availableBytes = disk.getAvailableBytes(DiskPriority.RECLAIM);
        writeTable(Family.ROWS, 3);
        assertThat(disk.getAvailableBytes(DiskPriority.RECLAIM)).isLessThan(availableBytes - TABLE_BYTES);
    }

    @Test
    void flushWaitsForSpaceWhileReadsContinue() {
        store.setWaitsForSpace(true);
        freeBytes = TABLE_BYTES / 2;
        writeTable(Family.ROWS, 3);
        var flush = CompletableFuture.runAsync(store::flush);

        assertThatThrownBy(() -> flush.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(store.get(Family.ROWS, new byte[] {3, 0})).isNotNull();

        freeBytes = FREE_BYTES;
        flush.join();
    }

    @Test
    void estimatesAnOverwriteFromTheRowsAndLargeCellsOfItsKeys() {
        long rowBytes = store.estimateOverwriteBytes(new byte[] {1}, new byte[] {2});
        assertThat(rowBytes).isBetween(TABLE_BYTES * 9 / 10, TABLE_BYTES * 11 / 10);

        writeTable(Family.LARGE_CELLS, 1);
        store.flush();
        assertThat(store.estimateOverwriteBytes(new byte[] {1}, new byte[] {2}) - rowBytes)
                .isBetween(TABLE_BYTES * 9 / 10, TABLE_BYTES * 11 / 10);
        assertThat(store.estimateOverwriteBytes(new byte[] {3}, new byte[] {4})).isZero();
    }

    @Test
    void estimatesFewLargeCellsBesideManySmallerOnes() {
        writeTable(Family.LARGE_CELLS, 3);
        WriteSet writes = new WriteSet();
        for (int index = 0; index < 10_000; index++) {
            byte[] value = new byte[100];
            random.nextBytes(value);
            writes.put(Family.LARGE_CELLS, new byte[] {4, (byte) (index >> 8), (byte) index}, value);
        }
        store.write(writes);
        store.flush();

        assertThat(store.estimateOverwriteBytes(new byte[] {3}, new byte[] {4}))
                .isBetween(TABLE_BYTES * 9 / 10, TABLE_BYTES * 11 / 10);
    }

    @Test
    void countsASharedValueOnce() {
        writeTable(Family.LARGE_CELLS, 5);
        WriteSet writes = new WriteSet();
        byte[] sharedValue = new byte[20_000];
        for (int index = 0; index < 10_000; index++) {
            byte[] value = new byte[100];
            random.nextBytes(value);
            byte[] key = {(byte) (index < 100 ? 3 : 4), (byte) (index >> 8), (byte) index};
            writes.put(Family.LARGE_CELLS, key, index < 100 ? sharedValue : value);
        }
        store.write(writes);
        store.flush();

        assertThat(store.estimateOverwriteBytes(new byte[] {3}, new byte[] {4})).isLessThan(TABLE_BYTES / 4);
    }

    @Test
    void limitsALargeOverwriteToItsGarbageAndTheSpaceToCollectOneFile() {
        for (int tableId = 3; tableId < 43; tableId++) {
            writeTable(Family.LARGE_CELLS, tableId);
            store.flush();
        }

        assertThat(store.estimateOverwriteBytes(new byte[] {3}, new byte[] {43}) - 2 * BUFFER_BYTES)
                .isBetween(11 * TABLE_BYTES, 13 * TABLE_BYTES);
    }

    @Test
    void postponesACompactionWhoseOutputDoesNotFit() throws InterruptedException {
        // More files than those at which level 0 ordinarily stops writes.
        int flushCount = 70;
        long flushedBytes = flushCount * TABLE_BYTES;
        for (int index = 0; index < flushCount; index++) {
            compactionSpace.setAvailableBytes(TABLE_BYTES / 2);
            writeTable(Family.ROWS, 1);
            store.flush();
            blobStore.refreshStatistics();
        }
        assertThat(store.getDiskBytes()).as("bytes of the uncompacted files").isGreaterThan(flushedBytes);

        compactionSpace.setAvailableBytes(FREE_BYTES);
        for (int pollCount = 0; pollCount < 600 && store.getDiskBytes() > flushedBytes; pollCount++) {
            Thread.sleep(100);
            blobStore.refreshStatistics();
        }
        assertThat(store.getDiskBytes()).isLessThan(flushedBytes);
    }

    private void writeTable(Family family, int tableId) {
        WriteSet writes = new WriteSet();
        for (int index = 0; index < 100; index++) {
            byte[] value = new byte[(int) (TABLE_BYTES / 100)];
            random.nextBytes(value);
            writes.put(family, new byte[] {(byte) tableId, (byte) index}, value);
        }
        store.write(writes);
    }
}
