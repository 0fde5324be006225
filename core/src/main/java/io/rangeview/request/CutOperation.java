package io.rangeview.request;

/** What the pages of a read ask of each snapshot of their cut. The ordinal is part of the wire format. */
public enum CutOperation {
    /** Keeps the snapshot for a later page. */
    RETAIN,
    /** Starts a later page. It fails with {@code EXPIRED_PAGE} if the snapshot is lost, older than {@code max_staleness}, or precedes a rebuild. */
    RESUME,
    /** Fails with {@code EXPIRED_PAGE} if a key of the snapshot's partitions may have been deleted since the request's time. */
    CHECK_DELETES,
    /** Returns as its rows the {@link ViewKeyChange}s of the snapshot's partitions since that time, within {@code maxResultBytes}, or fails with {@code EXPIRED_PAGE}. */
    LIST_CHANGES,
    /** As {@link #LIST_CHANGES}, for the deletes alone. */
    LIST_DELETES,
    /** As {@link #LIST_CHANGES}, for the inserts of the request's rows alone. */
    LIST_INSERTS;

    public boolean listsChanges() {
        return this == LIST_CHANGES || this == LIST_DELETES || this == LIST_INSERTS;
    }
}
