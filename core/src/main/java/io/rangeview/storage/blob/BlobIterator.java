package io.rangeview.storage.blob;

import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Iterates over references, and reads a value from its blob file only when the caller asks for it. */
final class BlobIterator implements StoreIterator {
    /** Limits the unflushed values among the cells that are read ahead. */
    private static final int MAX_LOOKAHEAD_BYTES = 256 << 10;

    private final StoreIterator references;
    private final BlobFiles files;
    private final @Nullable BlobPrefetcher prefetcher;
    private final BlobFiles.Epoch epoch;

    /** The current cell, and those that a bulk scan has read ahead. */
    private final ArrayDeque<StoredCell> cells = new ArrayDeque<>();

    private long storedValueBytes;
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
        if (prefetcher != null) {
            prefetchValues(prefetcher);
        }
        return cells.element().readValue(files);
    }

    @Override
    public synchronized void close() {
        references.close();
        if (!isClosed) {
            isClosed = true;
            epoch.unpin();
        }
    }

    private void prefetchValues(BlobPrefetcher prefetcher) {
        while (cells.size() <= BlobPrefetcher.LOOKAHEAD_CELL_COUNT
                && storedValueBytes < MAX_LOOKAHEAD_BYTES
                && appendNextCell()) {
            prefetcher.prefetchValue(cells.getLast());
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
