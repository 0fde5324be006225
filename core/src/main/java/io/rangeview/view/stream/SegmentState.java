package io.rangeview.view.stream;

/**
 * How far a segment is built. The ordinal is stored.
 *
 * <pre>
 * (none)        -> AWAITING_PEER   a move brings its view range to this node
 * (none)        -> COPYING         its view is new, so the store has no row of it
 * (none)        -> CLEARING        its view range is new here for another reason, or its base range has a new epoch
 * AWAITING_PEER -> COMPLETE        a peer copy has supplied its rows
 * CLEARING      -> COPYING         its new generation is stored
 * COPYING       -> COMPLETE        the last copy frame
 * any           -> CLEARING        drift, a rebuild, a failed peer copy, or a cursor older than every change log
 * </pre>
 *
 * The last transition replaces the segment's group, so a group's state only advances. Whether a {@code COMPLETE} segment can be read
 * follows from its {@link FeedPosition} and its proof.
 */
public enum SegmentState {
    /** A peer copy is the only writer of its view range. A new epoch does not end this state. */
    AWAITING_PEER,
    /** The write that gives it a new generation, and so hides its rows, is not in the store yet. It has no source. */
    CLEARING,
    /** It holds the view rows of the base rows below its checkpoint key. */
    COPYING,
    /** It holds a view row for every base row, each as of an index from its cursor to its high-water mark. */
    COMPLETE;

    /** Returns whether a group in this state may take a position in {@code next}. */
    public boolean canAdvanceTo(SegmentState next) {
        return next == this || next == (this == CLEARING ? COPYING : COMPLETE);
    }
}
