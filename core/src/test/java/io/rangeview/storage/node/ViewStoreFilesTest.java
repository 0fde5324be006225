package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Sha256;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.range.RangeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk writes, reads in file order, and the blob files of ranges. The first byte of a key is its range. */
@Timeout(120)
final class ViewStoreFilesTest {
    private static final long MEMORY_BYTES = 128 << 20;
    private static final int ROW_COUNT = 600;
    private static final int VALUE_BYTES = 2_000;
    private static final byte[] STATE_KEY = {1};

    @TempDir
    Path root;

    private final Set<Long> damagedRangeIds = ConcurrentHashMap.newKeySet();
    private RocksStores stores;
    private Store store;

    @BeforeEach
    void openStore() {
        stores = RocksStores.open(root.resolve("node"), MEMORY_BYTES);
        store = stores.getViewStore();
        store.setRangeHandler(new RangeHandler() {
            @Override
            public long getRangeId(byte[] key) {
                return key[0];
            }

            @Override
            public void handleDamagedRange(long rangeId, String cause) {
                damagedRangeIds.add(rangeId);
            }
        });
    }

    @AfterEach
    void closeStore() {
        stores.close();
    }

    @Test
    void crashAtEachStepOfABulkWriteKeepsEarlierWritesAndNoCellWithoutItsCheckpoint() throws IOException {
        store.write(createStateWrite(1));
        try (BulkWriter writer = startBulkWrite(1)) {
            assertContentAfterCrash(null, 0, 0);
            writer.syncFiles();
            assertContentAfterCrash(null, 0, 0);
            writer.commitWrites(createStateWrite(2));
        }
        assertContentAfterCrash(new byte[] {1}, ROW_COUNT, 0);
        assertThat(countVerifiedRecords(store, Family.LARGE_CELLS, 1)).isEqualTo(ROW_COUNT);
        store.flush();
        assertContentAfterCrash(new byte[] {2}, ROW_COUNT, ROW_COUNT);
    }

    @Test
    void discardedBulkWriteLeavesNoFile() {
        BulkWriter writer = startBulkWrite(1);
        assertThat(listFiles("incoming-|cells-")).hasSize(2);

        writer.close();

        assertThat(listFiles("incoming-|cells-")).isEmpty();
    }

    @Test
    void bulkWriteIsNotHiddenByAnUnflushedDeletion() {
        commitBulkWrite(1);
        deleteRange(1);

        commitBulkWrite(1);

        assertThat(countVerifiedRecords(store, Family.ROWS, 1)).isEqualTo(ROW_COUNT);
    }

