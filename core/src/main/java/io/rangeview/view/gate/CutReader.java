package io.rangeview.view.gate;

import io.rangeview.request.CutPosition;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.read.ReadThrottle;
import io.rangeview.view.paging.FrameRecorder;
import io.rangeview.view.paging.FrameRecorders;
import io.rangeview.view.paging.ViewSnapshot;
import io.rangeview.view.paging.WriteOverlay;
import io.rangeview.view.segment.ViewGenerations;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one node's snapshot of a cut. Unless that has all view ranges of the cut, it must be sealed first: the node's later frames then advance it to the
 * cut's cursors. See journal/bugs/paging/row-moving-between-partitions.md. Thread-safe.
 */
final class CutReader implements ViewSnapshot.PageReader {
    private final FrameRecorders recorders;
    private final FrameRecorder recorder;
    private final ViewGenerations generations;
    private final CutPosition position;
    private final long provenSeconds;
    private long nowSeconds;

    /** Null until it is sealed. */
    private volatile @Nullable WriteOverlay overlay;

    /** Takes over {@code recorder}. The values expire at the time of {@code startRequest}. */
    CutReader(
            FrameRecorders recorders,
            FrameRecorder recorder,
            ViewGenerations generations,
            CutPosition position,
            ReadRequest startRequest) {
        this.recorders = recorders;
        this.recorder = recorder;
        this.generations = generations;
        this.position = position;
        this.provenSeconds = startRequest.provenSeconds();
        this.nowSeconds = startRequest.nowSeconds();
    }

    CutPosition getPosition() {
        return position;
    }

    boolean holdsScarceMemory() {
        return recorder.holdsScarceMemory();
    }

    /** Makes the snapshot readable at its own cursors. */
    void sealUnchanged() {
        close();
        overlay = WriteOverlay.EMPTY;
    }

    void startSeal(List<Long> cursors) {
        recorder.setEndCursors(cursors);
    }

    /**
     * Call it once the node has stored all frames up to the cursors of {@link #startSeal}. A repeated call changes nothing.
     *
     * @param currentSeconds the time at which the values expire if any row is added, because its write may depend on that
     * @return whether the snapshot is readable
     */
    synchronized boolean finishSeal(long currentSeconds) {
        if (overlay == null) {
            recorders.removeRecorder(recorder);
            WriteSet writes = recorder.finishRecording(position);
            if (writes == null) {
                return false;
            }
            nowSeconds = writes.isEmpty() ? nowSeconds : Math.max(nowSeconds, currentSeconds);
            overlay = new WriteOverlay(writes);
        }
        return true;
    }

    @Override
    public @Nullable ReadResult readRows(
            StoreReader snapshot, boolean isNarrowed, ReadRequest request, ReadThrottle.Read read) {
        WriteOverlay sealedOverlay = overlay;
        return sealedOverlay == null
                ? null
                : read.readRows(
                        sealedOverlay.applyTo(generations.maskHiddenRows(snapshot)),
                        request.withNowSeconds(nowSeconds).withProvenSeconds(provenSeconds),
                        List.of());
    }

    @Override
    public void close() {
        recorders.removeRecorder(recorder);
        recorder.close();
    }
}
