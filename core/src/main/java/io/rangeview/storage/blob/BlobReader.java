package io.rangeview.storage.blob;

import io.rangeview.storage.CorruptionException;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads records by reference, on one thread. A file is sorted by key, or is a few sorted runs, so a bulk scan passes through
 * many files at once, and sequentially through each. It prefetches aligned windows, one ahead of itself.
 */
final class BlobReader {
    private static final int WINDOW_BYTES = 128 << 10;
    private static final int MAX_WINDOW_COUNT = 1 << 16;

    private final BlobFiles files;
    private final boolean isBulkScan;
    private final Set<Window> enteredWindows = new HashSet<>();
    private byte[] buffer = new byte[0];

    private record Window(int fileNumber, long index) {}

    BlobReader(BlobFiles files, boolean isBulkScan) {
        this.files = files;
        this.isBulkScan = isBulkScan;
    }

    /** Returns a record that is valid until the next call. */
    BlobRecord readRecord(BlobReference reference) {
        BlobFile file = files.getFile(reference.fileNumber());
        if (isBulkScan) {
            prefetchWindows(file, reference.offset() / WINDOW_BYTES);
        }
        BlobRecord record = file.readRecord(reference.offset(), reference.length(), buffer);
        buffer = record.bytes();
        return record;
    }

    /** As {@link #readRecord(BlobReference)}. The key shows whether the file is the one that {@code reference} means. */
    BlobRecord readRecord(byte[] key, BlobReference reference) {
        BlobRecord record = readRecord(reference);
        if (!record.hasKey(key)) {
            throw new CorruptionException("the record at offset " + reference.offset() + " of "
                    + files.getFile(reference.fileNumber()).path() + " has another key than its reference");
        }
        return record;
    }

    private void prefetchWindows(BlobFile file, long windowIndex) {
        if (enteredWindows.size() == MAX_WINDOW_COUNT) {
            enteredWindows.clear();
        }
        if (enteredWindows.add(new Window(file.number(), windowIndex))) {
            boolean isSequential = enteredWindows.contains(new Window(file.number(), windowIndex - 1));
            file.content().prefetch(windowIndex * WINDOW_BYTES, (isSequential ? 2L : 1L) * WINDOW_BYTES);
        }
    }
}
