package io.rangeview.runtime;

/** The only source of time for protocol logic. Thread-safe. */
public interface Clock {
    /** Returns a time that never decreases. Only differences are meaningful. */
    long getMonotonicNanos();

    /** Returns the time since the Unix epoch. It may jump in either direction. */
    long getWallClockMicros();
}
