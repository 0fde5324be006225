package io.rangeview.query.term;

import io.rangeview.runtime.Clock;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The time and randomness of functions such as {@code now()}. Thread-safe if {@code random} is. */
public final class ValueGenerator {
    private static final long TICKS_PER_MICRO = 10;
    private static final long VERSION_MASK = 0xF000;
    private static final long RANDOM_VERSION = 0x4000;

    private final Clock clock;
    private final RandomGenerator random;
    private final long timeuuidLowBits;
    private final AtomicLong lastTicks = new AtomicLong();

    public ValueGenerator(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
        this.timeuuidLowBits = generateLowBits(random);
    }

    long getEpochMillis() {
        return Math.floorDiv(clock.getWallClockMicros(), 1000);
    }

    /** Returns a version 1 UUID with a higher timestamp than any earlier one from this object. */
    UUID generateTimeuuid() {
        long micros = clock.getWallClockMicros();
        long currentTicks = Timeuuids.getFirstTick(0) + micros * TICKS_PER_MICRO;
        long ticks = lastTicks.updateAndGet(previousTicks -> Math.max(previousTicks + 1, currentTicks));
        return Timeuuids.createTimeuuid(ticks, timeuuidLowBits);
    }

    UUID generateRandomUuid() {
        return new UUID((random.nextLong() & ~VERSION_MASK) | RANDOM_VERSION, generateLowBits(random));
    }

    /** Returns 62 random bits after the variant bits 10. */
    private static long generateLowBits(RandomGenerator random) {
        return (random.nextLong() >>> 2) | Long.MIN_VALUE;
    }
}
