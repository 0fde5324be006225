package io.rangeview.simulation;

import io.rangeview.runtime.Clock;
import java.time.Duration;

/** One machine's clock. Its monotonic time has a random origin, so times of two machines are not comparable. */
public final class SimulatedClock implements Clock {
    /** The true wall-clock time at which every simulation starts: 2030-01-01T00:00:00Z. */
    public static final long START_WALL_CLOCK_MICROS = 1_893_456_000_000_000L;

    private final Simulator simulator;
    private long monotonicOriginNanos;
    private long wallClockOffsetMicros;

    public SimulatedClock(Simulator simulator) {
        this.simulator = simulator;
        this.monotonicOriginNanos = simulator.getRandom().nextLong(1L << 52);
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOriginNanos + simulator.getNowNanos();
    }

    @Override
    public long getWallClockMicros() {
        return START_WALL_CLOCK_MICROS + simulator.getNowNanos() / 1_000 + wallClockOffsetMicros;
    }

    /** Adds {@code shift} to both clocks. A negative shift is only for a paused process, whose clocks then seem to have stopped. */
    public void shiftClocks(Duration shift) {
        monotonicOriginNanos += shift.toNanos();
        wallClockOffsetMicros += shift.toNanos() / 1_000;
    }

    /** Makes the wall clock jump to the true time plus {@code offsetMicros}. */
    public void setWallClockOffsetMicros(long offsetMicros) {
        wallClockOffsetMicros = offsetMicros;
    }
}
