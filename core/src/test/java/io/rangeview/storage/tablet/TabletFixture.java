package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.MapCheckpoint;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.StoreModel;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.io.SimulatedBlockDirectory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Tablets on a simulated disk, with a model of their records. The caller's thread runs their merges. */
final class TabletFixture {
    static final TabletOptions OPTIONS =
            new TabletOptions(4096, 64 << 10, 512 << 10, 128 << 10, 1 << 20, 64 << 10, 1 << 30);

    final SplittableRandom random;
    final TabletOptions options;
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final StoreModel model = new StoreModel();
    SimulatedCommitTier wrappedTier = new SimulatedCommitTier();
    SimulatedBlockDirectory directory = new SimulatedBlockDirectory(Runnable::run);
    TabletTier tier;
    long lastFlushNumber;

    TabletFixture(long seed, TabletOptions options) {
        this.random = new SplittableRandom(seed);
        this.options = options;
        this.tier = openTier(wrappedTier, directory, tasks);
    }

    static byte[] encodeKey(int id) {
        return new ByteWriter().writeInt(id).toByteArray();
    }

    TabletTier openTier(SimulatedCommitTier wrapped, SimulatedBlockDirectory files, Queue<Runnable> mergeTasks) {
        return new TabletTier(wrapped, files, options, random.split(), mergeTasks::add, (_, _) -> {});
    }

    void restartAfterPowerLoss() {
        restart(wrappedTier.reopenTier(), directory.copyAfterPowerLoss(random));
    }

    void restart(SimulatedCommitTier wrapped, SimulatedBlockDirectory files) {
        tasks.clear();
        wrappedTier = wrapped;
        directory = files;
        lastFlushNumber = 0;
        tier = openTier(wrapped, files, tasks);
    }

    void writeCheckpoint(WriteSet writes) {
        tier.writeCheckpoint(new MapCheckpoint(++lastFlushNumber).addWrites(writes));
        model.applyWrites(writes);
    }

    /** Writes a checkpoint with rows of 200 bytes, and runs the merges. */
    void writeRows(IntStream ids) {
        WriteSet writes = new WriteSet();
        ids.forEach(id -> writes.put(Family.ROWS, encodeKey(id), drawBytes(200)));
        writeCheckpoint(writes);
        runTasks(Integer.MAX_VALUE);
    }

    /** Commits rows of 200 bytes as a run of their own, and runs no merge. */
    void writeInBulk(IntStream ids) {
        WriteSet rows = new WriteSet();
        ids.forEach(id -> rows.put(Family.ROWS, encodeKey(id), drawBytes(200)));
        writeInBulk(rows);
    }

    void writeInBulk(WriteSet rows) {
        BulkWriteTarget target = new BulkWriteTarget() {
            @Override
            public int getBulkWriteBytes() {
                return 0;
            }

            @Override
            public void commitRows(KeyRange keys, Runnable commit) {
                commit.run();
            }

            @Override
            public void writePlanned(LongFunction<WriteSet> planner) {
                throw new AssertionError("all rows should be in the run");
            }
        };
        try (BulkWriter writer = tier.openBulkWriter(RangeBounds.ALL_TOKENS, target)) {
            for (int index = 0; index < rows.getOperationCount(); index++) {
                writer.addRow(rows.copyKey(index), rows.shareValue(index));
            }
            writer.commitWrites(new WriteSet());
        }
        model.applyWrites(rows);
    }

    void runTasks(int maxCount) {
        for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
            tasks.remove().run();
        }
    }

    byte[] drawBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return bytes;
    }

    void assertLatestRecords() {
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            model.assertEqualRecords(snapshot);
        }
    }
}
