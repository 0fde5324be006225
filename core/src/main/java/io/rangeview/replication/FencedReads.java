package io.rangeview.replication;

import io.rangeview.raft.FenceEnvironment;
import io.rangeview.runtime.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The clocks and the waiting reads of a replica that serves without a leader. */
record FencedReads(Clock clock, BooleanSupplier isEnabled, PendingReads pendingReads) implements FenceEnvironment {
    @Override
    public boolean isFencingEnabled() {
        return isEnabled.getAsBoolean();
    }

    @Override
    public long getWallClockMicros() {
        return clock.getWallClockMicros();
    }

    @Override
    public long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(clock.getMonotonicNanos());
    }

    @Override
    public void completeFencedReads(long readId, long readIndex) {
        pendingReads.completeReads(readId, readIndex);
    }
}
