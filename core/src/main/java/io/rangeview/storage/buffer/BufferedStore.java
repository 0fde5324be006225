package io.rangeview.storage.buffer;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.Family;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.MemoryLayer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.range.RoutedSnapshot;
import io.rangeview.storage.range.Routing;
import io.rangeview.storage.range.StoreRouter;
import io.rangeview.storage.tier.RocksTier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Store} that collects writes in a {@link WriteBuffer} and hands them to RocksDB in key order, which costs a
 * fraction of random memtable inserts. See journal/design/write-buffer.md.
 *
 * <p>A read consults three layers: the active buffer, the previous one and RocksDB. When the active buffer is full, old
 * or asked to flush, it becomes the previous one, and this store's thread writes it to RocksDB and
 * flushes that atomically. Its memory is reused as soon as RocksDB holds it. Point reads try the {@link RowCache} before RocksDB.
 *
 * <p>Here RocksDB stands for the stores of a {@link RocksTier}.
 *
 * <p>Invariant: RocksDB holds all buffers before the previous one, and nothing of the active one.
 */
final class BufferedStore implements MemoryLayer {
    /** Bounds the writes that the Raft log and the feeds must repeat after a crash. */
    private static final long MAX_BUFFER_AGE_NANOS = TimeUnit.SECONDS.toNanos(80);

    /** The space of a dropped range, table or view returns only after its deletion is flushed. */
    private static final long DELETION_FLUSH_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A paced flush normally ends before the next buffer is half full. */
    private static final double GROWING_FILL_FRACTION = 0.6;

    private static final int MAX_SPILLED_BUFFER_COUNT = 32;
    private static final int MAX_TICKS_PER_REFRESH = 10;
    private static final long SPACE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Random, because the nodes of a cluster would otherwise all flush at once. See journal/design/maintenance-bursts.md. */
    private final long flushAgeNanos =
            ThreadLocalRandom.current().nextLong(MAX_BUFFER_AGE_NANOS / 2, MAX_BUFFER_AGE_NANOS);

    /** Above the largest row, which a buffer may take beyond its size. */
    private static final long MAX_UNAWAITED_WRITE_BYTES = 20 << 20;

    /** A row of 500 bytes gets 16 bits of its buffer's {@link KeyFilter}. */
    private static final int BUFFER_BYTES_PER_FILTER_BYTE = 256;

    /** How far the previous buffer has come, in ascending order. */
    private enum FlushStage {
        COPYING,
        IN_MEMTABLE,
        DURABLE
    }

    private record Layers(WriteBuffer active, WriteBuffer previous, FlushStage stage) {
        boolean isPreviousDurable() {
            return stage == FlushStage.DURABLE;
        }

        @Nullable
        WriteBuffer findUncopiedBuffer() {
            return stage == FlushStage.COPYING ? previous : null;
        }

        WriteBuffer.@Nullable Lookup findKey(Family family, byte[] key) {
            WriteBuffer.Lookup lookup = active.findKey(family, key, WriteBuffer.LATEST);
            WriteBuffer uncopiedBuffer = findUncopiedBuffer();
            return lookup != null || uncopiedBuffer == null
                    ? lookup
                    : uncopiedBuffer.findKey(family, key, WriteBuffer.LATEST);
        }
    }

    private final RocksTier tier;
    private final StoreRouter router;
    private final BlobStore sharedStore;
    private final long bufferBytes;
    private final ChunkPool chunkPool;
    private final RetentionBudget retentionBudget;
    private final SpillDirectory spillDirectory;
    private final RowCache rowCache;
    private final RowCacheLoader rowCacheLoader;
    private final IntervalCache intervalCache;
    private final Thread flushThread;
    private final RowPrefetcher prefetcher;

    // The monitor guards the changes of all mutable fields.
    private final Object monitor = new Object();
    private volatile Layers layers;
    private volatile boolean isClosed;
    private @Nullable RuntimeException flushFailure;
    private volatile long activeBufferNumber = 1;
    private volatile long durableBufferNumber;
    private long firstWriteNanos;
    private long writeCount;
    private long rotatedBytes;
    private int ticksUntilRefresh;
    private volatile boolean waitsForSpace;

