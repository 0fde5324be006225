package io.rangeview.query.term;

import io.rangeview.schema.InvalidValueException;
import java.util.UUID;

/** Converts between times and version 1 UUIDs, whose 60-bit timestamp counts ticks of 100 ns since 1582-10-15. */
public final class Timeuuids {
    private static final long FIRST_EPOCH_MILLIS = -12_219_292_800_000L;
    private static final long TICKS_PER_MILLI = 10_000;
    private static final long LAST_EPOCH_MILLIS = FIRST_EPOCH_MILLIS + (1L << 60) / TICKS_PER_MILLI - 1;

    // The low bytes of a timeuuid compare as signed values.
    private static final long MIN_LOW_BITS = 0x8080808080808080L;
    private static final long MAX_LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    private Timeuuids() {}

    public static long getFirstTick(long epochMillis) {
        if (epochMillis < FIRST_EPOCH_MILLIS || epochMillis > LAST_EPOCH_MILLIS) {
            throw new InvalidValueException("timestamp " + epochMillis + " is outside the range of timeuuid");
        }
        return (epochMillis - FIRST_EPOCH_MILLIS) * TICKS_PER_MILLI;
    }

    public static long getEpochMillis(UUID timeuuid) {
        return timeuuid.timestamp() / TICKS_PER_MILLI + FIRST_EPOCH_MILLIS;
    }

    public static UUID createTimeuuid(long ticks, long lowBits) {
        long highBits = (ticks << 32) | ((ticks >>> 16) & 0xFFFF0000L) | 0x1000 | (ticks >>> 48);
        return new UUID(highBits, lowBits);
    }

    static UUID createMinTimeuuid(long epochMillis) {
        return createTimeuuid(getFirstTick(epochMillis), MIN_LOW_BITS);
    }

    static UUID createMaxTimeuuid(long epochMillis) {
        return createTimeuuid(getFirstTick(epochMillis) + TICKS_PER_MILLI - 1, MAX_LOW_BITS);
    }
}
