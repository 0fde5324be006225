package io.rangeview.view.paging;

import io.rangeview.view.stream.StreamEvent;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The {@link FrameRecorder}s of one node. Thread-safe. */
public final class FrameRecorders {
    private final List<FrameRecorder> recorders = new CopyOnWriteArrayList<>();

    public void addRecorder(FrameRecorder recorder) {
        recorders.add(recorder);
    }

    public void removeRecorder(FrameRecorder recorder) {
        recorders.remove(recorder);
    }

    /**
     * Call it after the store write of {@code frame}. Then a recorder gets every frame that is not in a snapshot which was opened after its registration.
     *
     * @param viewRanges include those of the frame's rows
     */
    public void recordFrame(int viewId, int baseRange, BitSet viewRanges, StreamEvent.Frame frame) {
        for (FrameRecorder recorder : recorders) {
            if (recorder.getViewId() == viewId) {
                recorder.addFrame(baseRange, viewRanges, frame);
            }
        }
    }
}
