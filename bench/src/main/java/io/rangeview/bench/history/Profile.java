package io.rangeview.bench.history;

/** Which columns the views select. */
public enum Profile {
    /** Every column. */
    FULL,
    /** Every column except the 6,400-byte manifest. */
    PROJECTED
}
