package io.rangeview.storage;

import static io.rangeview.storage.StoreModel.ALL_KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link DiskTier} must do. The keys are those of a base store with four ranges and two tables. */
public abstract class DiskTierContract {
    protected static final RangeLayout LAYOUT = new RangeLayout(4);
    protected static final int ID_COUNT = 400;
    private static final int BULK_TABLE_ID = 3;

    protected final SplittableRandom random = new SplittableRandom(1);
    protected final StoreModel model = new StoreModel();
    protected DiskTier tier;
    private long lastFlushNumber;

    /** Opens the tier. After a {@link DiskTier#close} it opens the same records again. */
    protected abstract DiskTier openTier();

    /** Runs the tasks that the tier has passed to its executors, unless threads do. */
    protected void runQueuedTasks() {}

    @BeforeEach
    protected void startTier() {
        tier = openTier();
        lastFlushNumber = 0;
    }

    @AfterEach
    protected void closeTier() {
        tier.close();
    }

    @Test
    void readsTheRecordsOfAllCheckpoints() {
        for (int round = 0; round < 40; round++) {
            writeCheckpoint(createWrites(round % 8 == 0 ? 1000 : 60));
            try (TierSnapshot snapshot = tier.getSnapshot()) {
                for (int count = 0; count < 40; count++) {
                    Family family = Family.values()[count % Family.values().length];
                    byte[] key = drawKey(family);
                    assertThat(snapshot.get(family, key))
                            .isEqualTo(model.getRecords(family).get(key));
                    model.assertEqualScans(snapshot, family, new KeyRange(key, drawKey(family)));
                }
            }
        }
        assertLatestRecords();
    }

    @Test
    void keepsTheCheckpointsWhenReopened() {
        for (int round = 0; round < 12; round++) {
            writeCheckpoint(createWrites(300));
            if (round % 3 == 2) {
                closeTier();
                startTier();
                assertLatestRecords();
            }
        }
    }

    @Test
    void snapshotKeepsItsRecordsVersionAndEpoch() {
        List<TierSnapshot> snapshots = new ArrayList<>();
        List<StoreModel> models = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            snapshots.add(tier.getSnapshot());
            models.add(model.copyRecords());
            writeCheckpoint(createWrites(500));
        }

