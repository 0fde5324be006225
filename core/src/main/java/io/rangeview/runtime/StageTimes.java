package io.rangeview.runtime;

import java.util.concurrent.atomic.AtomicLongArray;

/** The total time and the number of runs of each {@link Stage}. One thread records, and any thread may read. */
public final class StageTimes {
    private final AtomicLongArray totalNanos = new AtomicLongArray(Stage.values().length);
    private final AtomicLongArray runCounts = new AtomicLongArray(Stage.values().length);

    public void recordRun(Stage stage, long durationNanos) {
        int index = stage.ordinal();
        totalNanos.setOpaque(index, totalNanos.getPlain(index) + durationNanos);
        runCounts.setOpaque(index, runCounts.getPlain(index) + 1);
    }

    public long getTotalNanos(Stage stage) {
        return totalNanos.getOpaque(stage.ordinal());
    }

    public long getRunCount(Stage stage) {
        return runCounts.getOpaque(stage.ordinal());
    }
}
