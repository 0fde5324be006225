package io.rangeview.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The methods of a {@link RangeStore} that all ranges of a node share. */
public abstract class ForwardingRangeStore implements RangeStore {
    private final Store stores;

    protected ForwardingRangeStore(Store stores) {
        this.stores = stores;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return stores.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return stores.openIterator(family, start, end, isReversed, isBulkScan);
    }

    @Override
    public void write(WriteSet writes) {
        stores.write(writes);
    }

    @Override
    public @Nullable ResidentAccess openResidentAccess() {
        return stores.openResidentAccess();
    }

    @Override
    public void flush() {
        stores.flush();
    }

    @Override
    public long getNextFlushNumber() {
        return stores.getNextFlushNumber();
    }

    @Override
    public boolean isFlushComplete(long flushNumber) {
        return stores.isFlushComplete(flushNumber);
    }

    @Override
    public boolean isNearWriteStall() {
        return stores.isNearWriteStall();
    }

    @Override
    public boolean isFlushLagging() {
        return stores.isFlushLagging();
    }

    @Override
    public boolean hasWriteBacklog() {
        return stores.hasWriteBacklog();
    }

    @Override
    public boolean exceedsScanCache() {
        return stores.exceedsScanCache();
    }

    @Override
    public boolean hasSlowReads() {
        return stores.hasSlowReads();
    }

    @Override
    public void prefetchRows(List<byte[]> keys) {
        stores.prefetchRows(keys);
    }

    @Override
    public void prefetchResidentRows(KeyBatch keys) {
        stores.prefetchResidentRows(keys);
    }

    @Override
    public void startMaintenance(MaintenancePacer pacer) {
        stores.startMaintenance(pacer);
    }

    @Override
    public long getDiskBytes() {
        return stores.getDiskBytes();
    }

    @Override
    public long getPendingDiskBytes() {
        return stores.getPendingDiskBytes();
    }

    @Override
    public long getCompactionReserveBytes() {
        return stores.getCompactionReserveBytes();
    }

    @Override
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        return stores.estimateOverwriteBytes(start, end);
    }
}
