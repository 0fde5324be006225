package io.rangeview.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Takes the steps of a flush one by one, and compares the scans between them with those of an uncached store. */
final class IntervalCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final int VALUE_BYTES = 300;
    private static final int PAGE_RECORD_COUNT = 50;

    private final SimulatedStore database = new SimulatedStore(new SplittableRandom(0));
    private final SimulatedStore expectedStore = new SimulatedStore(new SplittableRandom(0));
    private final ChunkPool chunkPool = new ChunkPool(1 << 20);
    private IntervalCache cache = new IntervalCache(CAPACITY_BYTES);
    private WriteBuffer activeBuffer = new WriteBuffer(chunkPool);
    private List<WriteSet> activeWrites = new ArrayList<>();
    private WriteBuffer flushingBuffer;

    private record SnapshotPair(StoreSnapshot actual, StoreSnapshot expected) {}

    private record IteratorPair(StoreIterator actual, StoreIterator expected) {
        void compareRecords(int maxRecordCount) {
            for (int index = 0; index < maxRecordCount; index++) {
                boolean hasRecord = expected.next();
                assertThat(actual.next()).isEqualTo(hasRecord);
                if (!hasRecord) {
                    return;
                }
                assertThat(actual.getKey()).isEqualTo(expected.getKey());
                assertThat(actual.getValue()).isEqualTo(expected.getValue());
            }
        }
    }

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 20000", "2, 150000", "3, 4000000"})
    void randomScansMatchUncachedStore(long seed, long capacityBytes) {
        cache.close();
        cache = new IntervalCache(capacityBytes);
        SplittableRandom random = new SplittableRandom(seed);
        SnapshotPair[] snapshots = {openSnapshots(), openSnapshots(), openSnapshots()};
        IteratorPair[] iterators = new IteratorPair[3];
        Runnable operations = () -> {
            for (int count = random.nextInt(8); count > 0; count--) {
                runRandomOperation(random, snapshots, iterators);
            }
        };

        for (int round = 0; round < 1000; round++) {
            flushBuffer(operations);
        }

        assertThat(cache.getUsage().hitCount()).isPositive();
        assertThat(cache.getUsage().usedBytes()).isBetween(0L, capacityBytes);
    }

    @Test
    void snapshotSeesNoLaterWriteThatWasCachedDuringFlush() {
        SnapshotPair earlierSnapshots = openSnapshots();
        writeKeys(0, 10, new byte[VALUE_BYTES]);

        flushBuffer(() -> {
            if (database.get(Family.ROWS, Values.encodeInt(0)) != null) {
                scanKeys(0, 10, false);
                openIterators(earlierSnapshots, 0, 10, false, false).compareRecords(1);
            }
        });

        assertThat(cache.getUsage().hitCount()).isPositive();
    }

    @Test
    void cachedScanReadsNoStoredRecordAfterFlush() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);
        scanKeys(0, 1000, false);

        writeAndFlush(100, 400, new byte[VALUE_BYTES + 1]);

        assertThat(scanKeys(0, 1000, false)).isZero();
    }

    @Test
    void scanOfOneKeyIsAPointRead() {
        writeAndFlush(0, 2, new byte[VALUE_BYTES]);
        writeKeys(1, 3, new byte[VALUE_BYTES + 1]);
        SnapshotPair snapshots = openSnapshots();
        writeKeys(0, 4, new byte[VALUE_BYTES + 2]);

        for (int row = 0; row < 4; row++) {
            KeyRange keys = KeyRange.ofKey(Values.encodeInt(row));
            var iterators = new IteratorPair(
                    snapshots.actual().openIterator(Family.ROWS, keys.start(), keys.end(), false, false),
                    snapshots.expected().openIterator(Family.ROWS, keys.start(), keys.end(), false, false));
            iterators.compareRecords(2);
            iterators.actual().close();
        }

        assertThat(cache.getUsage().missCount()).isZero();
    }

    @Test
    void pointReadUsesCachedInterval() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);
        scanKeys(0, 1000, false);
        writeAndFlush(100, 101, new byte[1]);

        try (StoreSnapshot snapshot = openSnapshots().actual()) {
            assertThat(snapshot.get(Family.ROWS, Values.encodeInt(100))).hasSize(1);
            assertThat(snapshot.get(Family.ROWS, Values.encodeInt(200))).isNull();
        }

        assertThat(cache.getUsage().hitCount()).isEqualTo(2);
    }

    @Test
    void bulkScanNeitherReadsNorFillsCache() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);

        long storedBytes = scanKeys(0, 200, true);

        assertThat(scanKeys(0, 200, false)).isPositive().isEqualTo(storedBytes);
        assertThat(scanKeys(0, 200, true)).isEqualTo(storedBytes);
    }

    @Test
    void longScanCachesOnlyItsStart() {
        writeAndFlush(0, 3000, new byte[VALUE_BYTES]);

        scanKeys(0, 3000, false);

        assertThat(scanKeys(0, 1000, false)).isZero();
        assertThat(scanKeys(0, 3000, false)).isPositive();
    }

    @Test
    void intervalThatGrowsTooMuchInOneFlushIsRemoved() {
        writeAndFlush(0, 10, new byte[VALUE_BYTES]);
        scanKeys(0, 3000, false);

        writeAndFlush(10, 3000, new byte[VALUE_BYTES]);

        assertThat(cache.getUsage().usedBytes()).isZero();
    }

    @Test
    void intervalThatIsWrittenAndNotReadIsRemoved() {
        writeAndFlush(0, 30, new byte[VALUE_BYTES]);
        scanKeys(0, 10, false);

        for (int round = 0; round < 40; round++) {
            scanKeys(20, 30, false);
            writeAndFlush(0, 30, new byte[round]);
        }

        assertThat(scanKeys(0, 10, false)).isPositive();
        assertThat(scanKeys(20, 30, false)).isZero();
    }

    @Test
    void queueLeavesNoChainOfEmptyIntervals() {
        for (int head = 0; head < 20_000; head += 100) {
            writeAndFlush(head, head + 100, new byte[VALUE_BYTES]);
            scanKeys(0, Integer.MAX_VALUE, false);
            writeAndFlush(head, head + 100, null);
        }

        assertThat(cache.getIntervals().listIntervals()).hasSizeBetween(1, 5);
    }

    @Test
    void fullCacheKeepsAdjacentIntervalsUnderUniformReads() {
        int keyCount = 3 * CAPACITY_BYTES / VALUE_BYTES;
        int scanCount = 10_000;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        SplittableRandom random = new SplittableRandom(1);

        for (int index = 0; index < scanCount; index++) {
            int start = random.nextInt(keyCount - PAGE_RECORD_COUNT);
            scanKeys(start, start + PAGE_RECORD_COUNT, false);
        }

        // A third of the records fit. Admitting every scan would serve 7% of the scans whole.
        assertThat(cache.getUsage().hitCount()).isGreaterThan(scanCount / 5);
    }

    @Test
    void fullCacheAdmitsRepeatedScanAndKeepsItDuringPaging() {
        int keyCount = 3 * CAPACITY_BYTES / VALUE_BYTES;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        IntConsumer pagedScan = firstKey -> {
            for (int start = firstKey; start < keyCount - 2 * PAGE_RECORD_COUNT; start += PAGE_RECORD_COUNT) {
                scanKeys(start, start + PAGE_RECORD_COUNT, false);
            }
        };
        pagedScan.accept(0);

        assertThat(scanKeys(keyCount - PAGE_RECORD_COUNT, keyCount, false)).isPositive();
        scanKeys(keyCount - PAGE_RECORD_COUNT, keyCount, false);
        pagedScan.accept(keyCount / 2);

        assertThat(scanKeys(keyCount - PAGE_RECORD_COUNT, keyCount, false)).isZero();
    }

    @Test
    void shortScansEvictTheRecordsOfLongScansFirst() {
        cache.close();
        cache = new IntervalCache(1 << 20);
        writeAndFlush(0, 1400, new byte[1000]);
        for (int start = 800; start < 1400; start += 200) {
            scanKeys(start, start + 200, false);
        }

        for (int start = 0; start < 800; start += 20) {
            scanKeys(start, start + 20, false);
        }

        assertThat(scanKeys(0, 800, false))
                .as("bytes read for the short scans' keys")
                .isZero();
        assertThat(scanKeys(800, 1400, false)).isPositive();
    }

    @Test
    void snapshotReadsStoredRecordsAfterCacheIsClosed() {
        writeAndFlush(0, 20, new byte[VALUE_BYTES]);
        scanKeys(0, 20, false);
        SnapshotPair snapshots = openSnapshots();

        cache.close();
        cache = new IntervalCache(0);

        IteratorPair iterators = openIterators(snapshots, 0, 20, false, false);
        iterators.compareRecords(Integer.MAX_VALUE);
        iterators.actual().close();
    }

    private void runRandomOperation(SplittableRandom random, SnapshotPair[] snapshots, IteratorPair[] iterators) {
        int key = random.nextInt(600);
        int snapshotIndex = random.nextInt(snapshots.length);
        int iteratorIndex = random.nextInt(iterators.length);
        switch (random.nextInt(4)) {
            case 0 -> write(createRandomWrites(random, key));
            case 1 -> snapshots[snapshotIndex] = openSnapshots();
            default -> {
                if (iterators[iteratorIndex] != null) {
                    iterators[iteratorIndex].compareRecords(random.nextInt(60));
                    iterators[iteratorIndex].actual().close();
                }
                int end = key + random.nextInt(150);
                iterators[iteratorIndex] =
                        openIterators(snapshots[snapshotIndex], key, end, random.nextBoolean(), false);
                iterators[iteratorIndex].compareRecords(random.nextInt(60));
            }
        }
    }

    private static WriteSet createRandomWrites(SplittableRandom random, int firstKey) {
        WriteSet writes = new WriteSet();
        for (int count = random.nextInt(1, 20); count > 0; count--) {
            int key = firstKey + random.nextInt(100);
            int choice = random.nextInt(400);
            if (choice == 0) {
                writes.deleteRange(Family.ROWS, Values.encodeInt(key), Values.encodeInt(key + random.nextInt(1, 50)));
            } else if (choice < 100) {
                writes.delete(Family.ROWS, Values.encodeInt(key));
            } else {
                byte[] value = new byte[choice == 100 ? 40_000 : random.nextInt(1000)];
                random.nextBytes(value);
                writes.put(Family.ROWS, Values.encodeInt(key), value);
            }
        }
        return writes;
    }

    private void writeAndFlush(int start, int end, byte[] value) {
        writeKeys(start, end, value);
        flushBuffer(() -> {});
    }

    /** Writes the keys in {@code [start, end)}; a null {@code value} deletes them. */
    private void writeKeys(int start, int end, byte[] value) {
        WriteSet writes = new WriteSet();
        for (int key = start; key < end; key++) {
            if (value == null) {
                writes.delete(Family.ROWS, Values.encodeInt(key));
            } else {
                writes.put(Family.ROWS, Values.encodeInt(key), value);
            }
        }
        write(writes);
    }

    private void write(WriteSet writes) {
        activeBuffer.write(writes);
        activeWrites.add(writes);
        expectedStore.write(writes);
    }

    /** Flushes as {@link BufferedStore} does, and runs {@code operations} after each step. */
    private void flushBuffer(Runnable operations) {
        List<WriteSet> writes = activeWrites;
        flushingBuffer = activeBuffer;
        activeBuffer = new WriteBuffer(chunkPool);
        activeWrites = new ArrayList<>();
        List<Runnable> steps = List.of(
                () -> {},
                cache::beginFlush,
                () -> writes.subList(0, writes.size() / 2).forEach(database::write),
                () -> writes.subList(writes.size() / 2, writes.size()).forEach(database::write),
                () -> cache.applyBuffer(flushingBuffer),
                () -> flushingBuffer = null);
        for (Runnable step : steps) {
            step.run();
            operations.run();
        }
    }

    /** Checks the records in {@code [start, end)}, and returns how many bytes that has read from the database. */
    private long scanKeys(int start, int end, boolean isBulkScan) {
        long initialBytes = database.getReadBytes();
        IteratorPair iterators = openIterators(openSnapshots(), start, end, false, isBulkScan);
        iterators.compareRecords(Integer.MAX_VALUE);
        iterators.actual().close();
        return database.getReadBytes() - initialBytes;
    }

    private SnapshotPair openSnapshots() {
        StoreSnapshot databaseSnapshot = cache.openSnapshot(database::openSnapshot);
        return new SnapshotPair(
                new LayeredSnapshot(activeBuffer, flushingBuffer, databaseSnapshot), expectedStore.openSnapshot());
    }

    private static IteratorPair openIterators(
            SnapshotPair snapshots, int start, int end, boolean isReversed, boolean isBulkScan) {
        return new IteratorPair(
                openIterator(snapshots.actual(), start, end, isReversed, isBulkScan),
                openIterator(snapshots.expected(), start, end, isReversed, isBulkScan));
    }

    private static StoreIterator openIterator(
            StoreReader reader, int start, int end, boolean isReversed, boolean isBulkScan) {
        return reader.openIterator(Family.ROWS, Values.encodeInt(start), Values.encodeInt(end), isReversed, isBulkScan);
    }
}
