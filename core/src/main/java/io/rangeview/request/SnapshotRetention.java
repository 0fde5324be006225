package io.rangeview.request;

/** After which results the caller of a read may continue in the same snapshot. */
public enum SnapshotRetention {
    NEVER,

    /** If keys remain although the result has fewer rows than the limit. */
    IF_BELOW_ROW_LIMIT,

    IF_KEYS_REMAIN,
    ALWAYS,

    /** Marks the snapshot that the read continues as one that a paging state names. */
    PAGE_END,

    /**
     * The first read of a later page, whose keys start at the page boundary. It gets a new snapshot if no row has crossed that since
     * the snapshot that it names. Otherwise it continues in that one, while that is within {@code max_staleness}.
     */
    PAGE_START,

    /**
     * Opens one node's snapshot of a cut, whose {@link CutKeys} are the read's subranges. The result has a {@link CutPosition} in place of
     * rows. It needs feature version 7.
     */
    CUT_START,

    /** Reads the snapshot of a cut. The request goes to the view range of that snapshot's id, which may differ from that of its keys. */
    CUT;

    public boolean startsPage() {
        return this == PAGE_START;
    }

    public boolean endsPage() {
        return this == PAGE_END;
    }

    public boolean isUnconditional() {
        return this == ALWAYS || this == CUT_START || this == CUT || startsPage() || endsPage();
    }

    /** Returns the retention of a read that continues in the snapshots of a result with this one. */
    public SnapshotRetention toContinuation() {
        return startsPage() ? ALWAYS : this;
    }

    boolean appliesTo(ReadResult result, int rowLimit) {
        return switch (this) {
            case IF_BELOW_ROW_LIMIT -> result.remainingKeys() != null && result.rowCount() < rowLimit;
            case IF_KEYS_REMAIN -> result.remainingKeys() != null;
            default -> isUnconditional();
        };
    }
}
