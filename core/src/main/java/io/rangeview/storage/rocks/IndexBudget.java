package io.rangeview.storage.rocks;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the indexes and filters that the open table files of a node's base rows hold outside the block cache. While there is room, a new file gets
 * one index and one filter. A read by key asks each sorted run, and would otherwise search for a partition in each. Beyond the limit, new files get
 * partitions, which the cache can evict. Thread-safe. See journal/design/whole-filters.md.
 */
public final class IndexBudget {
    private final long maxBytes;
    private final Map<RocksStore, Long> usedBytesByStore = new ConcurrentHashMap<>();

    /** The flushes and compactions that have started can exceed {@code maxBytes}. */
    public IndexBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean hasRoom() {
        return sumUsedBytes() < maxBytes;
    }

    long sumUsedBytes() {
        return usedBytesByStore.values().stream().mapToLong(Long::longValue).sum();
    }

    void setUsedBytes(RocksStore store, long byteCount) {
        usedBytesByStore.compute(store, (_, _) -> byteCount == 0 ? null : byteCount);
    }
}
