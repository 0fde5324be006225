package io.rangeview.bench.checker;

/** The ways in which an answer can contradict the client's record. */
public enum ViolationKind {
    /** A view has a row under a key that the row has left, or a row that was deleted. */
    STALE_ROW,
    /** A view lacks a row. */
    MISSING_ROW,
    /** A row that was never inserted, or never had this view key. */
    EXTRA_ROW,
    /** A view column has a value that was overwritten. */
    OLD_VALUE,
    /** A column has a value that no write contained. */
    UNWRITTEN_VALUE,
    /** The base table lacks the effect of an acknowledged write. */
    LOST_WRITE,
    /** A write that was declared not applied is visible. */
    APPLIED_REFUSAL,
    /** An answer has a row twice. */
    DUPLICATE_ROW,
    /** A page is out of clustering order, or has rows that the query excludes. */
    MALFORMED_PAGE,
    /** A view and the base table disagree on a write whose outcome the client does not know. */
    VIEW_DIFFERS_FROM_BASE,
    /** A count or sum is outside what the writes allow. */
    WRONG_TOTAL
}