    @Test
    void bulkWriteIsNotHiddenByACachedScan() {
        try (BulkWriter writer = startBulkWrite(1)) {
            store.write(createStateWrite(1));
            store.flush();
            try (StoreSnapshot oldSnapshot = store.openCachingSnapshot()) {
                assertThat(countVerifiedRecords(oldSnapshot, Family.ROWS, 1)).isZero();
                writer.commitWrites(new WriteSet());
                assertThat(countVerifiedRecords(oldSnapshot, Family.ROWS, 1)).isZero();
            }
        }

        try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
            assertThat(countVerifiedRecords(snapshot, Family.ROWS, 1)).isEqualTo(ROW_COUNT);
        }
    }

    @Test
    void bulkWriteKeepsTheRecordsThatItSharesWithADeletedRange() throws InterruptedException {
        commitBulkWrite(1);
        store.flush();
        long blobBytes = sumBlobBytes();
        try (BulkWriter writer = startBulkWrite(2)) {
            writer.syncFiles();
            assertThat(sumBlobBytes()).isEqualTo(blobBytes);
            deleteRange(1);
            store.flush();
            store.startMaintenance((_, onGranted) -> onGranted.run());
            // The file of the first values, which went through the write buffer, is not shared.
            waitUntil(() -> sumBlobBytes() < blobBytes);
            writer.commitWrites(new WriteSet());
        }

        assertThat(countVerifiedRecords(store, Family.LARGE_CELLS, 2)).isEqualTo(ROW_COUNT);
    }

    @Test
    void scanReturnsValuesInFileOrderAndThenTheOthers() {
        writeCells(1, IntStream.of(1, 3));
        store.flush();
        writeCells(1, IntStream.of(0, 2));
        store.flush();
        writeCells(1, IntStream.of(4));
        List<Integer> ids = List.of(0, 1, 5, 4, 2, 3);

        List<Integer> scannedIds = new ArrayList<>();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            LargeCellScan scan = snapshot.scanLargeCells(
                    ids.stream().map(id -> createKey(1, id)).toList());
            for (int position = 0; position < ids.size(); position++) {
                LargeCellScan.Value value = scan.readValue(position);
                int id = ids.get(value.index());
                scannedIds.add(id);
                assertThat(value.bytes().readRaw(value.bytes().getRemaining()))
                        .isEqualTo(id == 5 ? new byte[0] : createValue(id));
            }
        }
        assertThat(scannedIds).containsExactly(1, 3, 0, 2, 5, 4);
    }

    /** A scan that skips many deletions records that it has found no row, here up to the end of range 1. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scanThatPredatesABulkWriteDeletesNoneOfItsRows(boolean isAdvancedBeforeCommit) {
        store.write(createStateWrite(1));
        try (BulkWriter writer = startBulkWrite(1)) {
            store.flush();
            WriteSet deletions = new WriteSet();
            IntStream.range(0, 2_000).forEach(id -> deletions.delete(Family.ROWS, createKey(0, id)));
            store.write(deletions);

            try (StoreIterator rows = store.openIterator(Family.ROWS, createKey(0, 0), createKey(2, 0), false, false)) {
                if (isAdvancedBeforeCommit) {
                    assertThat(rows.next()).isFalse();
                }
                writer.commitWrites(new WriteSet());
                assertThat(rows.next()).isFalse();
            }
        }

        assertThat(countVerifiedRecords(store, Family.ROWS, 1)).isEqualTo(ROW_COUNT);
        store.flush();
        assertThat(countVerifiedRecords(store, Family.ROWS, 1)).isEqualTo(ROW_COUNT);
    }

    @Test
    void deletedRangeReturnsItsSpaceWithoutARewriteOfTheOtherRanges() throws InterruptedException {
        int rangeCount = 12;
        int cellCount = writeLargeRanges(rangeCount);
        long rangeBytes = (long) cellCount * VALUE_BYTES;
        store.startMaintenance((_, onGranted) -> onGranted.run());
        waitUntil(() -> stores.getStatistics().liveBlobBytes() > 0);
        long blobBytes = sumBlobBytes();

        deleteRange(3);
        store.flush();

        waitUntil(() -> sumBlobBytes() <= blobBytes - 0.95 * rangeBytes);
        assertThat(stores.getStatistics().relocatedBlobBytes()).isLessThan(blobBytes / 2);
        assertThat(countVerifiedRecords(store, Family.LARGE_CELLS, 4)).isEqualTo(cellCount);
    }

    @Test
    void missingBlobFileCostsOnlyItsRange() throws IOException, InterruptedException {
        int cellCount = writeLargeRanges(2);
        closeStore();
        Files.delete(root.resolve("node/view/cells-" + listFiles("cells-").size() + ".blob"));
        openStore();

        store.startMaintenance((_, onGranted) -> onGranted.run());

        waitUntil(() -> stores.getStatistics().liveBlobBytes() > 0);
        assertThat(damagedRangeIds).containsExactly(1L);
        assertThat(store.get(Family.LARGE_CELLS, createKey(1, 2 * cellCount - 1)))
                .isEmpty();
        assertThat(countVerifiedRecords(store, Family.LARGE_CELLS, 0)).isEqualTo(cellCount);
        store.write(createStateWrite(1));
    }

    /** Writes 10 MB to each range, in flushes that have all ranges. Returns the number of cells of each. */
    private int writeLargeRanges(int rangeCount) {
        int cellCount = 5_000;
        int cellsPerFlush = 500;
        for (int offset = 0; offset < cellCount; offset += cellsPerFlush) {
            for (int range = 0; range < rangeCount; range++) {
                int firstId = range * cellCount + offset;
                writeCells(range, IntStream.range(firstId, firstId + cellsPerFlush));
            }
            store.flush();
        }
        return cellCount;
    }

    private void assertContentAfterCrash(byte[] expectedState, int expectedRowCount, int expectedCellCount)
            throws IOException {
        Path copy =
                Files.createDirectory(Files.createTempDirectory(root, "crash").resolve("view"));
        for (Path file : listFiles("")) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        try (RocksStores reopened = RocksStores.open(copy.getParent(), MEMORY_BYTES)) {
            assertThat(reopened.getViewStore().get(Family.STATE, STATE_KEY)).isEqualTo(expectedState);
            assertThat(countVerifiedRecords(reopened.getViewStore(), Family.ROWS, 1))
                    .isEqualTo(expectedRowCount);
            assertThat(countVerifiedRecords(reopened.getViewStore(), Family.LARGE_CELLS, 1))
                    .isEqualTo(expectedCellCount);
            assertThat(copy).isDirectoryNotContaining("glob:**/incoming-*");
        }
    }

    private BulkWriter startBulkWrite(int range) {
        BulkWriter writer = store.openBulkWriter(store.getNextFlushNumber());
        for (int id = 0; id < ROW_COUNT; id++) {
            byte[] value = createValue(id);
            writer.addRow(createKey(range, id), value);
            writer.addLargeCell(createKey(range, id), new ByteReader(value), Sha256.computeDigest(value));
        }
        return writer;
    }

    private void commitBulkWrite(int range) {
        try (BulkWriter writer = startBulkWrite(range)) {
            writer.commitWrites(new WriteSet());
        }
    }

    private void writeCells(int range, IntStream ids) {
        WriteSet writes = new WriteSet();
        ids.forEach(id -> writes.put(Family.LARGE_CELLS, createKey(range, id), createValue(id)));
        store.write(writes);
    }

    private void deleteRange(int range) {
        WriteSet writes = new WriteSet();
        writes.deleteRange(Family.ROWS, createKey(range, 0), createKey(range + 1, 0));
        writes.deleteRange(Family.LARGE_CELLS, createKey(range, 0), createKey(range + 1, 0));
        store.write(writes);
    }

    private long sumBlobBytes() {
        return listFiles("cells-").stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private List<Path> listFiles(String prefixPattern) {
        return RangeDirectories.listEntries(root.resolve("node/view")).stream()
                .filter(file -> file.getFileName().toString().matches("(" + prefixPattern + ").*"))
                .toList();
    }

    private static int countVerifiedRecords(StoreReader reader, Family family, int range) {
        int recordCount = 0;
        try (StoreIterator records =
                reader.openIterator(family, createKey(range, 0), createKey(range + 1, 0), false, false)) {
            for (; records.next(); recordCount++) {
                assertThat(records.getValue())
                        .isEqualTo(createValue(new ByteReader(records.getKey(), 1, Integer.BYTES).readInt()));
            }
        }
        return recordCount;
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    private static WriteSet createStateWrite(int state) {
        WriteSet writes = new WriteSet();
        writes.put(Family.STATE, STATE_KEY, new byte[] {(byte) state});
        return writes;
    }

    private static byte[] createKey(int range, int id) {
        return new ByteWriter().writeByte(range).writeInt(id).toByteArray();
    }

    private static byte[] createValue(int id) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(id).nextBytes(value);
        return value;
    }
}
