package io.rangeview.runtime.netty;

import io.rangeview.runtime.Clock;
import java.time.Instant;

/** The clocks of the operating system. */
public final class SystemClock implements Clock {
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }
}
