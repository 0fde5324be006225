package io.rangeview.storage.blob;

import java.util.HashSet;
import java.util.Set;

/**
 * Starts the disk reads of a bulk scan, on one thread. A file is sorted by the keys for which it was written, so a scan passes
 * through many files at once, and sequentially through each. Those records are prefetched in aligned windows, one ahead of the
 * scan. A shared record lies anywhere, and is prefetched by itself.
 */
final class BlobPrefetcher {
    /** How many cells before reading them a scan passes to {@link #prefetchValue}. */
    static final int LOOKAHEAD_CELL_COUNT = 32;

    private static final int WINDOW_BYTES = 128 << 10;
    private static final int MAX_WINDOW_COUNT = 1 << 16;

    private final BlobFiles files;
    private final Set<Window> enteredWindows = new HashSet<>();

    private record Window(int fileNumber, long index) {}

    BlobPrefetcher(BlobFiles files) {
        this.files = files;
    }

    /** Ignores a missing file, which the read of the value reports. */
    void prefetchValue(StoredCell cell) {
        BlobReference reference = cell.reference();
        BlobFile file = reference == null ? null : files.findFile(reference.fileNumber());
        if (reference == null || file == null) {
            return;
        }
        if (reference.kind() == BlobReference.Kind.SHARED) {
            file.content().prefetch(reference.offset(), Math.clamp(reference.length(), 1, WINDOW_BYTES));
        } else {
            prefetchWindows(file, reference.offset() / WINDOW_BYTES);
        }
    }

    private void prefetchWindows(BlobFile file, long windowIndex) {
        if (enteredWindows.size() == MAX_WINDOW_COUNT) {
            enteredWindows.clear();
        }
        if (enteredWindows.add(new Window(file.number(), windowIndex))) {
            boolean isSequential = enteredWindows.contains(new Window(file.number(), windowIndex - 1));
            boolean isPrefetched = isSequential && enteredWindows.contains(new Window(file.number(), windowIndex - 2));
            long startIndex = isPrefetched ? windowIndex + 1 : windowIndex;
            long endIndex = windowIndex + (isSequential ? 2 : 1);
            file.content().prefetch(startIndex * WINDOW_BYTES, (endIndex - startIndex) * WINDOW_BYTES);
        }
    }
}
