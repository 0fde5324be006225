package io.rangeview.metrics;

/** A kind of access to a partition. */
public enum Access {
    TABLE_WRITE,
    TABLE_READ,
    /** A row that a live frame puts or deletes. Each replica of the view range counts it. */
    VIEW_WRITE,
    VIEW_READ
}