    /** The keys of the running calls of {@link #addBelowBuffers}. */
    private final List<KeyRange> bypassingKeys = new ArrayList<>();

    /** Takes over {@code tier} and both caches. The two buffers take up to {@code bufferBytes} of heap each. */
    BufferedStore(RocksTier tier, RowCache rowCache, IntervalCache intervalCache, long bufferBytes, String threadName) {
        this.tier = tier;
        this.router = tier.getRouter();
        this.sharedStore = router.getRouting().getSharedStore();

        this.rowCache = rowCache;
        this.rowCacheLoader = new RowCacheLoader(rowCache, router);
        this.intervalCache = intervalCache;
        this.bufferBytes = bufferBytes;
        this.chunkPool = new ChunkPool(bufferBytes);
        // One buffer, which its last write can take past bufferBytes, and some excerpts.
        this.retentionBudget = new RetentionBudget(bufferBytes + bufferBytes / 4);
        this.spillDirectory = new SpillDirectory(
                sharedStore.getDirectory(),
                new RetentionBudget(MAX_SPILLED_BUFFER_COUNT * bufferBytes),
                sharedStore.getDisk());
        this.prefetcher = new RowPrefetcher(this::readDatabaseRow, this::readDatabaseRows);
        this.layers = new Layers(createBuffer(), createBuffer(), FlushStage.DURABLE);
        this.flushThread = Thread.ofPlatform().name(threadName).daemon().start(this::flushUntilClosed);
    }

    @Override
    public void write(WriteSet writes) {
        if (writes.isEmpty()) {
            return;
        }
        writeToBuffer(tier.deduplicateWrites(writes));
    }

    @Override
    public BulkWriter openBulkWriter(long precedingFlushNumber) {
        return tier.openBulkWriter(RangeBounds.ALL_TOKENS, new BulkWriteTarget() {
            @Override
            public int getBulkWriteBytes() {
                return BufferedStore.this.getBulkWriteBytes();
            }

            @Override
            public void commitRows(KeyRange keys, Runnable commit) {
                ingestRows(commit, keys, precedingFlushNumber);
            }

            @Override
            public void writePlanned(LongFunction<WriteSet> planner) {
                writeToBuffer(planner);
            }
        });
    }

    @Override
    public int getBulkWriteBytes() {
        return Math.toIntExact(bufferBytes);
    }

    @Override
    public void setRangeHandler(RangeHandler handler) {
        tier.setRangeHandler(handler);
    }

    /**
     * Runs {@code commit}, which puts rows in {@code keys} below the buffers, after flush {@code precedingFlushNumber}. Only for a store without
     * dedicated stores and row cache. Like a write, it waits for lagging compactions.
     */
    private void ingestRows(Runnable commit, KeyRange keys, long precedingFlushNumber) {
        synchronized (monitor) {
            checkWritable();
            flushThrough(precedingFlushNumber);
            ticksUntilRefresh = 0;
            while (tier.getBacklog() == Backlog.NEAR_STALL) {
                waitForFlush();
            }
        }
        addBelowBuffers(
                keys,
                () -> router.runRound((_, _) -> {
                    commit.run();
                    intervalCache.invalidateKeys(keys);
                }));
    }

    /**
     * Runs {@code addition}, which gives RocksDB records in {@code keys}. A reader may record in a buffer that these keys are empty, which would
     * hide and then delete them. So a buffer that has done so is flushed first, and no buffer that exists meanwhile may do so later.
     */
    private void addBelowBuffers(KeyRange keys, Runnable addition) {
        try {
            synchronized (monitor) {
                bypassingKeys.add(keys);
                checkWritable();
                layers.active().disableEmptyIntervals(keys);
                layers.previous().disableEmptyIntervals(keys);
                if (layers.active().hidesRows(keys)) {
                    flushThrough(activeBufferNumber);
                } else if (layers.previous().hidesRows(keys)) {
                    flushThrough(activeBufferNumber - 1);
                }
            }
            addition.run();
        } finally {
            synchronized (monitor) {
                bypassingKeys.remove(keys);
                ticksUntilRefresh = 0;
            }
        }
    }

