package io.rangeview.storage.blob;

import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.rocks.RocksStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a {@link BlobStore} for many readers, with values in place of references. Each {@link #close} releases one reference. Until
 * the store's next write, it reads references through the {@link ReferenceCache}.
 */
public final class SharedSnapshot implements StoreSnapshot {
    private final BlobFiles files;
    private final ReferenceCache cache;
    private final long cacheVersion;
    private final BlobFiles.Epoch filesEpoch;
    private final RocksStore.RocksSnapshot tableFiles;
    private final StoreSnapshot snapshot;
    private final ReferenceCounter references = new ReferenceCounter();

    SharedSnapshot(RocksStore database, BlobFiles files, ReferenceCache cache) {
        this.files = files;
        this.cache = cache;
        this.cacheVersion = cache.getWriteVersion();
        this.filesEpoch = files.pinEpoch();
        try {
            this.tableFiles = database.openSnapshot();
        } catch (RuntimeException exception) {
            filesEpoch.unpin();
            throw exception;
        }
        this.snapshot = new BlobSnapshot(tableFiles, files, filesEpoch);
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        if (family == Family.LARGE_CELLS && cache.isUnchangedSince(cacheVersion)) {
            byte[] storedValue = cache.readReference(key);
            if (cache.isUnchangedSince(cacheVersion)) {
                return storedValue == null ? null : resolveLargeCell(key, storedValue);
            }
        }
        return snapshot.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return snapshot.openIterator(family, start, end, isReversed, isBulkScan);
    }

    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        return snapshot.scanLargeCells(keys);
    }

    /** See {@link RocksStore#tryGetRows}. */
    public List<byte @Nullable []> tryGetRows(List<byte[]> keys) {
        return tableFiles.tryGetRows(keys);
    }

    /** {@code storedValue} is a value, or a reference of this snapshot or of a later flush. */
    public byte[] resolveLargeCell(byte[] key, byte[] storedValue) {
        return new StoredCell(key, storedValue).readValue(files);
    }

    /** Returns whether values have been relocated or files retired since it was opened, so that it keeps garbage. */
    public boolean predatesCollection() {
        return !cache.isUnchangedSince(cacheVersion) || !filesEpoch.equals(files.getEpoch());
    }

    public SharedSnapshot addReference() {
        references.addReference();
        return this;
    }

    @Override
    public void close() {
        if (references.releaseReference()) {
            snapshot.close();
        }
    }
}
