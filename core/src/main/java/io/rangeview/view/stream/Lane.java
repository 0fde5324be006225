package io.rangeview.view.stream;

/** One of a stream's two sequences of events. Each has its own numbers and credit, so that a copy delays no live row. */
public enum Lane {
    /** Live frames, and all events that are not frames. */
    LIVE,
    /** Copy and catch-up frames. */
    BULK
}
