package io.rangeview.admin;

/** What a view's readers can expect. */
public enum ViewState {
    /** Every replica is complete and fresh. */
    READY,
    /** Every range has a replica that is complete and fresh, so reads succeed. */
    DEGRADED,
    /** Reads of some ranges are refused, because the view's first build has not finished. */
    BUILDING,
    /** Reads of some ranges are refused for another cause, such as a base range without a majority. */
    UNAVAILABLE
}
