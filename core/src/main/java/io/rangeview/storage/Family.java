package io.rangeview.storage;

/** A separate key space of a {@link Store}, tuned for one access pattern. */
public enum Family {
    /** Small records, read by key in the base store and by key range in both stores. */
    ROWS,
    /** Values of a kilobyte or more, kept in blob files so that compaction does not rewrite them. */
    LARGE_CELLS,
    /** Records that are appended under a prefix of 8 bytes and trimmed with {@link WriteSet#deleteRange}. */
    CHANGE_LOG,
    /** A few small records that are overwritten often. */
    STATE
}
