package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.RowReadResult;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A pinned set of tablets for the rows, and the wrapped tier's snapshot of the same checkpoint for the other families. */
final class TabletSnapshot implements TierSnapshot {
    private final TabletVersions.Pin pin;
    private final TierSnapshot wrapped;
    private final long epoch;
    private final int blockBytes;
    private final ReferenceCounter references = new ReferenceCounter();

    /** Takes over one reference each of {@code pin} and {@code wrapped}. */
    TabletSnapshot(TabletVersions.Pin pin, TierSnapshot wrapped, long epoch, int blockBytes) {
        this.pin = pin;
        this.wrapped = wrapped;
        this.epoch = epoch;
        this.blockBytes = blockBytes;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return family == Family.ROWS ? startLookup(key).readValue() : wrapped.get(family, key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        if (family != Family.ROWS) {
            return wrapped.openIterator(family, start, end, isReversed, isBulkScan);
        }
        KeyRange keys = new KeyRange(start, end).intersect(TabletSet.getAllKeys());
        KeyRange pinnedKeys = SortedRanges.findElement(pin.getKeys(), each -> each, start);
        if (!keys.isEmpty()
                && (pinnedKeys == null || !pinnedKeys.intersect(keys).equals(keys))) {
            throw new IllegalArgumentException("the snapshot cannot read the rows in " + keys);
        }
        return new TabletIterator(pin.addReference(), new Scan(start, end, isReversed, isBulkScan), blockBytes);
    }

    @Override
    public void queueRowReads(KeyBatch keys, ReadCallback callback) {
        List<RowLookup> lookups = new ArrayList<>(keys.getKeyCount());
        var key = new ByteSlice();
        for (int index = 0; index < keys.getKeyCount(); index++) {
            lookups.add(startLookup(keys.getKey(index, key).toByteArray()));
        }
        var result = new RowReadResult(lookups.size(), callback);
        for (int index = 0; index < lookups.size(); index++) {
            lookups.get(index).queueReads(result, index);
        }
    }

    @Override
    public LargeCellScan scanLargeCells(List<byte[]> keys) {
        return wrapped.scanLargeCells(keys);
    }

    @Override
    public boolean isReference(byte[] storedValue) {
        return wrapped.isReference(storedValue);
    }

    @Override
    public byte[] resolveLargeCell(byte[] key, byte[] storedValue) {
        return wrapped.resolveLargeCell(key, storedValue);
    }

    @Override
    public long getVersion() {
        return pin.getVersion();
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public TierSnapshot addReference() {
        references.addReference();
        return this;
    }

    @Override
    public TierSnapshot openNarrowedSnapshot(Map<Family, List<KeyRange>> rangesByFamily) {
        return new TabletSnapshot(
                pin.openNarrowedPin(rangesByFamily.getOrDefault(Family.ROWS, List.of())),
                wrapped.openNarrowedSnapshot(rangesByFamily),
                epoch,
                blockBytes);
    }

    @Override
    public void close() {
        if (references.releaseReference()) {
            pin.releaseReference();
            wrapped.close();
        }
    }

    private RowLookup startLookup(byte[] key) {
        if (SortedRanges.findElement(pin.getKeys(), each -> each, key) == null) {
            throw new IllegalArgumentException("the snapshot cannot read the row " + KeyRange.ofKey(key));
        }
        return new RowLookup(pin.getSet(), key);
    }
}
