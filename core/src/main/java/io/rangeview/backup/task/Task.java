package io.rangeview.backup.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.format.SchemaFingerprint;
import io.rangeview.cluster.job.StandbyState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** What a driver asks of one node. Repeating a task, on the same node or another, does no harm. */
public sealed interface Task {
    /** Brings the range's image at {@code location} up to the cut's snapshot, or near a new one if {@code cutId} is 0. */
    record CopyRange(String location, int range, long cutId) implements Task {}

    /** Reads all files of {@code image} and {@code cut}, checks them, and measures their rows. */
    record VerifyRange(
            String location, RangeImage image, @Nullable RangeCut cut) implements Task {}

    /**
     * Writes the rows of {@code image}, with the changes of {@code cut}, to their ranges in this cluster.
     *
     * @param stagedTableIds by the id that each table has in the backup
     * @param isEditedOnly whether it writes only the rows that a {@link LoadReplica} omits
     */
    record LoadRange(
            long jobId,
            String location,
            RangeImage image,
            @Nullable RangeCut cut,
            Map<Integer, Integer> stagedTableIds,
            long schemaVersion,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isEditedOnly)
            implements Task {}

    /** One range of a backup, with the archived changes of {@code cut}. */
    record SourceRange(RangeImage image, @Nullable RangeCut cut) {}

    /**
     * Stores the rows of {@code sources} that lie in {@code range} in the node's replica, unless that has them already.
     *
     * @param stagedTableIds as in {@link LoadRange}
     * @param omitsEditedRows whether it omits the rows that an unfinished delete or column drop would change
     */
    record LoadReplica(
            long jobId,
            String location,
            int range,
            List<SourceRange> sources,
            Map<Integer, Integer> stagedTableIds,
            boolean omitsEditedRows)
            implements Task {}

    /** The archived entries of one range of a standby's primary that follow {@code cursor} and are in {@code cut}. */
    record ArchiveSpan(String location, StandbyState.Cursor cursor, RangeCut cut) {}

    /** One attempt at a step of a standby, whose images need {@code schemaVersion}. */
    record StandbyStep(long epoch, long schemaVersion) {}

    /** Replaces the standby's rows in the tables of {@code image} and in {@code range} of {@code rangeCount} with those of {@code image}. It finishes no delete. */
    record SeedStandby(String location, RangeImage image, int rangeCount, int range, StandbyStep step)
            implements Task {}

    /**
     * Reads and checks the files of {@code span}, and returns its end.
     *
     * @param seriesStart the range's image in the span's backup, if the span's cursor is from an earlier series
     */
    record CheckImages(ArchiveSpan span, StandbyState.@Nullable Cursor seriesStart) implements Task {}

    /** Writes the rows of {@code span} to the standby. */
    record ApplyImages(ArchiveSpan span, Set<Integer> tableIds, StandbyStep step) implements Task {}

    /** Finishes the pending deletes of {@code cursor} in the standby. */
    record ApplyDeletes(StandbyState.Cursor cursor, StandbyStep step) implements Task {}

    /** Returns the digests of the tables of {@code range}, after every acknowledged write. */
    record ReadDigests(int range) implements Task {}

    /** Fails unless the node's disk keeps its reserve with {@code rowBytes} more. */
    record CheckDiskSpace(long rowBytes) implements Task {}

    /** Runs while a restore loads rows, and fails once the node's disk reaches its reserve. */
    record MonitorDiskSpace(long jobId) implements Task {}

    /** Stops the node's {@link LoadRange} and {@link LoadReplica} tasks of a job. */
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

    /**
     * Copies the images of {@code range} after {@code cursor} to {@code directory}, up to an index after every acknowledged write.
     *
     * @param isCursorChecked whether this driver has got {@code cursor} from the range, so that an equal index proves equal rows
     * @param cursorSchema what the archive has at {@code cursor}; null if that is checked, and before feature version 7
     */
    record ArchiveRange(
            String location,
            String directory,
            int range,
            ArchiveCursor cursor,
            boolean isCursorChecked,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            SchemaFingerprint cursorSchema)
            implements Task {}

    /** Returns a lower bound of the times of the transactions that have prepared a part in {@code range}, and not applied it by {@code cursor}. */
    record FindUnarchivedParts(int range, ArchiveCursor cursor) implements Task {}

    /**
     * Selects the entries up to {@code timeMicros}, the parts of the transactions up to {@code transactionMicros} and of those at
     * {@code outlierMicros}, and what those follow.
     *
     * @param outlierMicros as in {@link RangeCut}; null before feature version 7
     * @param followsClockStep whether the cluster time has fallen below that of a transaction before {@code timeMicros}
     * @param appliedSegmentId 0, or a segment that a standby has applied whole. The cut then may name no file for a schema up to that segment's
     */
    record FindCut(
            String location,
            String directory,
            ArchiveSegment lastSegment,
            long timeMicros,
            long transactionMicros,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            SortedSet<Long> outlierMicros,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean followsClockStep,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long appliedSegmentId)
            implements Task {
        /** Returns whether it selects only the entries up to {@code timeMicros}. */
        boolean selectsOnlyPrefix() {
            return transactionMicros == 0 && (outlierMicros == null || outlierMicros.isEmpty());
        }
    }
}
