package io.rangeview.server;

import io.rangeview.node.NodeStatus;
import io.rangeview.server.directory.StoreRecovery;
import io.rangeview.storage.Store;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;

/** Measures the data directory's volume, and keeps the result for threads that must not block. Thread-safe. */
final class DiskMeter {
    private final Path dataDirectory;
    private final LongSupplier freeBytesSupplier;
    private volatile long latestFreeBytes;
    private volatile long salvageReserveBytes;
    private volatile boolean areBuildsPaused;

    /** Blocks on the file system. */
    DiskMeter(Path dataDirectory) {
        this(dataDirectory, dataDirectory.toFile()::getUsableSpace);
    }

    DiskMeter(Path dataDirectory, LongSupplier freeBytesSupplier) {
        this.dataDirectory = dataDirectory;
        this.freeBytesSupplier = freeBytesSupplier;
        this.latestFreeBytes = freeBytesSupplier.getAsLong();
    }

    /** Blocks on the file system. */
    long measureFreeBytes() {
        long freeBytes = freeBytesSupplier.getAsLong();
        latestFreeBytes = freeBytes;
        return freeBytes;
    }

    /** Returns the bytes that copies of ranges may use. It blocks on the file system. */
    long measureUnreservedBytes() {
        salvageReserveBytes = new StoreRecovery(dataDirectory).measureReservedBytes();
        return subtractReserve(measureFreeBytes());
    }

    /** Takes the view store's {@link Store#measureFreeDiskBytes}. */
    void recordViewFreeBytes(long freeBytes) {
        areBuildsPaused = freeBytes < Store.DISK_RESERVE_BYTES;
    }

    NodeStatus.ProcessState addDiskState(NodeStatus.ProcessState process, List<NodeStatus.View> views) {
        boolean isBuildWaiting = areBuildsPaused
                && views.stream().anyMatch(view -> view.readableRanges().size() < view.heldRangeCount());
        return process.withDiskState(salvageReserveBytes > 0, isBuildWaiting || subtractReserve(latestFreeBytes) == 0);
    }

    private long subtractReserve(long freeBytes) {
        return Math.max(0, freeBytes - Math.max(Store.DISK_RESERVE_BYTES, salvageReserveBytes));
    }

    long getLatestFreeBytes() {
        return latestFreeBytes;
    }
}
