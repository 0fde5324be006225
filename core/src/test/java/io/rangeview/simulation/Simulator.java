package io.rangeview.simulation;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The event queue, time and randomness of one simulation. Everything runs on the thread that calls {@link #runFor} or
 * {@link #runUntil}, so equal seeds give equal runs. An exception in an event escapes from those methods.
 */
public final class Simulator {
    private static final long DEFAULT_EVENT_DURATION_NANOS = 200;

    private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final long seed;
    private final long eventDurationNanos;
    private final SplittableRandom random;
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private @Nullable InetSocketAddress currentAddress;

    public Simulator(long seed) {
        this(seed, DEFAULT_EVENT_DURATION_NANOS);
    }

    /**
     * @param eventDurationNanos the time that every event takes, so that a task that requeues itself cannot stop the clock.
     *     All nodes share that clock, so a large cluster needs a short duration, or the simulator is its bottleneck
     */
    public Simulator(long seed, long eventDurationNanos) {
        this.eventDurationNanos = eventDurationNanos;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    /** Runs {@code task} after {@code delayNanos}. Tasks with equal times run in the order of the calls. */
    public void schedule(long delayNanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task));
    }

    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs events until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos() > deadlineNanos) {
                nowNanos = Math.max(nowNanos, deadlineNanos);
                return condition.getAsBoolean();
            }
            events.remove();
            nowNanos = Math.max(nowNanos + eventDurationNanos, event.timeNanos());
            eventCount++;
            addToTrace(nowNanos ^ event.sequence());
            event.task().run();
        }
        return true;
    }

    /** As {@link #runUntil}, but fails with {@code description} on timeout. */
    public void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!runUntil(condition, timeout)) {
            throw new AssertionError("seed " + seed + ": timeout of " + timeout + " waiting until " + description);
        }
    }

    /** Returns a delay from {@code minNanos} to {@code maxNanos} whose logarithm is uniform. */
    public long drawDelayNanos(long minNanos, long maxNanos) {
        return (long) (minNanos * StrictMath.pow((double) maxNanos / minNanos, random.nextDouble()));
    }

    public boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Returns a positive id for a node or an incarnation. */
    public long drawId() {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    /** Mixes {@code value} into the hash that identifies this run. */
    public void addToTrace(long value) {
        traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9E3779B97F4A7C15L;
    }

    /** Returns the address of the process whose task is running or has just thrown, if any. */
    public @Nullable InetSocketAddress getCurrentAddress() {
        return currentAddress;
    }

    void setCurrentAddress(@Nullable InetSocketAddress address) {
        currentAddress = address;
    }

    public long getTraceHash() {
        return traceHash;
    }

    public long getEventCount() {
        return eventCount;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getSeed() {
        return seed;
    }

    public SplittableRandom getRandom() {
        return random;
    }
}
