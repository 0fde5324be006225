package io.rangeview.table.read;

import io.rangeview.runtime.CoalescedTask;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import java.util.ArrayDeque;

/**
 * Runs admitted reads of resident rows on the shard's loop, which saves two wake-ups and a turn. The workers take those that the loop has no time
 * for, and repeat those that would block or exceed {@link ReadMeter#MAX_LOOP_RECORDS}. While most are repeated, only a sample tries the loop.
 */
final class LoopReads {
    private static final int MAX_MISS_SCORE = 16;
    private static final int READS_PER_SAMPLE = 16;

    private final ShardRuntime runtime;
    private final ArrayDeque<Entry> reads = new ArrayDeque<>();
    private final CoalescedTask runner;
    /** Rises with each repeated read, and falls with each other. */
    private int missScore;

    private long skippedCount;

    interface Entry {
        /** Runs and finishes the read, or returns false without any effect. */
        boolean tryRunOnLoop();

        void submitToWorkers();
    }

    LoopReads(ShardRuntime runtime) {
        this.runtime = runtime;
        this.runner = new CoalescedTask(runtime.loop(), this::runReads);
    }

    /** Never runs {@code read} inside this call. */
    void addRead(Entry read) {
        if (getBudgetNanos() == 0 || (missScore > MAX_MISS_SCORE / 2 && ++skippedCount % READS_PER_SAMPLE != 0)) {
            read.submitToWorkers();
        } else {
            reads.addLast(read);
            runner.requestRun();
        }
    }

    private void runReads() {
        long deadlineNanos = runtime.getNowNanos() + getBudgetNanos();
        // A read's callback may add the next read of its page, which must not keep the loop from other tasks.
        for (int count = reads.size(); count > 0; count--) {
            Entry read = reads.removeFirst();
            if (runtime.getNowNanos() - deadlineNanos >= 0) {
                read.submitToWorkers();
            } else if (read.tryRunOnLoop()) {
                missScore = Math.max(0, missScore - 1);
            } else {
                missScore = Math.min(MAX_MISS_SCORE, missScore + 1);
                read.submitToWorkers();
            }
        }
    }

    private long getBudgetNanos() {
        return runtime.loop().getInlineBudgetNanos(Urgency.NORMAL);
    }
}
