package io.rangeview.table.replica;

/** Bounds the size of the unanswered writes of all ranges that one shard leads. Only the shard's event loop calls it. */
public final class ProposalQuota {
    private final long maxBytes;
    private long usedBytes;

    public ProposalQuota(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isExhausted() {
        return usedBytes >= maxBytes;
    }

    /** A negative {@code byteCount} releases bytes. */
    void addBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
