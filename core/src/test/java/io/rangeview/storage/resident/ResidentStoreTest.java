package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentAccess.Lookup;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreContract;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ResidentStoreTest extends StoreContract {
    private static final int CAPACITY_BYTES = 2 << 20;
    private static final int CHECKPOINT_BYTES = 128 << 10;
    private static final long AGE_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SimulatedTier tier = new SimulatedTier(tasks::add);
    private long nowNanos;
    private ResidentStore store = openStore(tier, true);

    @Override
    protected Store getStore() {
        return store;
    }

    @Override
    protected Store recoverFromCrash() {
        return openStore(tier.reopenTier(), true);
    }

    @Test
    void writtenRowsAndLoadedAbsencesNeedNoFurtherTierRead() {
        writeRows(0, 100);
        store.flush();
        assertThat(store.get(Family.ROWS, encodeKey(1000))).isNull();
        long readCount = tier.getReadCount();

        assertThat(findRow(7)).isEqualTo(Lookup.FOUND);
        assertThat(findRow(1000)).isEqualTo(Lookup.ABSENT);
        assertThat(findRow(1001)).isEqualTo(Lookup.NOT_RESIDENT);
        assertThat(tier.getReadCount()).isEqualTo(readCount);
    }

    @Test
    void absencesStayKnownAfterARangeDeletion() {
        store.loadFirstRows();
        writeRows(0, 100);
        store.flush();
        var writes = new WriteSet();
        writes.deleteRange(Family.ROWS, encodeKey(10), encodeKey(90));
        store.write(writes);
        store.flush();

        assertThat(IntStream.range(10, 90).mapToObj(this::findRow)).containsOnly(Lookup.ABSENT);
    }

    @Test
    void missesStartAScanThatMakesAllRowsAndAbsencesResident() {
        writeRows(0, 2000);
        store.flush();
        store = openStore(tier.reopenTier(), true);
        store.loadFirstRows();
        assertThat(findRow(1)).isEqualTo(Lookup.FOUND);
        assertThat(findRow(1999)).isEqualTo(Lookup.NOT_RESIDENT);

        for (int id = 10_000; id < 20_000; id++) {
            assertThat(store.get(Family.ROWS, encodeKey(id))).isNull();
        }
        for (int count = 0; count < 10; count++) {
            tickAfter(0);
        }

        assertThat(IntStream.range(0, 2000).mapToObj(this::findRow)).containsOnly(Lookup.FOUND);
        assertThat(findRow(5000)).isEqualTo(Lookup.ABSENT);
    }

    @Test
    void failedLoadIsAnErrorAndCachesNoAbsence() {
        writeRows(0, 1);
        store.flush();
        SimulatedTier reopenedTier = tier.reopenTier();
        store = openStore(reopenedTier, true);
        reopenedTier.setReadListener(() -> {
            throw new StorageException("injected");
        });
        List<@Nullable StorageException> failures = new ArrayList<>();
        var keys = new KeyBatch();
        keys.addKey(encodeKey(0), 0, encodeKey(0).length);

        store.openResidentAccess().loadKeys(keys, failures::add);
        store.openResidentAccess().loadInterval(new Scan(encodeKey(0), encodeKey(9), false, false), 5, failures::add);
        runTasks();

        assertThat(failures).hasSize(2).doesNotContainNull();
        assertThat(findRow(0)).isEqualTo(Lookup.NOT_RESIDENT);
        assertThat(reopenedTier.getOpenSnapshotCount()).isZero();
    }

    @Test
    void cachedPageStaysResidentWhileItsRowsMoveAndAreCheckpointed() {
        store = openStore(tier, false);
        writeRows(0, 120);
        store.flush();
        var page = new Scan(encodeKey(0), encodeKey(10_000), false, false);
        assertThat(countResidentRows(page)).isEmpty();
        store.openResidentAccess().loadInterval(page, 1000, _ -> {});
        runTasks();

        for (int id = 0; id < 2000; id++) {
            var writes = new WriteSet();
            writes.delete(Family.ROWS, encodeKey(id));
            writes.put(Family.ROWS, encodeKey(id + 120), createRow(id));
            store.write(writes);
            if (id % 300 == 0) {
                store.flush();
            }
            assertThat(countResidentRows(page)).hasValue(120);
        }
    }

    @Test
    void continuedLoadsMakeTheWholeScanResidentInBothDirections() {
        for (boolean isReversed : new boolean[] {false, true}) {
            store = openStore(tier.reopenTier(), false);
            writeRows(0, 100);
            store.flush();
            var scan = new Scan(encodeKey(0), encodeKey(10_000), isReversed, false);
            int loadCount = 0;
            for (Scan rest = findRemainingScan(scan); rest != null && loadCount < 20; rest = findRemainingScan(scan)) {
                store.openResidentAccess().loadInterval(rest, 10, _ -> {});
                runTasks();
                loadCount++;
            }

            assertThat(loadCount).isBetween(10, 11);
            assertThat(countResidentRows(scan)).hasValue(100);
        }
    }

    @Test
    void residentScanStopsInALongRunOfDeletions() {
        store.loadFirstRows();
        writeRows(0, 1);
        writeRows(20_000, 20_001);
        var deletions = new WriteSet();
        IntStream.range(1, 20_000).forEach(id -> deletions.delete(Family.ROWS, encodeKey(id)));
        var rows = new WriteSet();
        IntStream.range(1, 20_000).forEach(id -> rows.put(Family.ROWS, encodeKey(id), new byte[1]));
        store.write(rows);
        store.flush();
        store.write(deletions);

        Scan rest = Objects.requireNonNull(findRemainingScan(new Scan(encodeKey(0), encodeKey(30_000), false, false)));

        try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
            long readCount = tier.getReadCount();
            assertThat(StoreModel.describeRecords(snapshot, Family.ROWS, new KeyRange(rest.start(), rest.end()), false))
                    .hasSize(1);
            assertThat(tier.getReadCount()).isEqualTo(readCount);
        }
    }

    @Test
    void plainSnapshotReadsCheckpointedRowsFromTheTier() {
        writeRows(0, 10);
        store.flush();
        tier.setReadListener(() -> {
            throw new StorageException("damaged file");
        });

        try (StoreSnapshot plain = store.openSnapshot();
                StoreSnapshot caching = store.openCachingSnapshot()) {
            assertThat(caching.get(Family.ROWS, encodeKey(1))).isEqualTo(createRow(1));
            assertThatThrownBy(() -> plain.get(Family.ROWS, encodeKey(1))).hasMessage("damaged file");
        }
    }

    @Test
    void keepsRowsThatFitOnlyCompressed() {
        int rowCount = CAPACITY_BYTES * 11 / 10 / 440;
        for (int round = 0; round < 3; round++) {
            for (int id = 0; id < rowCount; id += 20) {
                writeRows(id, id + 20);
                runTasks();
                store.handleTick();
            }
        }

        long residentCount = IntStream.range(0, rowCount)
                .filter(id -> findRow(id) == Lookup.FOUND)
                .count();
        assertThat(residentCount).isGreaterThan(rowCount * 98L / 100);
        assertThat(store.getCacheUsage().usedBytes()).isLessThanOrEqualTo(CAPACITY_BYTES * 21 / 20);
        for (int id = 0; id < rowCount; id++) {
            assertThat(store.get(Family.ROWS, encodeKey(id))).isEqualTo(createRow(id));
        }
    }

    @Test
    void keepsInsertedRowsThatFitOnlyIfNearlyAllAreCompressed() {
        int rowCount = CAPACITY_BYTES * 4 / 3 / 400;
        IntStream.range(0, rowCount).forEach(id -> replaceRow(id, createRow(id)));

        assertThat(countResidentKeys(0, rowCount)).as("resident rows").isEqualTo(rowCount);
    }

    @Test
    void keepsFrequentRowsAmongRowsThatAreWrittenOnce() {
        var random = new SplittableRandom(1);
        int frequentCount = 3000;
        for (int step = 0; step < 100_000; step++) {
            byte[] row = new byte[400];
            random.nextBytes(row);
            replaceRow(step % 5 == 0 ? frequentCount + step : random.nextInt(frequentCount), row);
        }

        assertThat(countResidentKeys(0, frequentCount)).as("frequent rows").isGreaterThan(frequentCount * 9L / 10);
        assertThat(countResidentKeys(frequentCount, 60_000))
                .as("rows written once")
                .isZero();
    }

    @Test
    void compressesNothingWhileTheRowsFitEasily() {
        int rowCount = 2000;
        for (int round = 0; round < 10; round++) {
            var deletions = new WriteSet();
            IntStream.range(0, rowCount).forEach(id -> deletions.delete(Family.ROWS, encodeKey(id)));
            store.write(deletions);
            IntStream.range(0, rowCount).forEach(id -> replaceRow(id, createRow(id)));
        }

        assertThat(store.getCacheUsage().usedBytes()).isGreaterThan(rowCount * 400L);
    }

    @Test
    void damagedCleanRowIsReadFromTheTierAndDamagedDirtyRowIsAnError() {
        writeRows(0, 1);
        store.flush();
        writeRows(1, 2);
        flipValueBit(0);

        assertThat(store.get(Family.ROWS, encodeKey(0))).isEqualTo(createRow(0));
        try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
            var model = new StoreModel();
            model.getRecords(Family.ROWS).putAll(Map.of(encodeKey(0), createRow(0), encodeKey(1), createRow(1)));
            model.assertEqualScans(snapshot, Family.ROWS, StoreModel.ALL_KEYS);
        }
        flipValueBit(1);
        assertThatThrownBy(() -> store.get(Family.ROWS, encodeKey(1))).hasMessageContaining("checksum mismatch");
        assertThatThrownBy(store::flush).hasMessageContaining("checksum mismatch");
        assertThat(store.isFlushComplete(2)).isFalse();
    }

    @Test
    void refusesInlineBatchesWhileTwoFlushPeriodsAreFull() {
        ResidentAccess access = store.openResidentAccess();
        int batchCount = 0;
        while (access.hasRoomForBatch()) {
            writeRows(batchCount, ++batchCount);
        }

        assertThat(store.getPendingDiskBytes()).isBetween(2L * CHECKPOINT_BYTES, 2L * CHECKPOINT_BYTES + 1000);
        assertThat(store.isNearWriteStall()).isTrue();
        runTasks();
        assertThat(access.hasRoomForBatch()).isTrue();
        assertThat(store.isFlushComplete(1)).isTrue();
        assertThat(store.isFlushComplete(2)).isFalse();
    }

    @Test
    void overwritesOfOneRowTakeNoFurtherSpace() {
        for (int count = 0; count < 10_000; count++) {
            writeRows(0, 1);
        }

        assertThat(store.getPendingDiskBytes()).isLessThan(1000);
        assertThat(store.getNextFlushNumber()).isEqualTo(1);
    }

    @Test
    void checkpointsOldWritesAndEarlierAfterARangeDeletion() {
        writeRows(0, 1);
        tickAfter(0);
        tickAfter(AGE_NANOS - 1);
        assertThat(store.isFlushComplete(1)).isFalse();
        tickAfter(1);
        assertThat(store.isFlushComplete(1)).isTrue();

        var writes = new WriteSet();
        writes.deleteRange(Family.ROWS, encodeKey(0), encodeKey(1));
        store.write(writes);
        tickAfter(0);
        tickAfter(TimeUnit.SECONDS.toNanos(5));
        assertThat(store.isFlushComplete(2)).isTrue();
    }

    @Test
    void failedCheckpointFailsLaterWritesAndKeepsTheRowsReadable() {
        writeRows(0, 1);
        tier.setCheckpointListener(() -> {
            throw new StorageException("injected");
        });

        assertThatThrownBy(store::flush).hasMessage("injected");
        assertThatThrownBy(() -> writeRows(1, 2)).hasMessage("injected");
        assertThat(store.isFlushComplete(1)).isFalse();
        assertThat(store.get(Family.ROWS, encodeKey(0))).isEqualTo(createRow(0));
    }

    @Test
    void narrowedSnapshotKeepsOnlyItsOwnRows() {
        store = openStore(tier, false);
        writeRows(0, 200);
        try (StoreSnapshot snapshot = store.openSnapshot()) {
            for (int round = 0; round < 2; round++) {
                assertThat(snapshot.pinsObsoleteMemory()).isFalse();
                writeRows(0, 1);
                store.flush();
            }
            assertThat(snapshot.pinsObsoleteMemory()).isTrue();
            assertThat(store.getCacheUsage().usedBytes()).isGreaterThan(200 * 400);

            assertThat(snapshot.tryRetainRanges(Map.of(Family.ROWS, List.of(new KeyRange(encodeKey(0), encodeKey(5))))))
                    .isTrue();
            writeRows(0, 1);
            store.flush();
            store.handleTick();

            assertThat(snapshot.pinsObsoleteMemory()).isFalse();
            assertThat(store.getCacheUsage().usedBytes())
                    .as("four empty leaves and the excerpt")
                    .isEqualTo(5L * ResidentOptions.DEFAULT_PAGE_BYTES);
            assertThat(snapshot.get(Family.ROWS, encodeKey(4))).isEqualTo(createRow(4));
        }
        assertThat(store.getCacheUsage().usedBytes()).isEqualTo(4L * ResidentOptions.DEFAULT_PAGE_BYTES);
    }

    @Test
    void evictsChangeLogRecordsThatASnapshotKeptPastTheirCheckpoint() {
        var writes = new WriteSet();
        IntStream.range(0, 100).forEach(id -> writes.put(Family.CHANGE_LOG, encodeKey(id), createRow(id)));
        store.write(writes);
        try (StoreSnapshot _ = store.openSnapshot()) {
            store.flush();
        }

        store.getMemory().pool().setCapacityBytes(0);
        IntStream.range(0, 5).forEach(_ -> tickAfter(0));

        assertThat(store.getCacheUsage().usedBytes()).isEqualTo(4L * ResidentOptions.DEFAULT_PAGE_BYTES);
    }

    @Test
    void closeFlushesAndFailsLaterCalls() {
        writeRows(0, 1);
        store.close();

        assertThat(openStore(tier.reopenTier(), true).get(Family.ROWS, encodeKey(0)))
                .isEqualTo(createRow(0));
        assertThatThrownBy(() -> store.get(Family.ROWS, encodeKey(0))).isInstanceOf(StorageException.class);
        assertThatThrownBy(() -> writeRows(0, 1)).isInstanceOf(StorageException.class);
        assertThatThrownBy(store::openSnapshot).isInstanceOf(StorageException.class);
    }

    private ResidentStore openStore(SimulatedTier storeTier, boolean isReadByKey) {
        var environment = new ResidentOptions.Environment(() -> nowNanos, tasks::add, tasks::add, true, null);
        return new ResidentStore(
                storeTier,
                new ResidentOptions(
                        CAPACITY_BYTES,
                        CAPACITY_BYTES,
                        CHECKPOINT_BYTES,
                        AGE_NANOS,
                        isReadByKey,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        environment));
    }

    private void tickAfter(long delayNanos) {
        nowNanos += delayNanos;
        store.handleTick();
        runTasks();
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void writeRows(int firstId, int endId) {
        var writes = new WriteSet();
        for (int id = firstId; id < endId; id++) {
            writes.put(Family.ROWS, encodeKey(id), createRow(id));
        }
        store.write(writes);
    }

    /** Reads the row first, as apply does. */
    private void replaceRow(int id, byte[] row) {
        var _ = findRow(id);
        var writes = new WriteSet();
        writes.put(Family.ROWS, encodeKey(id), row);
        store.write(writes);
        runTasks();
        if (id % 20 == 0) {
            tickAfter(0);
        }
    }

    private long countResidentKeys(int firstId, int endId) {
        return IntStream.range(firstId, endId)
                .filter(id -> findRow(id) == Lookup.FOUND)
                .count();
    }

    private Lookup findRow(int id) {
        return store.openResidentAccess().findRecord(Family.ROWS, new ByteSlice(encodeKey(id)), new ByteWriter());
    }

    private @Nullable Scan findRemainingScan(Scan scan) {
        try (ResidentSnapshot snapshot =
                        Objects.requireNonNull(store.openResidentAccess().tryOpenSnapshot());
                ResidentSnapshot.ResidentIterator rows = snapshot.openResidentIterator(scan)) {
            StoreModel.describeRecords(rows);
            return rows.findRemainingScan();
        }
    }

    /** The result is empty if a part of {@code scan} is not resident. */
    private OptionalInt countResidentRows(Scan scan) {
        try (ResidentSnapshot snapshot =
                        Objects.requireNonNull(store.openResidentAccess().tryOpenSnapshot());
                ResidentSnapshot.ResidentIterator rows = snapshot.openResidentIterator(scan)) {
            int rowCount = StoreModel.describeRecords(rows).size();
            return rows.findRemainingScan() == null ? OptionalInt.of(rowCount) : OptionalInt.empty();
        }
    }

    private void flipValueBit(int id) {
        var key = new ByteSlice(encodeKey(id));
        LeafTree tree = store.getMemory().getTree(Family.ROWS);
        Leaf leaf = tree.latchLeaf(key);
        long address = leaf.getRecordAddress(leaf.findKey(key)) + 100;
        NativeMemory.setInt(address, NativeMemory.getInt(address) ^ 1);
        leaf.unlatch();
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter().writeInt(1).writeInt(id).writeByte(1).toByteArray();
    }

    /** The row has 400 bytes, each with four random bits. */
    private static byte[] createRow(int id) {
        var random = new SplittableRandom(id);
        byte[] row = new byte[400];
        for (int index = 0; index < row.length; index++) {
            row[index] = (byte) ('a' + random.nextInt(16));
        }
        return row;
    }
}
