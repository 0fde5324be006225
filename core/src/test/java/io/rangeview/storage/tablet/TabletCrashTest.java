package io.rangeview.storage.tablet;

import static io.rangeview.storage.StoreModel.ALL_KEYS;
import static io.rangeview.storage.tablet.TabletFixture.encodeKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.SimulatedBlockDirectory;
import io.rangeview.storage.io.SimulatedBlockDirectory.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts the power before every file operation of a random workload, and after every step. Each time, the store must reopen with all records of
 * its last commit or of the running one. The workload continues on some of those disks. {@code -Dtablets.count=500} runs more seeds.
 */
final class TabletCrashTest {
    private static final int KEY_COUNT = 1200;
    private static final int STEP_COUNT = 150;

    private record OpenSnapshot(TierSnapshot snapshot, StoreModel records, KeyRange keys) {}

    private record Crash(SimulatedCommitTier wrappedTier, SimulatedBlockDirectory directory, StoreModel records) {}

    private final List<OpenSnapshot> snapshots = new ArrayList<>();
    private final Set<Operation> crashedOperations = EnumSet.noneOf(Operation.class);
    private TabletFixture fixture;
    private SplittableRandom random;

    /** The records of the last commit, and of the running one. */
    private List<StoreModel> allowedModels = List.of(new StoreModel());

    private List<List<String>> allowedLines = List.of(List.of());
    private @Nullable Crash chosenCrash;
    private boolean hasSeenDelta;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("tablets.count", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reopensAtACommitAfterEveryPowerLoss(long seed) {
        // With the large batch, the merger goes round all tablets before it commits.
        long mergeBatchBytes = seed % 4 == 0 ? 4 << 20 : 48 << 10;
        fixture = new TabletFixture(
                seed,
                new TabletOptions(
                        4096,
                        32 << 10,
                        256 << 10,
                        mergeBatchBytes,
                        256 << 10,
                        16 << 10,
                        seed % 2 == 0 ? 1 << 30 : 2 << 10));
        random = fixture.random;
        watchOperations();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep(step);
            fixture.runTasks(random.nextInt(3) == 0 ? 50 : random.nextInt(4));
            hasSeenDelta |= fixture.tier.getSet().getTablets().stream()
                    .anyMatch(tablet -> !tablet.deltas().isEmpty());
            checkPowerLoss();
            checkSnapshots();
            if (chosenCrash != null) {
                continueAfter(chosenCrash);
            }
        }

        fixture.assertLatestRecords();
        assertThat(hasSeenDelta).as("a delta extent was written").isTrue();
        assertThat(crashedOperations).contains(Operation.CREATE, Operation.WRITE, Operation.SYNC, Operation.ALLOCATE);
    }

    private void runStep(int step) {
        int choice = random.nextInt(20);
        if (choice == 0) {
            writeInBulk();
        } else if (choice <= 2) {
            fixture.tier.refreshStatistics();
        } else {
            // Phases of small checkpoints make runs absorb others.
            WriteSet writes = createWrites(step / 25 % 2 == 1 ? random.nextInt(12) : random.nextInt(200));
            writes.put(Family.STATE, encodeKey(0), encodeKey(step));
            runCommit(writes, () -> fixture.writeCheckpoint(writes));
        }
    }

    private WriteSet createWrites(int operationCount) {
        WriteSet writes = new WriteSet();
        if (random.nextInt(8) == 0) {
            int startId = random.nextInt(KEY_COUNT);
            int length = random.nextInt(4) == 0 ? random.nextInt(KEY_COUNT / 2) : random.nextInt(20);
            writes.deleteRange(Family.ROWS, encodeKey(startId), encodeKey(startId + length));
        }
        boolean isLocal = random.nextInt(4) == 0;
        int firstId = isLocal ? random.nextInt(KEY_COUNT - 100) : 0;
        for (int count = 0; count < operationCount; count++) {
            byte[] key = encodeKey(firstId + random.nextInt(isLocal ? 100 : KEY_COUNT));
            if (random.nextInt(6) == 0) {
                writes.delete(Family.ROWS, key);
            } else {
                writes.put(Family.ROWS, key, drawValue(random.nextInt(200) == 0 ? 9000 : random.nextInt(400)));
            }
        }
        return writes;
    }

