package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileCheck;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.Scan;
import io.rangeview.storage.SingleKeyIterator;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.Stores;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.Epochs.PinnedTier;
import io.rangeview.storage.resident.StoreState.Bypass;
import io.rangeview.storage.resident.StoreState.Pin;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A store whose unflushed writes and cached records share sorted pages in native memory, over a {@link DiskTier}. The package describes it.
 *
 * <p>Snapshots and iterators see whole batches. {@link #get} returns the latest version of its key, also from a batch that another thread is
 * still writing. Two threads must not write one key at once, or their batches may interleave.
 */
public final class ResidentStore implements Stores, AutoCloseable {
    /** A number of {@link #write} calls, and the bytes that they added to the flushes. */
    public record WriteVolume(long writeCount, long byteCount) {}

    private static final int MAX_TICKS_PER_REFRESH = 10;
    private static final int TICKS_PER_CLEANUP = 5;
    private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Covers the usual batch of another loop. */
    private static final int MAX_SNAPSHOT_SPIN_COUNT = 500;

    private final DiskTier tier;
    private final ResidentOptions options;
    private final ResidentMemory memory;
    private final Evictor evictor;
    private final Checkpointer checkpointer;
    private final TierLoader loader;
    private final Bypasses bypasses;
    private final CacheWarmer warmer;
    private final CapacityControl capacityControl;
    private final PinnedSnapshot.Retention retention;
    private final LongAdder writeCount = new LongAdder();
    private volatile boolean isRefreshDue = true;
    private long refreshedFlushNumber;
    private long tickCount;

    /** Takes over {@code tier}, and shares its pages with no other store. */
    public ResidentStore(DiskTier tier, ResidentOptions options) {
        this(
                tier,
                options,
                new PageAllocator(options.pageBytes(), options.environment().isSimulated()));
    }

    /** Takes over {@code tier}. It adds its capacity to {@code allocator}, and may use what that has free. */
    public ResidentStore(DiskTier tier, ResidentOptions options, PageAllocator allocator) {
        this.tier = tier;
        this.options = options;
        try (TierSnapshot snapshot = tier.getSnapshot()) {
            this.memory = ResidentMemory.create(options, allocator, snapshot.getEpoch());
        }
        this.evictor = new Evictor(memory);
        this.bypasses = new Bypasses(memory, tier, evictor);
        this.checkpointer = new Checkpointer(memory, tier, evictor, bypasses, options);
        this.loader =
                new TierLoader(memory, tier, evictor, options.environment().nanoClock());
        this.capacityControl = new CapacityControl(memory.pool(), options.maxCapacityBytes());
        this.warmer = new CacheWarmer(
                memory.pool(), tier, loader, evictor, options.environment().loadExecutor());

        this.retention = new PinnedSnapshot.Retention(
                options.checkpointBytes(), options.environment().spillDirectory());
    }

    /** Caches the first rows. In a new store that makes all keys resident, so that a load reads nothing. It precedes the first tick. */
    public void loadFirstRows() {
        warmer.loadFirstRows();
    }

    @Override
    public void write(WriteSet writes) {
        if (!writes.isEmpty()) {
            writePlanned(tier.deduplicateWrites(writes));
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return loader.readLatest(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        if (family == Family.ROWS && !isBulkScan && new KeyRange(start, end).isSingleKey()) {
            return new SingleKeyIterator(start, get(family, start));
        }
        try (StoreSnapshot snapshot = openSnapshot()) {
            return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
        }
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return openSnapshot(RangeBounds.ALL_TOKENS, false);
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        return openSnapshot(RangeBounds.ALL_TOKENS, true);
    }

    @Override
    public StoreSnapshot openNonFillingSnapshot() {
        PinnedSnapshot snapshot = openSnapshot(RangeBounds.ALL_TOKENS, true);
        snapshot.disableFilling();
        return snapshot;
    }

    @Override
    public ResidentAccess openResidentAccess() {
        return new ThreadAccess();
    }

    @Override
    public RangeStore forRange(RangeBounds bounds) {
        return new ResidentRange(this, bounds, tier.forRange(bounds));
    }

    @Override
    public BulkWriter openBulkWriter(long precedingFlushNumber) {
        return openBulkWriter(RangeBounds.ALL_TOKENS, precedingFlushNumber);
    }

    @Override
    public int getBulkWriteBytes() {
        return Math.toIntExact(options.checkpointBytes());
    }

    @Override
    public void flush() {
        checkpointer.checkWritable();
        checkpointer.flushWrites();
    }

    @Override
    public void flushDeferredRows() {
        checkpointer.flushDeferredRows();
    }

    /** Starts a checkpoint of the earlier writes, unless one is running. Never blocks. */
    public void requestCheckpoint() {
        checkpointer.tryStartCheckpoint(getNextFlushNumber());
    }

    @Override
    public long getNextFlushNumber() {
        return memory.getState().period().flushNumber();
    }

    @Override
    public boolean isFlushComplete(long flushNumber) {
        return flushNumber <= checkpointer.getDurableFlushNumber();
    }

    @Override
    public boolean isNearWriteStall() {
        return checkpointer.getBacklog() == Backlog.NEAR_STALL || tier.getBacklog() == Backlog.NEAR_STALL;
    }

    @Override
    public boolean isFlushLagging() {
        return checkpointer.getBacklog() != Backlog.NONE;
    }

    @Override
    public boolean hasWriteBacklog() {
        return isFlushLagging() || tier.getBacklog() != Backlog.NONE;
    }

    @Override
    public boolean exceedsScanCache() {
        return getDiskBytes() > memory.pool().getAvailableBytes() - 2 * options.checkpointBytes();
    }

    @Override
    public boolean hasSlowReads() {
        return loader.hasSlowReads();
    }

    @Override
    public void prefetchRows(List<byte[]> keys) {
        loader.prefetchRows(keys);
    }

    @Override
    public void prefetchResidentRows(KeyBatch keys) {
        GroupSearch.prefetchRecords(memory.getTree(Family.ROWS), keys);
    }

    @Override
    public void setRangeHandler(RangeHandler handler) {
        tier.setRangeHandler(handler);
    }

    @Override
    public void startMaintenance(MaintenancePacer pacer) {
        tier.startMaintenance(pacer);
    }

    @Override
    public void reclaimNextRangeDeletions() {
        tier.reclaimNextRangeDeletions();
    }

    @Override
    public FileCheck openFileCheck() {
        return new FileCheck(tier::listFileChecks);
    }

    @Override
    public long getDiskBytes() {
        return tier.getDiskBytes();
    }

    @Override
    public long getPendingDiskBytes() {
        return checkpointer.getUnflushedBytes() + tier.getPendingDiskBytes();
    }

    @Override
    public long getCompactionReserveBytes() {
        return tier.computeCompactionReserveBytes(checkpointer.getUnflushedBytes());
    }

    @Override
    public long estimateRowBytes(KeyRange keys) {
        return tier.estimateRowBytes(keys);
    }

    @Override
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        return tier.estimateOverwriteBytes(new KeyRange(start, end));
    }

    /** Chooses whether a flush that lacks disk space waits, and with it the writers. By default it fails. */
    public void setWaitsForSpace(boolean isEnabled) {
        checkpointer.setWaitsForSpace(isEnabled);
    }

    public CacheUsage getCacheUsage() {
        return loader.getUsage();
    }

    /** Returns what the store has taken since it was opened. */
    public WriteVolume getWriteVolume() {
        return new WriteVolume(writeCount.sum(), checkpointer.getWrittenBytes());
    }

    /** Returns false if {@link #adjustCache} would change nothing, whatever its argument. */
    public boolean isCacheAdjustable() {
        return capacityControl.isAdjustable();
    }

    /**
     * Lets a full cache grow by one step if {@code spareBytes} allows that. A negative {@code spareBytes} makes it return as much to the
     * operating system. The ticking thread calls it.
     */
    public void adjustCache(long spareBytes) {
        capacityControl.adjustCapacity(spareBytes);
    }

    /** Updates the statistics, starts the flush of old writes, and frees memory. One thread calls it, about five times a second. */
    public void handleTick() {
        long durableFlushNumber = checkpointer.getDurableFlushNumber();
        // Reading them is a large part of an idle node's work, and only a commit can raise the backlog quickly.
        if (isRefreshDue
                || durableFlushNumber != refreshedFlushNumber
                || tickCount % MAX_TICKS_PER_REFRESH == 0
                || tier.getBacklog() != Backlog.NONE) {
            isRefreshDue = false;
            refreshedFlushNumber = durableFlushNumber;
            tier.refreshStatistics();
        }
        checkpointer.handleTick();
        bypasses.endBypasses();
        memory.compressor().trainIfDue();
        memory.getTree(Family.ROWS).getHints().adjustSize(memory.pool().getUsedBytes());
        if (options.isReadByKey()) {
            warmer.handleTick();
        }
        memory.changeLeaves(() -> {
            memory.trees().forEach(tree -> tree.getVersions().handleTick());
            if (options.isReadByKey()) {
                CacheUsage usage = loader.getUsage();
                evictor.getRowPolicy().handleTick(usage.hitCount() + usage.missCount());
            }
            evictor.evictInBackground();
        });
        if (++tickCount % TICKS_PER_CLEANUP == 0) {

            memory.epochs().removeEvictableRangeDeletions();
        }
    }

    /** Flushes if the disk allows, and closes the tier. Threads that still use the store get a {@link StorageException}. */
    @Override
    public void close() {
        checkpointer.flushAndStop();
        memory.health().markClosed();

        memory.compressor().close();
        tier.close();
    }

    BulkWriter openBulkWriter(RangeBounds range, long precedingFlushNumber) {
        return tier.openBulkWriter(range, new BulkTarget(precedingFlushNumber));
    }

    ResidentMemory getMemory() {
        return memory;
    }

    PinnedSnapshot openSnapshot(RangeBounds range, boolean isCaching) {
        memory.health().checkUsable();
        PinnedTier pinned = memory.epochs().pinSnapshot(tier, isCaching);
        try {
            memory.epochs().waitForWrites(pinned.pin().epoch());
        } catch (StorageException exception) {
            releasePinnedTier(pinned);
            throw exception;
        }
        return createSnapshot(pinned, range);
    }

    /** See {@link io.rangeview.storage.TierRange#openIncomingFiles}. */
    void installFiles(RangeBounds range, Runnable commit) {
        bypasses.runCommit(new Bypass(KeyRanges.ALL_KEYS, range), () -> {
            flush();
            commit.run();
        });
        isRefreshDue = true;
    }

    /** See {@link BulkWriteTarget#writePlanned}. */
    void writePlanned(LongFunction<WriteSet> planner) {
        checkpointer.checkWritable();
        checkpointer.waitForRoom();
        long[] byteCount = {0};
        ThreadPriority.runInForeground(() -> byteCount[0] = writeBatch(planner));
        if (Checkpointer.isOversized(byteCount[0], options.checkpointBytes())) {
            checkpointer.flushWrites();
        }
    }

    private PinnedSnapshot createSnapshot(PinnedTier pinned, RangeBounds range) {
        Pin pin = pinned.pin();
        TierSnapshot rangeTier = pinned.tier();
        if (!range.equals(RangeBounds.ALL_TOKENS)) {
            rangeTier = pinned.tier().openRangeSnapshot(range);
            pinned.tier().close();
        }
        var layers = new SnapshotLayers(
                memory,
                loader,
                rangeTier,
                new ReadView(pin.epoch(), pin.includedEpoch(), pin.isCaching()),
                memory.getState(),
                null,
                () -> memory.epochs().removePin(pin));
        return new PinnedSnapshot(memory.epochs(), pin, layers, retention);
    }

    private void releasePinnedTier(PinnedTier pinned) {
        memory.epochs().removePin(pinned.pin());
        pinned.tier().close();
    }

    /** Returns the size of the batch. */
    private long writeBatch(LongFunction<WriteSet> planner) {
        Epochs epochs = memory.epochs();
        int slotIndex = epochs.acquireSlot();
        long byteCount;
        try {
            StoreState state = epochs.announceWrite(slotIndex);
            // The flush number is read within the slot, so that flush's checkpoint waits for this batch.
            WriteSet writes = planner.apply(state.period().flushNumber());
            byteCount = writes.getByteCount();
            try {
                var writer = new RecordWriter(memory, evictor, options.checkpointBytes(), writes, state, checkpointer);
                state.period().dirtyBytes().addAndGet(writer.writeBatch());
            } catch (RuntimeException | Error failure) {
                throw memory.health().recordFailure(failure);
            }
        } finally {
            epochs.releaseSlot(slotIndex);
        }
        writeCount.increment();
        if (memory.pool().isOverCapacity()) {
            memory.changeLeaves(() -> evictor.evictAfterGrowth(byteCount));
        }
        return byteCount;
    }

    private final class BulkTarget implements BulkWriteTarget {
        private final long precedingFlushNumber;

        BulkTarget(long precedingFlushNumber) {
            this.precedingFlushNumber = precedingFlushNumber;
        }

        @Override
        public int getBulkWriteBytes() {
            return ResidentStore.this.getBulkWriteBytes();
        }

        @Override
        public void commitRows(KeyRange keys, Runnable commit) {
            checkpointer.checkWritable();
            checkpointer.flushThrough(precedingFlushNumber);
            StoreState state = memory.getState();
            long evictableEpoch = state.tier().evictableEpoch();
            if (!state.listDeletedRanges(Family.ROWS, keys, evictableEpoch, ReadView.LATEST_EPOCH)
                    .isEmpty()) {
                checkpointer.flushWrites();
            }
            // A checkpoint that is readable may have such a deletion too, and not be durable yet.
            checkpointer.flushThrough(state.period().flushNumber()
                    - (evictableEpoch == state.period().startEpoch() ? 1 : 2));
            isRefreshDue = true;
            while (tier.getBacklog() == Backlog.NEAR_STALL
                    && !options.environment().isSimulated()) {
                LockSupport.parkNanos(BACKLOG_POLL_NANOS);
                checkpointer.checkWritable();
            }
            bypasses.runCommit(new Bypass(keys, RangeBounds.ALL_TOKENS), commit);
            isRefreshDue = true;
        }

        @Override
        public void writePlanned(LongFunction<WriteSet> planner) {
            ResidentStore.this.writePlanned(planner);
        }
    }

    private final class ThreadAccess implements ResidentAccess {
        private final byte[] buffer = new byte[options.pageBytes() / 2];
        private final ByteSlice slice = new ByteSlice();
        private final KeyBatch missingKeys = new KeyBatch();

        @Override
        public Lookup findRecord(Family family, ByteSlice key, ByteWriter value) {
            return loader.findRecord(family, key, value, buffer, slice);
        }

        @Override
        public void prefetchRows(KeyBatch keys) {
            GroupSearch.prefetchRecords(memory.getTree(Family.ROWS), keys);
        }

        @Override
        public boolean hasRoomForBatch() {
            return checkpointer.hasRoom();
        }

        @Override
        public void write(WriteSet writes) {
            if (!writes.isEmpty()) {
                checkpointer.checkWritable();
                writeBatch(tier.deduplicateWrites(writes));
            }
        }

        @Override
        public @Nullable ResidentSnapshot tryOpenSnapshot() {
            memory.health().checkUsable();
            PinnedTier pinned = memory.epochs().pinSnapshot(tier, true);
            for (int spinCount = 0;
                    !memory.epochs().haveWritesEnded(pinned.pin().epoch());
                    spinCount++) {
                if (spinCount == MAX_SNAPSHOT_SPIN_COUNT) {
                    releasePinnedTier(pinned);
                    return null;
                }
                Thread.onSpinWait();
            }
            return createSnapshot(pinned, RangeBounds.ALL_TOKENS);
        }

        @Override
        public void loadKeys(KeyBatch keys, LoadCallback callback) {
            loader.loadRows(keys, missingKeys, callback);
        }

        @Override
        public void loadInterval(Scan scan, int maxRecordCount, LoadCallback callback) {
            options.environment().loadExecutor().execute(() -> {
                StorageException failure = null;
                try (PinnedSnapshot snapshot = openSnapshot(RangeBounds.ALL_TOKENS, true)) {
                    snapshot.loadInterval(scan, maxRecordCount);
                } catch (StorageException exception) {
                    failure = exception;
                }
                callback.handleLoadEnd(failure);
            });
        }
    }
}
