package io.rangeview.bench.shape;

/** The measured operation of a shape. */
sealed interface Traffic {
    /** Updates of one column: a third change a view's key, and a tenth of the rows takes 80% of them. */
    record Updates(boolean isPrepared) implements Traffic {}

    /** Reads of one base row by its key, with the skew of {@link Updates} and no writes. */
    record RowReads() implements Traffic {}

    /** Reads of whole partitions of the first view, with no writes. */
    record Pages(int rowCount) implements Traffic {}
}
