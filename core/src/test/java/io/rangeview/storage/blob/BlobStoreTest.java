package io.rangeview.storage.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksLibrary;
import io.rangeview.storage.rocks.RocksOptions;
import io.rangeview.storage.rocks.RocksStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

final class BlobStoreTest {
    private static final int CELL_COUNT = 400;
    private static final int VALUE_BYTES = 4096;
    private static final long LIVE_BYTES = (long) CELL_COUNT * (BlobRecord.HEADER_BYTES + Integer.BYTES + VALUE_BYTES);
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
        assertThat(Files.size(link)).isGreaterThan(9 << 20);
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
        StoreSnapshot snapshot = store.openSnapshot();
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
                    assertThat(store.get(Family.LARGE_CELLS, encodeKey(index))).hasSize(VALUE_BYTES);
                }
                try (StoreSnapshot snapshot = store.openSnapshot();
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

    private RocksStore openDatabase() {
        return new RocksStore(directory, new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 1 << 20));
    }

    private void openStore() {
        store = new BlobStore(openDatabase(), pacer, TARGET_FILE_BYTES);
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
        try (StoreSnapshot snapshot = store.openSnapshot();
                StoreIterator iterator = scanCells(snapshot)) {
            assertThat(readCells(iterator)).isEqualTo(expected);
        }
        expected.forEach((index, value) -> assertThat(ByteBuffer.wrap(store.get(Family.LARGE_CELLS, encodeKey(index))))
                .isEqualTo(value));
    }

    private static StoreIterator scanCells(StoreSnapshot snapshot) {
        return snapshot.openIterator(Family.LARGE_CELLS, encodeKey(0), encodeKey(CELL_COUNT), false, true);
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
                Files.copy(file, copy.resolve(file.getFileName()));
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
