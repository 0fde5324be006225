package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.Clock;
import java.util.concurrent.TimeUnit;

/** A view node's own clocks when it sent a probe. A source only returns it, so no two machines' clocks are compared. */
public record ProbeStamp(long monotonicNanos, long wallClockMicros) implements Encodable {
    public static ProbeStamp readClock(Clock clock) {
        return new ProbeStamp(clock.getMonotonicNanos(), clock.getWallClockMicros());
    }

    /** Returns the larger of the two clocks' ages, because a monotonic clock may stop while a machine is suspended. */
    public long computeAgeNanos(Clock clock) {
        long wallClockAgeNanos = TimeUnit.MICROSECONDS.toNanos(clock.getWallClockMicros() - wallClockMicros);
        return Math.max(clock.getMonotonicNanos() - monotonicNanos, wallClockAgeNanos);
    }

    public boolean isAfter(ProbeStamp other) {
        return monotonicNanos - other.monotonicNanos > 0;
    }

    /** Returns a stamp that is, on each clock, as old as the older of this one and {@code other}. */
    public ProbeStamp combineOldest(ProbeStamp other) {
        return new ProbeStamp(
                isAfter(other) ? other.monotonicNanos : monotonicNanos,
                Math.min(wallClockMicros, other.wallClockMicros));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(monotonicNanos).writeLong(wallClockMicros);
    }

    static ProbeStamp readFrom(ByteReader reader) {
        return new ProbeStamp(reader.readLong(), reader.readLong());
    }
}