    private void writeInBulk() {
        WriteSet rows = new WriteSet();
        BulkWriteTarget target = new BulkWriteTarget() {
            @Override
            public int getBulkWriteBytes() {
                return 0;
            }

            @Override
            public void commitRows(KeyRange keys, Runnable commit) {
                runCommit(rows, commit);
                fixture.model.applyWrites(rows);
            }

            @Override
            public void writePlanned(LongFunction<WriteSet> planner) {
                throw new AssertionError("all rows should be in the run");
            }
        };
        try (BulkWriter writer = fixture.tier.openBulkWriter(RangeBounds.ALL_TOKENS, target)) {
            // Keys between two ids are new, so merges may adopt their segments.
            int firstId = random.nextInt(KEY_COUNT);
            boolean isNew = random.nextBoolean();
            for (int id = isNew ? KEY_COUNT - 200 : firstId; id < KEY_COUNT; id += random.nextInt(1, 4)) {
                byte[] key =
                        isNew ? new ByteWriter().writeInt(firstId).writeInt(id).toByteArray() : encodeKey(id);
                byte[] value = drawValue(300);
                writer.addRow(key, value);
                rows.put(Family.ROWS, key, value);
                fixture.runTasks(random.nextInt(50) == 0 ? 1 : 0);
            }
            if (random.nextInt(4) > 0) {
                writer.commitWrites(new WriteSet());
            }
        }
    }

    /** The alphabet changes with the flush number, so commits keep adding codes, and some values stay uncompressed. */
    private byte[] drawValue(int byteCount) {
        byte[] bytes = fixture.drawBytes(byteCount);
        int phase = (int) fixture.lastFlushNumber / 8;
        for (int index = 0; phase % 3 != 2 && index < byteCount; index++) {
            bytes[index] = (byte) (16 * phase + (bytes[index] & 0x1F));
        }
        return bytes;
    }

    private void runCommit(WriteSet writes, Runnable commit) {
        StoreModel after = fixture.model.copyRecords();
        after.applyWrites(writes);
        allowModels(allowedModels.getLast(), after);
        commit.run();
        allowModels(after);
    }

    private void allowModels(StoreModel... models) {
        allowedModels = List.of(models);
        allowedLines = allowedModels.stream()
                .map(model -> Stream.of(Family.ROWS, Family.STATE)
                        .flatMap(family -> model.describeRecords(family, ALL_KEYS).stream())
                        .toList())
                .toList();
    }

    private void watchOperations() {
        fixture.directory.setListener(operation -> {
            if (operation != Operation.READ) {
                crashedOperations.add(operation);
                checkPowerLoss();
            }
        });
    }

    private void checkPowerLoss() {
        SimulatedBlockDirectory directory = fixture.directory.copyAfterPowerLoss(random);
        try (TabletTier reopened = fixture.openTier(fixture.wrappedTier.reopenTier(), directory, new ArrayDeque<>());
                TierSnapshot snapshot = reopened.getSnapshot()) {
            List<String> lines = describeRecords(snapshot);
            int modelIndex = allowedLines.indexOf(lines);
            if (modelIndex < 0) {
                assertThat(lines).as("records after a power loss").isEqualTo(allowedLines.getFirst());
            }
            if (random.nextInt(150) == 0) {
                chosenCrash = new Crash(fixture.wrappedTier.reopenTier(), directory, allowedModels.get(modelIndex));
            }
        }
    }

    private static List<String> describeRecords(StoreReader reader) {
        return Stream.of(Family.ROWS, Family.STATE)
                .flatMap(family -> StoreModel.describeRecords(reader, family, ALL_KEYS, false).stream())
                .toList();
    }

    private void checkSnapshots() {
        if (random.nextInt(5) == 0) {
            try (TierSnapshot snapshot = fixture.tier.getSnapshot()) {
                int startId = random.nextInt(KEY_COUNT);
                KeyRange keys =
                        random.nextBoolean() ? ALL_KEYS : new KeyRange(encodeKey(startId), encodeKey(startId + 99));
                snapshots.add(new OpenSnapshot(
                        snapshot.openNarrowedSnapshot(Map.of(Family.ROWS, List.of(keys))),
                        fixture.model.copyRecords(),
                        keys));
                fixture.model.assertEqualRecords(snapshot);
            }
        }
        if (!snapshots.isEmpty() && random.nextInt(4) == 0) {
            OpenSnapshot open = snapshots.remove(random.nextInt(snapshots.size()));
            open.records().assertEqualScans(open.snapshot(), Family.ROWS, open.keys());
            open.snapshot().close();
        }
    }

    private void continueAfter(Crash crash) {
        chosenCrash = null;
        snapshots.clear();
        fixture.restart(crash.wrappedTier(), crash.directory());
        for (Family family : Family.values()) {
            fixture.model.getRecords(family).clear();
            fixture.model.getRecords(family).putAll(crash.records().getRecords(family));
        }
        allowModels(crash.records());
        watchOperations();
    }
}
