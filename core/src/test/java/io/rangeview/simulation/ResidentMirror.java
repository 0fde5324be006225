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
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The real memory layer that a {@link SimulatedStore} runs from its first resident access to its next crash. It gets all writes, and each
 * read must agree with the store's trees. Its seed chooses the page size, the capacity and the times of checkpoints and evictions.
 */
final class ResidentMirror {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final SplittableRandom random;
    private final Queue<Runnable> checkpointTasks = new ArrayDeque<>();
    private final ResidentStore store;
    private long nowNanos;
    private boolean isDiscarded;

    /**
     * @param isSmall whether its memory is so small that it evicts
     * @param loadExecutor runs the reads of loads, after a delay
     */
    ResidentMirror(TreeRecords records, long seed, boolean isSmall, boolean isReadByKey, Executor loadExecutor) {
        random = new SplittableRandom(seed);
        Executor liveExecutor = task -> loadExecutor.execute(() -> {
            if (!isDiscarded) {
                task.run();
            }
        });
        int pageBytes = 512 << random.nextInt(5);
        long capacityBytes = isSmall ? (long) pageBytes << (4 + random.nextInt(7)) : 64 << 20;
        var environment =
                new ResidentOptions.Environment(() -> nowNanos, checkpointTasks::add, liveExecutor, true, null);
        store = new ResidentStore(
                new SimulatedTier(records, liveExecutor),
                new ResidentOptions(
                        capacityBytes,
                        capacityBytes,
                        Math.max(32 << 10, capacityBytes / 4),
                        (1 + random.nextInt(50)) * TICK_NANOS,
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
            nowNanos += TICK_NANOS;
            store.handleTick();
        }
        while (!checkpointTasks.isEmpty() && random.nextInt(8) == 0) {
            checkpointTasks.remove().run();
        }
    }

    /** Gives the tier {@code rows} past the memory layer. Their keys ascend. */
    void writeInBulk(WriteSet rows) {
        try (BulkWriter writer = store.openBulkWriter(store.getNextFlushNumber())) {
            for (int index = 0; index < rows.getOperationCount(); index++) {
                writer.addRow(rows.copyKey(index), rows.shareValue(index));
            }
            writer.commitWrites(new WriteSet());
        }
    }

    void checkValue(Family family, byte[] key, byte @Nullable [] expected) {
        checkEqual(store.get(family, key), expected, "value", key);
    }

    /** Drops the loads that are under way. */
    void discardLoads() {
        isDiscarded = true;
    }

    private static String formatBytes(byte @Nullable [] bytes) {
        return bytes == null ? "none" : HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, 100));
    }
}
