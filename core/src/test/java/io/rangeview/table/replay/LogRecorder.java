package io.rangeview.table.replay;

import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.state.PendingWork;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Applies and records the commands of a generated log, and runs the generator's tasks in the order of a manual clock. */
final class LogRecorder {
    private static final long START_MICROS = 1_750_000_000_000_000L;
    private static final int CHECKPOINT_INTERVAL_ENTRIES = 40;

    private record Task(long dueMicros, long sequence, Runnable action) {}

    private final ReplayedRange range = new ReplayedRange();
    private final List<byte[]> payloads = new ArrayList<>();
    private final List<String> outcomes = new ArrayList<>();
    private final ByteArrayOutputStream chainBytes = new ByteArrayOutputStream();
    private final List<RecordedLog.StoreImage> images = new ArrayList<>();
    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMicros).thenComparingLong(Task::sequence));
    private EntryFormat format = EntryFormat.CURRENT;
    private long nowMicros = START_MICROS;
    private long taskCount;

    ReplayedRange getRange() {
        return range;
    }

    PendingWork.Summary getPendingWork() {
        return range.getState().getPendingWork().getSummary();
    }

    long getNowMicros() {
        return nowMicros;
    }

    boolean hasFormat4() {
        return format.isAtLeast(EntryFormat.FORMAT_4);
    }

    boolean hasFormat5() {
        return format.isAtLeast(EntryFormat.FORMAT_5);
    }

    /** Selects the format of the following entries. */
    void setFormat(EntryFormat newFormat) {
        format = newFormat;
    }

    void scheduleTask(long delayMicros, Runnable action) {
        tasks.add(new Task(nowMicros + delayMicros, taskCount++, action));
    }

    void advanceTime(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!tasks.isEmpty() && tasks.peek().dueMicros() <= endMicros) {
            Task task = tasks.remove();
            nowMicros = task.dueMicros();
            task.action().run();
        }
        nowMicros = endMicros;
    }

    /** Returns the entry's first outcome, or null. */
    WriteOutcome appendEntry(byte[] payload) {
        format.writeFormat(payload);
        List<WriteOutcome> entryOutcomes = range.applyEntry(payload);
        payloads.add(payload);
        outcomes.add(ReplayedRange.describeOutcomes(entryOutcomes));
        chainBytes.write((int) range.getState().getChain());
        if (payloads.size() % CHECKPOINT_INTERVAL_ENTRIES == 0) {
            range.writeCheckpoint();
        }
        return entryOutcomes.isEmpty() ? null : entryOutcomes.getFirst();
    }

    void recordImage() {
        images.add(range.createImage());
    }

    RecordedLog finishLog(String name) {
        return new RecordedLog(
                name,
                payloads,
                outcomes,
                chainBytes.toByteArray(),
                range.getState().getChain(),
                images);
    }
}
