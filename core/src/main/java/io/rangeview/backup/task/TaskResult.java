package io.rangeview.backup.task;

import io.rangeview.backup.format.RangeImage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a {@link Task}.
 *
 * @param image of {@link Task.CopyRange}
 * @param ranges of {@link Task.FindDrainedRanges}
 * @param byteCount what the task wrote, to the location or to the cluster
 */
public record TaskResult(@Nullable RangeImage image, List<Integer> ranges, long byteCount, long rowCount) {
    public static final TaskResult EMPTY = new TaskResult(null, List.of(), 0, 0);
}
