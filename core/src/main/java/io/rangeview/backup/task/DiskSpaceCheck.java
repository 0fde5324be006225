package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.storage.Store;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Compares this node's free disk space with what a restore needs. */
record DiskSpaceCheck(TaskEnvironment environment, Steps steps) {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    CompletableFuture<?> checkSpace(long rowBytes) {
        return measureFreeBytes(rowBytes).thenAccept(freeBytes -> {
            if (freeBytes - rowBytes < Store.DISK_RESERVE_BYTES) {
                throw BackupException.createInvalid("the restore needs at least " + (rowBytes >> 20)
                        + " MiB of disk space and a reserve of " + (Store.DISK_RESERVE_BYTES >> 20) + " MiB, but "
                        + (freeBytes >> 20) + " MiB are free beside the space for a compaction");
            }
        });
    }

    /** Runs until it is cancelled, or fails at the reserve. */
    CompletableFuture<?> monitorSpace() {
        long initialBytes = getStoreBytes();
        return steps.repeatStep(() -> measureFreeBytes(Math.max(0, getStoreBytes() - initialBytes))
                .thenCompose(freeBytes -> {
                    if (freeBytes < Store.DISK_RESERVE_BYTES) {
                        throw BackupException.createInvalid(
                                "the restored rows do not fit: the free disk space fell below the reserve of "
                                        + (Store.DISK_RESERVE_BYTES >> 20) + " MiB and the space for a compaction");
                    }
                    return steps.awaitDelay(SAMPLE_INTERVAL_NANOS);
                }));
    }

    private long getStoreBytes() {
        return environment.baseStore().getDiskBytes() + environment.baseStore().getPendingDiskBytes();
    }

    /** The background workers are busy with the restore, and would delay the sample. */
    private CompletableFuture<Long> measureFreeBytes(long rowBytes) {
        return steps.runOnWorker(
                environment.runtime().foregroundWorkers(),
                () -> environment.baseStore().measureFreeDiskBytes(rowBytes));
    }
}
