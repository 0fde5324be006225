package io.rangeview.cli.transfer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far an export has read each of its equal token intervals. It is saved as JSON. Not thread-safe. */
final class ExportPosition {
    private List<Split> splits = new ArrayList<>();
    private long rowCount;

    /** {@code pagingState} is null before the first page. */
    record Split(byte @Nullable [] pagingState, boolean isFinished) {}

    static ExportPosition createStart(int splitCount) {
        var position = new ExportPosition();
        for (int index = 0; index < splitCount; index++) {
            position.splits.add(new Split(null, false));
        }
        return position;
    }

    int getSplitCount() {
        return splits.size();
    }

    Split getSplit(int index) {
        return splits.get(index);
    }

    void addPage(int splitIndex, int pageRowCount, byte @Nullable [] nextPagingState) {
        splits.set(splitIndex, new Split(nextPagingState, nextPagingState == null));
        rowCount += pageRowCount;
    }

    long getRowCount() {
        return rowCount;
    }

    long getFinishedPercentage() {
        return 100 * splits.stream().filter(Split::isFinished).count() / splits.size();
    }
}
