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

/**
 * The files {@code tablets-N} of one store, numbered from 0. Thread-safe.
 *
 * <p>They take disk space in <em>zones</em>. A zone is allocated before its first write, so a full disk fails no write halfway, and reads
 * seldom wait for the file system to allocate. Zones without an extent are returned, apart from a spare for the next merges.
 */
final class ExtentFiles implements AutoCloseable {
    private static final int INDEXES_PER_BATCH = 256;

    /** {@code zones} are those that may have disk space. */
    private record OpenFile(BlockFile blocks, BitSet zones) {}

    private final BlockDirectory directory;
    private final TabletOptions options;
    private final WindowBuffers windowBuffers = new WindowBuffers();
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
        this.allocator = new ExtentAllocator(options.fileBytes());
    }

    static String getFileName(int fileNumber) {
        return "tablets-" + fileNumber;
    }

    BlockDirectory getDirectory() {
        return directory;
    }

    TabletOptions getOptions() {
        return options;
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

    /** Takes the space of the committed extents, and reads their indexes. */
    synchronized Map<ExtentLocation, Extent> openExtents(List<ExtentLocation> locations) {
        Map<ExtentLocation, Extent> extents = new HashMap<>();
        for (int start = 0; start < locations.size(); start += INDEXES_PER_BATCH) {
            List<ExtentLocation> batch =
                    locations.subList(start, Math.min(locations.size(), start + INDEXES_PER_BATCH));
            List<BlockRead> reads = batch.stream().map(this::reserveExtent).toList();
            directory.readBlocks(reads);
            for (int index = 0; index < batch.size(); index++) {
                ExtentLocation location = batch.get(index);
                byte[] bytes = Arrays.copyOf(reads.get(index).output(), location.indexBytes());
                boolean isIntact = location.hasValidChecksum(bytes, 0, bytes.length, location.dataBytes());
                extents.put(
                        location,
                        new Extent(
                                location,
                                isIntact ? new ExtentIndex(bytes) : null,
                                reads.get(index).file(),
                                directory.getPath()));
            }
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
        var extent = new Extent(location, index, file, directory.getPath());
        try {
            file.writeBytes(location.offset(), bytes, byteCount);
        } catch (RuntimeException exception) {
            freeExtent(extent);
            throw exception;
        }
        synchronized (this) {
            unsyncedFileNumbers.set(location.fileNumber());
        }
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
        Set<String> names = new HashSet<>(directory.listFiles());
        for (int number = 0; number < files.size(); number++) {
            if (!names.contains(getFileName(number))) {
                throw new CorruptionException(directory.getPath().resolve(getFileName(number)) + " is missing")
                        .confineToStore(directory.getPath());
            }
        }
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

    /** Returns the read of the extent's index. */
    private BlockRead reserveExtent(ExtentLocation location) {
        if (!allocator.tryReserveSpan(getSpan(location))) {
            throw new CorruptionException(directory.getPath().resolve(getFileName(location.fileNumber()))
                            + " is missing, or has no space for " + location)
                    .confineToStore(directory.getPath());
        }
        byte[] bytes = new byte[BlockFile.roundUpToPages(location.indexBytes())];
        return new BlockRead(
                files.get(location.fileNumber()).blocks(),
                location.offset() + location.dataBytes(),
                bytes.length,
                bytes,
                0);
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
