package io.rangeview.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.Checksums;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

final class BlobStoreTest {
    private static final int CELL_COUNT = 400;
    private static final int VALUE_BYTES = 4096;
    private static final long LIVE_BYTES = (long) CELL_COUNT * VALUE_BYTES;
    private static final long TARGET_FILE_BYTES = 512 << 10;

    @TempDir
    Path root;

    private final SplittableRandom random = new SplittableRandom(1);
    private final NavigableMap<Integer, ByteBuffer> expectedCells = new TreeMap<>();
    private Path directory;
    private Cache cache;
    private FlushPacer pacer;
    private BlobStore store;
    private BlobCollector collector;
    private LongConsumer collectionHook = _ -> {};

    @BeforeEach
    void createStore() {
        RocksLibrary.load();
        cache = new LRUCache(1 << 20);
        pacer = new FlushPacer();
        directory = root.resolve("store");
        openStore();
    }

    @AfterEach
    void closeStore() {
        store.close();
        pacer.close();
        cache.close();
    }

    @Test
    void freesAllSpaceAfterRangeDeletion() throws IOException {
        writeCellsInFourFiles();
        store.writeDurably(
                sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(CELL_COUNT)), _ -> {}, () -> {});
        collector.collectGarbage();

        assertThat(listBlobFiles()).isEmpty();
    }

    @Test
    void freesTheShareOfEveryFileAfterOneRangeIsDeleted() throws IOException {
        writeCellsInFourFiles();
        store.writeDurably(
                sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(48)), _ -> {}, () -> {});
        expectedCells.headMap(48).clear();
        collector.collectGarbage();

        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES / CELL_COUNT * (CELL_COUNT - 48));
        assertCells(store, expectedCells);
    }

    @Test
    void freesDeletedCellsAfterRestartWithinTheMaintenanceBudget() throws Exception {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 == 0);
        reopenStore();
        CountDownLatch requestSignal = new CountDownLatch(1);
        CompletableFuture<Void> budget = new CompletableFuture<>();
        store.startMaintenance((_, onGranted) -> {
            requestSignal.countDown();
            var _ = budget.thenRun(onGranted);
        });

        requestSignal.await();
        assertThat(measureBlobBytes()).isGreaterThanOrEqualTo(LIVE_BYTES);
        budget.complete(null);
        do {
            Thread.sleep(10);
            store.refreshStatistics();
        } while (store.getDiskBytes() > 0.9 * LIVE_BYTES);
        assertCells(store, expectedCells);
    }

    @Test
    void copiesNoMoreThanHalfOfTheFreeSpaceInOneRound() throws IOException {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 == 0);
        long freeBytes = LIVE_BYTES / 2;
        collector = store.createCollector(_ -> {}, () -> freeBytes);

        collector.collectGarbage();

        assertThat(collector.getUsage().relocatedBytes()).isBetween(1L, freeBytes / 2);
        assertThat(measureBlobBytes()).isLessThan(LIVE_BYTES);
        assertCells(store, expectedCells);
    }

    @Test
    void theReserveSufficesToFreeARangeThatSharesItsFiles() throws IOException {
        writeCellsInFourFiles();
        store.refreshStatistics();
        long reserveBytes = store.computeCompactionReserveBytes(0);
        store.writeDurably(
                sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(100)), _ -> {}, () -> {});
        expectedCells.headMap(100).clear();
        collector = store.createCollector(_ -> {}, () -> reserveBytes);

        collector.collectGarbage();

        assertThat(measureBlobBytes()).isLessThan(LIVE_BYTES);
        assertCells(store, expectedCells);
    }

    @Test
    void freesASmallRangeInSeveralRoundsOnAFullDisk() throws IOException, InterruptedException {
        collector = store.createCollector(_ -> {}, () -> store.computeCompactionReserveBytes(0));
        writeCellsInFourFiles();
        store.refreshStatistics();
        store.writeDurably(
                sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(48)), _ -> {}, () -> {});
        expectedCells.headMap(48).clear();

        for (int round = 0; round < 4; round++) {
            collector.collectGarbage();
            // The next count of these cells is due after 80 ms.
            Thread.sleep(100);
        }

        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES / CELL_COUNT * (CELL_COUNT - 48));
        assertCells(store, expectedCells);
    }

    @Test
    void reportsAMissingDirectoryAsDamageOfItsStore() {
        IoUtil.delete(directory.toFile(), false);

        assertThatThrownBy(() -> writeCells(_ -> true))
                .isInstanceOfSatisfying(
                        CorruptionException.class,
                        damage -> assertThat(damage.getStoreDirectory()).isEqualTo(directory));
    }

    @Test
    void fullCollectionFreesGarbageBelowTheOrdinaryLimit() {
        writeCellsInFourFiles();
        deleteCells(index -> index % 12 == 0);
        collector.collectGarbage();
        assertThat(collector.getUsage().relocatedBytes()).isZero();

        collector.requestFullCollection();
        collector.collectGarbage();

        assertThat(collector.getUsage().relocatedBytes()).isPositive();
        assertCells(store, expectedCells);
    }

    @Test
    void announcesTheBytesOfARoundUntilTheyAreCopied() {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 == 0);
        var pendingBytes = new LongSummaryStatistics();
        collector = store.createCollector(_ -> pendingBytes.accept(collector.getPendingBytes()));

        collector.collectGarbage();

        assertThat(pendingBytes.getMax()).isGreaterThan(collector.getUsage().relocatedBytes() * 9 / 10);
        assertThat(collector.getPendingBytes()).isZero();
    }

    @Test
    void freesAbandonedChunksThatShareAFileWithALiveCell() throws IOException {
        writeCellsInFourFiles();
        int endIndex = CELL_COUNT + CELL_COUNT / 10;
        store.writeDurably(
                sink -> IntStream.range(CELL_COUNT, endIndex)
                        .forEach(index -> sink.put(Family.LARGE_CELLS, encodeKey(index), createValue(index))),
                _ -> {},
                () -> {});
        store.writeDurably(
                sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(CELL_COUNT + 1), encodeKey(endIndex)),
                _ -> {},
                () -> {});
        expectedCells.tailMap(CELL_COUNT + 1).clear();

        collector.collectGarbage();

        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES + VALUE_BYTES);
        assertCells(store, expectedCells);
    }

    @Test
    void limitsGarbageUnderOverwrites() throws IOException {
        writeCellsInFourFiles();
        for (int round = 0; round < 30; round++) {
            writeCells(_ -> random.nextInt(10) == 0);
            collector.collectGarbage();
            assertThat(measureBlobBytes()).isLessThan((long) (1.25 * LIVE_BYTES));
        }
        reopenStore();
        assertCells(store, expectedCells);
    }

    @Test
    void freesCellsAfterManyDeletionsWithoutWaitingForTheTimer() throws IOException {
        writeCellsInFourFiles();
        deleteCells(_ -> true);
        collector.collectGarbage();

        assertThat(listBlobFiles()).isEmpty();
    }

    @Test
    void deletionKeepsTheContentOfAnotherHardLink() throws IOException {
        store.writeDurably(sink -> sink.put(Family.LARGE_CELLS, encodeKey(0), new byte[9 << 20]), _ -> {}, () -> {});
        Path link = Files.createLink(root.resolve("link"), listBlobFiles().getFirst());
        deleteCells(_ -> true);
        collector.collectGarbage();

        assertThat(listBlobFiles()).isEmpty();
        assertThat(Files.size(link)).isEqualTo(9 << 20);
    }

    @Test
    void mergesSmallFiles() throws IOException {
        IntStream.range(0, 40).forEach(cellIndex -> writeCells(index -> index == cellIndex));
        collector.collectGarbage();

        assertThat(listBlobFiles()).hasSize(1);
        assertCells(store, expectedCells);
    }

    @Test
    void keepsRetiredFilesForSnapshotsAndTheirIterators() throws IOException {
        writeCellsInFourFiles();
        NavigableMap<Integer, ByteBuffer> oldCells = new TreeMap<>(expectedCells);
        StoreSnapshot snapshot = store.resolveSnapshot(store::openSnapshot);
        writeCells(_ -> true);
        collector.collectGarbage();
        assertThat(snapshot.get(Family.LARGE_CELLS, encodeKey(1)))
                .isEqualTo(oldCells.get(1).array());

        try (StoreIterator iterator = scanCells(snapshot)) {
            snapshot.close();
            collector.collectGarbage();
            assertThat(readCells(iterator)).isEqualTo(oldCells);
        }
        collector.collectGarbage();
        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES);
    }

    @Test
    void relocationKeepsWritesAndDeletesThatOvertakeIt() {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 == 0);
        reopenStore();
        AtomicInteger stepCount = new AtomicInteger();
        collectionHook = _ -> {
            if (stepCount.incrementAndGet() == 50) {
                writeCells(index -> index % 5 == 0);
                deleteCells(index -> index % 7 == 0);
            }
        };
        collector.collectGarbage();

        assertThat(stepCount).hasValueGreaterThan(50);
        assertCells(store, expectedCells);
    }

    /** Without a WAL, the files of an open store are what a killed process leaves. */
    @Test
    void crashDuringCollectionKeepsAllCellsAndLeaksNoFile() throws IOException {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 != 0);
        reopenStore();
        List<Path> crashImages = new ArrayList<>();
        AtomicInteger stepCount = new AtomicInteger();
        collectionHook = byteCount -> {
            if (stepCount.incrementAndGet() % 100 == 0 || byteCount > 2 * VALUE_BYTES) {
                crashImages.add(copyDirectory("image" + stepCount));
            }
        };
        collector.collectGarbage();
        collectionHook = _ -> {};

        assertThat(crashImages).hasSizeGreaterThan(4);
        for (Path image : crashImages) {
            directory = image;
            reopenStore();
            collector.collectGarbage();
            assertCells(store, expectedCells);
            assertThat(measureBlobBytes()).isLessThan((long) (0.4 * LIVE_BYTES));
        }
    }

    @Test
    void keepsFilesThatOnlyFailedWriteHasDeleted() {
        writeCellsInFourFiles();
        reopenStore();
        Runnable failingStep = () -> {
            throw new StorageException("injected failure");
        };
        assertThatThrownBy(() -> store.writeDurably(
                        sink -> sink.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(CELL_COUNT)),
                        _ -> {},
                        failingStep))
                .hasMessage("injected failure");
        assertThatThrownBy(collector::collectGarbage).hasMessage("injected failure");

        reopenStore();
        assertCells(store, expectedCells);
    }

    @Test
    void readersSeeEveryCellWhileFilesAreReplaced() {
        writeCellsInFourFiles();
        AtomicBoolean isWriting = new AtomicBoolean(true);
        CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> {
            while (isWriting.get()) {
                for (int index = 0; index < CELL_COUNT; index++) {
                    assertThat(readCell(store, index)).hasSize(VALUE_BYTES);
                }
                try (StoreSnapshot snapshot = store.resolveSnapshot(store::openSnapshot);
                        StoreIterator iterator = scanCells(snapshot)) {
                    assertThat(readCells(iterator)).hasSize(CELL_COUNT);
                }
            }
        });
        for (int round = 0; round < 20; round++) {
            writeCells(_ -> random.nextBoolean());
            collector.collectGarbage();
        }
        isWriting.set(false);
        reader.join();
    }

    @Test
    void countReportsMissingFileAsCorruption() throws IOException {
        writeCellsInFourFiles();
        Files.delete(listBlobFiles().getFirst());
        reopenStore();

        assertThatThrownBy(collector::collectGarbage).isInstanceOf(CorruptionException.class);
    }

    @Test
    void migratesValuesOfFormatOne() throws IOException {
        store.close();
        try (RocksStore database = openDatabase()) {
            database.write(sink -> IntStream.range(0, CELL_COUNT)
                    .forEach(index -> sink.put(Family.LARGE_CELLS, encodeKey(index), createValue(index))));
            database.flush();
        }
        openStore();
        writeCells(index -> index % 4 == 0);
        assertCells(store, expectedCells);
        collector.collectGarbage();
        reopenStore();

        assertCells(store, expectedCells);
        assertThat(listBlobFiles())
                .allMatch(file -> file.getFileName().toString().startsWith("cells-"));
        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES);
    }

    @Test
    void equalValuesShareOneRecordAlsoAfterRelocation() throws IOException {
        writeCellsInFourFiles();
        flushWrites(createCopies());
        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES);

        WriteSet deletions = new WriteSet();
        deletions.deleteRange(Family.LARGE_CELLS, encodeKey(0), encodeKey(CELL_COUNT * 3 / 4));
        deletions.deleteRange(Family.LARGE_CELLS, encodeKey(CELL_COUNT), encodeKey(CELL_COUNT * 3 / 2));
        flushWrites(deletions);
        expectedCells.headMap(CELL_COUNT * 3 / 4).clear();
        expectedCells.subMap(CELL_COUNT, CELL_COUNT * 3 / 2).clear();
        collector.collectGarbage();

        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES / 2);
        reopenStore();
        assertCells(store, expectedCells);
    }

    @Test
    void valuesWithEqualChecksumsShareNoRecord() {
        byte[] value = createValue(0);
        byte[] otherValue = value.clone();
        // The CRC-32C polynomial, in the bit order of the message.
        byte[] polynomial = HexFormat.of().parseHex("f176ec0501");
        IntStream.range(0, polynomial.length).forEach(index -> otherValue[index] ^= polynomial[index]);
        assertThat(Checksums.computeCrc32c(otherValue)).isEqualTo(Checksums.computeCrc32c(value));
        expectedCells.put(1, ByteBuffer.wrap(otherValue));
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, encodeKey(0), value);
        writes.put(Family.LARGE_CELLS, encodeKey(1), otherValue);
        flushWrites(writes);

        assertCells(store, expectedCells);
    }

    @Test
    void keepsRecordsThatOnlyWriteBufferRefersTo() throws IOException {
        writeCells(_ -> true);
        WriteSet bufferedWrites = store.deduplicateWrites(createCopies()).createWriteSet(3);
        assertThat(bufferedWrites.getByteCount()).isLessThan(LIVE_BYTES / 100);
        deleteCells(index -> index < CELL_COUNT);
        collector.collectGarbage();
        flushWrites(bufferedWrites);
        collector.collectGarbage();

        assertCells(store, expectedCells);
        assertThat(measureBlobBytes()).isEqualTo(LIVE_BYTES);
    }

    @Test
    void sharesNoRecordOfFileThatIsBeingRewritten() {
        writeCellsInFourFiles();
        deleteCells(index -> index % 3 == 0);
        AtomicInteger stepCount = new AtomicInteger();
        collectionHook = _ -> {
            if (stepCount.incrementAndGet() == 150) {
                byte[] value = expectedCells.lastEntry().getValue().array();
                expectedCells.put(0, ByteBuffer.wrap(value));
                store.writeDurably(sink -> sink.put(Family.LARGE_CELLS, encodeKey(0), value), _ -> {}, () -> {});
            }
        };
        collector.collectGarbage();

        assertThat(stepCount).hasValueGreaterThan(150);
        assertCells(store, expectedCells);
    }

    @Test
    void writesValueAnewAfterItsRecordWasFoundDamaged() throws IOException {
        writeCells(index -> index == 0);
        Files.write(listBlobFiles().getFirst(), new byte[VALUE_BYTES]);
        assertThatThrownBy(() -> readCell(store, 0)).isInstanceOf(CorruptionException.class);
        byte[] value = expectedCells.get(0).array();
        store.writeDurably(sink -> sink.put(Family.LARGE_CELLS, encodeKey(0), value), _ -> {}, () -> {});

        assertCells(store, expectedCells);
    }

    @Test
    void readsAndCollectsRecordsOfFormatTwo() throws IOException {
        store.close();
        int recordBytes = 4 * Integer.BYTES + VALUE_BYTES;
        ByteBuffer file = ByteBuffer.allocate(2 * recordBytes).position(recordBytes + Integer.BYTES);
        file.putInt(Integer.BYTES).putInt(VALUE_BYTES).put(encodeKey(0)).put(createValue(0));
        byte[] checkedBytes = Arrays.copyOfRange(file.array(), recordBytes + Integer.BYTES, 2 * recordBytes);
        file.putInt(recordBytes, Checksums.computeCrc32c(checkedBytes));
        Files.write(directory.resolve("cells-7.blob"), file.array());
        ByteBuffer reference = ByteBuffer.allocate(4 * Integer.BYTES);
        reference.putInt(0xB10B_F11E).putInt(7).putInt(recordBytes).putInt(recordBytes);
        try (RocksStore database = openDatabase()) {
            database.write(sink -> {
                sink.put(Family.LARGE_CELLS, encodeKey(0), reference.array());
                sink.put(Family.LARGE_CELLS, encodeKey(1), reference.array());
            });
            database.flush();
        }
        openStore();
        assertThatThrownBy(() -> readCell(store, 1)).isInstanceOf(CorruptionException.class);
        deleteCells(index -> index == 1);
        assertCells(store, expectedCells);
        collector.collectGarbage();

        assertCells(store, expectedCells);
        assertThat(measureBlobBytes()).isEqualTo(VALUE_BYTES);
    }

    /** Returns writes of all values under further keys, and expects those from now on. */
    private WriteSet createCopies() {
        WriteSet writes = new WriteSet();
        new TreeMap<>(expectedCells).forEach((index, value) -> {
            writes.put(
                    Family.LARGE_CELLS,
                    encodeKey(CELL_COUNT + index),
                    expectedCells.get(index).array());
            expectedCells.put(CELL_COUNT + index, value);
        });
        return writes;
    }

    private void flushWrites(WriteSet writes) {
        Consumer<WriteSink> source = sink -> {
            for (WriteSet.Operation operation : writes.getOperations()) {
                switch (operation) {
                    case WriteSet.Put put -> sink.put(put.family(), put.key(), put.value());
                    case WriteSet.Delete delete -> sink.delete(delete.family(), delete.key());
                    case WriteSet.DeleteRange range -> sink.deleteRange(range.family(), range.start(), range.end());
                }
            }
        };
        store.writeDurably(source, _ -> {}, () -> {});
    }

    private RocksStore openDatabase() {
        return new RocksStore(directory, new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 1 << 20));
    }

    private void openStore() {
        store = new BlobStore(openDatabase(), pacer, new BlobOptions(TARGET_FILE_BYTES, 1 << 20, 32 << 10));
        collector = store.createCollector(byteCount -> collectionHook.accept(byteCount));
    }

    private void reopenStore() {
        store.close();
        openStore();
    }

    private void writeCellsInFourFiles() {
        IntStream.range(0, 4).forEach(fileIndex -> writeCells(index -> index % 4 == fileIndex));
        collector.collectGarbage();
    }

    private void writeCells(IntPredicate isSelected) {
        store.writeDurably(
                sink -> IntStream.range(0, CELL_COUNT)
                        .filter(isSelected)
                        .forEach(index -> sink.put(Family.LARGE_CELLS, encodeKey(index), createValue(index))),
                _ -> {},
                () -> {});
    }

    private void deleteCells(IntPredicate isSelected) {
        store.writeDurably(
                sink -> IntStream.range(0, CELL_COUNT)
                        .filter(isSelected)
                        .forEach(index -> sink.delete(Family.LARGE_CELLS, encodeKey(index))),
                _ -> {},
                () -> {});
        expectedCells.keySet().removeIf(isSelected::test);
    }

    /** Returns a new value, and expects it from now on. */
    private byte[] createValue(int index) {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        expectedCells.put(index, ByteBuffer.wrap(value));
        return value;
    }

    private static void assertCells(BlobStore store, Map<Integer, ByteBuffer> expected) {
        try (StoreSnapshot snapshot = store.resolveSnapshot(store::openSnapshot);
                StoreIterator iterator = scanCells(snapshot)) {
            assertThat(readCells(iterator)).isEqualTo(expected);
        }
        for (int index = 0; index < 2 * CELL_COUNT; index++) {
            byte[] value = readCell(store, index);
            assertThat(value == null ? null : ByteBuffer.wrap(value)).isEqualTo(expected.get(index));
        }
    }

    private static byte[] readCell(BlobStore store, int index) {
        return store.resolveLargeCell(encodeKey(index), () -> store.get(Family.LARGE_CELLS, encodeKey(index)));
    }

    private static StoreIterator scanCells(StoreSnapshot snapshot) {
        return snapshot.openIterator(Family.LARGE_CELLS, encodeKey(0), encodeKey(2 * CELL_COUNT), false, true);
    }

    private static Map<Integer, ByteBuffer> readCells(StoreIterator iterator) {
        Map<Integer, ByteBuffer> cells = new TreeMap<>();
        while (iterator.next()) {
            cells.put(ByteBuffer.wrap(iterator.getKey()).getInt(), ByteBuffer.wrap(iterator.getValue()));
        }
        return cells;
    }

    private Path copyDirectory(String name) {
        try (Stream<Path> files = Files.list(directory)) {
            Path copy = Files.createDirectory(root.resolve(name));
            for (Path file : files.toList()) {
                // RocksDB deletes old options files in the background, and reads none when it opens.
                if (!file.getFileName().toString().startsWith("OPTIONS-")) {
                    Files.copy(file, copy.resolve(file.getFileName()));
                }
            }
            return copy;
        } catch (IOException exception) {
            throw new AssertionError("cannot copy " + directory, exception);
        }
    }

    private List<Path> listBlobFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".blob")).toList();
        }
    }

    private long measureBlobBytes() throws IOException {
        return listBlobFiles().stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static byte[] encodeKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }
}
