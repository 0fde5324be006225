package io.rangeview.storage.tablet;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.io.BlockDirectory;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.BlockRead;
import io.rangeview.storage.tablet.ExtentAllocator.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The files {@code tablets-N} of one store, numbered from 0. Thread-safe.
 *
 * <p>They take disk space in <em>zones</em>. A zone is allocated before its first write, so a full disk fails no write halfway, and reads
 * seldom wait for the file system to allocate. Zones without an extent are returned, apart from a spare for the next merges.
 */
final class ExtentFiles implements AutoCloseable {
    static final String FILE_NAME_PREFIX = "tablets-";

    private static final int INDEXES_PER_BATCH = 256;

    /** {@code zones} are those that may have disk space. */
    private record OpenFile(BlockFile blocks, BitSet zones) {}

    private final BlockDirectory directory;
    private final TabletOptions options;
    private final WindowBuffers windowBuffers = new WindowBuffers();
    private final ValueCodes valueCodes = new ValueCodes();
    private final IndexCache indexCache;
    private final AtomicLong diskBytes = new AtomicLong();

    // The monitor guards the other fields.
    private final RandomGenerator random;
    private final ExtentAllocator allocator;
    private final List<OpenFile> files = new ArrayList<>();
    private final BitSet unsyncedFileNumbers = new BitSet();
    private boolean hasUnsyncedNames = true;

    /** All space is free until {@link #openExtents}. */
    ExtentFiles(BlockDirectory directory, TabletOptions options, RandomGenerator random) {
        this.directory = directory;
        this.options = options;
        this.random = random;
        this.indexCache = new IndexCache(options.indexCacheBytes());
        this.allocator = new ExtentAllocator(options.fileBytes());
    }

    static String getFileName(int fileNumber) {
        return FILE_NAME_PREFIX + fileNumber;
    }

    BlockDirectory getDirectory() {
        return directory;
    }

    TabletOptions getOptions() {
        return options;
    }

    ValueCodes getValueCodes() {
        return valueCodes;
    }

    IndexCache getIndexCache() {
        return indexCache;
    }

    WindowBuffers getWindowBuffers() {
        return windowBuffers;
    }

    /** Opens the existing files, once. */
    synchronized void openFiles() {
        Set<String> names = new HashSet<>(directory.listFiles());
        while (names.contains(getFileName(files.size()))) {
            OpenFile file = openNextFile();
            int zoneCount = (int) Math.ceilDiv(file.blocks().getSize(), options.zoneBytes());
            file.zones().set(0, zoneCount);
            diskBytes.addAndGet((long) zoneCount * options.zoneBytes());
            allocator.addFile(Math.max(options.fileBytes(), (long) zoneCount * options.zoneBytes()));
        }
    }

    /** Takes the space of the committed extents, and reads as many indexes as the cache holds. */
    synchronized Map<ExtentLocation, Extent> openExtents(List<ExtentLocation> locations) {
        checkFilesExist(locations.stream()
                .mapToInt(location -> location.fileNumber() + 1)
                .max()
                .orElse(0));
        Map<ExtentLocation, Extent> extents = new HashMap<>();
        locations.forEach(location -> extents.put(location, reserveExtent(location)));
        // The segments come last, and every read needs them.
        List<Extent> loadOrder = locations.reversed().stream().map(extents::get).toList();
        for (int start = 0; start < loadOrder.size() && !indexCache.isFull(); start += INDEXES_PER_BATCH) {
            loadIndexes(loadOrder.subList(start, Math.min(loadOrder.size(), start + INDEXES_PER_BATCH)));
        }
        return extents;
    }

    /** Sets the checksums in {@code bytes}, which holds the blocks and the padded index, and writes it. */
    Extent writeExtent(byte[] bytes, int dataBytes, int indexBytes) {
        int byteCount = dataBytes + BlockFile.roundUpToPages(indexBytes);
        ExtentLocation location;
        BlockFile file;
        synchronized (this) {
            Span span = allocateSpan(byteCount);
            location = new ExtentLocation(random.nextLong(), span.fileNumber(), span.offset(), dataBytes, indexBytes);
            file = files.get(span.fileNumber()).blocks();
        }
        var index = new ExtentIndex(Arrays.copyOfRange(bytes, dataBytes, dataBytes + indexBytes));
        for (int blockIndex = 0; blockIndex < index.getBlockCount(); blockIndex++) {
            location.writeChecksum(bytes, index.getBlockStart(blockIndex), index.getBlockLength(blockIndex));
        }
        location.writeChecksum(bytes, dataBytes, indexBytes);
        var extent = new Extent(location, file, this);
        try {
            file.writeBytes(location.offset(), bytes, byteCount);
        } catch (RuntimeException exception) {
            freeExtent(extent);
            throw exception;
        }
        synchronized (this) {
            unsyncedFileNumbers.set(location.fileNumber());
        }
        indexCache.addIndex(extent, index);
        return extent;
    }

