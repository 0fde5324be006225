package io.rangeview.storage.tablet;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.BlockRead;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stored sequence of at least one record. The caller pins a version that has it. Thread-safe. */
final class Extent {
    private final ExtentLocation location;
    private final BlockFile file;
    private final ExtentFiles files;
    private volatile @Nullable ExtentIndex cachedIndex;

    /** Only a hint for the {@link IndexCache}, so races do no harm. */
    private boolean isIndexUsed;

    /** Only the commits use this. */
    private long firstVersion;

    Extent(ExtentLocation location, BlockFile file, ExtentFiles files) {
        this.location = location;
        this.file = file;
        this.files = files;
    }

    ExtentLocation getLocation() {
        return location;
    }

    WindowBuffers getWindowBuffers() {
        return files.getWindowBuffers();
    }

    ValueCodes getValueCodes() {
        return files.getValueCodes();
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

    boolean isIndexCached() {
        return cachedIndex != null;
    }

    /** Never blocks. */
    @Nullable
    ExtentIndex findCachedIndex() {
        if (!isIndexUsed) {
            isIndexUsed = true;
        }
        return cachedIndex;
    }

    /**
     * Reads the index unless it is cached.
     *
     * @throws CorruptionException if it is damaged
     */
    ExtentIndex getIndex() {
        ExtentIndex index = findCachedIndex();
        return index == null ? cacheIndex(readStoredIndex()) : index;
    }

    /** As {@link #getIndex}, but returns null for damage. That is no error if a salvage has hidden the extent. */
    @Nullable
    ExtentIndex findIntactIndex() {
        try {
            return getIndex();
        } catch (CorruptionException _) {
            return null;
        }
    }

    /** Estimates the size of the blocks that have {@code keys}. Never blocks. */
    int estimateBytes(KeyRange keys) {
        ExtentIndex index = cachedIndex;
        return index == null
                ? location.dataBytes()
                : index.getBlockStart(index.findBlock(keys.end()) + 1)
                        - index.getBlockStart(index.findBlock(keys.start()));
    }

    /** The result is for {@link #cacheIndex}. */
    BlockRead planIndexRead() {
        int length = BlockFile.roundUpToPages(location.indexBytes());
        return planRead(location.dataBytes(), length, new byte[length], 0);
    }

    /** @throws CorruptionException unless {@code bytes} starts with the index */
    ExtentIndex cacheIndex(byte[] bytes) {
        verifyBytes(location.dataBytes(), location.indexBytes(), bytes, 0);
        var index = new ExtentIndex(Arrays.copyOf(bytes, location.indexBytes()));
        files.getIndexCache().addIndex(this, index);
        return index;
    }

    void setCachedIndex(@Nullable ExtentIndex index) {
        cachedIndex = index;
    }

    /** Returns whether the index has been used since the last call. */
    boolean clearUseFlag() {
        boolean wasUsed = isIndexUsed;
        isIndexUsed = false;
        return wasUsed;
    }

    /** Reads the index again, which no scan does while it is cached. */
    void verifyStoredIndex() {
        verifyBytes(location.dataBytes(), location.indexBytes(), readStoredIndex(), 0);
    }

    /** The caller verifies each block. */
    void readBytes(int extentOffset, byte[] output, int length) {
        file.readBytes(location.offset() + extentOffset, output, length);
    }

    /** The caller verifies each block. */
    BlockRead planRead(int extentOffset, int length, byte[] output, int outputOffset) {
        return new BlockRead(file, location.offset() + extentOffset, length, output, outputOffset);
    }

    /** The callback verifies each block. */
    void queueRead(int extentOffset, int length, BlockFile.ReadCallback callback) {
        file.queueRead(location.offset() + extentOffset, length, callback);
    }

    /** @throws CorruptionException unless {@code bytes} has the block or index of {@code extentOffset} at {@code arrayOffset} */
    void verifyBytes(int extentOffset, int length, byte[] bytes, int arrayOffset) {
        if (!location.hasValidChecksum(bytes, arrayOffset, length, extentOffset)) {
            Path storeDirectory = files.getDirectory().getPath();
            throw new CorruptionException("the block at offset " + (location.offset() + extentOffset) + " of "
                            + storeDirectory.resolve(ExtentFiles.getFileName(location.fileNumber()))
                            + " fails its checksum")
                    .confineToStore(storeDirectory)
                    .confineToTableFiles(List.of(location.getName()));
        }
    }

    /**
     * Reads all blocks, and returns the parts of the extent's {@code keys} whose records are damaged.
     *
     * @param skipsReadErrors whether a {@linkplain CorruptionException#isReadError read error} is damage; otherwise it is thrown
     */
    List<KeyRange> listDamagedKeys(KeyRange keys, boolean skipsReadErrors) {
        if (isDamaged(this::getIndex, skipsReadErrors)) {
            return List.of(keys);
        }
        ExtentIndex index = getIndex();
        if (!isDamaged(() -> verifyBlocks(index, 0, index.getBlockCount()), skipsReadErrors)) {
            return List.of();
        }
        return IntStream.range(0, index.getBlockCount())
                .filter(block -> isDamaged(() -> verifyBlocks(index, block, block + 1), skipsReadErrors))
                .mapToObj(block -> index.getBlockKeys(block, keys))
                .toList();
    }

    private static boolean isDamaged(Runnable read, boolean skipsReadErrors) {
        try {
            read.run();
            return false;
        } catch (CorruptionException damage) {
            if (damage.isReadError() && !skipsReadErrors) {
                throw damage;
            }
            return true;
        }
    }

    private void verifyBlocks(ExtentIndex index, int firstBlock, int endBlock) {
        int start = index.getBlockStart(firstBlock);
        byte[] bytes = new byte[index.getBlockStart(endBlock) - start];
        readBytes(start, bytes, bytes.length);
        for (int block = firstBlock; block < endBlock; block++) {
            int blockStart = index.getBlockStart(block);
            verifyBytes(blockStart, index.getBlockLength(block), bytes, blockStart - start);
        }
    }

    private byte[] readStoredIndex() {
        BlockRead read = planIndexRead();
        file.readBytes(read.offset(), read.output(), read.length());
        return read.output();
    }
}
