package io.rangeview.server;

import io.rangeview.admin.DiskStatistics;
import io.rangeview.server.config.MemoryBudget;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.server.directory.DataDirectory;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.storage.log.SegmentedRaftLog;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.space.DiskReservations;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A node's log and stores. Each opens on its own thread, while the caller starts the rest of the node. */
final class NodeStorage implements AutoCloseable {
    private final CompletableFuture<SegmentedRaftLog> log;
    private final CompletableFuture<RocksStores> stores;
    private final SyncMeter syncMeter;

    private NodeStorage(
            CompletableFuture<SegmentedRaftLog> log, CompletableFuture<RocksStores> stores, SyncMeter syncMeter) {
        this.syncMeter = syncMeter;
        this.log = log;
        this.stores = stores;
    }

    static NodeStorage startOpening(DataDirectory directory, NodeConfiguration configuration, DiskReservations disk) {
        long storeBytes = configuration.memory().getStoreBytes();
        RaftLogOptions logOptions = RaftLogOptions.forStoreMemory(storeBytes);
        SyncMeter syncMeter = new SyncMeter();
        return new NodeStorage(
                CompletableFuture.supplyAsync(
                        () -> SegmentedRaftLog.open(directory.getLogDirectory(), logOptions, syncMeter::recordSync),
                        createExecutor("open-log")),
                CompletableFuture.supplyAsync(
                        () -> openStores(directory, configuration, disk), createExecutor("open-stores")),
                syncMeter);
    }

    SegmentedRaftLog awaitLog() {
        return log.join();
    }

    /**
     * Creates the first segment of a new node's log, so that a log without segments always means lost data.
     *
     * @throws CorruptionException if the log has no segment, although the node {@code hasStarted} before
     */
    void requireLogSegment(boolean hasStarted) {
        if (awaitLog().getSyncCountAtStart() > 0) {
            return;
        }
        if (hasStarted) {
            throw new CorruptionException("the log has no segment, although this node has run before");
        }
        CompletableFuture<Runnable> callback = new CompletableFuture<>();
        awaitLog().requestSync(callback::complete, () -> {});
        callback.join().run();
    }

    RocksStores awaitStores() {
        return stores.join();
    }

    /** Passes the data directory's mark to the stores, once they are open. */
    void setRequiredVersion(int featureVersion) {
        var _ = stores.thenAccept(opened -> opened.setRequiredVersion(featureVersion));
    }

    DiskStatistics getStatistics() {
        return new DiskStatistics(syncMeter.getHistogram(), awaitStores().getStatistics());
    }

    /** Waits for both to open or fail, and closes what has opened. */
    @Override
    public void close() {
        CompletableFuture.allOf(log, stores).exceptionally(_ -> null).join();
        try {
            if (!log.isCompletedExceptionally()) {
                log.join().close();
            }
        } finally {
            if (!stores.isCompletedExceptionally()) {
                stores.join().close();
            }
        }
    }

    private static RocksStores openStores(
            DataDirectory directory, NodeConfiguration configuration, DiskReservations disk) {
        MemoryBudget memory = configuration.memory();
        RocksStores stores = RocksStores.open(
                directory.getPath(),
                memory.getStoreBytes(),
                memory.extraRowCacheBytes(),
                memory.getExtraViewCacheBytes(),
                configuration.rangeStoreMinBytes(),
                configuration.requestsTablets(),
                disk);
        stores.setMaxResidentBytes(memory.getCacheGrowthLimitBytes());
        return stores;
    }

    private static Executor createExecutor(String threadName) {
        return task -> Thread.ofPlatform().name(threadName).daemon().start(task);
    }
}
