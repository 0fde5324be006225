package io.rangeview.repair;

/** How the drift injector damages a row. */
public enum DriftKind {
    /** The row is deleted. */
    MISSING,
    /** A copy of the row is stored under a key that it does not have. */
    EXTRA,
    /** One of the row's values is changed. */
    STALE
}
