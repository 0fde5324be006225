package io.rangeview.replication;

import io.rangeview.raft.RaftNode;
import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Tells the leaders of one shard that defer both witnesses when a commit has waited too long for the replicas. The timeout is twice the median of
 * those commits, because a fixed one would either always expire in a busy cluster or lengthen the slowest writes of an idle one. See
 * journal/design/deferred-witnesses.md.
 */
final class HedgeTimer {
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int MEDIANS_PER_TIMEOUT = 2;

    /** Each sample moves the estimate of the median toward itself by this fraction. */
    private static final int STEP_DIVISOR = 64;

    private record Deadline(Hedge hedge, long number, long nanos) {}

    private final ShardRuntime runtime;
    private final ArrayDeque<Deadline> deadlines = new ArrayDeque<>();
    private long timeoutNanos = MAX_TIMEOUT_NANOS / 8;
    private boolean isScheduled;

    /** The wait of one group for the commit of one entry. */
    final class Hedge {
        private final Runnable timeoutHandler;

        /** 0 while it waits for none. */
        private long awaitedIndex;

        private long number;
        private long startNanos;

        /** False if the entry was appended during the previous wait, so that this wait is shorter than its commit. */
        private boolean isSample;

        Hedge(Runnable timeoutHandler) {
            this.timeoutHandler = timeoutHandler;
        }

        /** Call this after each flush of {@code node}. */
        void handleFlush(RaftNode node) {
            boolean wasWaiting = awaitedIndex != 0;
            if (wasWaiting && node.getCommitIndex() >= awaitedIndex) {
                endWait();
            }
            if (awaitedIndex == 0 && node.needsHedge()) {
                awaitedIndex = node.getLastIndex();
                startNanos = runtime.getNowNanos();
                isSample = !wasWaiting;
                deadlines.addLast(new Deadline(this, number, startNanos + timeoutNanos));
                scheduleCheck(startNanos);
            }
        }

        private void endWait() {
            awaitedIndex = 0;
            number++;
            if (isSample) {
                boolean isAboveMedian = MEDIANS_PER_TIMEOUT * (runtime.getNowNanos() - startNanos) > timeoutNanos;
                long stepNanos = (isAboveMedian ? timeoutNanos : -timeoutNanos) / STEP_DIVISOR;
                timeoutNanos = Math.clamp(timeoutNanos + stepNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
            }
        }
    }

    HedgeTimer(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    private void scheduleCheck(long nowNanos) {
        if (!isScheduled && !deadlines.isEmpty()) {
            isScheduled = true;
            // The task follows the flushes of the acknowledgements that this turn has read.
            runtime.loop()
                    .schedule(
                            deadlines.getFirst().nanos() - nowNanos,
                            () -> runtime.loop().execute(this::checkDeadlines));
        }
    }

    private void checkDeadlines() {
        long nowNanos = runtime.getNowNanos();
        for (Deadline deadline = deadlines.peekFirst(); deadline != null; deadline = deadlines.peekFirst()) {
            Hedge hedge = deadline.hedge();
            if (hedge.number == deadline.number()) {
                if (deadline.nanos() - nowNanos > 0) {
                    break;
                }
                hedge.endWait();
                hedge.timeoutHandler.run();
            }
            deadlines.removeFirst();
        }
        isScheduled = false;
        scheduleCheck(nowNanos);
    }
}
