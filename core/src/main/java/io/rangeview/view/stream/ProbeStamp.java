package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * A view node's own clocks when it sent a probe. A source only returns them, so no two machines' clocks are compared.
 *
 * @param schemaVersion the node's at that time, or 0. A source returns no stamp that predates a change of the view's columns
 */
public record ProbeStamp(long monotonicNanos, long wallClockMicros, long schemaVersion) implements Encodable {
    public ProbeStamp(long monotonicNanos, long wallClockMicros) {
        this(monotonicNanos, wallClockMicros, 0);
    }

    public ProbeStamp withSchemaVersion(long newSchemaVersion) {
        return new ProbeStamp(monotonicNanos, wallClockMicros, newSchemaVersion);
    }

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
        writer.writeLong(monotonicNanos).writeLong(wallClockMicros).writeVarLong(schemaVersion);
    }

    static ProbeStamp readFrom(ByteReader reader) {
        return new ProbeStamp(reader.readLong(), reader.readLong(), reader.readVarLong());
    }
}
