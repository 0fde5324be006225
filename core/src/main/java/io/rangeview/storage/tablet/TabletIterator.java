package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.io.BlockFile;
import io.rangeview.storage.io.BlockRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows of a pinned set, one <em>window</em> after the other. That is a key interval within a tablet, whose blocks in all
 * extents and runs are read together. So a page usually waits for the disk once. Each window fits the expected rows, or else is larger than the last.
 */
final class TabletIterator implements StoreIterator {
    /** The runs and the delta extents get a smaller window than the main extent. It matters only if they have most of the rows. */
    private static final int CHANGE_WINDOW_DIVISOR = 2;

    private static final int MIN_CHANGE_WINDOW_BYTES = 3 * BlockFile.PAGE_BYTES;

    /** A window has this many rows of the main extent beyond the expected ones, and a sixteenth of those, in case some are deleted. */
    private static final int EXTRA_ROW_COUNT = 4;

    private static final int EXTRA_ROW_DIVISOR = 16;

    private final TabletVersions.Pin pin;
    private final ExtentFiles files;
    private final List<ExtentCursor> cursors = new ArrayList<>();
    private final ByteWriter valueBuffer = new ByteWriter(0);
    private final ByteSlice decodedValue = new ByteSlice();
    private boolean isValueDecoded;
    private final List<byte[]> buffers = new ArrayList<>(1);
    private Scan remainingScan;
    private int windowBytes;
    private long expectedRowCount;

    /** Whether a window has been read since the last row. */
    private boolean lacksRows;

    private LayeredCursor records;

    /** After a failed read a layer has lost its position, so the iterator must not continue without it. */
    private @Nullable StorageException failure;

    private boolean isClosed;

    /** Takes over one reference of {@code pin}. {@code scan} is within {@link TabletSet#getAllKeys}. */
    TabletIterator(TabletVersions.Pin pin, ExtentFiles files, Scan scan, int firstWindowBytes) {
        this.pin = pin;
        this.files = files;
        this.remainingScan = scan;
        this.windowBytes = scan.isBulkScan() ? ExtentCursor.MAX_WINDOW_BYTES : firstWindowBytes;
        this.records = new LayeredCursor(scan, this::openCursor);
    }

    @Override
    public boolean next() {
        if (isClosed || failure != null) {
            throw failure == null ? new StorageException("the iterator is closed") : failure;
        }
        try {
            return moveToNextRow();
        } catch (StorageException exception) {
            failure = exception;
            throw exception;
        }
    }

    @Override
    public byte[] getKey() {
        return records.getKey().toByteArray();
    }

    @Override
    public ByteSlice borrowKey(ByteSlice key) {
        ByteSlice current = records.getKey();
        return key.setBytes(current.getArray(), current.getOffset(), current.getLength());
    }

    @Override
    public byte[] getValue() {
        return getDecodedValue().toByteArray();
    }

    @Override
    public ByteReader borrowValue() {
        ByteSlice value = getDecodedValue();
        return new ByteReader(value.getArray(), value.getOffset(), value.getLength());
    }

