package io.rangeview.replication;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** The read index callbacks of one group, from their request until they have run. Both queues are in request order. */
final class PendingReads {
    private static final long FAILED = -1;
    private static final int TIMEOUT_TICKS = 10;

    private static final class Read {
        final long readId;
        final long deadlineTick;
        final LongConsumer callback;
        long readIndex = FAILED;

        Read(long readId, long deadlineTick, LongConsumer callback) {
            this.readId = readId;
            this.deadlineTick = deadlineTick;
            this.callback = callback;
        }
    }

    private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
    private final ArrayDeque<Read> finishedReads = new ArrayDeque<>();
    private long tickCount;

    /** The reads in both queues. Each flush of a group asks, and mostly finds none. */
    private int readCount;

    void addRead(long readId, LongConsumer callback) {
        readCount++;
        waitingReads.addLast(new Read(readId, tickCount + TIMEOUT_TICKS, callback));
    }

    void completeReads(long readId, long readIndex) {
        while (!waitingReads.isEmpty() && waitingReads.getFirst().readId <= readId) {
            Read read = waitingReads.removeFirst();
            read.readIndex = readIndex;
            finishedReads.addLast(read);
        }
    }

    void failReads() {
        completeReads(Long.MAX_VALUE, FAILED);
    }

    /** Returns whether there are callbacks to run. */
    boolean handleTick() {
        tickCount++;
        if (readCount == 0) {
            return false;
        }
        while (!waitingReads.isEmpty() && waitingReads.getFirst().deadlineTick < tickCount) {
            finishedReads.addLast(waitingReads.removeFirst());
        }
        return !finishedReads.isEmpty();
    }

    void runCallbacks() {
        if (readCount == 0) {
            return;
        }
        for (int remainingCount = finishedReads.size(); remainingCount > 0; remainingCount--) {
            Read read = finishedReads.removeFirst();
            readCount--;
            read.callback.accept(read.readIndex);
        }
    }
}
