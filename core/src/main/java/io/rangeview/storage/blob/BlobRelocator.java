package io.rangeview.storage.blob;

import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.blob.ReferenceIndex.Relocation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies values to new blob files, in key order, and then points their keys to the copies. The collector's thread uses it. */
final class BlobRelocator {
    private static final int MAX_UNSYNCED_BYTES = 512 << 10;

    /** The heap that a selected cell takes besides its key and stored value. */
    private static final int CELL_OVERHEAD_BYTES = 192;

    private static final int FILE_BYTES_PER_HEAP_BYTE = 8;

    /** The relocator makes its references durable by itself, before the collector goes on. */
    private static final long NO_FLUSH = 0;

    private final BlobFiles files;
    private final ReferenceIndex index;
    private final LongConsumer pacer;
    private final long targetFileBytes;
    private final AtomicLong relocatedBytes = new AtomicLong();

    /** {@code pacer} gets the number of bytes that are read or written next, and may block. */
    BlobRelocator(BlobFiles files, ReferenceIndex index, LongConsumer pacer, long targetFileBytes) {
        this.files = files;
        this.index = index;
        this.pacer = pacer;
        this.targetFileBytes = targetFileBytes;
    }

    /** Durably relocates each flushed cell whose reference {@code isSelected} accepts. That of a value of store format 1 is null. */
    void relocateCells(Predicate<@Nullable BlobReference> isSelected) {
        Selection selection = new Selection(isSelected);
        for (byte[] start = new byte[0]; start != null; ) {
            start = index.scanFrom(start, pacer, selection::visitCell);
            if (start == null || selection.isFull()) {
                copyCells(selection.cells);
                selection = new Selection(isSelected);
            }
        }
    }

    /** Thread-safe. */
    long getRelocatedBytes() {
        return relocatedBytes.get();
    }

    private void copyCells(List<StoredCell> cells) {
        List<Relocation> relocations = new ArrayList<>(cells.size());
        BlobPrefetcher prefetcher = new BlobPrefetcher(files);
        try (DeduplicatingWriter writer = new DeduplicatingWriter(files, pacer, NO_FLUSH)) {
            long syncedBytes = 0;
            for (StoredCell cell : cells) {
                int prefetchIndex = relocations.size() + BlobPrefetcher.LOOKAHEAD_CELL_COUNT;
                if (prefetchIndex < cells.size()) {
                    prefetcher.prefetchValue(cells.get(prefetchIndex));
                }
                byte[] value = cell.readValue(files);
                pacer.accept(value.length);
                relocations.add(new Relocation(cell, writer.storeValue(value)));
                // A saturated disk still takes writes into its cache at once. Only syncs make the collection yield to
                // the log.
                if (writer.getByteCount() - syncedBytes >= MAX_UNSYNCED_BYTES) {
                    writer.syncRecords();
                    syncedBytes = writer.getByteCount();
                }
            }
            writer.syncFile();
            writer.publishFile();
            relocatedBytes.addAndGet(writer.getByteCount());
        }
        index.applyRelocations(relocations);
    }

    /** The cells for one new file. */
    private final class Selection {
        private final Predicate<@Nullable BlobReference> isSelected;
        private final List<StoredCell> cells = new ArrayList<>();
        private long referencedBytes;
        private long heapBytes;

        Selection(Predicate<@Nullable BlobReference> isSelected) {
            this.isSelected = isSelected;
        }

        /** Returns whether the scan goes on. */
        boolean visitCell(StoreIterator iterator) {
            BlobReference reference = BlobReference.readFrom(iterator.borrowValue());
            if (isSelected.test(reference)) {
                StoredCell cell = StoredCell.copyFrom(iterator);
                cells.add(cell);
                referencedBytes += reference == null ? 0 : reference.length();
                heapBytes += CELL_OVERHEAD_BYTES + cell.key().length + cell.storedValue().length;
            }
            return !isFull();
        }

        boolean isFull() {
            return referencedBytes >= targetFileBytes / 2 || heapBytes >= targetFileBytes / FILE_BYTES_PER_HEAP_BYTE;
        }
    }
}