    @Override
    public void setExpectedRecordCount(long recordCount) {
        expectedRowCount = recordCount;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            releaseBuffers();
            pin.releaseReference();
        }
    }

    private ByteSlice getDecodedValue() {
        if (!isValueDecoded) {
            files.getValueCodes().decodeValue(records.getValue(), valueBuffer, decodedValue);
            isValueDecoded = true;
        }
        return decodedValue;
    }

    private boolean moveToNextRow() {
        isValueDecoded = false;
        while (true) {
            while (records.next()) {
                if (!records.isDeletion()) {
                    expectedRowCount--;
                    lacksRows = false;
                    return true;
                }
            }
            if (remainingScan.isEmpty()) {
                return false;
            }
            readNextWindow();
        }
    }

    private void readNextWindow() {
        TabletSet set = pin.getSet();
        Tablet tablet = set.findFirstTablet(remainingScan);
        Scan window = selectWindow(set, tablet);
        releaseBuffers();
        cursors.clear();
        records = set.openUnmergedRecords(tablet, window, this::openCursor);
        tablet.addExtentsTo(records);
        files.getDirectory().readBlocks(planReads());
        remainingScan = window.isReversed()
                ? remainingScan.withBounds(remainingScan.start(), window.start())
                : remainingScan.withBounds(window.end(), remainingScan.end());
        lacksRows = true;
        windowBytes = Math.min(2 * windowBytes, ExtentCursor.MAX_WINDOW_BYTES);
    }

    private List<BlockRead> planReads() {
        List<BlockRead> reads = new ArrayList<>(cursors.size());
        int offset = 0;
        for (ExtentCursor cursor : cursors) {
            int byteCount = cursor.countScannedBytes();
            if (buffers.isEmpty() || byteCount > buffers.getLast().length - offset) {
                buffers.add(files.getWindowBuffers().acquireBuffer(byteCount));
                offset = 0;
            }
            reads.add(cursor.planRead(buffers.getLast(), offset));
            offset += byteCount;
        }
        return reads;
    }

    private void releaseBuffers() {
        buffers.forEach(files.getWindowBuffers()::releaseBuffer);
        buffers.clear();
    }

    /** Returns the size of the blocks of {@code main} that have the expected rows, wherever in a block they start. */
    private int estimateExpectedBytes(Extent main, ExtentIndex index) {
        long rowCount = Math.min(expectedRowCount, index.getRecordCount());
        rowCount += rowCount / EXTRA_ROW_DIVISOR + EXTRA_ROW_COUNT;
        long dataBytes = main.getLocation().dataBytes();
        long byteCount = rowCount * dataBytes / index.getRecordCount() + 3 * dataBytes / index.getBlockCount() / 2;
        return (int) Math.min(byteCount, ExtentCursor.MAX_WINDOW_BYTES);
    }

    private ExtentCursor openCursor(Segment segment, Scan scan) {
        var cursor = new ExtentCursor(segment.extent(), scan);
        cursors.add(cursor);
        return cursor;
    }

    private Scan selectWindow(TabletSet set, Tablet tablet) {
        KeyRange keys = tablet.keys().intersect(new KeyRange(remainingScan.start(), remainingScan.end()));
        Extent main = tablet.main();
        ExtentIndex index = main == null ? null : main.findIntactIndex();
        // After a window of deleted rows, the number of the expected ones says nothing.
        if (expectedRowCount > 0 && !lacksRows && main != null && index != null) {
            windowBytes = estimateExpectedBytes(main, index);
        }
        keys = limitWindow(keys, main, windowBytes);
        int changeWindowBytes = Math.max(windowBytes / CHANGE_WINDOW_DIVISOR, MIN_CHANGE_WINDOW_BYTES);
        for (Extent delta : tablet.deltas()) {
            keys = limitWindow(keys, delta, changeWindowBytes);
        }
        for (Run run : set.listUnmergedRuns(tablet)) {
            List<Segment> segments = run.listSegments(keys);
            segments = remainingScan.isReversed() ? segments.reversed() : segments;
            if (segments.size() > 2) {
                KeyRange excludedKeys = segments.get(2).keys();
                keys = remainingScan.isReversed()
                        ? keys.withStart(excludedKeys.end())
                        : keys.withEnd(excludedKeys.start());
            }
            for (Segment segment : segments.subList(0, Math.min(2, segments.size()))) {
                keys = limitWindow(keys, segment.extent(), changeWindowBytes);
            }
        }
        return remainingScan.withBounds(keys.start(), keys.end());
    }

    private KeyRange limitWindow(KeyRange keys, @Nullable Extent extent, int maxBytes) {
        ExtentIndex index = extent == null ? null : extent.findIntactIndex();
        return index == null ? keys : index.limitKeys(keys, remainingScan.isReversed(), maxBytes);
    }
}
