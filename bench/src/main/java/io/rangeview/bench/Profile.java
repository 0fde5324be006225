package io.rangeview.bench;

/** Which columns the views select. */
public enum Profile {
    /** Every column. */
    FULL,
    /** Every column except the 6,400-byte manifest. */
    PROJECTED
}
