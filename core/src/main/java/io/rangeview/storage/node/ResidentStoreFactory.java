package io.rangeview.storage.node;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.resident.PageAllocator;
import io.rangeview.storage.resident.ResidentOptions;
import io.rangeview.storage.resident.ResidentStore;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Opens the {@link ResidentStore}s of a node, which share their pages, and owns their threads. */
final class ResidentStoreFactory implements AutoCloseable {
    static final String BASE_THREAD_NAME = "base-flush";
    static final String VIEW_THREAD_NAME = "view-flush";

    /** Bounds the writes that the Raft log and the feeds must repeat after a crash. */
    private static final long MAX_CHECKPOINT_AGE_NANOS = TimeUnit.SECONDS.toNanos(80);

    private static final int LOAD_THREAD_COUNT = 8;

    private final PageAllocator allocator = new PageAllocator(ResidentOptions.DEFAULT_PAGE_BYTES, false);
    private final Path dataDirectory;
    private final long checkpointBytes;
    private final DiskReservations disk;
    private final List<ExecutorService> executors = new ArrayList<>();
    private final ExecutorService loadThreads;

    ResidentStoreFactory(Path dataDirectory, long checkpointBytes, DiskReservations disk) {
        this.dataDirectory = dataDirectory;
        this.checkpointBytes = checkpointBytes;
        this.disk = disk;
        this.loadThreads = startThreads("interval-load", LOAD_THREAD_COUNT, ThreadPriority.FOREGROUND);
    }

    /** The unflushed rows are the recently used ones, so they also serve as cache. */
    ResidentStore openBaseStore(DiskTier tier, long minCacheBytes, long maxCacheBytes) {
        ResidentStore store = openStore(
                tier, minCacheBytes + checkpointBytes, maxCacheBytes + checkpointBytes, true, "base", BASE_THREAD_NAME);
        store.loadFirstRows();
        return store;
    }

    /** Unflushed rows fill their leaves by two thirds, and displace cached ones, which only repeated reads bring back. */
    ResidentStore openViewStore(DiskTier tier, long cacheBytes) {
        long capacityBytes = cacheBytes + 2 * checkpointBytes;
        return openStore(tier, capacityBytes, capacityBytes, false, "view", VIEW_THREAD_NAME);
    }

    /** The stores must be closed. */
    @Override
    public void close() {
        executors.forEach(ExecutorService::close);
    }

    private ResidentStore openStore(
            DiskTier tier, long minBytes, long maxBytes, boolean isReadByKey, String directoryName, String threadName) {
        ExecutorService checkpointThread = startThreads(threadName, 1, ThreadPriority.BACKGROUND);
        // A thread inherits the priority of the one that starts it, which must not be a loop.
        checkpointThread.execute(() -> {});
        var environment = new ResidentOptions.Environment(
                System::nanoTime,
                checkpointThread,
                loadThreads,
                false,
                new ResidentOptions.SpillDirectory(
                        dataDirectory.resolve(directoryName), () -> disk.getAvailableBytes(DiskPriority.BULK)));
        // The nodes of a cluster would otherwise all flush at once. See journal/design/maintenance-bursts.md.
        long ageNanos = ThreadLocalRandom.current().nextLong(MAX_CHECKPOINT_AGE_NANOS / 2, MAX_CHECKPOINT_AGE_NANOS);
        return new ResidentStore(
                tier,
                new ResidentOptions(
                        minBytes,
                        maxBytes,
                        checkpointBytes,
                        ageNanos,
                        isReadByKey,
                        ResidentOptions.DEFAULT_PAGE_BYTES,
                        environment),
                allocator);
    }

    private ExecutorService startThreads(String name, int threadCount, ThreadPriority priority) {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount,
                task -> Thread.ofPlatform().name(name).daemon().unstarted(() -> {
                    priority.applyToCurrentThread();
                    task.run();
                }));
        executors.add(executor);
        return executor;
    }
}
