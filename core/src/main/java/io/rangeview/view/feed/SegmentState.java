package io.rangeview.view.feed;

/** The stage of a segment's rebuild. A segment moves through the constants in order, and drift returns it to the first. */
public enum SegmentState {
    /** Its rows are being deleted. It has no source. */
    CLEARING,
    /** It holds the view rows of the base rows below its checkpoint key. */
    COPYING,
    /** It holds a view row for every base row, each as of an index from its cursor to its high-water mark. */
    COMPLETE
}