    /** Makes all written extents durable. One call runs at a time, and none follows a failure. */
    void syncExtents() {
        List<BlockFile> unsyncedFiles;
        boolean syncsNames;
        synchronized (this) {
            unsyncedFiles = unsyncedFileNumbers.stream()
                    .mapToObj(number -> files.get(number).blocks())
                    .toList();
            syncsNames = hasUnsyncedNames;
            unsyncedFileNumbers.clear();
            hasUnsyncedNames = false;
        }
        unsyncedFiles.forEach(BlockFile::sync);
        if (syncsNames) {
            directory.syncNames();
        }
    }

    /** Nothing may read {@code extent} any more, and no descriptor may name it. */
    synchronized void freeExtent(Extent extent) {
        indexCache.removeIndex(extent);
        allocator.freeSpan(getSpan(extent.getLocation()));
    }

    /** Returns the disk space of the empty zones, except for {@code spareBytes}. */
    synchronized void releaseEmptyZones(long spareBytes) {
        int zoneBytes = options.zoneBytes();
        long keptBytes = 0;
        for (Span gap : allocator.listGaps(zoneBytes)) {
            OpenFile file = gap.fileNumber() < files.size() ? files.get(gap.fileNumber()) : null;
            for (int zone = (int) Math.ceilDiv(gap.offset(), zoneBytes);
                    file != null && zone < gap.getEnd() / zoneBytes;
                    zone++) {
                keptBytes += file.zones().get(zone) ? zoneBytes : 0;
                if (file.zones().get(zone) && keptBytes > spareBytes) {
                    file.blocks().releaseSpace((long) zone * zoneBytes, zoneBytes);
                    file.zones().clear(zone);
                    diskBytes.addAndGet(-zoneBytes);
                }
            }
        }
    }

    /** @throws CorruptionException if an open file has been deleted from the directory */
    synchronized void checkFilesExist() {
        checkFilesExist(files.size());
    }

    /** Never blocks. */
    long getDiskBytes() {
        return diskBytes.get();
    }

    @Override
    public synchronized void close() {
        files.forEach(file -> file.blocks().close());
    }

    private static Span getSpan(ExtentLocation location) {
        return new Span(location.fileNumber(), location.offset(), location.getByteCount());
    }

    private void checkFilesExist(int fileCount) {
        Set<String> names = new HashSet<>(directory.listFiles());
        List<String> missingNames = IntStream.range(0, fileCount)
                .mapToObj(ExtentFiles::getFileName)
                .filter(name -> !names.contains(name))
                .toList();
        if (!missingNames.isEmpty()) {
            throw new CorruptionException(directory.getPath().resolve(missingNames.getFirst()) + " is missing")
                    .confineToStore(directory.getPath())
                    .confineToTableFiles(missingNames);
        }
    }

    private Extent reserveExtent(ExtentLocation location) {
        if (!allocator.tryReserveSpan(getSpan(location))) {
            throw new CorruptionException(directory.getPath().resolve(getFileName(location.fileNumber()))
                            + " has no space for " + location)
                    .confineToStore(directory.getPath());
        }
        return new Extent(location, files.get(location.fileNumber()).blocks(), this);
    }

    private void loadIndexes(List<Extent> extents) {
        List<BlockRead> reads = extents.stream().map(Extent::planIndexRead).toList();
        try {
            directory.readBlocks(reads);
            for (int index = 0; index < reads.size(); index++) {
                var _ = extents.get(index).cacheIndex(reads.get(index).output());
            }
        } catch (CorruptionException _) {
            // The first read of that extent reports it. The store still opens, so that its other rows can be salvaged.
        }
    }

    private Span allocateSpan(int byteCount) {
        Span span = allocator.allocateSpan(byteCount);
        try {
            OpenFile file = span.fileNumber() < files.size() ? files.get(span.fileNumber()) : openNextFile();
            int zoneBytes = options.zoneBytes();
            for (int zone = (int) (span.offset() / zoneBytes); (long) zone * zoneBytes < span.getEnd(); zone++) {
                if (!file.zones().get(zone)) {
                    file.blocks().allocateSpace((long) zone * zoneBytes, zoneBytes);
                    file.zones().set(zone);
                    diskBytes.addAndGet(zoneBytes);
                }
            }
            return span;
        } catch (RuntimeException exception) {
            allocator.freeSpan(span);
            throw exception;
        }
    }

    private OpenFile openNextFile() {
        var file = new OpenFile(directory.openFile(getFileName(files.size())), new BitSet());
        files.add(file);
        hasUnsyncedNames = true;
        return file;
    }
}
