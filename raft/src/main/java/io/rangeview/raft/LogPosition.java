package io.rangeview.raft;

/** The index and term of a log entry. */
public record LogPosition(long index, long term) {
    /** Returns whether a log that ends here is more up to date than one that ends at {@code other}. */
    public boolean isMoreRecentThan(LogPosition other) {
        return term != other.term ? term > other.term : index > other.index;
    }
}
