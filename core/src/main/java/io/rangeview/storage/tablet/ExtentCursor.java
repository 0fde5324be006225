package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.CheckpointSource.RecordCursor;
import io.rangeview.storage.Scan;

/** Iterates over the records of one extent in a scan. It reads a window of several blocks at a time, and each window is larger than the last. */
final class ExtentCursor implements RecordCursor {
    static final int MAX_WINDOW_BYTES = 256 << 10;

    private final Extent extent;
    private final ExtentIndex index;
    private final Scan scan;
    private final int firstBlock;
    private final int lastBlock;
    private final int step;
    private final Block block = new Block();
    private final ByteSlice key;
    private final ByteSlice value;
    private int nextWindowBytes;
    private int nextBlock;

    /** The bytes of the extent from {@code windowStart} to {@code windowEnd}. */
    private byte[] window;

    private int windowStart;
    private int windowEnd;
    private boolean verifiesBlocks = true;
    private int nextRecord;
    private int remainingRecordCount;

    /** The first read takes as many blocks as fit {@code firstWindowBytes}, and at least one. */
    ExtentCursor(Extent extent, Scan scan, int firstWindowBytes) {
        this.extent = extent;
        this.index = extent.getIndex();
        this.scan = scan;
        this.firstBlock = index.findBlock(scan.start());
        this.lastBlock = index.findBlock(scan.end());
        this.step = scan.isReversed() ? -1 : 1;
        this.nextBlock = scan.isReversed() ? lastBlock : firstBlock;
        this.nextWindowBytes = scan.isBulkScan() ? MAX_WINDOW_BYTES : firstWindowBytes;
        byte[] content = extent.findContent();
        this.window = content == null ? new byte[0] : content;
        this.key = new ByteSlice(window);
        this.value = new ByteSlice(window);
        if (content != null) {
            windowEnd = content.length;
            // Merges and scrubs also find damage in memory.
            verifiesBlocks = scan.isBulkScan();
        }
    }

    @Override
    public boolean next() {
        while (remainingRecordCount <= 0) {
            if (nextBlock < firstBlock || nextBlock > lastBlock) {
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
        if (verifiesBlocks) {
            extent.verifyBlock(blockIndex, window, blockStart - windowStart);
        }
        block.setBytes(window, blockStart - windowStart, index.getBlockLength(blockIndex));
        int startRecord = blockIndex == firstBlock ? block.findRecord(scan.start()) : 0;
        int endRecord = blockIndex == lastBlock ? block.findRecord(scan.end()) : block.getRecordCount();
        nextRecord = scan.isReversed() ? endRecord - 1 : startRecord;
        remainingRecordCount = endRecord - startRecord;
    }

    private void readWindow(int blockIndex) {
        int farthestBlock = blockIndex;
        int length = index.getBlockLength(blockIndex);
        for (int next = blockIndex + step;
                next >= firstBlock && next <= lastBlock && length + index.getBlockLength(next) <= nextWindowBytes;
                next += step) {
            length += index.getBlockLength(next);
            farthestBlock = next;
        }
        nextWindowBytes = Math.min(2 * Math.max(length, nextWindowBytes), MAX_WINDOW_BYTES);
        window = window.length < length ? new byte[length] : window;
        windowStart = index.getBlockStart(Math.min(blockIndex, farthestBlock));
        // A failed read leaves no window.
        windowEnd = windowStart;
        extent.readBytes(windowStart, window, length);
        windowEnd = windowStart + length;
    }
}
