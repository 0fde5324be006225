package io.rangeview.storage.tablet;

import static io.rangeview.storage.StoreModel.ALL_KEYS;
import static io.rangeview.storage.tablet.TabletFixture.OPTIONS;
import static io.rangeview.storage.tablet.TabletFixture.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.Family;
import io.rangeview.storage.MapCheckpoint;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.SimulatedBlockDirectory;
import io.rangeview.storage.io.SimulatedBlockDirectory.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What merges keep bounded: memory, disk space, and the reads of a row. */
final class TabletMergerTest {
    private static final int ROW_COUNT = 20_000;
    private static final int DATA_BYTES = ROW_COUNT * 210;

    private final TabletFixture fixture = new TabletFixture(1, OPTIONS);

    @Test
    void overwritesKeepTheRunsTabletsAndFilesWithinTheirSizes() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT));
        overwriteRows(200);

        TabletSet set = fixture.tier.getSet();
        assertThat(set.getRunBytes()).isLessThanOrEqualTo(OPTIONS.runBytes());
        assertThat(set.getTablets())
                .allMatch(tablet -> tablet.getMainBytes() <= 2 * OPTIONS.tabletBytes())
                .hasSizeLessThan(3 * DATA_BYTES / OPTIONS.tabletBytes());
        assertThat(measureDiskBytes()).isLessThan(2L * DATA_BYTES);
        fixture.assertLatestRecords();
    }

    @Test
    void aRowTakesOneReadAndAnAbsentOneNone() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT).map(id -> 2 * id));
        IntStream.range(0, 30)
                .forEach(_ ->
                        fixture.writeRows(fixture.random.ints(500, 0, ROW_COUNT).map(id -> 2 * id)));
        var readCount = new AtomicInteger();
        fixture.directory.setListener(operation -> readCount.addAndGet(operation == Operation.READ ? 1 : 0));

        try (TierSnapshot snapshot = fixture.tier.getSnapshot()) {
            assertThat(IntStream.range(0, 1000)).allMatch(id -> snapshot.get(Family.ROWS, encodeKey(40 * id)) != null);
            assertThat(readCount.getAndSet(0)).isBetween(700, 1020);
            assertThat(IntStream.range(0, 1000))
                    .allMatch(id -> snapshot.get(Family.ROWS, encodeKey(40 * id + 1)) == null);
            assertThat(readCount.get()).isLessThan(40);
        }
    }

    @Test
    void aRowTakesASecondReadIfTheIndexesExceedTheirCache() {
        var small = new TabletFixture(1, new TabletOptions(4096, 64 << 10, 4096, 128 << 10, 1 << 20, 64 << 10, 4096));
        small.writeRows(IntStream.range(0, ROW_COUNT));
        var readCount = new AtomicInteger();
        small.directory.setListener(operation -> readCount.addAndGet(operation == Operation.READ ? 1 : 0));

        try (TierSnapshot snapshot = small.tier.getSnapshot()) {
            assertThat(small.random.ints(1000, 0, ROW_COUNT))
                    .allMatch(id -> snapshot.get(Family.ROWS, encodeKey(id)) != null);
        }

        assertThat(readCount.get()).isBetween(1500, 2000);
        assertThat(small.tier
                        .getSet()
                        .listExtents(ALL_KEYS)
                        .filter(Extent::isIndexCached)
                        .mapToInt(extent -> extent.getLocation().indexBytes())
                        .sum())
                .isBetween(1, 4096);
    }

    @Test
    void aScanReadsItsExpectedRowsInOneWindow() {
        var large =
                new TabletFixture(1, new TabletOptions(4096, 8 << 20, 4096, 128 << 10, 16 << 20, 64 << 10, 1 << 30));
        large.writeRows(IntStream.range(0, ROW_COUNT));
        var readCount = new AtomicInteger();
        large.directory.setListener(operation -> readCount.addAndGet(operation == Operation.READ ? 1 : 0));

        try (TierSnapshot snapshot = large.tier.getSnapshot();
                StoreIterator rows = snapshot.openIterator(Family.ROWS, encodeKey(777), ALL_KEYS.end(), false, false)) {
            rows.setExpectedRecordCount(500);
            assertThat(IntStream.range(0, 500)).allMatch(_ -> rows.next());
            assertThat(readCount).hasValue(1);
            assertThat(IntStream.range(0, 100)).allMatch(_ -> rows.next());
            assertThat(readCount).hasValue(2);
        }
    }

    @Test
    void bulkRowsWithNewKeysAreWrittenOnce() {
        fixture.writeRows(IntStream.concat(IntStream.range(0, 1000), IntStream.range(ROW_COUNT, ROW_COUNT + 1000)));
        fixture.writeInBulk(IntStream.range(1000, ROW_COUNT));
        int segmentCount = fixture.tier.getSet().getRuns().getFirst().segments().size();
        var writeCount = new AtomicInteger();
        fixture.directory.setListener(operation -> writeCount.addAndGet(operation == Operation.WRITE ? 1 : 0));

        fixture.runTasks(Integer.MAX_VALUE);

        assertThat(fixture.tier.getSet().getRuns()).isEmpty();
        assertThat(writeCount.get()).isLessThan(segmentCount / 8);
        overwriteRows(1);
        fixture.restartAfterPowerLoss();
        fixture.assertLatestRecords();
    }

    @Test
    void aMergeAdoptsNoSegmentWithDeletedRows() {
        fixture.writeInBulk(IntStream.range(0, 2000));
        WriteSet deletion = new WriteSet();
        deletion.deleteRange(Family.ROWS, encodeKey(500), encodeKey(1000));
        fixture.writeCheckpoint(deletion);

        fixture.runTasks(Integer.MAX_VALUE);

        assertThat(fixture.tier.getSet().getRuns()).isEmpty();
        fixture.assertLatestRecords();
    }

    @Test
    void smallChangesFormAFewDeltaExtents() {
        var sparse =
                new TabletFixture(1, new TabletOptions(4096, 1 << 20, 4096, 128 << 10, 4 << 20, 64 << 10, 1 << 30));
        sparse.writeRows(IntStream.range(0, 4000));
        List<Integer> deltaCounts = new ArrayList<>();

        for (int round = 0; round < 8; round++) {
            WriteSet writes = new WriteSet();
            sparse.random
                    .ints(round == 0 ? 800 : 30, 0, 4000)
                    .forEach(id -> writes.put(Family.ROWS, encodeKey(id), sparse.drawBytes(200)));
            sparse.random.ints(10, 0, 4000).forEach(id -> writes.delete(Family.ROWS, encodeKey(id)));
            sparse.writeCheckpoint(writes);
            sparse.runTasks(Integer.MAX_VALUE);
            sparse.restartAfterPowerLoss();
            sparse.assertLatestRecords();
            deltaCounts.add(
                    sparse.tier.getSet().getTablets().getFirst().deltas().size());
        }

        // The large first one stays.
        assertThat(deltaCounts).containsExactly(1, 2, 3, 4, 2, 3, 4, 2);
    }

    @Test
    void noCheckpointFreesASegmentThatAnUncommittedMergeHasAdopted() {
        var large =
                new TabletFixture(1, new TabletOptions(4096, 64 << 10, 4 << 20, 64 << 20, 1 << 20, 64 << 10, 1 << 30));
        large.writeInBulk(IntStream.range(0, 4000));
        IntStream.range(0, 4).forEach(run -> large.writeInBulk(IntStream.range(4000 + 200 * run, 4200 + 200 * run)));
        large.runTasks(1);

        large.writeRows(IntStream.of(0));
        IntStream.range(0, 3).forEach(_ -> large.writeRows(IntStream.range(10_000, 11_000)));

        large.assertLatestRecords();
    }

    @Test
    void aCheckpointMergesByItselfIfTheMergerGetsNoTime() {
        for (int round = 0; round < 50; round++) {
            WriteSet writes = new WriteSet();
            fixture.random.ints(500, 0, ROW_COUNT).forEach(id -> writes.put(Family.ROWS, encodeKey(id), new byte[200]));
            fixture.writeCheckpoint(writes);

            assertThat(fixture.tier.getSet().getRunBytes())
                    .isLessThan(OPTIONS.getMaxRunBytes() + 2 * writes.getByteCount());
        }
    }

    @Test
    void onlyASecondUnmergedCheckpointIsABacklog() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT));
        overwriteRows(20);
        WriteSet writes = new WriteSet();
        IntStream.range(0, 1500).forEach(id -> writes.put(Family.ROWS, encodeKey(13 * id), new byte[200]));

        fixture.writeCheckpoint(writes);
        assertThat(fixture.tier.getBacklog()).isEqualTo(Backlog.NONE);
        fixture.writeCheckpoint(writes);
        assertThat(fixture.tier.getBacklog()).isNotEqualTo(Backlog.NONE);
    }

    @Test
    void smallCheckpointsLeaveFewRunsAndCauseNoMerge() {
        var large = new TabletFixture(
                1, new TabletOptions(4096, 64 << 10, 16 << 20, 128 << 10, 1 << 20, 64 << 10, 1 << 30));

        IntStream.range(0, 500).forEach(_ -> large.writeRows(large.random.ints(10, 0, ROW_COUNT)));

        assertThat(large.tier.getSet().getRuns()).hasSizeLessThan(20);
        assertThat(large.tier.getSet().getTablets()).singleElement().matches(tablet -> tablet.main() == null);
        large.assertLatestRecords();
    }

    @Test
    void aRangeDeletionReturnsItsSpaceAndTabletsWithoutLaterWrites() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT));
        WriteSet deletion = new WriteSet();
        deletion.deleteRange(Family.ROWS, encodeKey(100), encodeKey(ROW_COUNT - 100));

        fixture.writeCheckpoint(deletion);
        fixture.runTasks(Integer.MAX_VALUE);

        assertThat(measureDiskBytes()).isLessThan(DATA_BYTES / 4);
        assertThat(fixture.tier.getSet().getTablets()).hasSizeLessThan(5);
        fixture.assertLatestRecords();
    }

    @Test
    void aSnapshotPinsOnlyItsOwnVersionOfItsKeys() {
        fixture.writeRows(IntStream.range(0, ROW_COUNT));
        overwriteRows(100);
        long unpinnedBytes = measureDiskBytes();
        var keys = new KeyRange(encodeKey(100), encodeKey(200));
        List<String> expectedLines = fixture.model.describeRecords(Family.ROWS, keys);
        TierSnapshot wholeSnapshot = fixture.tier.getSnapshot();
        try (TierSnapshot narrowed = wholeSnapshot.openNarrowedSnapshot(Map.of(Family.ROWS, List.of(keys)))) {
            overwriteRows(200);
            long pinnedBytes = measureDiskBytes();
            assertThat(pinnedBytes).isBetween(unpinnedBytes + DATA_BYTES / 2, 2 * unpinnedBytes + DATA_BYTES / 4);

            wholeSnapshot.close();
            overwriteRows(100);

            assertThat(measureDiskBytes()).isLessThan(pinnedBytes - DATA_BYTES / 2);
            assertThat(StoreModel.describeRecords(narrowed, Family.ROWS, keys, false))
                    .isEqualTo(expectedLines);
        }
    }

    @Test
    void storesLongKeysWithACommonPrefix() {
        WriteSet writes = new WriteSet();
        for (int id = 0; id < 200; id++) {
            byte[] key = new byte[id % 2 == 0 ? 20_000 + id : id];
            writes.put(Family.ROWS, key, fixture.drawBytes(id));
        }

        fixture.writeCheckpoint(writes);
        fixture.runTasks(Integer.MAX_VALUE);

        fixture.restartAfterPowerLoss();
        fixture.assertLatestRecords();
    }

    /** Each checkpoint adds one to some rows, and stores the sum of all in another family. */
    @Test
    void concurrentReadersSeeWholeCheckpoints() {
        var directory = new SimulatedBlockDirectory(Runnable::run);
        var isWriting = new AtomicBoolean(true);
        try (ExecutorService threads = Executors.newFixedThreadPool(4);
                var tier = new TabletTier(
                        new SimulatedCommitTier(), directory, OPTIONS, fixture.random.split(), threads, (_, _) -> {})) {
            List<CompletableFuture<Void>> readers = IntStream.range(0, 3)
                    .mapToObj(_ -> CompletableFuture.runAsync(() -> checkSums(tier, isWriting), threads))
                    .toList();
            try {
                writeSums(tier);
            } finally {
                isWriting.set(false);
            }

            readers.forEach(CompletableFuture::join);
            tier.checkNoFailure();
            assertThat(tier.getSet().getTablets()).hasSizeGreaterThan(5);
        }
    }

    private void writeSums(TabletTier tier) {
        int[] counts = new int[5000];
        for (int flushNumber = 1; flushNumber <= 400; flushNumber++) {
            WriteSet writes = new WriteSet();
            fixture.random
                    .ints(flushNumber % 50 < 25 ? 300 : 10, 0, counts.length)
                    .forEach(id -> writes.put(Family.ROWS, encodeKey(id), Arrays.copyOf(encodeKey(++counts[id]), 200)));
            writes.put(
                    Family.STATE, encodeKey(0), encodeKey(Arrays.stream(counts).sum()));
            tier.writeCheckpoint(new MapCheckpoint(flushNumber).addWrites(writes));
            tier.refreshStatistics();
        }
    }

    private static void checkSums(TabletTier tier, AtomicBoolean isWriting) {
        while (isWriting.get()) {
            try (TierSnapshot snapshot = tier.getSnapshot();
                    StoreIterator rows =
                            snapshot.openIterator(Family.ROWS, ALL_KEYS.start(), ALL_KEYS.end(), false, false)) {
                int sum = 0;
                while (rows.next()) {
                    sum += rows.borrowValue().readInt();
                }
                byte[] storedSum = snapshot.get(Family.STATE, encodeKey(0));
                assertThat(sum).isEqualTo(storedSum == null ? 0 : ByteReader.getInt(storedSum, 0));
            }
        }
    }

    private void overwriteRows(int checkpointCount) {
        IntStream.range(0, checkpointCount).forEach(_ -> fixture.writeRows(fixture.random.ints(500, 0, ROW_COUNT)));
    }

    private long measureDiskBytes() {
        fixture.tier.refreshStatistics();
        return fixture.tier.getDiskBytes();
    }
}
