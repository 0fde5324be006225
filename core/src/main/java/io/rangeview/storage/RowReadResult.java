package io.rangeview.storage;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of one {@link TierSnapshot#queueRowReads}. The callback follows the end of the last read, also after a failure,
 * because it may release the snapshot. Thread-safe.
 */
public final class RowReadResult {
    private final byte[] @Nullable [] values;
    private final TierSnapshot.ReadCallback callback;
    private final AtomicInteger remainingCount;
    private volatile @Nullable StorageException failure;

    /** Calls {@code callback} at once if {@code keyCount} is 0. */
    public RowReadResult(int keyCount, TierSnapshot.ReadCallback callback) {
        this.values = new byte[keyCount][];
        this.callback = callback;
        this.remainingCount = new AtomicInteger(keyCount);
        endReads(0);
    }

    public void setValue(int keyIndex, byte @Nullable [] value) {
        values[keyIndex] = value;
        endReads(1);
    }

    public void failReads(int keyCount, RuntimeException cause) {
        failure = cause instanceof StorageException storageFailure
                ? storageFailure
                : new StorageException("cannot read a row: " + cause, cause);
        endReads(keyCount);
    }

    private void endReads(int keyCount) {
        if (remainingCount.addAndGet(-keyCount) == 0) {
            StorageException lastFailure = failure;
            if (lastFailure == null) {
                callback.handleValues(Arrays.<byte @Nullable []>asList(values));
            } else {
                callback.handleFailure(lastFailure);
            }
        }
    }
}
