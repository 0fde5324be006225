package io.rangeview.view.stream;

/** Why a source ends a feed. */
public enum RejectionCause {
    /** Another source may be able to serve it. */
    UNAVAILABLE,
    /** The source has no memory for more of its live frames. It may join again at the same source. */
    QUEUE_FULL,
    /** The source's change log starts after the cursor. */
    CHANGE_LOG_TRIMMED,
    /** The segments hold deltas that the majority did not derive, or were copied from rows that do not match their digest. */
    CHAIN_MISMATCH
}
