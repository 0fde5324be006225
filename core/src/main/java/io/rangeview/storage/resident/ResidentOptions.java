package io.rangeview.storage.resident;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a {@link ResidentStore}, and what it takes from its environment.
 *
 * @param capacityBytes of pages. They hold the cache, the old versions and the unflushed writes
 * @param maxCapacityBytes up to which {@link ResidentStore#adjustCache} raises the capacity
 * @param checkpointBytes the unflushed bytes that start a checkpoint. Writers wait at as many again
 * @param checkpointAgeNanos the age of an unflushed write that starts one
 * @param isReadByKey whether rows are mostly read by key. Then written rows stay cached, and cold ones are compressed
 * @param pageBytes a power of two from 256 to 32,768
 */
public record ResidentOptions(
        long capacityBytes,
        long maxCapacityBytes,
        long checkpointBytes,
        long checkpointAgeNanos,
        boolean isReadByKey,
        int pageBytes,
        Environment environment) {
    public static final int DEFAULT_PAGE_BYTES = 8 << 10;

    /**
     * @param checkpointExecutor runs one checkpoint at a time
     * @param loadExecutor runs {@link io.rangeview.storage.ResidentAccess#loadInterval}, which blocks on the disk
     * @param isSimulated whether all runs on one thread. Then a caller runs the checkpoint that it waits for
     * @param spillDirectory is null if snapshots cannot be spilled
     */
    public record Environment(
            LongSupplier nanoClock,
            Executor checkpointExecutor,
            Executor loadExecutor,
            boolean isSimulated,
            @Nullable SpillDirectory spillDirectory) {}

    /** The location of the files of {@link io.rangeview.storage.StoreSnapshot#trySpillRanges}, and the free space that they may use. */
    public record SpillDirectory(Path path, LongSupplier availableBytes) {}

    public ResidentOptions {

        if (checkpointBytes <= 0) {
            throw new IllegalArgumentException("checkpointBytes must be positive, got " + checkpointBytes);
        }
    }
}
