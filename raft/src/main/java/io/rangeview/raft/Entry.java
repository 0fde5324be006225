package io.rangeview.raft;

/** One entry of a Raft log. Indexes start at 1. The payload is shared and must not be modified. */
public record Entry(long index, long term, EntryType type, byte[] payload) {
    private static final int OVERHEAD_BYTES = 64;

    /** Returns the size that counts toward memory and flow control limits: the payload plus a fixed overhead. */
    public int getByteCount() {
        return payload.length + OVERHEAD_BYTES;
    }
}
