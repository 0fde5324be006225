package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.io.BlockRead;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows of a pinned set, one <em>window</em> after the other. That is a key interval within a tablet, whose blocks in all
 * extents and runs are read together. So a page usually waits for the disk once. Each window is larger than the last.
 */
final class TabletIterator implements StoreIterator {
    /** The runs and the delta extents get a smaller window than the main extent. It matters only if they have most of the rows. */
    private static final int CHANGE_WINDOW_DIVISOR = 2;

    private static final byte[] NO_BUFFER = {};

    private final TabletVersions.Pin pin;
    private final ExtentFiles files;
    private final List<ExtentCursor> cursors = new ArrayList<>();
    private Scan remainingScan;
    private int windowBytes;
    private byte[] buffer = NO_BUFFER;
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
        return records.getValue().toByteArray();
    }

    @Override
    public ByteReader borrowValue() {
        ByteSlice value = records.getValue();
        return new ByteReader(value.getArray(), value.getOffset(), value.getLength());
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            files.getWindowBuffers().releaseBuffer(buffer);
            pin.releaseReference();
        }
    }

    private boolean moveToNextRow() {
        while (true) {
            while (records.next()) {
                if (!records.isDeletion()) {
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
        cursors.clear();
        records = set.openUnmergedRecords(tablet, window, this::openCursor);
        tablet.addExtentsTo(records);
        int byteCount =
                cursors.stream().mapToInt(ExtentCursor::countScannedBytes).sum();
        if (buffer.length < byteCount) {
            files.getWindowBuffers().releaseBuffer(buffer);
            buffer = files.getWindowBuffers().acquireBuffer(byteCount);
        }
        List<BlockRead> reads = new ArrayList<>(cursors.size());
        int offset = 0;
        for (ExtentCursor cursor : cursors) {
            reads.add(cursor.planRead(buffer, offset));
            offset += cursor.countScannedBytes();
        }
        files.getDirectory().readBlocks(reads);
        remainingScan = window.isReversed()
                ? remainingScan.withBounds(remainingScan.start(), window.start())
                : remainingScan.withBounds(window.end(), remainingScan.end());
        windowBytes = Math.min(2 * windowBytes, ExtentCursor.MAX_WINDOW_BYTES);
    }

    private ExtentCursor openCursor(Segment segment, Scan scan) {
        var cursor = new ExtentCursor(segment.extent(), scan);
        cursors.add(cursor);
        return cursor;
    }

    private Scan selectWindow(TabletSet set, Tablet tablet) {
        KeyRange keys = tablet.keys().intersect(new KeyRange(remainingScan.start(), remainingScan.end()));
        keys = limitWindow(keys, tablet.main(), windowBytes);
        for (Extent delta : tablet.deltas()) {
            keys = limitWindow(keys, delta, windowBytes / CHANGE_WINDOW_DIVISOR);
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
            for (int index = 0; index < Math.min(2, segments.size()); index++) {
                keys = limitWindow(keys, segments.get(index).extent(), windowBytes / CHANGE_WINDOW_DIVISOR);
            }
        }
        return remainingScan.withBounds(keys.start(), keys.end());
    }

    private KeyRange limitWindow(KeyRange keys, @Nullable Extent extent, int maxBytes) {
        return extent == null || !extent.hasIndex()
                ? keys
                : extent.getIndex().limitKeys(keys, remainingScan.isReversed(), maxBytes);
    }
}
