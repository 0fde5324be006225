package io.rangeview.storage.blob;

import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Iterates over references, and reads a value from its blob file only when the caller asks for it. */
final class BlobIterator implements StoreIterator {
    /** Limits the values from a write buffer among the cells that are read ahead. */
    private static final int MAX_LOOKAHEAD_BYTES = 256 << 10;

    /** A read from the page cache is faster, and prefetching it would add a tenth to a scan's cost. */
    private static final long SLOW_READ_NANOS = 40_000;

    private static final int PREFETCHED_READS_PER_SLOW_READ = 256;

    private final StoreIterator references;
    private final BlobFiles files;
    private final @Nullable BlobPrefetcher prefetcher;
    private final BlobFiles.Epoch epoch;

    /** The current cell, and those that a bulk scan has read ahead. */
    private final ArrayDeque<StoredCell> cells = new ArrayDeque<>();

    private long storedValueBytes;
    private int remainingPrefetchCount;
    private boolean isExhausted;
    private boolean isClosed;

    /** Takes over {@code references} and one pin of {@code epoch}. */
    BlobIterator(StoreIterator references, BlobFiles files, boolean isBulkScan, BlobFiles.Epoch epoch) {
        this.references = references;
        this.files = files;
        this.prefetcher = isBulkScan ? new BlobPrefetcher(files) : null;
        this.epoch = epoch;
    }

    @Override
    public boolean next() {
        if (!cells.isEmpty()) {
            storedValueBytes -= cells.remove().storedValue().length;
        }
        return !cells.isEmpty() || appendNextCell();
    }

    @Override
    public byte[] getKey() {
        return cells.element().key();
    }

    @Override
    public byte[] getValue() {
        long startNanos = System.nanoTime();
        byte[] value = cells.element().readValue(files);
        if (prefetcher != null) {
            prefetchValues(prefetcher, System.nanoTime() - startNanos >= SLOW_READ_NANOS);
        }
        return value;
    }

    @Override
    public synchronized void close() {
        references.close();
        if (!isClosed) {
            isClosed = true;
            epoch.unpin();
        }
    }

    private void prefetchValues(BlobPrefetcher prefetcher, boolean wasReadSlow) {
        if (wasReadSlow) {
            remainingPrefetchCount = PREFETCHED_READS_PER_SLOW_READ;
        }
        while (remainingPrefetchCount > 0
                && cells.size() <= BlobPrefetcher.LOOKAHEAD_CELL_COUNT
                && storedValueBytes < MAX_LOOKAHEAD_BYTES
                && appendNextCell()) {
            prefetcher.prefetchValue(cells.getLast());
            remainingPrefetchCount--;
        }
    }

    private boolean appendNextCell() {
        isExhausted = isExhausted || !references.next();
        if (!isExhausted) {
            cells.add(StoredCell.copyFrom(references));
            storedValueBytes += cells.getLast().storedValue().length;
        }
        return !isExhausted;
    }
}
