package io.rangeview.backup.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.table.command.TableSeal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Task}.
 *
 * @param image of {@link Task.CopyRange}
 * @param ranges of {@link Task.FindDrainedRanges}
 * @param byteCount what the task wrote, to the location or to the cluster
 * @param valuesByRange of {@link Task.FindDrainedRanges}: the log index of the oldest unfinished batch. Of {@link Task.VerifyRange}: the
 *     bytes that each range of this cluster would store, without keys, which the store compresses. Of {@link Task.FindUnarchivedParts}: the time.
 *     Of {@link Task.ReadDigests}: the digests, by table id
 * @param cursor of {@link Task.ArchiveRange}
 * @param cut of {@link Task.FindCut}
 * @param spanEnd of {@link Task.CheckImages}
 * @param loadState of {@link Task.LoadReplica}
 */
public record TaskResult(
        @Nullable RangeImage image,
        List<Integer> ranges,
        long byteCount,
        long rowCount,
        Map<Integer, Long> valuesByRange,
        @Nullable ArchiveCursor cursor,
        @Nullable RangeCut cut,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SpanEnd spanEnd,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LoadState loadState) {
    /**
     * @param isNew whether this task has stored the rows
     * @param seal null only if the replica has got the sealed rows from a snapshot
     */
    public record LoadState(
            boolean isSealed, boolean isNew, @Nullable TableSeal seal) {}
    /** The cursor after a {@link Task.ArchiveSpan}, and what the prefix of that adds to each table's digest. Neither is valid after a gap. */
    public record SpanEnd(StandbyState.Cursor cursor, Map<Integer, Long> tableDigestDeltas, boolean followsGap) {}

    public static final TaskResult EMPTY = new TaskResult(null, List.of(), 0, 0);

    public TaskResult(@Nullable RangeImage image, List<Integer> ranges, long byteCount, long rowCount) {
        this(image, ranges, byteCount, rowCount, Map.of());
    }

    public TaskResult(
            @Nullable RangeImage image,
            List<Integer> ranges,
            long byteCount,
            long rowCount,
            Map<Integer, Long> valuesByRange) {
        this(image, ranges, byteCount, rowCount, valuesByRange, null, null, null, null);
    }

    static TaskResult fromCursor(ArchiveCursor cursor, long byteCount, long rowCount) {
        return new TaskResult(null, List.of(), byteCount, rowCount, Map.of(), cursor, null, null, null);
    }

    static TaskResult fromLoadState(LoadState loadState) {
        return new TaskResult(null, List.of(), 0, 0, Map.of(), null, null, null, loadState);
    }

    static TaskResult fromCut(RangeCut cut) {
        return new TaskResult(null, List.of(), 0, 0, Map.of(), null, cut, null, null);
    }

    static TaskResult fromSpanEnd(SpanEnd spanEnd) {
        return new TaskResult(null, List.of(), 0, 0, Map.of(), null, null, spanEnd, null);
    }
}
