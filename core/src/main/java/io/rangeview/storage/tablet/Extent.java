package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.BlockRead;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stored sequence of at least one record. The caller pins a version that has it. Thread-safe. */
final class Extent {
    private final ExtentLocation location;
    private final @Nullable ExtentIndex index;
    private final BlockFile file;
    private final Path storeDirectory;

    /** Only the commits use this. */
    private long firstVersion;

    /** {@code index} is null if it is damaged. The store still opens, so that its other rows can be salvaged. */
    Extent(ExtentLocation location, @Nullable ExtentIndex index, BlockFile file, Path storeDirectory) {
        this.location = location;
        this.index = index;
        this.file = file;
        this.storeDirectory = storeDirectory;
    }

    private CorruptionException createChecksumFailure(int extentOffset) {
        return new CorruptionException("the block at offset " + (location.offset() + extentOffset) + " of "
                        + storeDirectory.resolve(ExtentFiles.getFileName(location.fileNumber()))
                        + " fails its checksum")
                .confineToStore(storeDirectory)
                .confineToTableFiles(List.of(location.getName()));
    }

    ExtentLocation getLocation() {
        return location;
    }

    boolean hasIndex() {
        return index != null;
    }

    /** @throws CorruptionException if the index is damaged */
    ExtentIndex getIndex() {
        if (index == null) {
            throw createChecksumFailure(location.dataBytes());
        }
        return index;
    }

    int getByteCount() {
        return location.getByteCount();
    }

    long getFirstVersion() {
        return firstVersion;
    }

    void setFirstVersion(long version) {
        firstVersion = version;
    }

    /** The caller verifies each block. */
    void readBytes(int extentOffset, byte[] output, int length) {
        file.readBytes(location.offset() + extentOffset, output, length);
    }

    /** The caller verifies each block. */
    BlockRead planRead(int extentOffset, int length, byte[] output, int outputOffset) {
        return new BlockRead(file, location.offset() + extentOffset, length, output, outputOffset);
    }

    /** The callback verifies the block. */
    void queueBlockRead(int blockIndex, BlockFile.ReadCallback callback) {
        file.queueRead(
                location.offset() + getIndex().getBlockStart(blockIndex),
                getIndex().getBlockLength(blockIndex),
                callback);
    }

    /** Reads all blocks, and returns the parts of the extent's {@code keys} whose records are unreadable. */
    List<KeyRange> listDamagedKeys(KeyRange keys) {
        if (index == null) {
            return List.of(keys);
        }
        byte[] bytes = new byte[location.dataBytes()];
        readBytes(0, bytes, bytes.length);
        return IntStream.range(0, index.getBlockCount())
                .filter(block -> !location.hasValidChecksum(
                        bytes, index.getBlockStart(block), index.getBlockLength(block), index.getBlockStart(block)))
                .mapToObj(block -> index.getBlockKeys(block, keys))
                .toList();
    }

    /** Reads the index again, which no scan does. */
    void verifyStoredIndex() {
        byte[] bytes = new byte[BlockFile.roundUpToPages(location.indexBytes())];
        readBytes(location.dataBytes(), bytes, bytes.length);
        if (!location.hasValidChecksum(bytes, 0, location.indexBytes(), location.dataBytes())) {
            throw createChecksumFailure(location.dataBytes());
        }
    }

    /** @throws CorruptionException unless {@code bytes} has that block of this extent at {@code arrayOffset} */
    void verifyBlock(int blockIndex, byte[] bytes, int arrayOffset) {
        int blockStart = getIndex().getBlockStart(blockIndex);
        if (!location.hasValidChecksum(bytes, arrayOffset, getIndex().getBlockLength(blockIndex), blockStart)) {
            throw createChecksumFailure(blockStart);
        }
    }
}
