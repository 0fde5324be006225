package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.blob.BlobOptions;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

/** Compares a store over RocksDB with a sorted map, while checkpoints run. */
final class StoreOverRocksTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] END_KEY = {-1, -1, -1, -1, -1, -1};

    @TempDir
    Path directory;

    private Cache cache;
    private FlushPacer pacer;

    private record Version(StoreSnapshot snapshot, NavigableMap<byte[], byte[]> expected) {}

    @BeforeEach
    void createNativeObjects() {
        RocksLibrary.load();
        cache = new LRUCache(1 << 20);
        pacer = new FlushPacer();
    }

    @AfterEach
    void closeNativeObjects() {
        cache.close();
        pacer.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 30000, 0", "2, 30000, 4", "3, 400000, 0", "4, 400000, 4", "5, 100000000, 4"})
    void randomOperationsMatchSortedMap(long seed, long checkpointBytes, int snapshotCount) {
        SplittableRandom random = new SplittableRandom(seed);
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        ArrayDeque<Version> versions = new ArrayDeque<>();
        try (ResidentStore store = openStore(checkpointBytes)) {
            for (int round = 0; round < 600; round++) {
                store.write(createWrites(random, expected));
                if (random.nextInt(10) == 0) {
                    StoreSnapshot snapshot = round % 2 == 0 ? store.openCachingSnapshot() : store.openSnapshot();
                    versions.addLast(new Version(snapshot, new TreeMap<>(expected)));
                }
                if (!versions.isEmpty() && round % 20 == 0) {
                    versions.getLast()
                            .snapshot()
                            .narrowTo(Map.of(Family.ROWS, List.of(new KeyRange(new byte[0], END_KEY))));
                }
                if (versions.size() > snapshotCount) {
                    versions.removeFirst().snapshot().close();
                }
                checkReads(store, expected, random);
                versions.forEach(version -> checkReads(version.snapshot(), version.expected(), random));
            }
        }
        try (ResidentStore store = openStore(checkpointBytes)) {
            assertThat(scan(store, new byte[0], END_KEY, false)).isEqualTo(format(expected));
        }
    }

    @Test
    void snapshotPinsObsoleteMemoryFromTheSecondRotationUntilItIsNarrowed() {
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, new byte[] {1}, new byte[] {1});
        try (ResidentStore store = openStore(30_000);
                StoreSnapshot snapshot = store.openCachingSnapshot()) {
            for (int rotation = 0; rotation < 2; rotation++) {
                assertThat(snapshot.pinsObsoleteMemory()).isFalse();
                store.write(writes);
                store.flush();
            }

            assertThat(snapshot.pinsObsoleteMemory()).isTrue();
            snapshot.narrowTo(Map.of());
            assertThat(snapshot.pinsObsoleteMemory()).isFalse();
        }
    }

    @Test
    void earlierSnapshotHoldsNoMemoryOfAnOversizedWrite() {
        WriteSet writes = new WriteSet();
        for (byte index = 0; index < 24; index++) {
            writes.put(Family.ROWS, new byte[] {index}, new byte[1 << 20]);
        }
        try (ResidentStore store = openStore(15 << 20);
                StoreSnapshot snapshot = store.openSnapshot()) {
            store.write(writes);

            assertThat(store.getCacheUsage().usedBytes()).isLessThan(1 << 20);
            assertThat(snapshot.get(Family.ROWS, new byte[] {0})).isNull();
            assertThat(store.get(Family.ROWS, new byte[] {0})).hasSize(1 << 20);
        }
    }

    @Test
    void partlyCopiedBufferNeverBecomesDurable() {
        Consumer<WriteSink> failingSource = sink -> {
            for (int index = 0; index < 100; index++) {
                sink.put(Family.ROWS, new byte[] {(byte) index}, new byte[1 << 20]);
            }
            throw new StorageException("injected failure");
        };
        try (RocksStore database = openDatabase()) {
            assertThatThrownBy(() -> database.write(failingSource)).hasMessage("injected failure");
            assertThat(database.get(Family.ROWS, new byte[] {0})).isNotNull();
        }

        try (RocksStore database = openDatabase()) {
            assertThat(scan(database, new byte[0], END_KEY, false)).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "100, false", "100, true"})
    void scanAcrossManyDeletionsKeepsEveryRecord(int keptCount, boolean isReversed) {
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        try (ResidentStore store = openStore(100 << 20)) {
            writeKeys(store, 0, 20_000, new byte[1], expected);
            store.flush();
            Version beforeDeletion = new Version(store.openCachingSnapshot(), new TreeMap<>(expected));
            writeKeys(store, keptCount, 20_000 - keptCount, null, expected);
            Version afterDeletion = new Version(store.openCachingSnapshot(), new TreeMap<>(expected));
            writeKeys(store, 9_000, 9_010, new byte[2], expected);

            for (int round = 0; round < 2; round++) {
                checkFullScan(afterDeletion.snapshot(), afterDeletion.expected(), isReversed);
                checkFullScan(beforeDeletion.snapshot(), beforeDeletion.expected(), isReversed);
                checkFullScan(store, expected, isReversed);
                store.flush();
            }
        }
        try (RocksStore database = openDatabase()) {
            checkFullScan(database, expected, isReversed);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true", "3, false", "4, true"})
    void deletionsInKeyOrderWithReinsertionsMatchSortedMap(long seed, boolean isDescending) {
        int batchSize = 600;
        int keyCount = 24 * batchSize;
        SplittableRandom random = new SplittableRandom(seed);
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        List<Version> versions = new ArrayList<>();
        try (ResidentStore store = openStore(100 << 20)) {
            writeKeys(store, 0, keyCount, new byte[1], expected);
            store.flush();
            for (int deletedCount = batchSize; deletedCount <= keyCount; deletedCount += batchSize) {
                int firstKey = isDescending ? keyCount - deletedCount : deletedCount - batchSize;
                writeKeys(store, firstKey, firstKey + batchSize, null, expected);
                versions.add(new Version(store.openCachingSnapshot(), new TreeMap<>(expected)));
                int lowestDeletedKey = isDescending ? firstKey : 0;
                if (random.nextInt(4) == 0) {
                    int key = lowestDeletedKey + random.nextInt(deletedCount);
                    writeKeys(store, key, key + 1, new byte[2], expected);
                    versions.add(new Version(store.openSnapshot(), new TreeMap<>(expected)));
                    writeKeys(store, key, key + 1, random.nextBoolean() ? null : new byte[3], expected);
                }
                byte[] start = encodeInt(Math.max(0, lowestDeletedKey - 10));
                byte[] end = encodeInt(lowestDeletedKey + deletedCount + 10);
                for (int scanIndex = 0; scanIndex < 8; scanIndex++) {
                    Version version = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(4)));
                    NavigableMap<byte[], byte[]> range = selectRange(version.expected(), start, end);
                    boolean isReversed = random.nextBoolean();
                    assertThat(scan(version.snapshot(), start, end, isReversed))
                            .isEqualTo(format(isReversed ? range.descendingMap() : range));
                }
                if (random.nextInt(12) == 0) {
                    store.flush();
                }
            }
        }
        try (RocksStore database = openDatabase()) {
            checkFullScan(database, expected, false);
        }
    }

    @Test
    void deletedRowsStayDeletedIfScanCrossesThemDuringTheirFlush() throws ExecutionException, InterruptedException {
        NavigableMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
        WriteSet largeWrite = new WriteSet();
        largeWrite.put(Family.LARGE_CELLS, new byte[] {1}, new byte[32 << 20]);
        try (ResidentStore store = openStore(200 << 20);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            writeKeys(store, 0, 1100, new byte[1], expected);
            store.flush();
            writeKeys(store, 0, 1100, null, expected);
            store.write(largeWrite);
            // The paced blob file delays the flush before it copies the rows.
            pacer.updateRate(0, Duration.ofSeconds(1), true, false);
            Future<?> flush = executor.submit(store::flush);
            while (!flush.isDone() && !Files.exists(directory.resolve("cells-1.blob"))) {
                Thread.sleep(1);
            }
            checkFullScan(store, expected, false);
            pacer.removeLimit();
            flush.get();

            assertThat(store.get(Family.ROWS, encodeInt(1099))).isNull();
        }
    }

    @Test
    void concurrentReadersSeeWholeWriteSetsInOrder() throws ExecutionException, InterruptedException {
        int keyCount = 100;
        int lastRound = 3000;
        try (ResidentStore store = openStore(200_000);
                ExecutorService executor = Executors.newFixedThreadPool(2)) {
            writeRound(store, keyCount, 0);
            List<Future<?>> readers = List.of(
                    executor.submit(() -> readUntilRound(store, store::openSnapshot, keyCount, lastRound)),
                    executor.submit(() -> readUntilRound(store, store::openCachingSnapshot, keyCount, lastRound)));
            for (int round = 1; round <= lastRound; round++) {
                writeRound(store, keyCount, round);
                if (round % 100 == 0) {
                    store.flush();
                }
            }
            for (Future<?> result : readers) {
                result.get();
            }
        }
    }

    private static void writeRound(Store store, int keyCount, int round) {
        WriteSet writes = new WriteSet();
        for (int index = 0; index < keyCount; index++) {
            writes.put(Family.ROWS, new byte[] {(byte) index}, encodeInt(round));
        }
        store.write(writes);
    }

    private static void readUntilRound(Store store, Supplier<StoreSnapshot> opener, int keyCount, int lastRound) {
        int previousRound = 0;
        while (previousRound < lastRound) {
            List<Integer> rounds = new ArrayList<>();
            try (StoreSnapshot snapshot = opener.get();
                    StoreIterator iterator = snapshot.openIterator(Family.ROWS, new byte[0], END_KEY, false, false)) {
                while (iterator.next()) {
                    rounds.add(ByteBuffer.wrap(iterator.getValue()).getInt());
                }
            }
            assertThat(rounds).hasSize(keyCount).containsOnly(rounds.getFirst());
            assertThat(rounds.getFirst()).isGreaterThanOrEqualTo(previousRound);
            previousRound =
                    ByteBuffer.wrap(store.get(Family.ROWS, new byte[] {0})).getInt();
            assertThat(previousRound).isGreaterThanOrEqualTo(rounds.getFirst());
        }
    }

    private ResidentStore openStore(long checkpointBytes) {
        return TestStores.openStore(
                new BlobStore(openDatabase(), pacer, new BlobOptions(checkpointBytes, 0, 0)), checkpointBytes);
    }

    private RocksStore openDatabase() {
        return new RocksStore(directory, new RocksOptions(RocksOptions.Role.VIEW, cache, pacer, 1 << 20));
    }

    private static WriteSet createWrites(SplittableRandom random, NavigableMap<byte[], byte[]> expected) {
        WriteSet writes = new WriteSet();
        for (int count = random.nextInt(1, 30); count > 0; count--) {
            byte[] key = createKey(random);
            int choice = random.nextInt(300);
            if (choice == 0) {
                byte[] end = createKey(random);
                writes.deleteRange(Family.ROWS, key, end);
                selectRange(expected, key, end).clear();
            } else if (choice < 60) {
                writes.delete(Family.ROWS, key);
                expected.remove(key);
            } else {
                byte[] value = new byte[choice == 60 ? 20_000 : random.nextInt(60)];
                random.nextBytes(value);
                writes.put(Family.ROWS, key, value);
                expected.put(key, value);
            }
        }
        return writes;
    }

    /** Returns one of about 9,000 keys. They include prefixes of each other, zero bytes and bytes above 127. */
    private static byte[] createKey(SplittableRandom random) {
        byte[] key = new byte[random.nextInt(1, 6)];
        for (int index = 0; index < key.length; index++) {
            key[index] = (byte) (random.nextInt(6) * 50);
        }
        if (key[0] == 50) {
            // These keys differ only after the prefix that a tree node holds.
            return ByteBuffer.allocate(key.length + 39)
                    .put(key[0])
                    .put(40, key, 1, key.length - 1)
                    .array();
        }
        return key;
    }

    private static void checkReads(StoreReader reader, NavigableMap<byte[], byte[]> expected, SplittableRandom random) {
        byte[] start = createKey(random);
        byte[] end = createKey(random);
        NavigableMap<byte[], byte[]> range = selectRange(expected, start, end);
        boolean isReversed = random.nextBoolean();

        assertThat(reader.get(Family.ROWS, start)).isEqualTo(expected.get(start));
        assertThat(scan(reader, start, end, isReversed)).isEqualTo(format(isReversed ? range.descendingMap() : range));
    }

    private static NavigableMap<byte[], byte[]> selectRange(
            NavigableMap<byte[], byte[]> map, byte[] start, byte[] end) {
        return map.subMap(start, true, Arrays.compareUnsigned(start, end) < 0 ? end : start, false);
    }

    private static List<String> scan(StoreReader reader, byte[] start, byte[] end, boolean isReversed) {
        List<String> records = new ArrayList<>();
        try (StoreIterator iterator = reader.openIterator(Family.ROWS, start, end, isReversed, false)) {
            while (iterator.next()) {
                ByteReader borrowedValue = iterator.borrowValue();
                assertThat(borrowedValue.readRaw(borrowedValue.getRemaining())).isEqualTo(iterator.getValue());
                records.add(format(iterator.getKey(), iterator.getValue()));
            }
        }
        return records;
    }

    private static List<String> format(NavigableMap<byte[], byte[]> records) {
        return records.entrySet().stream()
                .map(entry -> format(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static String format(byte[] key, byte[] value) {
        return HEX.formatHex(key) + "=" + Arrays.hashCode(value);
    }

    /** Writes the keys in {@code [first, end)}; a null {@code value} deletes them. */
    private static void writeKeys(
            Store store, int first, int end, byte[] value, NavigableMap<byte[], byte[]> expected) {
        WriteSet writes = new WriteSet();
        for (int index = first; index < end; index++) {
            if (value == null) {
                writes.delete(Family.ROWS, encodeInt(index));
                expected.remove(encodeInt(index));
            } else {
                writes.put(Family.ROWS, encodeInt(index), value);
                expected.put(encodeInt(index), value);
            }
        }
        store.write(writes);
    }

    private static void checkFullScan(StoreReader reader, NavigableMap<byte[], byte[]> expected, boolean isReversed) {
        assertThat(scan(reader, new byte[0], END_KEY, isReversed))
                .isEqualTo(format(isReversed ? expected.descendingMap() : expected));
    }

    private static byte[] encodeInt(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }
}
