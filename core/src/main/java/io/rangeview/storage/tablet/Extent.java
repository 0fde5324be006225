package io.rangeview.storage.tablet;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.io.BlockFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A stored sequence of at least one record. The caller pins a version that has it. Thread-safe. */
final class Extent {
    private final ExtentLocation location;
    private final ExtentIndex index;
    private final BlockFile file;
    private final Path storeDirectory;

    /** A copy of all blocks, while the extent is a segment of the latest version. */
    private volatile byte @Nullable [] content;

    /** Only the commits use this. */
    private long firstVersion;

    Extent(ExtentLocation location, ExtentIndex index, BlockFile file, Path storeDirectory, byte @Nullable [] content) {
        this.location = location;
        this.index = index;
        this.file = file;
        this.storeDirectory = storeDirectory;
        this.content = content;
    }

    static CorruptionException createChecksumFailure(ExtentLocation location, int extentOffset, Path storeDirectory) {
        return new CorruptionException("the block at offset " + (location.offset() + extentOffset) + " of "
                        + storeDirectory.resolve(ExtentFiles.getFileName(location.fileNumber()))
                        + " fails its checksum")
                .confineToStore(storeDirectory);
    }

    ExtentLocation getLocation() {
        return location;
    }

    ExtentIndex getIndex() {
        return index;
    }

    int getByteCount() {
        return location.getByteCount();
    }

    byte @Nullable [] findContent() {
        return content;
    }

    /** Reads and verifies all blocks, and keeps them in memory. */
    void loadContent() {
        byte[] bytes = new byte[location.dataBytes()];
        readBytes(0, bytes, bytes.length);
        for (int blockIndex = 0; blockIndex < index.getBlockCount(); blockIndex++) {
            verifyBlock(blockIndex, bytes, index.getBlockStart(blockIndex));
        }
        content = bytes;
    }

    /** Makes older snapshots read the disk, so that they pin no rows in memory. */
    void releaseContent() {
        content = null;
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

    /** The callback verifies the block. */
    void queueBlockRead(int blockIndex, BlockFile.ReadCallback callback) {
        file.queueRead(location.offset() + index.getBlockStart(blockIndex), index.getBlockLength(blockIndex), callback);
    }

    /** @throws CorruptionException unless {@code bytes} has that block of this extent at {@code arrayOffset} */
    void verifyBlock(int blockIndex, byte[] bytes, int arrayOffset) {
        int blockStart = index.getBlockStart(blockIndex);
        if (!location.hasValidChecksum(bytes, arrayOffset, index.getBlockLength(blockIndex), blockStart)) {
            throw createChecksumFailure(location, blockStart, storeDirectory);
        }
    }
}
