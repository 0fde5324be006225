package io.rangeview.query.api;

/** The kinds of a batch, in a statement or in the protocol's {@code BATCH} message. */
public enum BatchKind {
    LOGGED,
    UNLOGGED,
    /** As {@link #UNLOGGED}, only for counter tables. */
    COUNTER
}
