package io.rangeview.storage.space;

/** The kinds of writers, in the order in which they stop as a disk fills. */
public enum DiskPriority {
    /** The copy of a damaged store that does not fit whole. */
    PARTIAL_SALVAGE,

    /** Snapshots, copies, builds, restores, extractions, spill files, and log entries that only a lagging reader needs. */
    BULK,

    /** Client writes that add data. */
    WRITE,

    /** Work that frees space or replaces rows: deletes, compactions, value collection, and the rebuild of a sole view replica. */
    RECLAIM
}
