package io.rangeview.metrics;

import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/** Measures the {@link ViewLag} of each view on one shard. All times are cluster times. Not thread-safe. See journal/design/status-page.md. */
public final class ViewLags {
    static final long WINDOW_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final Int2ObjectHashMap<Recorder> recordersByViewId = new Int2ObjectHashMap<>();

    private static final class Recorder {
        final LatencyHistogram.Recorder total = new LatencyHistogram.Recorder();
        LatencyHistogram totalBeforePreviousWindow = LatencyHistogram.EMPTY;
        LatencyHistogram totalBeforeWindow = LatencyHistogram.EMPTY;
        long windowIndex;

        void advanceWindow(long nowMicros) {
            long newIndex = nowMicros / WINDOW_MICROS;
            if (newIndex != windowIndex) {
                LatencyHistogram current = total.toHistogram();
                totalBeforePreviousWindow = newIndex == windowIndex + 1 ? totalBeforeWindow : current;
                totalBeforeWindow = current;
                windowIndex = newIndex;
            }
        }
    }

    /** The two times come from different nodes, so a lag below their clocks' difference counts as 0. */
    public void recordRows(int viewId, int rowCount, long writeTimeMicros, long storeTimeMicros) {
        Recorder recorder = recordersByViewId.computeIfAbsent(viewId, (int _) -> new Recorder());
        recorder.advanceWindow(storeTimeMicros);
        long lagNanos = TimeUnit.MICROSECONDS.toNanos(Math.max(0, storeTimeMicros - writeTimeMicros));
        recorder.total.recordLatencies(lagNanos, rowCount);
    }

    public ViewLag getLag(int viewId, long nowMicros) {
        Recorder recorder = recordersByViewId.get(viewId);
        if (recorder == null) {
            return ViewLag.EMPTY;
        }
        recorder.advanceWindow(nowMicros);
        LatencyHistogram total = recorder.total.toHistogram();
        return new ViewLag(total, total.subtract(recorder.totalBeforePreviousWindow));
    }

    public void removeViews(IntPredicate isDropped) {
        recordersByViewId.keySet().removeIfInt(isDropped);
    }
}
