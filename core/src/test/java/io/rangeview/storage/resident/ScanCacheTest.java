package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which scans of a view store read its tier. */
class ScanCacheTest {
    private static final int CAPACITY_BYTES = 1 << 20;
    private static final int VALUE_BYTES = 300;
    private static final int PAGE_RECORD_COUNT = 50;

    private final PageAllocator allocator = new PageAllocator(ResidentOptions.DEFAULT_PAGE_BYTES, true);
    private final SimulatedTier tier = new SimulatedTier(Runnable::run);
    private final ResidentStore store = openStore(tier, false);

    @Test
    void cachedScanReadsNoStoredRecordAfterFlush() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);
        assertThat(isScanCached(0, 1000, false)).isFalse();
        writeAndFlush(100, 400, new byte[VALUE_BYTES + 1]);

        assertThat(isScanCached(0, 1000, false)).isTrue();
    }

    @Test
    void pointReadUsesCachedInterval() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);
        isScanCached(0, 1000, false);
        writeAndFlush(100, 101, new byte[1]);
        long readCount = tier.getReadCount();

        try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
            assertThat(snapshot.get(Family.ROWS, encodeKey(100))).hasSize(1);
            assertThat(snapshot.get(Family.ROWS, encodeKey(200))).isNull();
        }
        assertThat(tier.getReadCount()).isEqualTo(readCount);
    }

    @Test
    void viewStoreCountsOnlyScans() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);

        readKeyTwice(store, 1);
        isScanCached(0, 100, false);
        isScanCached(0, 100, false);
        try (ResidentSnapshot snapshot =
                        requireNonNull(store.openResidentAccess().tryOpenSnapshot());
                StoreIterator row = snapshot.openResidentIterator(
                        new Scan(encodeKey(1), KeyRange.getSuccessor(encodeKey(1)), false, false))) {
            assertThat(row.next()).isTrue();
        }

        assertThat(store.getCacheUsage().missCount()).isEqualTo(1);
        assertThat(store.getCacheUsage().hitCount()).isEqualTo(1);
    }

    @Test
    void baseStoreCountsPointHitsAndMissesOfSnapshots() {
        ResidentStore baseStore = openStore(new SimulatedTier(Runnable::run), true);

        readKeyTwice(baseStore, 1);

        assertThat(baseStore.getCacheUsage().missCount()).isEqualTo(1);
        assertThat(baseStore.getCacheUsage().hitCount()).isEqualTo(1);
    }

    @Test
    void bulkScanNeitherReadsNorFillsCache() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);

        assertThat(isScanCached(0, 200, true)).isFalse();
        assertThat(isScanCached(0, 200, false)).isFalse();
        assertThat(isScanCached(0, 200, true)).isFalse();
    }

    @Test
    void nonFillingSnapshotReadsTheCacheAndAddsNothing() {
        writeAndFlush(0, 200, new byte[VALUE_BYTES]);

        assertThat(countDiskRecordsWithoutFilling()).isEqualTo(200);
        assertThat(isScanCached(0, 1000, false)).isFalse();
        assertThat(countDiskRecordsWithoutFilling()).isZero();
    }

    @Test
    void longScanCachesOnlyItsStart() {
        writeAndFlush(0, 3000, new byte[VALUE_BYTES]);
        isScanCached(0, 3000, false);

        assertThat(isScanCached(0, 1000, false)).isTrue();
        assertThat(isScanCached(0, 3000, false)).isFalse();
    }

    @Test
    void queueStaysCachedAndLeavesNoDeletions() {
        isScanCached(0, Integer.MAX_VALUE, false);
        isScanCached(0, Integer.MAX_VALUE, false);
        for (int head = 0; head < 20_000; head += 100) {
            writeAndFlush(head, head + 100, new byte[VALUE_BYTES]);
            assertThat(isScanCached(0, Integer.MAX_VALUE, false)).isTrue();
            writeAndFlush(head, head + 100, null);
        }

        assertThat(store.getCacheUsage().usedBytes()).isLessThanOrEqualTo(5L * ResidentOptions.DEFAULT_PAGE_BYTES);
    }

    @Test
    void fullCacheKeepsAdjacentIntervalsUnderUniformReads() {
        // With its key, slot and share of free space, a record takes 30% more than its value.
        assertHitsUnderUniformReads(3 * CAPACITY_BYTES / (VALUE_BYTES * 13 / 10));
    }

    @Test
    @ExpectedFailure(message = "[cached scans]")
    void servesAFifthOfUniformScansIfTheValuesAreThreeTimesItsCapacity() {
        assertHitsUnderUniformReads(3 * CAPACITY_BYTES / VALUE_BYTES);
    }

    @Test
    void shortScansEvictTheRecordsOfLongScansFirst() {
        writeAndFlush(0, 1400, new byte[1000]);
        for (int start = 800; start < 1400; start += 200) {
            isScanCached(start, start + 200, false);
        }

        for (int start = 0; start < 800; start += 20) {
            isScanCached(start, start + 20, false);
        }

        assertThat(isScanCached(0, 800, false))
                .as("whether the short scans are cached")
                .isTrue();
        assertThat(isScanCached(800, 1400, false)).isFalse();
    }

    private void assertHitsUnderUniformReads(int keyCount) {
        int scanCount = 10_000;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        var random = new SplittableRandom(1);
        for (int index = 0; index < scanCount; index++) {
            int start = random.nextInt(keyCount - PAGE_RECORD_COUNT);
            isScanCached(start, start + PAGE_RECORD_COUNT, false);
        }

        // A third of the records fit. Admitting every scan would serve 7% of the scans whole.
        assertThat(store.getCacheUsage().hitCount()).as("cached scans").isGreaterThan(scanCount / 5);
    }

    @Test
    void shortScansDisplaceOnlyTheRowsOfLongScans() {
        int shortKeyCount = 40 * PAGE_RECORD_COUNT;
        int longRecordCount = 10 * PAGE_RECORD_COUNT;
        int queueEnd = shortKeyCount + longRecordCount;
        int keyCount = queueEnd + 5 * longRecordCount;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        // This scan is short, although the tier still has the deleted rows.
        var deletions = new WriteSet();
        IntStream.range(shortKeyCount, queueEnd - PAGE_RECORD_COUNT)
                .forEach(id -> deletions.delete(Family.ROWS, encodeKey(id)));
        store.write(deletions);
        isScanCached(shortKeyCount, queueEnd, false);
        store.flush();
        for (int start = queueEnd; start < keyCount; start += longRecordCount) {
            isScanCached(start, start + longRecordCount, false);
        }

        for (int start = 0; start < shortKeyCount; start += PAGE_RECORD_COUNT) {
            isScanCached(start, start + PAGE_RECORD_COUNT, false);
            store.handleTick();
        }

        assertThat(isScanCached(0, shortKeyCount, false)).isTrue();
        // The gap after the last row ends at an evicted row.
        assertThat(isScanCached(shortKeyCount, queueEnd - 1, false)).isTrue();
    }

    @Test
    void packsLeavesBeforeItEvictsRows() {
        int keyCount = CAPACITY_BYTES * 3 / 4 / VALUE_BYTES;
        isScanCached(0, Integer.MAX_VALUE, false);
        isScanCached(0, Integer.MAX_VALUE, false);
        List<Integer> ids = IntStream.range(0, keyCount).boxed().collect(toCollection(ArrayList::new));
        Collections.shuffle(ids, new Random(1));

        // Random inserts leave the leaves two thirds full, so the rows fit only if those are packed.
        for (int id : ids) {
            writeAndFlush(id, id + 1, new byte[VALUE_BYTES]);
            store.handleTick();
        }

        assertThat(isScanCached(0, keyCount, false)).isTrue();
    }

    @Test
    void fullCacheAdmitsRepeatedScanAndKeepsItDuringPaging() {
        int keyCount = 3 * CAPACITY_BYTES / VALUE_BYTES;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        IntConsumer pagedScan = firstKey -> {
            for (int start = firstKey; start < keyCount - 2 * PAGE_RECORD_COUNT; start += PAGE_RECORD_COUNT) {
                isScanCached(start, start + PAGE_RECORD_COUNT, false);
            }
        };
        pagedScan.accept(0);
        assertThat(isScanCached(keyCount - PAGE_RECORD_COUNT, keyCount, false)).isFalse();
        isScanCached(keyCount - PAGE_RECORD_COUNT, keyCount, false);
        pagedScan.accept(keyCount / 2);

        assertThat(isScanCached(keyCount - PAGE_RECORD_COUNT, keyCount, false)).isTrue();
    }

    @Test
    void borrowsTheUnusedPagesOfAnotherStoreAndReturnsThem() {
        ResidentStore otherStore = openStore(new SimulatedTier(Runnable::run), true);
        int keyCount = CAPACITY_BYTES * 5 / 4 / VALUE_BYTES;
        writeAndFlush(0, keyCount, new byte[VALUE_BYTES]);
        for (int start = 0; start < keyCount; start += PAGE_RECORD_COUNT) {
            isScanCached(start, start + PAGE_RECORD_COUNT, false);
            store.handleTick();
        }
        assertThat(isScanCached(0, keyCount, false)).isTrue();

        var random = new SplittableRandom(1);
        for (int id = 0; id < keyCount; id++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            var writes = new WriteSet();
            writes.put(Family.ROWS, encodeKey(id), value);
            otherStore.write(writes);
            store.handleTick();
            otherStore.handleTick();
        }

        assertThat(store.getCacheUsage().usedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES);
        assertThat(otherStore.getCacheUsage().usedBytes()).isGreaterThan(CAPACITY_BYTES * 7 / 8);
    }

    private ResidentStore openStore(SimulatedTier storeTier, boolean isReadByKey) {
        return new ResidentStore(
                storeTier,
                new ResidentOptions(
                        CAPACITY_BYTES,
                        CAPACITY_BYTES,
                        CAPACITY_BYTES / 4,
                        Long.MAX_VALUE,
                        isReadByKey,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        new ResidentOptions.Environment(() -> 0, Runnable::run, Runnable::run, true, null)),
                allocator);
    }

    /** Writes the keys in {@code [start, end)}. A null {@code value} deletes them. */
    private void writeAndFlush(int start, int end, byte @Nullable [] value) {
        var writes = new WriteSet();
        for (int id = start; id < end; id++) {
            if (value == null) {
                writes.delete(Family.ROWS, encodeKey(id));
            } else {
                writes.put(Family.ROWS, encodeKey(id), value);
            }
        }
        store.write(writes);
        store.flush();
    }

    /** Scans the keys in {@code [start, end)}, and returns whether that has not read the tier. */
    private boolean isScanCached(int start, int end, boolean isBulkScan) {
        long readCount = tier.getReadCount();
        try (StoreSnapshot snapshot = store.openCachingSnapshot();
                StoreIterator rows =
                        snapshot.openIterator(Family.ROWS, encodeKey(start), encodeKey(end), false, isBulkScan)) {
            while (rows.next()) {
                assertThat(rows.getValueLength()).isPositive();
            }
        }
        return tier.getReadCount() == readCount;
    }

    private long countDiskRecordsWithoutFilling() {
        try (StoreSnapshot snapshot = store.openNonFillingSnapshot();
                StoreIterator rows = snapshot.openIterator(Family.ROWS, encodeKey(0), encodeKey(1000), false, false)) {
            while (rows.next()) {
                assertThat(rows.getValueLength()).isPositive();
            }
            return rows.getDiskRecordCount();
        }
    }

    private static void readKeyTwice(ResidentStore readStore, int id) {
        try (StoreSnapshot snapshot = readStore.openCachingSnapshot()) {
            assertThat(snapshot.get(Family.ROWS, encodeKey(id))).isEqualTo(snapshot.get(Family.ROWS, encodeKey(id)));
        }
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter().writeInt(id).toByteArray();
    }
}
