package io.rangeview.flow;

import io.rangeview.runtime.Clock;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Divides one shard's time between writes, short reads and scans. Only the shard's event loop calls it. See journal/design/admission-by-cost.md.
 *
 * <p>A <em>cost</em> is a count with a fixed weight, in about the nanoseconds of one core. No clock measures it, so a simulation repeats it.
 *
 * <p>A committed write must be applied, so writes never wait here. While they are not delayed, reads have no limit. While they are, each tick
 * lowers the rate of the reads' cost, down to a guarantee that grows with the writes' cost. So a share that one class leaves goes to the other,
 * however many cores the shard really gets. The two kinds of reads divide their rate equally, by deficit round robin.
 */
public final class CostScheduler {
    /** One replica's part of a write, with its messages, view rows and checkpoint. */
    private static final long ENTRY_COST = 30_000;

    private static final long COST_PER_DELTA_BYTE = 2;

    /** Writes have half of the time and reads a quarter. The rest is for maintenance. */
    private static final double READ_COST_PER_WRITE_COST = 1.0 / 2;
    /** Refusals take a share too. With one page for nine writes, both then keep about equal parts of their peak rates. */
    private static final double READ_COST_PER_WRITE_COST_IN_OVERLOAD = 1.0 / 10;
    /** In cost per nanosecond. Writes that are delayed by something else, and complete no work, cannot stop reads. */
    private static final double MIN_READ_RATE = 1.0 / 8;

    private static final double MIN_READ_RATE_IN_OVERLOAD = MIN_READ_RATE / 2;

    private static final double UNLIMITED = Double.POSITIVE_INFINITY;
    private static final double DECREASE_FACTOR = 0.7;
    private static final double INCREASE_FACTOR = 1.1;
    /** The limit ends once it is this many times the use. */
    private static final double UNUSED_LIMIT_FACTOR = 4;

    private static final double RATE_SMOOTHING = 0.25;
    private static final long BURST_NANOS = ServiceLimits.READ_LATENCY_NANOS;
    /** For how long a write or a refused write counts as recent. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    /** By {@link ReadKind}. A read starts while its kind has no deficit. */
    private final double[] credits = new double[ReadKind.values().length];

    private double readRateLimit = UNLIMITED;
    private double writeRate;
    private long tickWriteCost;
    private long tickReadCost;
    private long tickStartNanos;
    private long refillNanos;
    private long lastWriteNanos;
    private long lastRefusalNanos;
    private boolean wereWritesDelayed;

    public enum ReadKind {
        SHORT,
        SCAN
    }

    public CostScheduler(Clock clock) {
        this.clock = clock;
        this.tickStartNanos = clock.getMonotonicNanos();
        this.refillNanos = tickStartNanos;
        this.lastWriteNanos = tickStartNanos - HOLD_NANOS;
        this.lastRefusalNanos = lastWriteNanos;
    }

    /** Counts applied log entries, which include the steps of expiry, and the bytes of their view rows. */
    public void recordWrites(int entryCount, long deltaBytes) {
        tickWriteCost += entryCount * ENTRY_COST + deltaBytes * COST_PER_DELTA_BYTE;
    }

    /** Counts {@code cost}, which is negative to correct an estimate. */
    public void chargeRead(ReadKind kind, long cost) {
        tickReadCost += cost;
        if (isLimitingReads()) {
            credits[kind.ordinal()] -= cost;
        }
    }

    /**
     * Adjusts the reads' rate. Call it about ten times a second.
     *
     * @param writeDelayNanos for how long writes wait for this shard's loop and workers, without the log's sync and other nodes
     * @param areWritesRefused whether this shard refuses many writes while the CPUs are saturated
     */
    public void handleTick(long writeDelayNanos, boolean areWritesRefused) {
        long nowNanos = clock.getMonotonicNanos();
        double tickNanos = Math.max(1, nowNanos - tickStartNanos);
        refillCredits(nowNanos);
        lastWriteNanos = tickWriteCost > 0 ? nowNanos : lastWriteNanos;
        lastRefusalNanos = areWritesRefused ? nowNanos : lastRefusalNanos;
        writeRate += (tickWriteCost / tickNanos - writeRate) * RATE_SMOOTHING;
        double readRate = Math.max(0, tickReadCost) / tickNanos;
        boolean areWritesDelayed =
                (hasRecentRefusals() || writeDelayNanos >= ServiceLimits.WRITE_LATENCY_NANOS) && hasRecentWrites();
        // One sample also shows a pause of the process.
        if (areWritesDelayed && (wereWritesDelayed || isLimitingReads())) {
            readRateLimit = Math.max(computeGuaranteedRate(), DECREASE_FACTOR * Math.min(readRateLimit, readRate));
        } else if (hasRecentWrites() && (hasDeficit() || readRateLimit < UNUSED_LIMIT_FACTOR * readRate)) {
            readRateLimit = Math.max(computeGuaranteedRate(), readRateLimit * INCREASE_FACTOR);
        } else {
            readRateLimit = UNLIMITED;
            Arrays.fill(credits, 0);
        }
        wereWritesDelayed = areWritesDelayed;
        tickStartNanos = nowNanos;
        tickWriteCost = 0;
        tickReadCost = 0;
    }

    public boolean isLimitingReads() {
        return readRateLimit != UNLIMITED;
    }

    public boolean hasRecentWrites() {
        return tickStartNanos - lastWriteNanos < HOLD_NANOS;
    }

    /** Returns whether writes have recently been refused while reads were limited. */
    public boolean isOverloaded() {
        return isLimitingReads() && hasRecentRefusals();
    }

    /** Returns after how long a read of {@code kind} can start behind {@code queuedCost}, at the current rate. */
    public long estimateWaitNanos(ReadKind kind, long queuedCost) {
        if (!isLimitingReads()) {
            return 0;
        }
        refillCredits(clock.getMonotonicNanos());
        boolean isOtherKindBusy = credits[1 - kind.ordinal()] < 0;
        double rate = isOtherKindBusy ? readRateLimit / credits.length : readRateLimit;
        return (long) Math.ceil(Math.max(0, queuedCost - credits[kind.ordinal()]) / rate);
    }

    private boolean hasRecentRefusals() {
        return tickStartNanos - lastRefusalNanos < HOLD_NANOS;
    }

    private boolean hasDeficit() {
        return credits[0] < 0 || credits[1] < 0;
    }

    private double computeGuaranteedRate() {
        return hasRecentRefusals()
                ? Math.max(MIN_READ_RATE_IN_OVERLOAD, writeRate * READ_COST_PER_WRITE_COST_IN_OVERLOAD)
                : Math.max(MIN_READ_RATE, writeRate * READ_COST_PER_WRITE_COST);
    }

    /** Each kind gets half of the new credit, and what the other has no room for. */
    private void refillCredits(long nowNanos) {
        if (isLimitingReads()) {
            double maxCredit = readRateLimit * BURST_NANOS;
            double share = readRateLimit * (nowNanos - refillNanos) / credits.length;
            double shortCredit = credits[0] + share;
            double scanCredit = credits[1] + share;
            credits[0] = Math.min(maxCredit, shortCredit + Math.clamp(scanCredit - maxCredit, 0, share));
            credits[1] = Math.min(maxCredit, scanCredit + Math.clamp(shortCredit - maxCredit, 0, share));
        }
        refillNanos = nowNanos;
    }
}
