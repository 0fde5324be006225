package io.rangeview.view.stream;

/** What a frame's mutations are. */
public enum FrameKind {
    /** The deltas of the indexes after the old cursor, up to the new one. */
    LIVE,
    /** The current rows, at the new high-water mark, of base rows that changed after the old cursor. */
    CATCH_UP,
    /** The view rows, at the new high-water mark, of the base rows between the old and the new checkpoint key. */
    COPY
}
