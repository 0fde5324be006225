package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.ResidentAccess.Lookup;
import io.rangeview.storage.WriteSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks which base rows a store keeps: its replacement policy, its warmer, and the changes of its capacity. */
class RowCacheTest {
    private static final int CAPACITY_BYTES = 2 << 20;
    private static final int CHECKPOINT_BYTES = 128 << 10;
    private static final int WRITES_PER_TICK = 50;

    /** That many misses start a scan of the {@link CacheWarmer}. */
    private static final int WARMING_MISS_COUNT = 10_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Map<Integer, byte[]> expectedRows = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private SimulatedTier tier = new SimulatedTier(tasks::add);
    private ResidentStore store = openStore(CAPACITY_BYTES, CAPACITY_BYTES);
    private boolean isCompressible = true;
    private int rowBytes = 400;
    private long writeCount;

    @Test
    void keepsFrequentRowsThatFitOnlyCompressedAmongRareOnes() {
        IntSupplier ids = createSkewedIds(0, 5000);
        countMisses(80_000, ids);

        // A fifth of the writes go to rare rows.
        assertThat(countMisses(20_000, ids)).isLessThan(20_000 * 27 / 100);
        checkRows();
    }

    @Test
    void replacesFrequentRowsThatAreNoLongerUsed() {
        countMisses(60_000, createSkewedIds(0, 5000));
        IntSupplier ids = createSkewedIds(5000, 5000);
        countMisses(100_000, ids);

        assertThat(countMisses(20_000, ids)).isLessThan(20_000 * 27 / 100);
    }

    @Test
    void keepsFrequentRowsUncompressedIfOnlyRareOnesNeedTheirMemory() {
        countMisses(100_000, createSkewedIds(0, 1500));

        assertThat(IntStream.range(0, 1500).filter(this::isCompressed).count()).isLessThan(1500 / 10);
    }

    @Test
    void keepsItsRowsDuringOnePassOverOtherRows() {
        IntStream.range(200_000, 220_000).forEach(this::writeRow);
        countMisses(60_000, createSkewedIds(0, 3000));

        IntStream.range(200_000, 220_000).forEach(this::replaceRow);

        assertThat(countResidentRows(3000)).isGreaterThan(3000 * 95 / 100);
    }

    @Test
    void keepsTheLastRowsOfALoad() {
        IntStream.iterate(40_000, id -> id >= 0, id -> id - 1).forEach(this::replaceRow);

        assertThat(countResidentRows(3000)).isGreaterThan(3000 * 2 / 3);
    }

    @Test
    void evictsRowsInOverflowPagesAlthoughTheirLeafHasRoom() {
        rowBytes = 40_000;
        long maxUsedBytes = 0;

        for (int step = 0; step < 2000; step++) {
            replaceRow(step % 2 == 0 ? step / 2 % 10 : 10 + step);
            runTicks(1);
            maxUsedBytes = Math.max(maxUsedBytes, store.getCacheUsage().usedBytes());
        }

        assertThat(maxUsedBytes).isLessThan(CAPACITY_BYTES * 11 / 10);
        assertThat(countResidentRows(10)).isEqualTo(10);
        checkRows();
    }

    @Test
    void overwritesARareCompressedRowWithoutExpandingIt() {
        IntStream.range(0, 6000).forEach(this::replaceRow);
        int id = IntStream.range(0, 6000).filter(this::isCompressed).findFirst().orElseThrow();

        replaceRow(id);

        assertThat(isCompressed(id)).isTrue();
        reopenStore(CAPACITY_BYTES);
        checkRows();
    }

    @Test
    void missesOfAFullCacheSplitAlmostNoLeaves() {
        store = openStore(CAPACITY_BYTES, 2 * CAPACITY_BYTES);
        IntStream.range(0, 20_000).forEach(this::replaceRow);
        IntSupplier ids = createSkewedIds(0, 1500);
        countMisses(20_000, ids);
        LeafTree rows = store.getMemory().getTree(Family.ROWS);
        long mergeCount = rows.getMergeCount();

        long missCount = 0;
        for (int round = 0; round < 10; round++) {
            store.getMemory().pool().setCapacityBytes(CAPACITY_BYTES + round % 2 * CAPACITY_BYTES / 128);
            missCount += countMisses(2000, ids);
        }

        // The capacity is constant over the rounds, so each split has its merge.
        assertThat(rows.getMergeCount() - mergeCount).isLessThan(missCount / 50);
    }

