package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.CheckpointSource.RecordCursor;
import io.rangeview.storage.Scan;
import io.rangeview.storage.io.BlockRead;

/** Iterates over the records of one extent in a scan. Unless it is given its blocks, it reads a window of several at a time in a bulk scan. */
final class ExtentCursor implements RecordCursor {
    static final int MAX_WINDOW_BYTES = 256 << 10;

    private static final byte[] NO_BYTES = {};

    private final Extent extent;
    private final ExtentIndex index;
    private final Scan scan;
    private final int firstBlock;
    private final int lastBlock;
    private final int step;
    private final Block block = new Block();
    private final ByteSlice key = new ByteSlice();
    private final ByteSlice value = new ByteSlice();
    private int nextBlock;

    /** The bytes of the extent from {@code windowStart} to {@code windowEnd}, at {@code windowOffset}. */
    private byte[] window = NO_BYTES;

    private boolean ownsWindow;
    private int windowOffset;
    private int windowStart;
    private int windowEnd;
    private int nextRecord;
    private int remainingRecordCount;

    ExtentCursor(Extent extent, Scan scan) {
        this.extent = extent;
        this.index = extent.getIndex();
        this.scan = scan;
        this.firstBlock = index.findBlock(scan.start());
        this.lastBlock = index.findLastBlock(scan.end());
        this.step = scan.isReversed() ? -1 : 1;
        this.nextBlock = scan.isReversed() ? lastBlock : firstBlock;
    }

    /** Returns the size of the blocks that the scan needs. */
    int countScannedBytes() {
        return index.getBlockStart(lastBlock + 1) - index.getBlockStart(firstBlock);
    }

    /** Returns the read of all those blocks, which must succeed before the first {@link #next}. */
    BlockRead planRead(byte[] buffer, int offset) {
        window = buffer;
        windowOffset = offset;
        windowStart = index.getBlockStart(firstBlock);
        windowEnd = windowStart + countScannedBytes();
        return extent.planRead(windowStart, windowEnd - windowStart, buffer, offset);
    }

    /** Returns this cursor, at its end. */
    ExtentCursor skipAllRecords() {
        nextBlock = -1;
        return this;
    }

    /** Gives it all blocks of the extent. */
    void setContent(byte[] content) {
        window = content;
        windowEnd = extent.getLocation().dataBytes();
    }

    @Override
    public boolean next() {
        while (remainingRecordCount <= 0) {
            if (nextBlock < firstBlock || nextBlock > lastBlock) {
                releaseWindow();
                return false;
            }
            enterBlock(nextBlock);
            nextBlock += step;
        }
        block.moveToRecord(nextRecord);
        block.getKey(key);
        nextRecord += step;
        remainingRecordCount--;
        return true;
    }

    @Override
    public ByteSlice getKey() {
        return key;
    }

    @Override
    public boolean isDeletion() {
        return block.isDeletion();
    }

    @Override
    public ByteSlice getValue() {
        return block.getValue(value);
    }

    @Override
    public void close() {}

    private void enterBlock(int blockIndex) {
        int blockStart = index.getBlockStart(blockIndex);
        if (blockStart < windowStart || blockStart >= windowEnd) {
            readWindow(blockIndex);
        }
        int arrayOffset = windowOffset + blockStart - windowStart;
        extent.verifyBytes(blockStart, index.getBlockLength(blockIndex), window, arrayOffset);
        block.setBytes(window, arrayOffset, index.getBlockLength(blockIndex));
        int startRecord = blockIndex == firstBlock ? block.findRecord(scan.start()) : 0;
        int endRecord = blockIndex == lastBlock ? block.findRecord(scan.end()) : block.getRecordCount();
        nextRecord = scan.isReversed() ? endRecord - 1 : startRecord;
        remainingRecordCount = endRecord - startRecord;
    }

    private void releaseWindow() {
        if (ownsWindow) {
            extent.getWindowBuffers().releaseBuffer(window);
            ownsWindow = false;
        }
    }

    private void readWindow(int blockIndex) {
        int farthestBlock = blockIndex;
        int length = index.getBlockLength(blockIndex);
        for (int next = blockIndex + step;
                next >= firstBlock
                        && next <= lastBlock
                        && scan.isBulkScan()
                        && length + index.getBlockLength(next) <= MAX_WINDOW_BYTES;
                next += step) {
            length += index.getBlockLength(next);
            farthestBlock = next;
        }
        if (!ownsWindow || window.length < length) {
            releaseWindow();
            window = scan.isBulkScan() ? extent.getWindowBuffers().acquireBuffer(length) : new byte[length];
            ownsWindow = true;
        }
        windowStart = index.getBlockStart(Math.min(blockIndex, farthestBlock));
        // A failed read leaves no window.
        windowEnd = windowStart;
        extent.readBytes(windowStart, window, length);
        windowEnd = windowStart + length;
    }
}