    /** Applies the writes that {@code planner} returns for the number of the flush that will make them durable. */
    private void writeToBuffer(LongFunction<WriteSet> planner) {
        ThreadPriority.runInForeground(() -> writeUnderMonitor(planner));
    }

    private void writeUnderMonitor(LongFunction<WriteSet> planner) {
        synchronized (monitor) {
            checkWritable();
            while (layers.active().getByteCount() >= bufferBytes) {
                rotateBuffersOrWait();
            }
            if (layers.active().isEmpty()) {
                firstWriteNanos = System.nanoTime();
            }
            WriteSet writes = planner.apply(activeBufferNumber);
            layers.active().write(writes);
            writeCount++;
            if (writes.getByteCount() > Math.max(bufferBytes, MAX_UNAWAITED_WRITE_BYTES)) {
                WriteBuffer oversizedBuffer = layers.active();
                waitUntilCopied(activeBufferNumber);
                // From here on no account covers it, so retained snapshots must not keep it until the next rotation.
                oversizedBuffer.retire();
            }
        }
    }

    /** The budget of the buffers does not cover an oversized write, so its writer's own account must until RocksDB has it. */
    private void waitUntilCopied(long bufferNumber) {
        while (activeBufferNumber == bufferNumber) {
            rotateBuffersOrWait();
        }
        while (activeBufferNumber == bufferNumber + 1 && layers.stage() == FlushStage.COPYING) {
            waitForFlush();
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        checkOpen();
        if (family != Family.LARGE_CELLS) {
            return readStoredValue(family, key, () -> readFlushedValue(family, key));
        }
        return router.<byte @Nullable []>readRouted(
                routing -> {
                    BlobStore store = routing.getStore(family, key);
                    return store.resolveLargeCell(
                            key, () -> readStoredValue(family, key, () -> store.get(family, key)));
                },
                _ -> {});
    }

    private byte @Nullable [] readStoredValue(
            Family family, byte[] key, Supplier<byte @Nullable []> flushedValueReader) {

        while (true) {
            Layers currentLayers = layers;
            WriteBuffer.Lookup lookup = currentLayers.findKey(family, key);
            byte[] value = lookup == null ? flushedValueReader.get() : lookup.value();
            // Otherwise a buffer might have been recycled, or partly copied to RocksDB, during the search.
            if (layers.equals(currentLayers)) {
                return value;
            }
        }
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        try (StoreSnapshot snapshot = openSnapshot(routing -> routing.listStores(family, new KeyRange(start, end)))) {
            return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        }
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return openSnapshot(Routing::listAllStores);
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        return openSnapshot(Routing::listAllStores, () -> intervalCache.openSnapshot(sharedStore::openSnapshot));
    }

    @Override
    public RangeStore forRange(RangeBounds bounds) {
        return new BufferedRange(this, tier.forRange(bounds, this::removeCachedRows), bounds);
    }

    /** Opens a snapshot that can read the stores which {@code storeSelector} returns. */
    StoreSnapshot openSnapshot(Function<Routing, List<BlobStore>> storeSelector) {
        return openSnapshot(storeSelector, sharedStore::openSnapshot);
    }

    /** Only a store without ranges has references in its buffers, so only there they are resolved above the buffers. */
    private StoreSnapshot openSnapshot(
            Function<Routing, List<BlobStore>> storeSelector, Supplier<StoreSnapshot> soleStoreOpener) {
        return router.readRouted(
                routing -> routing.hasDedicatedStores()
                        ? openLayeredSnapshot(() -> RoutedSnapshot.open(routing, storeSelector.apply(routing)))
                        : sharedStore.resolveSnapshot(() -> openLayeredSnapshot(soleStoreOpener)),
                StoreSnapshot::close);
    }

    /** See {@link IncomingFiles#installStore}. The buffers that predate the records of {@code commit} are flushed first. */
    void installStore(Runnable commit) {
        addBelowBuffers(new KeyRange(new byte[0], RangeBounds.getEndOfKeys()), () -> {
            synchronized (monitor) {
                checkWritable();
                flushThrough(activeBufferNumber);
            }
            commit.run();
            prefetcher.discardRows();
        });
    }

    private void removeCachedRows(List<KeyRange> rowKeys) {
        rowCache.removeRanges(rowKeys.stream()
                .map(keys -> new WriteBuffer.RangeDeletion(keys.start(), keys.end(), 0))
                .toList());
    }

    private StoreSnapshot openLayeredSnapshot(Supplier<StoreSnapshot> databaseOpener) {
        while (true) {
            Layers currentLayers = layers;
            WriteBuffer flushingBuffer = currentLayers.findUncopiedBuffer();
            StoreSnapshot snapshot = new LayeredSnapshot(
                    currentLayers.active(), flushingBuffer, databaseOpener.get(), retentionBudget, spillDirectory);
            // Otherwise RocksDB's snapshot might hold later writes, and a pin might have come too late.
            if (layers.equals(currentLayers)) {
                return snapshot;
            }
            snapshot.close();
        }
    }

    @Override
    public void flush() {
        synchronized (monitor) {
            checkWritable();
            flushThrough(layers.active().isEmpty() ? activeBufferNumber - 1 : activeBufferNumber);
        }
    }

    private void flushThrough(long bufferNumber) {
        while (activeBufferNumber == bufferNumber) {
            rotateBuffersOrWait();
        }
        while (durableBufferNumber < bufferNumber) {
            waitForFlush();
        }
    }

    @Override
    public long getNextFlushNumber() {
        return activeBufferNumber;
    }

    @Override
    public boolean isFlushComplete(long flushNumber) {
        return flushNumber <= durableBufferNumber;
    }

    @Override
    public boolean hasSlowReads() {
        return prefetcher.hasSlowReads();
    }

    @Override
    public void prefetchRows(List<byte[]> keys) {
        prefetcher.prefetchRows(keys, this::isOnlyInDatabase);
    }

    @Override
    public boolean isNearWriteStall() {
        return getBacklog() == Backlog.NEAR_STALL;
    }

    @Override
    public boolean isFlushLagging() {
        return getFlushBacklog() != Backlog.NONE;
    }

    @Override
    public boolean hasWriteBacklog() {
        return getBacklog() != Backlog.NONE;
    }

    @Override
    public void startMaintenance(MaintenancePacer pacer) {
        tier.startMaintenance(pacer);
    }

    @Override
    public long getDiskBytes() {
        return tier.getDiskBytes();
    }

    @Override
    public long getPendingDiskBytes() {
        return getUnflushedBytes() + tier.getPendingDiskBytes();
    }

    @Override
    public long getCompactionReserveBytes() {
        return tier.computeCompactionReserveBytes(getUnflushedBytes());
    }

    @Override
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        return tier.estimateOverwriteBytes(new KeyRange(start, end));
    }

