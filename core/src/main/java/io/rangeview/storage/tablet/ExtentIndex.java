package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The part of an extent that the {@link IndexCache} holds, in its stored form. Immutable.
 *
 * <pre>
 * checksum (4 bytes), block count (4), record count (4), deletion count (4)
 * for each block: the end of its bytes (4), the end of its separator (4)
 * separators, and a {@link BloomFilter}
 * </pre>
 *
 * A block's separator is the shortest key above those of the earlier blocks that is not above its own first one.
 */
final class ExtentIndex {
    private static final int BLOCK_COUNT_OFFSET = 4;
    private static final int RECORD_COUNT_OFFSET = 8;
    private static final int DELETION_COUNT_OFFSET = 12;
    private static final int HEADER_BYTES = 16;
    private static final int ENTRY_BYTES = 8;

    private final byte[] bytes;
    private final int blockCount;
    private final int separatorsOffset;
    private final int filterOffset;

    /** Takes over {@code bytes}, whose checksum has been verified. */
    ExtentIndex(byte[] bytes) {
        this.bytes = bytes;
        this.blockCount = ByteReader.getInt(bytes, BLOCK_COUNT_OFFSET);
        this.separatorsOffset = HEADER_BYTES + blockCount * ENTRY_BYTES;
        this.filterOffset = getSeparatorStart(blockCount);
    }

    /** Appends an index without its checksum. {@code entries} has the two numbers of each block. */
    static void writeIndex(
            ByteWriter writer,
            IntArrayList entries,
            ByteWriter separators,
            LongArrayList keyHashes,
            int deletionCount,
            int filterBits) {
        writer.writeInt(0)
                .writeInt(entries.size() / 2)
                .writeInt(keyHashes.size())
                .writeInt(deletionCount);
        entries.forEachInt(writer::writeInt);
        writer.writeRaw(separators.getArray(), 0, separators.getLength());
        byte[] filter = new byte[BloomFilter.computeByteCount(keyHashes.size(), filterBits)];
        keyHashes.forEachLong(hash -> BloomFilter.addHash(filter, 0, filter.length, hash));
        writer.writeRaw(filter);
    }

    int getBlockCount() {
        return blockCount;
    }

    /** Includes the deletions. */
    int getRecordCount() {
        return ByteReader.getInt(bytes, RECORD_COUNT_OFFSET);
    }

    int getDeletionCount() {
        return ByteReader.getInt(bytes, DELETION_COUNT_OFFSET);
    }

    /** For the block count, it returns the end of the last block. */
    int getBlockStart(int blockIndex) {
        return blockIndex == 0 ? 0 : ByteReader.getInt(bytes, HEADER_BYTES + (blockIndex - 1) * ENTRY_BYTES);
    }

    int getBlockLength(int blockIndex) {
        return getBlockStart(blockIndex + 1) - getBlockStart(blockIndex);
    }

    boolean mayContainHash(long keyHash) {
        return BloomFilter.mayContainHash(bytes, filterOffset, bytes.length - filterOffset, keyHash);
    }

    /** Returns the only block that can have {@code key}. */
    int findBlock(byte[] key) {
        return findBlock(key, 0);
    }

    /** Returns the last block that can have a key below {@code end}. */
    int findLastBlock(byte[] end) {
        return findBlock(end, -1);
    }

    /** Returns the first or last part of {@code keys} whose blocks fit {@code maxBytes}, or else that of one block. It is empty only if {@code keys} is. */
    KeyRange limitKeys(KeyRange keys, boolean isReversed, int maxBytes) {
        int firstBlock = findBlock(keys.start());
        int lastBlock = findLastBlock(keys.end());
        if (isReversed) {
            int startBlock = lastBlock;
            while (startBlock > firstBlock
                    && getBlockStart(lastBlock + 1) - getBlockStart(startBlock - 1) <= maxBytes) {
                startBlock--;
            }
            return startBlock > firstBlock ? keys.withStart(copySeparator(startBlock)) : keys;
        }
        int endBlock = firstBlock + 1;
        while (endBlock <= lastBlock && getBlockStart(endBlock + 1) - getBlockStart(firstBlock) <= maxBytes) {
            endBlock++;
        }
        return endBlock <= lastBlock ? keys.withEnd(copySeparator(endBlock)) : keys;
    }

    /** Returns the part of the extent's {@code keys} that one block covers. */
    KeyRange getBlockKeys(int blockIndex, KeyRange keys) {
        return new KeyRange(
                blockIndex == 0 ? keys.start() : copySeparator(blockIndex),
                blockIndex + 1 == blockCount ? keys.end() : copySeparator(blockIndex + 1));
    }

    private byte[] copySeparator(int blockIndex) {
        return Arrays.copyOfRange(bytes, getSeparatorStart(blockIndex), getSeparatorStart(blockIndex + 1));
    }

    /** Returns the last block whose separator compares with {@code key} as at most {@code maxOrder}. */
    private int findBlock(byte[] key, int maxOrder) {
        int low = 0;
        int high = blockCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            int separatorStart = getSeparatorStart(middle);
            if (Arrays.compareUnsigned(bytes, separatorStart, getSeparatorStart(middle + 1), key, 0, key.length)
                    <= maxOrder) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private int getSeparatorStart(int blockIndex) {
        return separatorsOffset
                + (blockIndex == 0
                        ? 0
                        : ByteReader.getInt(bytes, HEADER_BYTES + blockIndex * ENTRY_BYTES - Integer.BYTES));
    }
}
