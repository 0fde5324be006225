package io.rangeview.runtime.netty;

import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/**
 * Chooses the shortest time between two turns of an event loop. A turn costs system calls and thread wake-ups whatever it
 * carries, so under load it pays to let input accumulate. The interval follows the rate of outgoing messages and
 * log entries, and is zero at the rates that a few clients cause. Expensive writes saturate a node at such a rate too,
 * so the interval also follows the pressure on the workers. Not thread-safe.
 *
 * <p>The same rate on each node of a larger cluster takes more clients, and its messages go to more sockets. So pacing starts
 * earlier there, and the interval is up to twice as long. See journal/design/packets-and-turns.md.
 */
final class TurnPacer {
    private static final long SMALL_CLUSTER_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final double SMALL_CLUSTER_NODE_COUNT = 6;
    /** Keeps the start of pacing above the message rate of an idle node. */
    private static final double MAX_SIZE_FACTOR = 8;

    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final double UNPACED_MESSAGES_PER_SECOND = 15_000;
    private static final double SATURATED_MESSAGES_PER_SECOND = 45_000;
    /** The group messages and frames of an entry share their messages with other entries, the more so the longer the turns are. */
    private static final long MESSAGES_PER_ENTRY = 4;

    /** Shorter waits are below the resolution of the kernel's timers. */
    private static final long MIN_DELAY_NANOS = 60_000;

    private DoubleSupplier workerPressure = () -> 0;
    private double sizeFactor = 1;
    private long windowStartNanos;
    private long windowMessageCount;
    private long intervalNanos;
    private long turnStartNanos;

    TurnPacer(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    void setNodeCount(int nodeCount) {
        sizeFactor = Math.clamp(Math.pow(nodeCount / SMALL_CLUSTER_NODE_COUNT, 2), 1, MAX_SIZE_FACTOR);
    }

    void setWorkerPressure(DoubleSupplier pressure) {
        workerPressure = pressure;
    }

    void recordMessage() {
        windowMessageCount++;
    }

    void recordEntries(int entryCount) {
        windowMessageCount += entryCount * MESSAGES_PER_ENTRY;
    }

    void recordTurnStart(long nowNanos) {
        turnStartNanos = nowNanos;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            double messagesPerSecond = windowMessageCount * 1e9 / elapsedNanos;
            double load = (messagesPerSecond * sizeFactor - UNPACED_MESSAGES_PER_SECOND)
                    / (SATURATED_MESSAGES_PER_SECOND - UNPACED_MESSAGES_PER_SECOND);
            double fraction = Math.clamp(load, workerPressure.getAsDouble(), 1);
            intervalNanos = (long) (fraction * Math.min(sizeFactor, 2) * SMALL_CLUSTER_INTERVAL_NANOS);
            windowStartNanos = nowNanos;
            windowMessageCount = 0;
        }
    }

    /** Returns how long the next turn should wait. */
    long getDelayNanos(long nowNanos) {
        long delayNanos = intervalNanos == 0 ? 0 : intervalNanos - (nowNanos - turnStartNanos);
        return delayNanos < MIN_DELAY_NANOS ? 0 : delayNanos;
    }
}
