package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows of a pinned set, one tablet after the other. */
final class TabletIterator implements StoreIterator {
    private final TabletVersions.Pin pin;
    private final Scan scan;
    private final int blockBytes;
    private final Iterator<Tablet> remainingTablets;
    private LayeredCursor records;

    /** After a failed read a layer has lost its position, so the iterator must not continue without it. */
    private @Nullable StorageException failure;

    private boolean isClosed;

    /** Takes over one reference of {@code pin}. */
    TabletIterator(TabletVersions.Pin pin, Scan scan, int blockBytes) {
        this.pin = pin;
        this.scan = scan;
        this.blockBytes = blockBytes;
        List<Tablet> tablets = pin.getSet().listTablets(new KeyRange(scan.start(), scan.end()));
        this.remainingTablets = (scan.isReversed() ? tablets.reversed() : tablets).iterator();
        this.records = new LayeredCursor(scan);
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
            if (!remainingTablets.hasNext()) {
                return false;
            }
            records = pin.getSet().openRecords(remainingTablets.next(), scan, blockBytes);
        }
    }
}
