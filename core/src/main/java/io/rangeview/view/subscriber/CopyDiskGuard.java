package io.rangeview.view.subscriber;

import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.Store;

/** Measures the free disk space while one shard builds or rebuilds segments, so that they pause at the reserve. */
final class CopyDiskGuard {
    private static final long SAMPLE_INTERVAL_BYTES = 1 << 20;

    private final ShardRuntime runtime;
    private final Store store;
    private final Runnable changeListener;
    private long unsampledBytes;
    private boolean isSampling;
    private boolean isReserveReached;

    CopyDiskGuard(ShardRuntime runtime, Store store, Runnable changeListener) {
        this.runtime = runtime;
        this.store = store;
        this.changeListener = changeListener;
    }

    boolean isReserveReached() {
        return isReserveReached;
    }

    void recordCopiedBytes(long byteCount) {
        unsampledBytes += byteCount;
        sampleIfDue();
    }

    void sampleIfDue() {
        if (isSampling || (!isReserveReached && unsampledBytes < SAMPLE_INTERVAL_BYTES)) {
            return;
        }
        isSampling = true;
        unsampledBytes = 0;
        runtime.foregroundWorkers().submit(store::measureFreeDiskBytes, freeBytes -> {
            isSampling = false;
            if (isReserveReached != (freeBytes < Store.DISK_RESERVE_BYTES)) {
                isReserveReached = !isReserveReached;
                changeListener.run();
            }
        });
    }
}
