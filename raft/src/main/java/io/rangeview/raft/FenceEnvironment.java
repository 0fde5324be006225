package io.rangeview.raft;

/** What a replica needs in order to serve reads without a leader; see {@link RaftNode#setFenceEnvironment}. */
public interface FenceEnvironment {
    /** Returns whether every member knows {@link Message.FenceRequest}, and as a leader respects {@link RaftNode#getSendableIndex}. */
    boolean isFencingEnabled();

    long getWallClockMicros();

    long getMonotonicMicros();

    /** Completes every read whose id from {@link RaftNode#requestFencedReadIndex} is at most {@code readId}. */
    void completeFencedReads(long readId, long readIndex);
}
