package io.rangeview.view.stream;

/** The stage of a segment's rebuild. A segment moves through the constants in order, and drift returns it to {@link #CLEARING}. */
public enum SegmentState {
    /** Its view range is new on this node, and a peer copy is the only writer. It has no source, and may skip states. */
    AWAITING_PEER,
    /** The write that gives it a new generation, and so hides its rows, is not in the store yet. It has no source. */
    CLEARING,
    /** It holds the view rows of the base rows below its checkpoint key. */
    COPYING,
    /** It holds a view row for every base row, each as of an index from its cursor to its high-water mark. */
    COMPLETE
}