    @Test
    void warmerMakesAllRowsResidentDuringCheckpoints() {
        writeRowsAndReopen(20_000, 16 << 20);
        readRows(0, WARMING_MISS_COUNT);
        long firstFlushNumber = store.getNextFlushNumber();

        for (int tickCount = 0; tickCount < 100; tickCount++) {
            store.handleTick();
            random.ints(100, 0, 20_000).forEach(this::writeRow);
            store.flush();
            runTasks();
        }

        assertThat(store.getNextFlushNumber()).isEqualTo(firstFlushNumber + 100);
        assertThat(countResidentRows(20_000)).isEqualTo(20_000);
        assertThat(findRow(20_000)).isEqualTo(Lookup.ABSENT);
        checkRows();
    }

    @Test
    void warmerScansAgainWhenRowsMissAfterAnEarlierScan() {
        writeRowsAndReopen(20_000, 16 << 20);
        for (int scanCount = 0; scanCount < 2; scanCount++) {
            // As after the arrival of a replica's files.
            store.installFiles(RangeBounds.ALL_TOKENS, () -> {});
            runTicks(1);
            assertThat(findRow(19_999)).isEqualTo(Lookup.NOT_RESIDENT);

            readRows(0, 15_000);
            runTicks(100);

            assertThat(countResidentRows(20_000)).isEqualTo(20_000);
        }
    }

    @Test
    void warmerEndsWhenTheCacheIsFull() {
        isCompressible = false;
        writeRowsAndReopen(60_000, 8 << 20);
        readRows(0, WARMING_MISS_COUNT);

        runTicks(300);
        long readCount = tier.getReadCount();
        runTicks(10);

        assertThat(tier.getReadCount()).isEqualTo(readCount);
        assertThat(countResidentRows(60_000)).isBetween(14_000L, 20_000L);
        assertThat(findRow(59_999)).isEqualTo(Lookup.NOT_RESIDENT);
        checkRows();
    }

    @Test
    void growsIntoSpareMemoryAndShrinksToItsMinimum() {
        isCompressible = false;
        store = openStore(1 << 20, 8 << 20);
        assertThat(store.isCacheAdjustable()).isFalse();
        for (int id = 0; id < 10_000; id++) {
            replaceRow(id);
            store.adjustCache(1 << 20);
        }
        assertThat(countResidentRows(10_000)).isEqualTo(10_000);
        long usedBytes = store.getCacheUsage().usedBytes();

        store.adjustCache(-1 << 20);
        runTicks(50);
        assertThat(store.getCacheUsage().usedBytes()).isBetween(usedBytes - (3 << 19), usedBytes - (1 << 20));
        store.adjustCache(-1 << 30);
        runTicks(50);
        assertThat(store.getCacheUsage().usedBytes()).isBetween(800_000L, 1L << 20);
        checkRows();
    }

    @Test
    void fillsAddedMemoryAndCompressesItsRowsBeforeItEvictsAgain() {
        store = openStore(2 << 20, 4 << 20);
        IntStream.range(0, 13_000).forEach(this::replaceRow);
        assertThat(countResidentRows(13_000)).isLessThan(9000);

        // The first pass may still evict, until the capacity has grown by a quarter.
        for (int id = 0; id < 2 * 13_000; id += 10) {
            store.adjustCache(8 << 20);
            runTicks(1);
            readRows(id % 13_000, id % 13_000 + 10);
        }

        assertThat(countResidentRows(13_000)).isEqualTo(13_000);
    }