    @Override
    public long estimateRowBytes(KeyRange keys) {
        return tier.estimateRowBytes(keys);
    }

    @Override
    public void reclaimNextRangeDeletions() {
        tier.reclaimNextRangeDeletions();
    }

    @Override
    public boolean exceedsScanCache() {
        return getDiskBytes() > intervalCache.getCapacityBytes();
    }

    @Override
    public void setWaitsForSpace(boolean isEnabled) {
        waitsForSpace = isEnabled;
    }

    StoreRouter getRouter() {
        return router;
    }

    RowCache getRowCache() {
        return rowCache;
    }

    @Override
    public CacheUsage getCacheUsage() {
        return rowCache.isCached(Family.ROWS) ? rowCache.getUsage() : intervalCache.getUsage();
    }

    @Override
    public boolean isCacheAdjustable() {
        return rowCache.isAdjustable();
    }

    @Override
    public void adjustCache(long spareBytes) {
        rowCache.adjustCapacity(spareBytes);
    }

    Backlog getBacklog() {
        return Collections.max(List.of(getFlushBacklog(), tier.getBacklog()));
    }

    private Backlog getFlushBacklog() {
        Layers currentLayers = layers;
        double fillFraction = (double) currentLayers.active().getByteCount() / bufferBytes;
        return currentLayers.isPreviousDurable() ? Backlog.NONE : Backlog.classify(fillFraction, GROWING_FILL_FRACTION);
    }

