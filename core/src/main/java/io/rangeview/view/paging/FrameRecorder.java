package io.rangeview.view.paging;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.CutKeys;
import io.rangeview.request.CutPosition;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.StreamEvent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows that one node stores in some keys of a view after it has opened a snapshot, so that the snapshot can advance to the cursors of a
 * cut. It must be registered before the snapshot opens. Thread-safe.
 */
public final class FrameRecorder {
    /** The snapshot of a lost reply records until it expires, and must leave memory for the others. */
    private static final int ACCOUNT_SHARE_DIVISOR = 4;

    private final int viewId;
    private final CutKeys keys;
    private final MemoryAccount memory;
    private final List<LoggedRow> rows = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private List<Long> endCursors = List.of();
    private long byteCount;
    private boolean isRecording = true;

    private record LoggedRow(int baseRange, long logIndex, RowMutation mutation) {}

    /** A frame that does not state the log index of each row. */
    private record Gap(int baseRange, BitSet viewRanges, long fromCursor, long highWaterMark, boolean hasSelectedRows) {

        /**
         * Returns whether the selected rows at {@code endCursor} are unknown. A frame without such rows only proves that they are unchanged at its
         * high-water mark, because a catch-up omits the keys that a row had in between.
         */
        boolean hidesRows(CutPosition start, long endCursor) {
            return viewRanges.intersects(start.viewRanges())
                    && fromCursor < endCursor
                    && highWaterMark > (hasSelectedRows ? start.cursors().get(baseRange) : endCursor);
        }
    }

    public FrameRecorder(int viewId, CutKeys keys, MemoryAccount memory) {
        this.viewId = viewId;
        this.keys = keys;
        this.memory = memory;
    }

    int getViewId() {
        return viewId;
    }

    /** Takes a stored frame. Those of one view range and base range must arrive in order. */
    synchronized void addFrame(int baseRange, BitSet viewRanges, StreamEvent.Frame frame) {
        if (!isRecording || (!endCursors.isEmpty() && frame.fromCursor() >= endCursors.get(baseRange))) {
            return;
        }
        if (frame.logIndexes().isEmpty()) {
            addGap(baseRange, viewRanges, frame);
            return;
        }
        List<RowMutation> mutations = frame.mutations().toMutations();
        for (int index = 0; index < mutations.size(); index++) {
            RowMutation mutation = mutations.get(index);
            if (!keys.containsKey(mutation.key())) {
                continue;
            }
            if (!tryReserveBytes(mutation.getByteCount())) {
                return;
            }
            rows.add(new LoggedRow(baseRange, frame.logIndexes().get(index), mutation));
        }
    }

    /** Ignores the later frames that start at or after {@code cursors}. */
    public synchronized void setEndCursors(List<Long> cursors) {
        endCursors = cursors;
    }

    /**
     * Ends the recording, once the node has stored all frames up to the end cursors. The memory stays reserved until {@link #close}.
     *
     * @return the writes that lead from {@code start} to the end cursors, or null if some are unknown
     */
    public synchronized @Nullable WriteSet finishRecording(CutPosition start) {
        boolean isComplete =
                isRecording && gaps.stream().noneMatch(gap -> gap.hidesRows(start, endCursors.get(gap.baseRange())));
        if (!isComplete) {
            close();
            return null;
        }
        WriteSet writes = new WriteSet();
        for (LoggedRow row : rows) {
            if (row.logIndex() > start.cursors().get(row.baseRange())
                    && row.logIndex() <= endCursors.get(row.baseRange())) {
                row.mutation().addTo(writes);
            }
        }
        isRecording = false;
        rows.clear();
        return writes;
    }

    /** Returns whether this recorder has reserved memory, and over half of the account is in use. */
    public synchronized boolean holdsScarceMemory() {
        return byteCount > 0 && memory.getUsedBytes() > memory.getMaxBytes() / 2;
    }

    public synchronized void close() {
        isRecording = false;
        rows.clear();
        gaps.clear();
        memory.releaseBytes(byteCount);
        byteCount = 0;
    }

    private void addGap(int baseRange, BitSet viewRanges, StreamEvent.Frame frame) {
        boolean hasSelectedRows =
                frame.mutations().toMutations().stream().anyMatch(mutation -> keys.containsKey(mutation.key()));
        if ((hasSelectedRows || frame.kind() != FrameKind.LIVE) && tryReserveBytes(viewRanges.size() / Byte.SIZE)) {
            gaps.add(new Gap(
                    baseRange, viewRanges, frame.fromCursor(), frame.position().highWaterMark(), hasSelectedRows));
        }
    }

    private boolean tryReserveBytes(long payloadBytes) {
        long addedBytes = payloadBytes + 2 * StreamEvent.OVERHEAD_BYTES;
        if (byteCount + addedBytes > memory.getMaxBytes() / ACCOUNT_SHARE_DIVISOR
                || !memory.tryReserveBytes(addedBytes)) {
            close();
            return false;
        }
        byteCount += addedBytes;
        return true;
    }
}
