package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Checksums;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Reads values by file and offset, and adjacent ones with one call. So the disk reads about as many bytes as the values have, however many
 * files hold them. The cells that have no such location come last. Those, and any with a wrong checksum, are read by their keys.
 */
final class FileOrderScan implements LargeCellScan {
    static final int MAX_EXTENT_BYTES = 128 << 10;

    /** A smaller gap has no page that the disk would not read anyway. */
    private static final int MAX_GAP_BYTES = 4095;

    private static final int PREFETCH_BYTES = 2 << 20;

    private final IntFunction<Value> keyedReader;
    private final ReadBuffers buffers;
    private final List<Location> locations = new ArrayList<>();
    private final IntArrayList otherIndexes = new IntArrayList();
    private final ArrayDeque<Extent> prefetchedExtents = new ArrayDeque<>();
    private int prefetchedLocationCount;
    private long prefetchedBytes;
    private int extentEndPosition;
    private int extentOffset;
    private byte[] extentBytes = new byte[0];
    private boolean isExtentReadable;

    private record Location(int index, BlobFile file, int offset, int length, int checksum) {
        long getOrder() {
            return (long) file.number() << Integer.SIZE | offset;
        }
    }

    /** The bytes of the locations before {@code endPosition} that no earlier extent has. */
    private record Extent(BlobFile file, int offset, int length, int endPosition) {}

    /** {@code keyedReader} reads the value of an index of {@code keys}. */
    FileOrderScan(StoreReader references, BlobFiles files, List<byte[]> keys, IntFunction<Value> keyedReader) {
        this.keyedReader = keyedReader;
        this.buffers = files.getReadBuffers();
        if (!keys.isEmpty()) {
            findLocations(references, files, keys);
        }
        locations.sort(Comparator.comparingLong(Location::getOrder));
    }

    @Override
    public Value readValue(int position) {
        if (position >= locations.size()) {
            return keyedReader.apply(otherIndexes.getInt(position - locations.size()));
        }
        if (position == extentEndPosition) {
            readNextExtent();
        }
        Location location = locations.get(position);
        int offset = location.offset() - extentOffset;
        return isExtentReadable
                        && Checksums.computeCrc32c(extentBytes, offset, location.length()) == location.checksum()
                ? new Value(location.index(), new ByteReader(extentBytes, offset, location.length()))
                : keyedReader.apply(location.index());
    }

    private void findLocations(StoreReader references, BlobFiles files, List<byte[]> keys) {
        byte[] end = KeyRange.getSuccessor(Collections.max(keys, Arrays::compareUnsigned));
        try (ReferenceFinder finder = new ReferenceFinder(references, end)) {
            for (int index = 0; index < keys.size(); index++) {
                BlobReference reference = finder.findReference(keys.get(index));
                BlobFile file = reference == null || reference.kind() == BlobReference.Kind.FORMAT_2
                        ? null
                        : files.findFile(reference.fileNumber());
                if (reference == null || file == null) {
                    otherIndexes.addInt(index);
                } else {
                    locations.add(
                            new Location(index, file, reference.offset(), reference.length(), reference.checksum()));
                }
            }
        }
    }

    private void readNextExtent() {
        while (prefetchedBytes < PREFETCH_BYTES && prefetchedLocationCount < locations.size()) {
            Extent extent = planNextExtent();
            extent.file().content().prefetch(extent.offset(), Math.max(1, extent.length()));
            prefetchedExtents.add(extent);
            prefetchedBytes += extent.length();
        }
        Extent extent = prefetchedExtents.remove();
        prefetchedBytes -= extent.length();
        extentEndPosition = extent.endPosition();
        extentOffset = extent.offset();
        if (extentBytes.length < extent.length() || extentBytes.length > 2 * MAX_EXTENT_BYTES) {
            extentBytes = new byte[extent.length()];
        }
        try {
            isExtentReadable =
                    buffers.tryReadBytes(extent.file().content(), extent.offset(), extentBytes, extent.length());
        } catch (CorruptionException _) {
            // The reads by key find the damaged values.
            isExtentReadable = false;
        }
    }

    private Extent planNextExtent() {
        Location first = locations.get(prefetchedLocationCount++);
        int endOffset = first.offset() + first.length();
        for (;
                prefetchedLocationCount < locations.size() && endOffset - first.offset() < MAX_EXTENT_BYTES;
                prefetchedLocationCount++) {
            Location next = locations.get(prefetchedLocationCount);
            if (next.file().number() != first.file().number() || next.offset() - endOffset > MAX_GAP_BYTES) {
                break;
            }
            endOffset = Math.max(endOffset, next.offset() + next.length());
        }
        return new Extent(first.file(), first.offset(), endOffset - first.offset(), prefetchedLocationCount);
    }

    /** Looks keys up with one iterator for as long as each closely follows the previous one. */
    private static final class ReferenceFinder implements AutoCloseable {
        private static final int MAX_SKIPPED_CELL_COUNT = 16;

        private final StoreReader references;
        private final byte[] end;
        private @Nullable StoreIterator cells;

        ReferenceFinder(StoreReader references, byte[] end) {
            this.references = references;
            this.end = end;
        }

        @Nullable
        BlobReference findReference(byte[] key) {
            if (cells == null || !tryAdvanceTo(cells, key)) {
                close();
                cells = references.openIterator(Family.LARGE_CELLS, key, end, false, cells == null);
                if (!tryAdvanceTo(cells, key)) {
                    return null;
                }
            }
            return BlobReference.readFrom(cells.borrowValue());
        }

        @Override
        public void close() {
            if (cells != null) {
                cells.close();
            }
        }

        private static boolean tryAdvanceTo(StoreIterator iterator, byte[] key) {
            int order = -1;
            for (int count = 0; order < 0 && count <= MAX_SKIPPED_CELL_COUNT && iterator.next(); count++) {
                order = Arrays.compareUnsigned(iterator.getKey(), key);
            }
            return order == 0;
        }
    }
}
