package io.rangeview.storage.tablet;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Limits the heap that the indexes of a store's extents take, by CLOCK. They are about 0.7% of the rows. Thread-safe. */
final class IndexCache {
    private final long maxBytes;
    private final SequencedSet<Extent> extents = new LinkedHashSet<>();
    private volatile long usedBytes;

    IndexCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isFull() {
        return usedBytes >= maxBytes;
    }

    synchronized void addIndex(Extent extent, ExtentIndex index) {
        if (!extents.add(extent)) {
            return;
        }
        extent.setCachedIndex(index);
        long byteCount = usedBytes + extent.getLocation().indexBytes();
        for (int sparedCount = 0; byteCount > maxBytes; ) {
            Extent oldest = extents.removeFirst();
            if (oldest.clearUseFlag() && sparedCount++ < extents.size()) {
                extents.addLast(oldest);
            } else {
                oldest.setCachedIndex(null);
                byteCount -= oldest.getLocation().indexBytes();
            }
        }
        usedBytes = byteCount;
    }

    synchronized void removeIndex(Extent extent) {
        if (extents.remove(extent)) {
            extent.setCachedIndex(null);
            usedBytes = usedBytes - extent.getLocation().indexBytes();
        }
    }
}
