package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.io.BlockFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes ascending records, and writes them as one extent after the other. It can be used again. One thread uses it at a time. */
final class ExtentWriter {
    /** A block grows by a page rather than end with more than this fraction of padding. */
    private static final int MAX_PADDING_DIVISOR = 8;

    private static final byte[] ZEROS = new byte[BlockFile.PAGE_BYTES];

    private final ExtentFiles files;
    private final LongConsumer pacer;
    private final ByteWriter output = new ByteWriter();
    private final ByteWriter separators = new ByteWriter();
    private final IntArrayList indexEntries = new IntArrayList();
    private final IntArrayList recordOffsets = new IntArrayList();
    private final LongArrayList keyHashes = new LongArrayList();
    private final List<Segment> extents = new ArrayList<>();
    private final Set<Segment> adoptedExtents = new HashSet<>();
    private int blockBytes = BlockFile.PAGE_BYTES;
    private int maxExtentBytes = Integer.MAX_VALUE;
    private byte[] firstKey = {};
    private int lastKeyOffset;
    private int lastKeyLength;
    private int blockStart;
    private int deletionCount;
    private int filterBits = TabletOptions.CHANGE_FILTER_BITS;

    /** {@code pacer} gets the number of bytes that are written next, and may block. */
    ExtentWriter(ExtentFiles files, LongConsumer pacer) {
        this.files = files;
        this.pacer = pacer;
    }

    /** Sets the usual size of a block. Each extent ends with the first block that reaches {@code extentBytes}. */
    void setLayout(int usualBlockBytes, int extentBytes, int filterBitsPerKey) {
        filterBits = filterBitsPerKey;
        blockBytes = usualBlockBytes;
        maxExtentBytes = extentBytes;
    }

    /** A null {@code value} is a deletion. */
    void addRecord(ByteSlice key, @Nullable ByteSlice value) {
        int valueTag = value == null ? 0 : value.getLength() + 1;
        int recordBytes = ByteWriter.getBytesSize(key.getLength())
                + ByteWriter.getVarLongSize(valueTag)
                + Math.max(0, valueTag - 1)
                + Short.BYTES;
        if (!recordOffsets.isEmpty() && !fitsBlock(recordBytes)) {
            endBlock();
            if (output.getLength() >= maxExtentBytes) {
                writeExtent();
            }
        }
        if (recordOffsets.isEmpty()) {
            startBlock(key);
        }
        recordOffsets.addInt(output.getLength() - blockStart);
        output.writeVarLong(key.getLength()).writeVarLong(valueTag);
        lastKeyOffset = output.getLength();
        lastKeyLength = key.getLength();
        output.writeRaw(key.getArray(), key.getOffset(), key.getLength());
        if (value == null) {
            deletionCount++;
        } else {
            output.writeRaw(value.getArray(), value.getOffset(), value.getLength());
        }
        keyHashes.addLong(BloomFilter.hashKey(key.getArray(), key.getOffset(), key.getLength()));
    }

    /** Continues with a stored extent, which {@link #discardExtents} does not free. */
    void adoptExtent(Segment segment) {
        endExtent();
        extents.add(segment);
        adoptedExtents.add(segment);
    }

    /** Returns the extents since the last call, each with its first to last key. They are not synced, and the caller commits or frees them. */
    List<Segment> finishExtents() {
        endExtent();
        List<Segment> result = List.copyOf(extents);
        adoptedExtents.clear();
        extents.clear();
        return result;
    }

    /** Frees what {@link #finishExtents} would return. */
    void discardExtents() {
        extents.removeAll(adoptedExtents);
        adoptedExtents.clear();
        extents.forEach(segment -> files.freeExtent(segment.extent()));
        extents.clear();
        recordOffsets.clear();
        clearExtent();
    }

    private void endExtent() {
        if (!recordOffsets.isEmpty()) {
            endBlock();
            writeExtent();
        }
    }

    private boolean fitsBlock(int recordBytes) {
        int usedBytes = output.getLength() - blockStart + Short.BYTES * recordOffsets.size();
        int capacity = Math.max(blockBytes, BlockFile.roundUpToPages(usedBytes));
        return usedBytes + recordBytes <= Block.MAX_GROWTH_FACTOR * blockBytes
                && (usedBytes + recordBytes <= capacity || capacity - usedBytes > capacity / MAX_PADDING_DIVISOR);
    }

    private void startBlock(ByteSlice key) {
        if (keyHashes.isEmpty()) {
            firstKey = key.toByteArray();
        } else {
            int commonLength = Arrays.mismatch(
                    output.getArray(),
                    lastKeyOffset,
                    lastKeyOffset + lastKeyLength,
                    key.getArray(),
                    key.getOffset(),
                    key.getOffset() + key.getLength());
            separators.writeRaw(key.getArray(), key.getOffset(), commonLength + 1);
        }
        blockStart = output.getLength();
        output.writeRaw(ZEROS, 0, Block.HEADER_BYTES);
    }

    private void endBlock() {
        int recordCount = recordOffsets.size();
        writePadding(Short.BYTES * recordCount);
        for (int index = recordCount - 1; index >= 0; index--) {
            int offset = recordOffsets.getInt(index);
            output.writeByte(offset >>> Byte.SIZE).writeByte(offset & 0xFF);
        }
        // The count's upper bytes fall into the checksum, which is written later.
        output.setInt(blockStart + Block.HEADER_BYTES - Integer.BYTES, recordCount);
        indexEntries.addInt(output.getLength());
        indexEntries.addInt(separators.getLength());
        recordOffsets.clear();
    }

    /** Pads so that the output ends with a page after {@code remainingBytes}. */
    private void writePadding(int remainingBytes) {
        int length = output.getLength() + remainingBytes;
        output.writeRaw(ZEROS, 0, BlockFile.roundUpToPages(length) - length);
    }

    private void writeExtent() {
        byte[] lastKey = Arrays.copyOfRange(output.getArray(), lastKeyOffset, lastKeyOffset + lastKeyLength);
        int dataBytes = output.getLength();
        ExtentIndex.writeIndex(output, indexEntries, separators, keyHashes, deletionCount, filterBits);
        int indexBytes = output.getLength() - dataBytes;
        writePadding(0);
        pacer.accept(output.getLength());
        Extent extent = files.writeExtent(output.getArray(), dataBytes, indexBytes);
        extents.add(new Segment(new KeyRange(firstKey, KeyRange.getSuccessor(lastKey)), extent));
        clearExtent();
    }

    private void clearExtent() {
        output.truncate(0);
        separators.truncate(0);
        indexEntries.clear();
        keyHashes.clear();
        deletionCount = 0;
    }
}