    @Test
    void decompressesWithEachEarlierDictionary() {
        Map<Integer, byte[]> storedRowsByDictionaryId = new HashMap<>();
        byte[] row = createRow();
        try (var compressor = new RowCompressor(0)) {
            for (int count = 0; count < 100_000 && storedRowsByDictionaryId.size() < Tags.INCOMPRESSIBLE; count++) {
                var _ = compressor.compressValue(new ByteSlice(createRow()));
                compressor.trainIfDue();
                var value = new ByteSlice(row);
                storedRowsByDictionaryId.put(compressor.compressValue(value), value.toByteArray());
            }

            assertThat(storedRowsByDictionaryId).hasSize(Tags.INCOMPRESSIBLE).doesNotContainKey(Tags.INCOMPRESSIBLE);
            storedRowsByDictionaryId.forEach((dictionaryId, storedRow) -> {
                var value = new ByteSlice(storedRow);
                compressor.decompressValue(Tags.withDictionaryId(0, dictionaryId), value);
                assertThat(value.toByteArray()).isEqualTo(row);
            });
        }
    }

    /** Four fifths of the ids are the {@code frequentCount} from {@code firstId} on, and the others are among 100,000. */
    private IntSupplier createSkewedIds(int firstId, int frequentCount) {
        return () -> random.nextInt(5) > 0 ? firstId + random.nextInt(frequentCount) : random.nextInt(10_000, 110_000);
    }

    private long countMisses(int count, IntSupplier ids) {
        long missCount = store.getCacheUsage().missCount();
        IntStream.generate(ids).limit(count).forEach(this::replaceRow);
        return store.getCacheUsage().missCount() - missCount;
    }

    /** Reads the row first, as apply does. */
    private void replaceRow(int id) {
        readRows(id, id + 1);
        writeRow(id);
        if (++writeCount % WRITES_PER_TICK == 0) {
            runTicks(1);
        }
    }

    private void writeRow(int id) {
        byte[] row = createRow();
        expectedRows.put(id, row);
        var writes = new WriteSet();
        writes.put(Family.ROWS, encodeKey(id), row);
        store.write(writes);
    }

    private void readRows(int firstId, int endId) {
        for (int id = firstId; id < endId; id++) {
            assertThat(store.get(Family.ROWS, encodeKey(id))).isEqualTo(expectedRows.get(id));
        }
    }

    private void checkRows() {
        expectedRows.keySet().forEach(id -> readRows(id, id + 1));
    }

    private void writeRowsAndReopen(int rowCount, int capacityBytes) {
        IntStream.range(0, rowCount).forEach(this::writeRow);
        reopenStore(capacityBytes);
    }

    private void reopenStore(int capacityBytes) {
        store.flush();
        runTasks();
        tier = tier.reopenTier();
        store = openStore(capacityBytes, capacityBytes);
    }

    private void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            store.handleTick();
            runTasks();
        }
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private long countResidentRows(int endId) {
        return IntStream.range(0, endId)
                .filter(id -> findRow(id) == Lookup.FOUND)
                .count();
    }

    private Lookup findRow(int id) {
        return store.openResidentAccess().findRecord(Family.ROWS, new ByteSlice(encodeKey(id)), new ByteWriter());
    }

    private boolean isCompressed(int id) {
        var key = new ByteSlice(encodeKey(id));
        Leaf leaf = store.getMemory().getTree(Family.ROWS).latchLeaf(key);
        int index = leaf.findKey(key);
        boolean isCompressed = index >= 0 && Tags.isCompressed(leaf.getTag(index));
        leaf.unlatch();
        return isCompressed;
    }

    private ResidentStore openStore(long capacityBytes, long maxCapacityBytes) {
        return new ResidentStore(
                tier,
                new ResidentOptions(
                        capacityBytes,
                        maxCapacityBytes,
                        CHECKPOINT_BYTES,
                        Long.MAX_VALUE,
                        true,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        new ResidentOptions.Environment(() -> 0, tasks::add, tasks::add, true, null)));
    }

    /** The keys are in the order of a hash of their ids, like those of base rows. */
    private static byte[] encodeKey(int id) {
        return new ByteWriter()
                .writeInt(1)
                .writeInt(id * 0x9E3779B1)
                .writeByte(1)
                .toByteArray();
    }

    /** Each byte of a compressible row has four random bits. */
    private byte[] createRow() {
        byte[] row = new byte[rowBytes];
        random.nextBytes(row);
        for (int index = 0; index < row.length && isCompressible; index++) {
            row[index] = (byte) ('a' + (row[index] & 15));
        }
        return row;
    }
}