        assertThat(snapshots.stream().map(TierSnapshot::getVersion).toList())
                .isSorted()
                .doesNotHaveDuplicates();
        for (int index = 0; index < snapshots.size(); index++) {
            try (TierSnapshot snapshot = snapshots.get(index)) {
                assertThat(snapshot.getEpoch()).isEqualTo(new MapCheckpoint(index).getEpoch());
                models.get(index).assertEqualRecords(snapshot);
            }
        }
    }

    @Test
    void snapshotHasNoPartOfARunningCheckpoint() {
        writeCheckpoint(createWrites(500));
        WriteSet writes = createWrites(2000);
        var checkpoint = new MapCheckpoint(++lastFlushNumber).addWrites(writes);
        List<TierSnapshot> snapshots = new ArrayList<>();

        tier.writeCheckpoint(new ObservedCheckpoint(checkpoint, () -> snapshots.add(tier.getSnapshot())));

        assertThat(snapshots).isNotEmpty();
        model.assertEqualRecords(snapshots.getLast());
        assertThat(snapshots.getLast().getEpoch()).isLessThan(checkpoint.getEpoch());
        snapshots.forEach(TierSnapshot::close);
        model.applyWrites(writes);
        assertLatestRecords();
    }

    @Test
    void referencesAndIteratorsOutliveTheFirstReference() {
        writeCheckpoint(createWrites(1000));
        StoreModel expected = model.copyRecords();
        RangeBounds range = RangeBounds.ofRange(LAYOUT, 1);
        KeyRange rangeKeys = range.getKeys(Family.ROWS, encodeRowKey(1, 1, 0));
        TierSnapshot first = tier.getSnapshot();
        List<TierSnapshot> others = List.of(
                first.addReference(),
                first.openRangeSnapshot(range),
                first.openNarrowedSnapshot(Map.of(Family.ROWS, List.of(rangeKeys))));
        try (StoreIterator rows = first.openIterator(Family.ROWS, ALL_KEYS.start(), ALL_KEYS.end(), false, false)) {
            first.close();
            for (TierSnapshot other : others) {
                writeCheckpoint(createWrites(1000));
                expected.assertEqualScans(other, Family.ROWS, rangeKeys);
                other.close();
            }
            IntStream.range(0, 4).forEach(_ -> writeCheckpoint(createWrites(1000)));

            assertThat(StoreModel.describeRecords(rows)).isEqualTo(expected.describeRecords(Family.ROWS, ALL_KEYS));
        }
    }

    @Test
    void queuedReadsReturnValuesInTheOrderOfTheKeys() {
        IntStream.range(0, 5).forEach(_ -> writeCheckpoint(createWrites(1000)));
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            for (int keyCount : new int[] {0, 1, 8, 9, 300}) {
                List<byte[]> keys = IntStream.range(0, keyCount)
                        .mapToObj(_ -> drawKey(Family.ROWS))
                        .toList();
                CompletableFuture<List<byte @Nullable []>> values = queueRowReads(snapshot, keys);
                runQueuedTasks();

                assertThat(values.join())
                        .containsExactlyElementsOf(snapshot.readRows(keys))
                        .containsExactlyElementsOf(keys.stream()
                                .map(model.getRecords(Family.ROWS)::get)
                                .toList());
            }
        }
    }

    @Test
    void appliesRangeDeletionsBeforeRecords() {
        writeCheckpoint(createWrites(1000));
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            writes.deleteRange(family, ALL_KEYS.start(), ALL_KEYS.end());
            writes.put(family, drawKey(family), drawBytes(100));
        }
        writes.put(Family.ROWS, encodeRowKey(0, 1, ID_COUNT), new byte[0]);
        writes.put(Family.ROWS, encodeRowKey(0, 1, ID_COUNT + 1), drawBytes(3 << 20));

        writeCheckpoint(writes);
        writeCheckpoint(new WriteSet());

        assertLatestRecords();
    }

    @Test
    void resolvesTheLargeCellsOfItsDeduplicatedWrites() {
        byte[] value = drawBytes(5000);
        WriteSet original = new WriteSet();
        original.put(Family.LARGE_CELLS, encodeRowKey(0, 1, 0), value);
        writeCheckpoint(original);
        WriteSet copy = new WriteSet();
        copy.put(Family.LARGE_CELLS, encodeRowKey(0, 1, 1), value);

        WriteSet planned = tier.deduplicateWrites(copy).apply(lastFlushNumber + 1);

        try (TierSnapshot snapshot = tier.getSnapshot()) {
            byte[] storedValue = planned.shareValue(0);
            assertThat(snapshot.isReference(storedValue)).isEqualTo(storedValue.length != value.length);
            assertThat(snapshot.resolveLargeCell(planned.copyKey(0), storedValue))
                    .isEqualTo(value);
        }
        tier.writeCheckpoint(new MapCheckpoint(++lastFlushNumber).addWrites(planned));
        model.applyWrites(copy);
        assertLatestRecords();
    }

    @Test
    void bulkWriteAddsRowsBesideEarlierAndBelowLaterCheckpoints() {
        for (int range : new int[] {2, 0, 3}) {
            WriteSet neighbors = createWrites(300);
            neighbors.put(Family.ROWS, encodeRowKey(range, BULK_TABLE_ID, 1000), drawBytes(10));
            neighbors.put(Family.ROWS, encodeRowKey(range, BULK_TABLE_ID, 1001), drawBytes(10));
            neighbors.deleteRange(
                    Family.ROWS, encodeRowKey(range, BULK_TABLE_ID, 0), encodeRowKey(range, BULK_TABLE_ID, 500));
            writeCheckpoint(neighbors);
            StoreModel earlierRecords = model.copyRecords();
            try (TierSnapshot earlier = tier.getSnapshot()) {
                writeInBulk(range, range == 3 ? 3 : 2000);
                earlierRecords.assertEqualRecords(earlier);
            }
            assertLatestRecords();
            WriteSet overwrites = new WriteSet();
            overwrites.delete(Family.ROWS, encodeRowKey(range, BULK_TABLE_ID, 2));
            writeCheckpoint(overwrites);
        }
        closeTier();
        startTier();
        assertLatestRecords();
    }

    @Test
    void bulkWriterDiscardsUncommittedRecords() {
        try (BulkWriter writer = tier.openBulkWriter(RangeBounds.ofRange(LAYOUT, 1), new CheckpointingTarget())) {
            IntStream.range(0, 2000).forEach(id -> writer.addRow(encodeRowKey(1, BULK_TABLE_ID, id), drawBytes(200)));
            writer.syncFiles();
        }
        writeCheckpoint(createWrites(10));

        assertLatestRecords();
    }

    public static CompletableFuture<List<byte @Nullable []>> queueRowReads(TierSnapshot snapshot, List<byte[]> keys) {
        var batch = new KeyBatch();
        keys.forEach(key -> batch.addKey(key, 0, key.length));
        var result = new CompletableFuture<List<byte @Nullable []>>();
        snapshot.queueRowReads(batch, new TierSnapshot.ReadCallback() {
            @Override
            public void handleValues(List<byte @Nullable []> values) {
                result.complete(values);
            }

            @Override
            public void handleFailure(StorageException failure) {
                result.completeExceptionally(failure);
            }
        });
        batch.clearKeys();
        batch.addKey(new byte[100], 0, 100);
        return result;
    }

    protected static byte[] encodeRowKey(int range, int tableId, int id) {
        return new ByteWriter()
                .writeInt(tableId)
                .writeLong((LAYOUT.getFirstToken(range) + id) ^ Long.MIN_VALUE)
                .toByteArray();
    }

    protected void writeCheckpoint(WriteSet writes) {
        tier.writeCheckpoint(new MapCheckpoint(++lastFlushNumber).addWrites(writes));
        model.applyWrites(writes);
        tier.refreshStatistics();
        runQueuedTasks();
    }

    protected void assertLatestRecords() {
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            model.assertEqualRecords(snapshot);
        }
    }

    protected WriteSet createWrites(int operationCount) {
        WriteSet writes = new WriteSet();
        for (int count = 0; count < operationCount; count++) {
            Family family =
                    random.nextBoolean() ? Family.ROWS : Family.values()[random.nextInt(Family.values().length)];
            int choice = random.nextInt(1000);
            if (choice < 3) {
                writes.deleteRange(family, drawKey(family), drawKey(family));
            } else if (choice < 200) {
                writes.delete(family, drawKey(family));
            } else {
                writes.put(family, drawKey(family), drawBytes(choice < 205 ? 20_000 : random.nextInt(50, 400)));
            }
        }
        return writes;
    }

    protected byte[] drawBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Writes the rows with even ids, and a large cell for each tenth. */
    protected void writeInBulk(int range, int rowCount) {
        WriteSet writes = new WriteSet();
        try (BulkWriter writer = tier.openBulkWriter(RangeBounds.ofRange(LAYOUT, range), new CheckpointingTarget())) {
            for (int id = 0; id < 2 * rowCount; id += 2) {
                byte[] key = encodeRowKey(range, BULK_TABLE_ID, id);
                byte[] value = drawBytes(200);
                writer.addRow(key, value);
                writes.put(Family.ROWS, key, value);
                if (id % 20 == 0) {
                    byte[] cell = drawBytes(2000);
                    writer.addLargeCell(key, new ByteReader(cell), null);
                    writes.put(Family.LARGE_CELLS, key, cell);
                }
            }
            WriteSet state = new WriteSet();
            state.put(Family.STATE, drawKey(Family.STATE), drawBytes(10));
            writes.addAll(state);
            writer.commitWrites(state);
        }
        model.applyWrites(writes);
    }

    private byte[] drawKey(Family family) {
        int range = random.nextInt(LAYOUT.rangeCount());
        return switch (family) {
            case ROWS, LARGE_CELLS -> encodeRowKey(range, random.nextInt(1, 3), random.nextInt(ID_COUNT));
            case CHANGE_LOG, STATE ->
                new ByteWriter()
                        .writeLong(LAYOUT.getFirstToken(range) ^ Long.MIN_VALUE)
                        .writeLong(random.nextInt(ID_COUNT))
                        .toByteArray();
        };
    }

    /** A memory layer that writes a checkpoint for each write. */
    private final class CheckpointingTarget implements BulkWriteTarget {
        @Override
        public int getBulkWriteBytes() {
            return 1 << 20;
        }

        @Override
        public void commitRows(KeyRange keys, Runnable commit) {
            try (TierSnapshot before = tier.getSnapshot()) {
                commit.run();
                try (TierSnapshot after = tier.getSnapshot()) {
                    assertThat(after.getVersion()).isGreaterThan(before.getVersion());
                    assertThat(after.getEpoch()).isEqualTo(before.getEpoch());
                    assertThat(after.get(Family.ROWS, keys.start())).isNotNull();
                }
            }
        }

        @Override
        public void writePlanned(LongFunction<WriteSet> planner) {
            lastFlushNumber++;
            tier.writeCheckpoint(new MapCheckpoint(lastFlushNumber).addWrites(planner.apply(lastFlushNumber)));
        }
    }

    /** Calls {@code observer} whenever the tier starts to read the last family of a store. */
    private record ObservedCheckpoint(CheckpointSource source, Runnable observer) implements CheckpointSource {
        @Override
        public long getFlushNumber() {
            return source.getFlushNumber();
        }

        @Override
        public long getEpoch() {
            return source.getEpoch();
        }

        @Override
        public long estimateByteCount() {
            return source.estimateByteCount();
        }

        @Override
        public List<KeyRange> listRangeDeletions(Family family) {
            return source.listRangeDeletions(family);
        }

        @Override
        public RecordCursor openChangedRecords(Family family, KeyRange keys) {
            if (family == Family.STATE) {
                observer.run();
            }
            return source.openChangedRecords(family, keys);
        }
    }
}
