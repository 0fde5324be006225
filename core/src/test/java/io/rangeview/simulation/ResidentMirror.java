package io.rangeview.simulation;

import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.ResidentOptions;
import io.rangeview.storage.resident.ResidentStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The real memory layer that a {@link SimulatedStore} runs from its first resident access to its next crash. It gets all writes, and each
 * read must agree with the store's trees. It numbers the flushes, and only its tier survives a crash. Its seed chooses the page size, the
 * capacity, and how many writes a checkpoint takes.
 */
final class ResidentMirror {

    private final SplittableRandom random;
    private final Queue<Runnable> checkpointTasks = new ArrayDeque<>();
    private final SimulatedTier tier;
    private final ResidentStore store;
    private final boolean isSmall;
    private boolean isDiscarded;

    /**
     * @param isSmall whether its memory is so small that it evicts, and its checkpoints overlap later writes
     * @param loadExecutor runs the reads of loads, after a delay
     * @param checkpointExecutor runs the checkpoints of a small mirror that no later write has ended, after a delay
     */
    ResidentMirror(
            TreeRecords records,
            long seed,
            boolean isSmall,
            boolean isReadByKey,
            boolean hasTablets,
            Executor loadExecutor,
            Executor checkpointExecutor) {
        this.isSmall = isSmall;
        random = new SplittableRandom(seed);
        Executor liveExecutor = task -> loadExecutor.execute(skipIfDiscarded(task));
        int pageBytes = 512 << random.nextInt(5);
        long capacityBytes = isSmall ? (long) pageBytes << (4 + random.nextInt(7)) : 64 << 20;
        var environment = new ResidentOptions.Environment(
                () -> 0,
                task -> {
                    checkpointTasks.add(task);
                    if (isSmall) {
                        checkpointExecutor.execute(skipIfDiscarded(task));
                    }
                },
                liveExecutor,
                true,
                null);
        tier = new SimulatedTier(records, liveExecutor);
        if (hasTablets) {
            tier.enableTablets(seed);
        }
        store = new ResidentStore(
                tier,
                new ResidentOptions(
                        capacityBytes,
                        capacityBytes,
                        Math.max(32 << 10, capacityBytes / 4),
                        Long.MAX_VALUE,
                        isReadByKey,
                        pageBytes,
                        environment));
        if (isReadByKey && (!isSmall || random.nextBoolean())) {
            store.loadFirstRows();
        }
    }

    static void checkEqual(byte @Nullable [] actual, byte @Nullable [] expected, String description, byte[] key) {
        if (!Arrays.equals(actual, expected)) {
            throw new AssertionError("the resident store has a wrong " + description + " at key " + formatBytes(key)
                    + ": " + formatBytes(actual) + ", expected " + formatBytes(expected));
        }
    }

    ResidentStore getStore() {
        return store;
    }

    void write(WriteSet writes) {
        store.write(writes);
        if (random.nextInt(16) == 0) {

            store.handleTick();
        }
        runCheckpoints();
    }

    /** Starts a checkpoint, unless one is running. */
    void requestCheckpoint() {
        store.requestCheckpoint();
        runCheckpoints();
    }

    TreeRecords getDurableRecords() {
        return tier.getRecords();
    }

    /** Gives the tier {@code rows} past the memory layer. Their keys ascend. */
    void writeInBulk(WriteSet rows, long precedingFlushNumber) {
        try (BulkWriter writer = store.openBulkWriter(precedingFlushNumber)) {
            for (int index = 0; index < rows.getOperationCount(); index++) {
                writer.addRow(rows.copyKey(index), rows.shareValue(index));
            }
            writer.commitWrites(new WriteSet());
        }
    }

    void checkValue(Family family, byte[] key, byte @Nullable [] expected) {
        checkEqual(store.get(family, key), expected, "value", key);
    }

    /** Drops the loads and the checkpoint that are under way. */
    void discardTasks() {
        isDiscarded = true;
    }

    private Runnable skipIfDiscarded(Runnable task) {
        return () -> {
            if (!isDiscarded) {
                task.run();
            }
        };
    }

    private void runCheckpoints() {
        while (!checkpointTasks.isEmpty() && (!isSmall || random.nextInt(8) == 0)) {
            checkpointTasks.remove().run();
        }
    }

    private static String formatBytes(byte @Nullable [] bytes) {
        return bytes == null ? "none" : HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, 100));
    }
}
