package io.rangeview.backup.task;

import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Computes the cursor at the end of a {@link Task.ArchiveSpan}. Its digests are those of the cut's prefix, and its deletes those of the whole cut. */
final class CursorTracker {
    private final StandbyState.Cursor cursor;
    private final RangeCut cut;
    private final boolean startsSeries;
    private final ReplayedDeletes deletes;
    private final Map<Integer, Long> tableDigestDeltas = new TreeMap<>();
    private long digestSumAtCursor;
    private long digestDelta;
    private long segmentId;

    /** @param seriesStart null unless the cursor is from an earlier series, which overlaps this one */
    CursorTracker(Task.ArchiveSpan span, StandbyState.@Nullable Cursor seriesStart) {
        this.cursor = span.cursor();
        this.cut = span.cut();
        this.startsSeries = seriesStart != null;
        StandbyState.Cursor start = seriesStart == null ? cursor : seriesStart;
        this.deletes = new ReplayedDeletes(start.pendingDeletes());
        this.digestSumAtCursor = start.digestSum();
        this.segmentId = start.segmentId();
    }

    void addSegment(ArchiveSegment segment, List<ArchiveSegment.Element> elements) {
        for (ArchiveSegment.Element element : elements) {
            if (element.index() > cursor.index()) {
                addNewElement(element);
            } else if (startsSeries && element.index() <= cut.prefixIndex()) {
                digestSumAtCursor += element.change().digestDelta();
                if (element.change() instanceof ArchivedChange.DeleteStep step) {
                    deletes.addPrefixStep(step);
                }
            }
        }
        if (elements.getLast().index() <= cut.prefixIndex()) {
            segmentId = segment.id();
        }
    }

    TaskResult.SpanEnd finishSpan() {
        long index = startsSeries ? cut.prefixIndex() : Math.max(cursor.index(), cut.prefixIndex());
        return new TaskResult.SpanEnd(
                new StandbyState.Cursor(index, segmentId, cursor.digestSum() + digestDelta, deletes.encodeRemainders()),
                tableDigestDeltas,
                digestSumAtCursor != cursor.digestSum());
    }

    private void addNewElement(ArchiveSegment.Element element) {
        boolean isInPrefix = element.index() <= cut.prefixIndex();
        digestDelta += isInPrefix ? element.change().digestDelta() : 0;
        if (element.change() instanceof ArchivedChange.RowVersion(long rowDigestDelta, RowMutation row)) {
            if (row.record() != null) {
                RestoredRows.checkRow(row);
            }
            if (isInPrefix) {
                tableDigestDeltas.merge(RowKeys.getTableId(row.key()), rowDigestDelta, Long::sum);
            } else if (cut.containsEntry(element.index()) && row.record() != null) {
                deletes.addLaterRow(row.key());
            }
        } else if (element.change() instanceof ArchivedChange.DeleteStep step) {
            if (isInPrefix) {
                deletes.addPrefixStep(step);
            } else {
                deletes.addLaterStep(step, cut.containsEntry(element.index()));
            }
        }
    }
}
