package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

final class PinnedIndexMemoryTest {
    private static final int CACHE_BYTES = 4 << 20;
    private static final int ROW_COUNT = 5_000;
    private static final int COMMON_PREFIX_BYTES = 4_000;

    @Test
    void indexesOfRowsWithALongPartitionKeyFitTheCache(@TempDir Path directory) {
        RocksLibrary.load();
        try (Cache cache = new LRUCache(CACHE_BYTES);
                FlushPacer pacer = new FlushPacer();
                RocksStore store =
                        new RocksStore(directory, new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 32 << 20))) {
            store.write(writes -> IntStream.range(0, ROW_COUNT)
                    .forEach(index -> writes.put(Family.ROWS, createKey(index), new byte[1])));
            store.flush();

            assertThat(store.get(Family.ROWS, createKey(0))).isNotNull();
            assertThat(cache.getPinnedUsage()).as("pinned bytes").isLessThan(CACHE_BYTES);
        }
    }

    @ParameterizedTest
    @EnumSource(RocksOptions.Role.class)
    void compactionAfterARestartKeepsTheIndexesSmall(RocksOptions.Role role, @TempDir Path directory) {
        RocksLibrary.load();
        try (Cache cache = new LRUCache(CACHE_BYTES);
                FlushPacer pacer = new FlushPacer()) {
            try (RocksStore store = new RocksStore(directory, new RocksOptions(role, cache, pacer, 32 << 20))) {
                // With three rows in a partition, the keys of an index share no prefix.
                store.write(writes -> IntStream.range(0, ROW_COUNT)
                        .forEach(index -> writes.put(
                                Family.ROWS,
                                new ByteWriter()
                                        .writeInt(index / 3)
                                        .writeRaw(createKey(index))
                                        .toByteArray(),
                                new byte[900])));
                store.flush();
            }
            try (RocksStore store = new RocksStore(directory, new RocksOptions(role, cache, pacer, 32 << 20))) {
                store.compactAllFiles(Family.ROWS);

                assertThat(cache.getPinnedUsage()).as("pinned bytes").isLessThan(ROW_COUNT * COMMON_PREFIX_BYTES / 100);
            }
        }
    }

    @Test
    void rewritesFilesWithDefaultBlockSizesAtTheStart(@TempDir Path directory) throws RocksDBException {
        RocksLibrary.load();
        try (Cache cache = new LRUCache(CACHE_BYTES);
                FlushPacer pacer = new FlushPacer()) {
            Supplier<RocksOptions> optionsFactory =
                    () -> new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 32 << 20);
            new RocksStore(directory, optionsFactory.get()).close();
            try (RocksOptions options = optionsFactory.get()) {
                writeThreeVersions(directory, options);
            }

            try (RocksStore store = new RocksStore(directory, optionsFactory.get())) {
                for (int index = 0; index < ROW_COUNT; index++) {
                    int version = index % 3 == 0 ? 3 : 2 - index % 2;
                    assertThat(store.get(Family.ROWS, createKey(index))).containsExactly(version);
                }
                assertThat(cache.getPinnedUsage()).as("pinned bytes").isLessThan(CACHE_BYTES);
            }
        }
    }

    /** Version n has every nth row. The first is in the last level, and each other in its own file of level 0. */
    private static void writeThreeVersions(Path directory, RocksOptions options) throws RocksDBException {
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (FlushOptions flushOptions = new FlushOptions();
                WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
                RocksDB database = RocksDB.open(
                        options.createDatabaseOptions(directory, false, false),
                        directory.toString(),
                        options.createFamilyDescriptors(),
                        families)) {
            ColumnFamilyHandle rows = families.get(Family.ROWS.ordinal());
            // The index format of 0.2.0.
            database.setOptions(rows, BlockSizer.createTableOptions("index_block_restart_interval=1"));
            for (byte version = 1; version <= 3; version++) {
                for (int index = 0; index < ROW_COUNT; index += version) {
                    database.put(rows, writeOptions, createKey(index), new byte[] {version});
                }
                database.flush(flushOptions, rows);
                if (version == 1) {
                    database.compactRange(rows);
                }
            }
        }
    }

    private static byte[] createKey(int index) {
        return new ByteWriter()
                .writeRaw(new byte[COMMON_PREFIX_BYTES])
                .writeInt(index)
                .toByteArray();
    }
}
