package io.rangeview.cluster.time;

/**
 * What one reply says about another clock: its time minus the local monotonic clock is between these bounds, whichever
 * part of the round trip the query took.
 */
record ClockSample(long minOffsetMicros, long maxOffsetMicros) {
    /** Returns the sample of a clock that showed {@code micros} between two readings of the local monotonic clock. */
    static ClockSample ofReading(long micros, long sendMicros, long receiveMicros) {
        return new ClockSample(micros - receiveMicros, micros - sendMicros);
    }

    /** Returns the offset within the bounds that is nearest to {@code offsetMicros}. */
    long clampOffset(long offsetMicros) {
        return Math.max(minOffsetMicros, Math.min(maxOffsetMicros, offsetMicros));
    }
}
