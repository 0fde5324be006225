package io.rangeview.schema;

/** The role of a column in its table or view. */
public enum ColumnKind {
    PARTITION_KEY,
    CLUSTERING,
    /** Has one value for all rows of a partition. */
    STATIC,
    REGULAR
}
