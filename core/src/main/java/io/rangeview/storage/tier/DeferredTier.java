package io.rangeview.storage.tier;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.TierRange;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tier of a store without rows, whose format is chosen at its first commit. A new node opens its stores before it learns which feature
 * version its cluster has. Thread-safe.
 */
final class DeferredTier implements DiskTier {
    private volatile DiskTier tier;
    private volatile @Nullable Supplier<DiskTier> selector;

    /** {@code selector} returns {@code emptyTier} or a tier that takes it over, and may block. */
    DeferredTier(DiskTier emptyTier, Supplier<DiskTier> selector) {
        this.tier = emptyTier;
        this.selector = selector;
    }

    @Override
    public TierSnapshot getSnapshot() {
        return tier.getSnapshot();
    }

    @Override
    public void writeCheckpoint(CheckpointSource source) {
        selectTier().writeCheckpoint(source);
    }

    @Override
    public LongFunction<WriteSet> deduplicateWrites(WriteSet writes) {
        return tier.deduplicateWrites(writes);
    }

    @Override
    public BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target) {
        return selectTier().openBulkWriter(range, target);
    }

    @Override
    public TierRange forRange(RangeBounds bounds) {
        return TierRange.WITHOUT_OWN_FILES;
    }

    @Override
    public void checkNoFailure() {
        tier.checkNoFailure();
    }

    @Override
    public void refreshStatistics() {
        tier.refreshStatistics();
    }

    @Override
    public Backlog getBacklog() {
        return tier.getBacklog();
    }

    @Override
    public boolean hasSpaceForCheckpoint(long byteCount) {
        return tier.hasSpaceForCheckpoint(byteCount);
    }

    @Override
    public boolean isDiskFull() {
        return tier.isDiskFull();
    }

    @Override
    public long getDiskBytes() {
        return tier.getDiskBytes();
    }

    @Override
    public long getPendingDiskBytes() {
        return tier.getPendingDiskBytes();
    }

    @Override
    public long computeCompactionReserveBytes(long unflushedBytes) {
        return tier.computeCompactionReserveBytes(unflushedBytes);
    }

    @Override
    public long estimateRowBytes(KeyRange keys) {
        return tier.estimateRowBytes(keys);
    }

    @Override
    public long estimateOverwriteBytes(KeyRange keys) {
        return tier.estimateOverwriteBytes(keys);
    }

    @Override
    public List<LongSupplier> listFileChecks() {
        return tier.listFileChecks();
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
    public synchronized void close() {
        selector = null;
        tier.close();
    }

    private synchronized DiskTier selectTier() {
        Supplier<DiskTier> pendingSelector = selector;
        if (pendingSelector != null) {
            tier = pendingSelector.get();
            selector = null;
        }
        return tier;
    }
}
