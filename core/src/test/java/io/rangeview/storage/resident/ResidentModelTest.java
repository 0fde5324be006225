package io.rangeview.storage.resident;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.SimulatedTier;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.ResidentSnapshot.ResidentIterator;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a store that has about eight leaves of memory with sorted maps. Loads, scans, snapshots and checkpoints are suspended while other
 * operations run. {@code -Dresident.seed=1000 -Dresident.count=5000} runs other seeds.
 */
class ResidentModelTest {
    private static final int SEEDS_PER_TEST = 50;

    @TempDir
    Path spillDirectory;

    static LongStream listFirstSeeds() {
        long firstSeed = Long.getLong("resident.seed", 0);
        return LongStream.range(0, Long.getLong("resident.count", 300) / SEEDS_PER_TEST)
                .map(index -> firstSeed + index * SEEDS_PER_TEST);
    }

    @ParameterizedTest
    @MethodSource("listFirstSeeds")
    void matchesSortedMaps(long firstSeed) {
        for (long seed = firstSeed; seed < firstSeed + SEEDS_PER_TEST; seed++) {
            try {
                new Run(seed, spillDirectory).runSteps();
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
    }

    private record OpenSnapshot(
            StoreSnapshot snapshot,
            StoreModel records,
            @Nullable KeyRange narrowedKeys) {}

    private record OpenScan(StoreIterator iterator, Iterator<Map.Entry<byte[], byte[]>> expectedRecords) {}

    private static final class Run {
        private static final int STEP_COUNT = 2500;
        private static final int ACTION_COUNT = 16;
        private static final long TICK_NANOS = 200_000_000;

        private final SplittableRandom random;
        private final StoreModel model = new StoreModel();
        private final Queue<Runnable> checkpointTasks = new ArrayDeque<>();
        private final List<Runnable> loadTasks = new ArrayList<>();
        private final List<OpenSnapshot> snapshots = new ArrayList<>();
        private final List<OpenScan> scans = new ArrayList<>();
        private final Map<Long, StoreModel> recordsByFlushNumber = new HashMap<>();
        private final SimulatedTier tier = new SimulatedTier(loadTasks::add);
        private final ResidentStore store;
        private final ResidentAccess access;
        private final int pageBytes;
        private final int keyCount;
        private final int[] weights = new int[ACTION_COUNT];
        private boolean isInCheckpoint;
        private boolean isInRead;
        private long nowNanos;

        Run(long seed, Path spillDirectory) {
            random = new SplittableRandom(seed);
            pageBytes = 256 << random.nextInt(4);
            keyCount = 8 << random.nextInt(6);
            var environment = new ResidentOptions.Environment(
                    () -> nowNanos,
                    this::queueCheckpoint,
                    loadTasks::add,
                    true,
                    new ResidentOptions.SpillDirectory(spillDirectory, () -> Long.MAX_VALUE));
            long capacityBytes = (long) pageBytes * (Family.values().length + (random.nextBoolean() ? 8 : 64));
            store = new ResidentStore(
                    tier,
                    new ResidentOptions(
                            capacityBytes,
                            capacityBytes,
                            pageBytes * (1L << random.nextInt(8)),
                            20 * TICK_NANOS,
                            random.nextBoolean(),
                            pageBytes,
                            environment));
            access = store.openResidentAccess();
            tier.setCheckpointListener(this::interruptCheckpoint);
            if (random.nextInt(4) == 0) {
                store.loadFirstRows();
            }
        }

        void runSteps() {
            for (int step = 0; step < STEP_COUNT; step++) {
                if (step % 100 == 0) {
                    Arrays.setAll(weights, _ -> List.of(0, 1, 5, 20).get(random.nextInt(4)));
                    weights[0] += 5;
                }
                runAction();
            }
            tier.setCheckpointListener(() -> {});
            scans.forEach(scan -> scan.iterator().close());
            snapshots.forEach(open -> open.snapshot().close());
            loadTasks.forEach(Runnable::run);
            store.flush();
            try (StoreSnapshot snapshot = store.openCachingSnapshot()) {
                model.assertEqualRecords(snapshot);
            }
            model.assertEqualRecords(store);
            try (TierSnapshot snapshot = tier.getSnapshot()) {
                model.assertEqualRecords(snapshot);
            }
            assertMemoryIsReleased();
            store.close();
        }

        private void assertMemoryIsReleased() {
            store.getMemory().pool().setCapacityBytes(0);
            for (int tick = 0; tick < 50; tick++) {
                store.handleTick();
            }
            ResidentMemory memory = store.getMemory();
            assertThat(tier.getOpenSnapshotCount()).as("open tier snapshots").isZero();
            assertThat(memory.getState().pins()).isEmpty();
            assertThat(memory.getState().tier().rangeDeletions()).isEmpty();
            assertThat(memory.getState().tier().bypasses()).isEmpty();
            assertThat(memory.pool().getUsedBytes()).isEqualTo((long) Family.values().length * pageBytes);
            assertThat(memory.trees()).allMatch(tree -> tree.getVersions().getByteCount() == 0);
        }

        private void runAction() {
            int choice = random.nextInt(Arrays.stream(weights).sum());
            int action = 0;
            while (choice >= weights[action]) {
                choice -= weights[action++];
            }
            switch (action) {
                case 0, 1 -> writeBatch();
                case 2 -> readLatest();
                case 3 -> startLoad();
                case 4 -> finishLoad();
                case 5 -> store.requestCheckpoint();
                case 6 -> runCheckpoint();
                case 7 -> openSnapshot();
                case 8 -> closeOrNarrowSnapshot();
                case 9, 10 -> readSnapshot();
                case 11 -> advanceScan();
                case 12 -> tickStore();
                case 13 -> readPage();
                case 14 -> bypassStore();
                default -> changeCapacity();
            }
        }

        private void queueCheckpoint(Runnable task) {
            recordsByFlushNumber.put(store.getNextFlushNumber() - 1, model.copyRecords());
            checkpointTasks.add(task);
        }

        /** Runs other operations while the tier writes a checkpoint, none of which waits for it. */
        private void interruptCheckpoint() {
            if (!isInCheckpoint && random.nextInt(8) == 0) {
                isInCheckpoint = true;
                for (int count = random.nextInt(6); count > 0; count--) {
                    runAction();
                }
                isInCheckpoint = false;
            }
        }

        private void runCheckpoint() {
            if (isInCheckpoint || checkpointTasks.isEmpty()) {
                return;
            }
            long flushNumber = store.getNextFlushNumber() - 1;
            boolean wasComplete = store.isFlushComplete(flushNumber);
            while (!checkpointTasks.isEmpty()) {
                checkpointTasks.remove().run();
            }
            if (!wasComplete) {
                assertThat(store.isFlushComplete(flushNumber)).isTrue();
                try (TierSnapshot snapshot = tier.getSnapshot()) {
                    StoreModel expected = Objects.requireNonNull(recordsByFlushNumber.get(flushNumber));
                    for (Family family : Family.values()) {
                        assertThat(StoreModel.describeRecords(snapshot, family, StoreModel.ALL_KEYS, false))
                                .as("%s of flush %d", family, flushNumber)
                                .isEqualTo(expected.describeRecords(family, StoreModel.ALL_KEYS));
                    }
                }
            }
        }

        private void writeBatch() {
            if (!access.hasRoomForBatch()) {
                return;
            }
            var writes = new WriteSet();
            for (int count = 1 + random.nextInt(4); count > 0; count--) {
                int choice = random.nextInt(100);
                if (choice == 0) {
                    KeyRange keys = drawKeys();
                    writes.deleteRange(drawFamily(), keys.start(), keys.end());
                } else if (choice < 30) {
                    writes.delete(drawFamily(), drawKey());
                } else {
                    writes.put(drawFamily(), drawKey(), drawValue());
                }
            }
            access.write(writes);
            model.applyWrites(writes);
            writes.clearOperations();
        }

        /** The tier may answer only after other operations, which makes it a slow load. */
        private void readLatest() {
            Family family = drawFamily();
            byte[] key = drawKey();
            byte[] expected = model.getRecords(family).get(key);
            var value = new ByteWriter();
            switch (access.findRecord(family, new ByteSlice(key), value)) {
                case FOUND -> assertThat(value.toByteArray()).isEqualTo(expected);
                case ABSENT -> assertThat(expected).isNull();
                case NOT_RESIDENT -> {}
            }
            if (!isInRead && !isInCheckpoint && random.nextInt(4) == 0) {
                tier.setReadListener(this::interruptRead);
            }
            assertThat(store.get(family, key)).as("latest value").isEqualTo(expected);
            tier.setReadListener(() -> {});
        }

        private void interruptRead() {
            tier.setReadListener(() -> {});
            isInRead = true;
            for (int count = random.nextInt(30); count > 0; count--) {
                runAction();
            }
            isInRead = false;
        }

        private void startLoad() {
            ResidentAccess.LoadCallback callback =
                    failure -> assertThat(failure).isNull();
            switch (random.nextInt(4)) {
                case 0 -> access.loadInterval(drawScan(StoreModel.ALL_KEYS), random.nextInt(20), callback);
                case 1 -> store.prefetchRows(List.of(drawKey(), drawKey()));
                default -> {
                    var keys = new KeyBatch();
                    for (int count = 1 + random.nextInt(4); count > 0; count--) {
                        byte[] key = drawKey();
                        keys.addKey(key, 0, key.length);
                    }
                    access.loadKeys(keys, callback);
                }
            }
        }

        private void finishLoad() {
            if (!loadTasks.isEmpty()) {
                loadTasks.remove(random.nextInt(loadTasks.size())).run();
            }
        }

        private void openSnapshot() {
            if (snapshots.size() < 4) {
                StoreSnapshot snapshot = switch (random.nextInt(6)) {
                    case 0, 1 -> store.openSnapshot();
                    case 2 -> store.openNonFillingSnapshot();
                    default -> store.openCachingSnapshot();
                };
                snapshots.add(new OpenSnapshot(snapshot, model.copyRecords(), null));
            }
        }

        private void closeOrNarrowSnapshot() {
            if (snapshots.isEmpty()) {
                return;
            }
            OpenSnapshot open = snapshots.remove(random.nextInt(snapshots.size()));
            KeyRange keys = drawKeys().intersect(Objects.requireNonNullElse(open.narrowedKeys(), StoreModel.ALL_KEYS));
            Map<Family, List<KeyRange>> ranges = new HashMap<>();
            Arrays.stream(Family.values()).forEach(family -> ranges.put(family, List.of(keys)));
            int choice = random.nextInt(100);
            if (choice < 15) {
                open.snapshot().narrowTo(ranges);
            }
            if (choice < 15
                    || (choice < 30 && open.snapshot().tryRetainRanges(ranges))
                    || (choice == 30 && open.snapshot().trySpillRanges(ranges))) {
                snapshots.add(new OpenSnapshot(open.snapshot(), open.records(), keys));
            } else {
                open.snapshot().close();
            }
        }

        private void readSnapshot() {
            if (snapshots.isEmpty()) {
                startScan(store, model, StoreModel.ALL_KEYS);
                return;
            }
            OpenSnapshot open = snapshots.get(random.nextInt(snapshots.size()));
            KeyRange keys = Objects.requireNonNullElse(open.narrowedKeys(), StoreModel.ALL_KEYS);
            Family family = drawFamily();
            byte[] key = drawKey();
            if (random.nextBoolean() && keys.contains(key)) {
                assertThat(open.snapshot().get(family, key))
                        .as("value in a snapshot")
                        .isEqualTo(open.records().getRecords(family).get(key));
            } else {
                startScan(open.snapshot(), open.records(), keys);
            }
        }

        private void startScan(StoreReader reader, StoreModel records, KeyRange allowedKeys) {
            Family family = drawFamily();
            Scan scan = drawScan(allowedKeys);
            var open = new OpenScan(
                    reader.openIterator(family, scan.start(), scan.end(), scan.isReversed(), scan.isBulkScan()),
                    selectRecords(records, family, scan));
            if (scans.size() < 3 && random.nextInt(4) == 0) {
                scans.add(open);
            } else {
                checkRecords(open, random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(10));
                open.iterator().close();
            }
        }

        private void advanceScan() {
            if (!scans.isEmpty()) {
                int index = random.nextInt(scans.size());
                if (!checkRecords(scans.get(index), random.nextInt(6)) || random.nextInt(8) == 0) {
                    scans.remove(index).iterator().close();
                }
            }
        }

        /** Reads as a loop does: it continues on a blocking iterator where the resident one stops. */
        private void readPage() {
            Scan scan = drawScan(StoreModel.ALL_KEYS);
            Iterator<Map.Entry<byte[], byte[]>> expectedRecords = selectRecords(model, Family.ROWS, scan);
            try (ResidentSnapshot snapshot = Objects.requireNonNull(access.tryOpenSnapshot());
                    ResidentIterator rows = snapshot.openResidentIterator(scan)) {
                long readCount = tier.getReadCount();
                while (rows.next()) {
                    checkRecord(rows, expectedRecords);
                }
                assertThat(tier.getReadCount()).isEqualTo(readCount);
                Scan rest =
                        Objects.requireNonNullElse(rows.findRemainingScan(), scan.withBounds(scan.end(), scan.end()));
                try (StoreIterator otherRows =
                        snapshot.openIterator(Family.ROWS, rest.start(), rest.end(), rest.isReversed(), false)) {
                    checkRecords(new OpenScan(otherRows, expectedRecords), Integer.MAX_VALUE);
                }
            }
        }

        private void tickStore() {
            nowNanos += TICK_NANOS;
            store.handleTick();
        }

        private void changeCapacity() {
            if (random.nextInt(4) == 0) {
                store.getMemory()
                        .pool()
                        .setCapacityBytes((long) pageBytes * (Family.values().length + (1 << random.nextInt(7))));
            }
        }

        /** Gives the tier records without a checkpoint, by a bulk write or by the files of a range. */
        private void bypassStore() {
            if (isInCheckpoint || random.nextInt(8) != 0) {
                return;
            }
            tier.setCheckpointListener(() -> {});
            if (random.nextBoolean()) {
                store.flush();
                IntStream.range(0, 8).forEach(_ -> startLoad());
            }
            var writes = new WriteSet();
            if (random.nextBoolean()) {
                TreeSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
                random.ints(1 + random.nextInt(5)).forEach(_ -> keys.add(drawKey()));
                // Without unflushed writes, no checkpoint separates the commit from earlier loads.
                long flushNumber = store.getNextFlushNumber() - (store.getPendingDiskBytes() == 0 ? 1 : 0);
                try (BulkWriter writer = store.openBulkWriter(flushNumber)) {
                    for (byte[] key : keys) {
                        byte[] value = drawValue();
                        writer.addRow(key, value);
                        writes.put(Family.ROWS, key, value);
                    }
                    writer.commitWrites(new WriteSet());
                }
            } else {
                long firstToken = RangeBounds.getToken(Family.ROWS, drawKey());
                var range = new RangeBounds(firstToken, firstToken + random.nextLong(1L << 58));
                for (int count = 0; count < 20; count++) {
                    Family family = drawFamily();
                    byte[] key = drawKey();
                    if (range.containsToken(RangeBounds.getToken(family, key)) && key.length > 12) {
                        writes.deleteRange(family, key, KeyRange.getSuccessor(key));
                        writes.put(family, key, drawValue());
                    }
                }
                store.installFiles(range, () -> tier.commitWrites(writes));
            }
            model.applyWrites(writes);
            tier.setCheckpointListener(this::interruptCheckpoint);
        }

        /** Returns whether the scan may have further records. */
        private static boolean checkRecords(OpenScan scan, int maxRecordCount) {
            for (int count = 0; count < maxRecordCount; count++) {
                if (!scan.iterator().next()) {
                    assertThat(scan.expectedRecords().hasNext())
                            .as("the scan has omitted a record")
                            .isFalse();
                    return false;
                }
                checkRecord(scan.iterator(), scan.expectedRecords());
            }
            return true;
        }

        private static void checkRecord(StoreIterator iterator, Iterator<Map.Entry<byte[], byte[]>> expectedRecords) {
            assertThat(expectedRecords.hasNext())
                    .as("the scan has a surplus record")
                    .isTrue();
            Map.Entry<byte[], byte[]> expected = expectedRecords.next();
            assertThat(iterator.borrowKey(new ByteSlice()).toByteArray())
                    .as("scanned key")
                    .isEqualTo(expected.getKey());
            assertThat(iterator.getValue()).as("scanned value").isEqualTo(expected.getValue());
        }

        private static Iterator<Map.Entry<byte[], byte[]>> selectRecords(StoreModel records, Family family, Scan scan) {
            NavigableMap<byte[], byte[]> selected = records.getRecords(family)
                    .subMap(scan.start(), true, scan.isEmpty() ? scan.start() : scan.end(), false);
            return (scan.isReversed() ? selected.descendingMap() : selected)
                    .entrySet().stream()
                            .map(record -> Map.entry(record.getKey(), record.getValue()))
                            .toList()
                            .iterator();
        }

        private Family drawFamily() {
            return random.nextInt(5) > 0 ? Family.ROWS : Family.values()[random.nextInt(Family.values().length)];
        }

        private Scan drawScan(KeyRange allowedKeys) {
            KeyRange keys = (random.nextInt(8) == 0 ? StoreModel.ALL_KEYS : drawKeys()).intersect(allowedKeys);
            return new Scan(keys.start(), keys.end(), random.nextBoolean(), random.nextInt(10) == 0);
        }

        private KeyRange drawKeys() {
            byte[] first = random.nextInt(4) == 0 ? KeyRange.getSuccessor(drawKey()) : drawKey();
            byte[] second = drawKey();
            return Arrays.compareUnsigned(first, second) < 0
                    ? new KeyRange(first, second)
                    : new KeyRange(second, first);
        }

        /** Keys share long prefixes, some are prefixes or successors of others, and a few are too long for a page. */
        private byte[] drawKey() {
            int id = random.nextInt(keyCount);
            var idRandom = new SplittableRandom(id / 4);
            ByteWriter key = new ByteWriter()
                    .writeInt(1 + idRandom.nextInt(2))
                    .writeByte(idRandom.nextInt(4) << 2)
                    .writeRaw(new byte[idRandom.nextInt(40) == 0 ? 600 : idRandom.nextInt(3) * 7])
                    .writeByte(id / 4);
            return key.writeRaw(new byte[][] {{}, {0}, {0, 0}, {(byte) 0xFF}}[id % 4])
                    .toByteArray();
        }

        /** The text is compressible. */
        private byte[] drawValue() {
            byte[] value =
                    new byte[random.nextInt(20) == 0 ? random.nextInt(pageBytes) : random.nextInt(pageBytes / 6)];
            for (int index = 0; index < value.length; index++) {
                value[index] = (byte) (index % 16 == 0 ? random.nextInt(256) : 'a' + index % 13);
            }
            return value;
        }
    }
}
