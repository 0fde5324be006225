package io.rangeview.storage.resident;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The memory or disk space that the retained snapshots of one store hold. Each reservation returns its release. Thread-safe. */
final class RetentionBudget {
    private record Share(long byteCount, int snapshotCount) {}

    private final Map<Long, Share> sharesByFlushNumber = new HashMap<>();
    private final long maxBytes;
    private long freeBytes;

    RetentionBudget(long maxBytes) {
        this.maxBytes = maxBytes;
        this.freeBytes = maxBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    synchronized @Nullable Runnable tryReserveBytes(long byteCount) {
        if (byteCount > freeBytes) {
            return null;
        }
        freeBytes -= byteCount;
        return () -> releaseBytes(byteCount);
    }

    /** Reserves {@code byteCount} once for all snapshots that keep the versions of one flush period in the leaves. */
    synchronized @Nullable Runnable trySharePeriod(long flushNumber, long byteCount) {
        Share share = sharesByFlushNumber.getOrDefault(flushNumber, new Share(0, 0));
        long addedBytes = Math.max(0, byteCount - share.byteCount());
        if (tryReserveBytes(addedBytes) == null) {
            return null;
        }
        sharesByFlushNumber.put(flushNumber, new Share(share.byteCount() + addedBytes, share.snapshotCount() + 1));
        return () -> releasePeriod(flushNumber);
    }

    private synchronized void releaseBytes(long byteCount) {
        freeBytes += byteCount;
    }

    private synchronized void releasePeriod(long flushNumber) {
        sharesByFlushNumber.computeIfPresent(flushNumber, (_, share) -> {
            if (share.snapshotCount() > 1) {
                return new Share(share.byteCount(), share.snapshotCount() - 1);
            }
            releaseBytes(share.byteCount());
            return null;
        });
    }
}
