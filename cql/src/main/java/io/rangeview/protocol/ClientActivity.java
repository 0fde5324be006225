package io.rangeview.protocol;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** What each {@link RequestPacer} of a node knows of the other connections. Thread-safe. */
final class ClientActivity {
    /** More than a health check or an operator's shell sends. */
    private static final int MIN_REQUESTS_PER_TICK = 4;

    /** Bridges the gaps of an application that sends bursts. */
    private static final int CONTENDED_TICK_COUNT = 6;

    private final LongAdder normalRequestCount = new LongAdder();
    private final AtomicInteger backlogCount = new AtomicInteger();
    private final AtomicInteger roundCount = new AtomicInteger();
    private volatile int remainingContendedTicks;

    void recordNormalRequest() {
        normalRequestCount.increment();
    }

    /** One thread calls this twice a second. */
    void handleTick() {
        int remainingTicks = Math.max(0, remainingContendedTicks - 1);
        remainingContendedTicks =
                normalRequestCount.sumThenReset() >= MIN_REQUESTS_PER_TICK ? CONTENDED_TICK_COUNT : remainingTicks;
    }

    /** Returns whether clients of normal priority have recently used this node. */
    boolean isContended() {
        return remainingContendedTicks > 0;
    }

    /** Returns the number of connections with waiting requests. */
    int getBacklogCount() {
        return backlogCount.get();
    }

    void addBacklogs(int count) {
        backlogCount.addAndGet(count);
    }

    /** Returns the number of connections in a round of their {@link DutyCycle}, or in the pause after it. */
    int getRoundCount() {
        return roundCount.get();
    }

    void addRounds(int count) {
        roundCount.addAndGet(count);
    }
}