    @Override
    public WriteVolume getWriteVolume() {
        synchronized (monitor) {
            return new WriteVolume(writeCount, rotatedBytes + layers.active().getByteCount());
        }
    }

    /** It also starts the flush of a buffer that slows readers. */
    @Override
    public void handleTick() {
        refreshStatisticsIfDue();
        rowCacheLoader.startIfNeeded();
        boolean isDiskFull = tier.isDiskFull();
        synchronized (monitor) {
            long maxAgeNanos =
                    isDiskFull || layers.active().hasDeletedRowRange() ? DELETION_FLUSH_AGE_NANOS : flushAgeNanos;
            boolean isOld = !layers.active().isEmpty() && System.nanoTime() - firstWriteNanos >= maxAgeNanos;
            if ((isOld || layers.active().isFlushRequested())
                    && layers.isPreviousDurable()
                    && hasSpaceFor(layers.active())) {
                rotateBuffers();
            }
        }
    }

    /** Flushes if the disk allows, and closes RocksDB. Workers that still use the store get a StorageException. */
    @Override
    public void close() {
        synchronized (monitor) {
            isClosed = true;
            monitor.notifyAll();
        }
        try {
            flushThread.join();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        rowCacheLoader.close();
        rowCache.close();
        intervalCache.close();
        tier.close();
    }

    private long getUnflushedBytes() {
        Layers currentLayers = layers;
        return currentLayers.active().getByteCount()
                + (currentLayers.isPreviousDurable()
                        ? 0
                        : currentLayers.previous().getByteCount());
    }

    private byte @Nullable [] readFlushedValue(Family family, byte[] key) {
        byte[] cachedValue = rowCache.findValue(family, key);
        if (cachedValue != null) {
            return cachedValue;
        }
        return family == Family.ROWS ? prefetcher.readRow(key) : router.get(family, key);
    }

    private byte @Nullable [] readDatabaseRow(byte[] key) {
        byte[] value = router.get(Family.ROWS, key);
        rowCacheLoader.recordRead(value);
        return value;
    }

    private List<byte @Nullable []> readDatabaseRows(List<byte[]> keys) {
        List<byte @Nullable []> values = router.tryGetRows(keys);
        values.forEach(rowCacheLoader::recordRead);
        return values;
    }

    private boolean isOnlyInDatabase(byte[] rowKey) {
        Layers currentLayers = layers;
        WriteBuffer uncopiedBuffer = currentLayers.findUncopiedBuffer();
        return !currentLayers.active().mayContainRow(rowKey)
                && (uncopiedBuffer == null || !uncopiedBuffer.mayContainRow(rowKey))
                && !rowCache.mayContainRow(rowKey);
    }

    /** Reading them is a large part of an idle node's work, and only a flush can raise the backlog quickly. */
    private void refreshStatisticsIfDue() {
        boolean isDue;
        synchronized (monitor) {
            isDue = --ticksUntilRefresh <= 0 || tier.getBacklog() != Backlog.NONE;
            ticksUntilRefresh = isDue ? MAX_TICKS_PER_REFRESH : ticksUntilRefresh;
        }
        if (isDue) {
            boolean wasNearStall = tier.getBacklog() == Backlog.NEAR_STALL;
            tier.refreshStatistics();
            if (wasNearStall) {
                synchronized (monitor) {
                    monitor.notifyAll();
                }
            }
        }
    }

    private WriteBuffer createBuffer() {
        boolean isReadByKey = rowCache.isCached(Family.ROWS);
        var buffer = new WriteBuffer(chunkPool, isReadByKey ? bufferBytes / BUFFER_BYTES_PER_FILTER_BYTE : 0);
        bypassingKeys.forEach(buffer::disableEmptyIntervals);
        return buffer;
    }

    private void rotateBuffersOrWait() {
        if (layers.isPreviousDurable()) {
            rotateBuffers();
        } else {
            waitForFlush();
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Every caller holds the monitor.
    private void rotateBuffers() {
        prefetcher.discardRows();
        rotatedBytes += layers.active().getByteCount();
        WriteBuffer oldestBuffer = layers.previous();
        layers = new Layers(createBuffer(), layers.active(), FlushStage.COPYING);
        oldestBuffer.retire();
        activeBufferNumber++;
        monitor.notifyAll();
    }

    private void waitForFlush() {
        waitForChange();
        checkWritable();
    }

    @SuppressWarnings("WaitNotInLoop") // Every caller loops on its own condition.
    private void waitForChange() {
        try {
            monitor.wait();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new StorageException("interrupted while waiting for a flush", exception);
        }
    }

    private void flushUntilClosed() {
        ThreadPriority.BACKGROUND.applyToCurrentThread();
        try {
            for (WriteBuffer buffer = takeBuffer(); buffer != null; buffer = takeBuffer()) {
                waitForSpace(buffer);
                intervalCache.beginFlush();
                flushBuffer(buffer);
                synchronized (monitor) {
                    layers = new Layers(layers.active(), buffer, FlushStage.DURABLE);
                    durableBufferNumber++;
                    ticksUntilRefresh = 0;
                    monitor.notifyAll();
                }
            }
        } catch (RuntimeException failure) {
            synchronized (monitor) {
                flushFailure = failure;
                monitor.notifyAll();
            }
        }
    }

    private boolean hasSpaceFor(WriteBuffer buffer) {
        return tier.hasSpaceForCheckpoint(buffer.getByteCount());
    }

    /** A flush that has failed cannot be repeated. Its space is reserved, so only another program can have taken it. */
    private void waitForSpace(WriteBuffer buffer) {
        while (!hasSpaceFor(buffer)) {
            if (isClosed || !waitsForSpace) {
                throw new StorageException("No space left on device for a flush of " + buffer.getByteCount()
                        + " bytes to " + sharedStore.getDirectory());
            }
            LockSupport.parkNanos(SPACE_POLL_NANOS);
        }
    }

    private void flushBuffer(WriteBuffer buffer) {
        var checkpoint = new BufferCheckpoint(buffer, durableBufferNumber + 1, rowCache);
        // The round keeps the RowCacheLoader from adding the deleted rows again.
        router.runRound((_, _) -> {
            checkpoint.removeDeletedRowsFromCache();
            tier.writeCheckpoint(checkpoint, this::markPreviousInMemtable);
        });
    }

    private void markPreviousInMemtable() {
        intervalCache.applyBuffer(layers.previous());
        synchronized (monitor) {
            layers = new Layers(layers.active(), layers.previous(), FlushStage.IN_MEMTABLE);
            monitor.notifyAll();
        }
        layers.previous().release();
    }

    /** Waits for a buffer to flush. Returns null once the store is closed and all its writes are durable. */
    private @Nullable WriteBuffer takeBuffer() {
        synchronized (monitor) {
            while (layers.isPreviousDurable() && !isClosed) {
                waitForChange();
            }
            if (layers.isPreviousDurable() && !layers.active().isEmpty()) {
                rotateBuffers();
            }
            return layers.isPreviousDurable() ? null : layers.previous();
        }
    }

    private void checkWritable() {
        checkOpen();
        if (flushFailure != null) {
            throw flushFailure;
        }
        tier.checkNoFailure();
    }

    private void checkOpen() {
        if (isClosed) {
            throw new StorageException("the store is closed");
        }
    }
}
