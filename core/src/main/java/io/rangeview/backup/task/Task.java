package io.rangeview.backup.task;

import io.rangeview.backup.format.RangeImage;
import java.util.List;
import java.util.Map;

/** What a driver asks of one node. Repeating a task, on the same node or another, does no harm. */
public sealed interface Task {
    /** Brings the range's image at {@code location} up to the cut's snapshot, or near a new one if {@code cutId} is 0. */
    record CopyRange(String location, int range, long cutId) implements Task {}

    /** Reads all files of {@code image}, checks them, and measures their rows. */
    record VerifyRange(String location, RangeImage image) implements Task {}

    /**
     * Writes the rows of {@code image} to their ranges in this cluster.
     *
     * @param stagedTableIds by the id that each table has in the backup
     */
    record LoadRange(
            long jobId, String location, RangeImage image, Map<Integer, Integer> stagedTableIds, long schemaVersion)
            implements Task {}

    /** Fails unless the node's disk keeps its reserve with {@code rowBytes} more. */
    record CheckDiskSpace(long rowBytes) implements Task {}

    /** Runs while a restore loads rows, and fails once the node's disk reaches its reserve. */
    record MonitorDiskSpace(long jobId) implements Task {}

    /** Stops the node's {@link LoadRange} tasks of a job. */
    record CancelLoads(long jobId) implements Task {}

    /** Delays the logged batches that the node coordinates, and waits for those that have started. */
    record HoldBatches(long cutId, int timeoutFactor) implements Task {}

    /** Returns those of {@code ranges} whose local replica is current and has an empty batch log. */
    record FindDrainedRanges(long cutId, List<Integer> ranges) implements Task {}

    /** Opens a snapshot of each of {@code ranges} that holds every acknowledged write. */
    record OpenSnapshots(long cutId, List<Integer> ranges) implements Task {}

    /** Fails if a range with a snapshot has logged a batch since it was found drained. */
    record CheckBatchLogs(long cutId) implements Task {}

    /** Lets logged batches continue. */
    record ReleaseBatches(long cutId) implements Task {}
}
