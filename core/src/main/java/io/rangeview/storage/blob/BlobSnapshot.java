package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A snapshot of RocksDB that keeps the blob files which it refers to, and resolves its references. */
final class BlobSnapshot implements StoreSnapshot {
    private final StoreSnapshot references;
    private final BlobFiles files;
    private final BlobFiles.Epoch epoch;
    private final AtomicBoolean isReleased = new AtomicBoolean();

    /** Takes over {@code references}, and a pin of {@code epoch} from before that was opened. */
    BlobSnapshot(StoreSnapshot references, BlobFiles files, BlobFiles.Epoch epoch) {
        this.references = references;
        this.files = files;
        this.epoch = epoch;
    }

    /** The caller holds a pin. */
    static byte @Nullable [] readLargeCell(StoreReader references, BlobFiles files, byte[] key) {
        byte[] storedValue = references.get(Family.LARGE_CELLS, key);
        BlobReference reference = storedValue == null ? null : BlobReference.readFrom(new ByteReader(storedValue));
        return reference == null
                ? storedValue
                : new BlobReader(files, false).readRecord(key, reference).copyValue();
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return family == Family.LARGE_CELLS ? readLargeCell(references, files, key) : references.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        StoreIterator iterator = references.openIterator(family, start, end, isReversed, isBulkScan);
        return family == Family.LARGE_CELLS
                ? new BlobIterator(iterator, new BlobReader(files, isBulkScan), epoch.repeatPin())
                : iterator;
    }

    @Override
    public void close() {
        references.close();
        if (isReleased.compareAndSet(false, true)) {
            epoch.unpin();
        }
    }
}
