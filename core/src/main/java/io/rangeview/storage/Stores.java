package io.rangeview.storage;

/**
 * The base ranges of a node. They share the pages and the flushes, but a large range has files of its own. So the guarantee of
 * {@link Store} holds for each range: a crash can rewind two ranges to different writes.
 */
public interface Stores extends Store {
    /** Never blocks. */
    RangeStore forRange(RangeBounds bounds);
}
