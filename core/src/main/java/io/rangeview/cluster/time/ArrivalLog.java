package io.rangeview.cluster.time;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each writer, the greatest lead of a driver timestamp over this node's monotonic clock at the write's arrival. Writers with equal
 * hashes share a value, which can only make an {@link ArrivalBound} earlier. Thread-safe.
 */
public final class ArrivalLog {
    /** An arrival is retained for one to two such periods. */
    static final long GENERATION_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final int SLOT_COUNT = 4096;

    /** Excludes an overflow. */
    private static final long MAX_TIMESTAMP_MICROS = 1L << 60;

    /** Added to each lead, so that an unused slot is below all of them. */
    private static final long LEAD_BIAS_MICROS = 1L << 61;

    private record Generation(long startMicros, AtomicLongArray leadMicrosBySlot) {
        Generation(long startMicros) {
            this(startMicros, new AtomicLongArray(SLOT_COUNT));
        }
    }

    private record Generations(Generation current, Generation previous) {}

    private volatile Generations generations;

    public ArrivalLog(long monotonicMicros) {
        generations = new Generations(new Generation(monotonicMicros), new Generation(monotonicMicros));
    }

    public void recordArrival(long writerId, long timestampMicros, long monotonicMicros) {
        AtomicLongArray slots = getGenerations(monotonicMicros).current().leadMicrosBySlot();
        int slot = computeSlot(writerId);
        long leadMicros = clampTimestamp(timestampMicros) - monotonicMicros + LEAD_BIAS_MICROS;
        if (leadMicros > slots.get(slot)) {
            slots.accumulateAndGet(slot, leadMicros, Math::max);
        }
    }

    /** Returns the highest sum of a retained write's timestamp and its age, or 0. */
    public long computeClientMicros(long writerId, long monotonicMicros) {
        Generations latest = getGenerations(monotonicMicros);
        int slot = computeSlot(writerId);
        long leadMicros = Math.max(
                latest.current().leadMicrosBySlot().get(slot),
                latest.previous().leadMicrosBySlot().get(slot));
        return Math.max(0, leadMicros - LEAD_BIAS_MICROS + monotonicMicros);
    }

    /** Returns the age up to which all arrivals are retained. */
    public long computeRetentionMicros(long monotonicMicros) {
        return Math.min(
                GENERATION_MICROS,
                monotonicMicros - getGenerations(monotonicMicros).previous().startMicros());
    }

    static long clampTimestamp(long timestampMicros) {
        return Math.clamp(timestampMicros, 0, MAX_TIMESTAMP_MICROS);
    }

    private Generations getGenerations(long monotonicMicros) {
        Generations latest = generations;
        return isCurrent(latest, monotonicMicros) ? latest : startGeneration(monotonicMicros);
    }

    private synchronized Generations startGeneration(long monotonicMicros) {
        if (!isCurrent(generations, monotonicMicros)) {
            generations = new Generations(new Generation(monotonicMicros), generations.current());
        }
        return generations;
    }

    private static boolean isCurrent(Generations generations, long monotonicMicros) {
        return monotonicMicros - generations.current().startMicros() < GENERATION_MICROS;
    }

    private static int computeSlot(long writerId) {
        return Long.hashCode(writerId) & (SLOT_COUNT - 1);
    }
}
