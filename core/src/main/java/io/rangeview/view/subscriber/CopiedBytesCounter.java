package io.rangeview.view.subscriber;

import java.util.BitSet;

/** Counts the bytes that a node's builds and rebuilds have copied since none of its shards had an unfinished one. Thread-safe. */
final class CopiedBytesCounter {
    private final BitSet copyingShards = new BitSet();
    private long byteCount;

    synchronized void addBytes(int shardIndex, long addedBytes) {
        copyingShards.set(shardIndex);
        byteCount += addedBytes;
    }

    synchronized boolean isCopying(int shardIndex) {
        return copyingShards.get(shardIndex);
    }

    synchronized void markIdle(int shardIndex) {
        copyingShards.clear(shardIndex);
        if (copyingShards.isEmpty()) {
            byteCount = 0;
        }
    }

    synchronized long getByteCount() {
        return byteCount;
    }
}
