package io.rangeview.bench.history;

/** What the client knows about a completed write. */
public enum WriteOutcome {
    ACKNOWLEDGED,
    /** Declared not applied: it must never become visible. */
    REFUSED,
    /** It may become visible at any time, or never. */
    UNKNOWN
}
