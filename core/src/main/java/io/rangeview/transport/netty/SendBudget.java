package io.rangeview.transport.netty;

/**
 * Bounds the send queues of one shard. A queue may grow while it is shorter than the unused part of the budget, so
 * {@code n} stalled peers take {@code 1 / (n + 1)} of it each and the others still have room. An empty queue accepts a
 * message of any size.
 */
final class SendBudget {
    private final long maxBytes;
    private long usedBytes;

    SendBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean canGrowQueue(long queuedBytes) {
        return queuedBytes == 0 || queuedBytes < maxBytes - usedBytes;
    }

    /** A queue that drops other messages still accepts control messages, until it is twice the unused part. */
    boolean canGrowQueueForControl(long queuedBytes) {
        return canGrowQueue(queuedBytes / 2);
    }

    void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
