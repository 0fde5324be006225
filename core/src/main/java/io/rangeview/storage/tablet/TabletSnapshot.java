package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.LargeCellScan;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.RowReadResult;
import io.rangeview.storage.Scan;
import io.rangeview.storage.SingleKeyIterator;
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
    private final ExtentFiles files;
    private final ReferenceCounter references = new ReferenceCounter();

    /** Takes over one reference each of {@code pin} and {@code wrapped}. */
    TabletSnapshot(TabletVersions.Pin pin, TierSnapshot wrapped, long epoch, ExtentFiles files) {
        this.pin = pin;
        this.wrapped = wrapped;
        this.epoch = epoch;
        this.files = files;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return family == Family.ROWS
                ? new RowLookup(pin.getSet(), checkKey(key)).readValue()
                : wrapped.get(family, key);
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
        if (!isBulkScan && keys.isSingleKey()) {
            return new SingleKeyIterator(start, get(family, start));
        }
        return new TabletIterator(
                pin.addReference(),
                files,
                new Scan(keys.start(), keys.end(), isReversed, isBulkScan),
                files.getOptions().getFirstWindowBytes());
    }

    @Override
    public List<byte @Nullable []> readRows(List<byte[]> keys) {
        List<RowLookup> lookups = keys.stream()
                .map(key -> new RowLookup(pin.getSet(), checkKey(key)))
                .toList();
        RowLookup.readValues(lookups, files.getDirectory());
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        lookups.forEach(lookup -> values.add(lookup.readValue()));
        return values;
    }

    @Override
    public void queueRowReads(KeyBatch keys, ReadCallback callback) {
        byte[][] copiedKeys = new byte[keys.getKeyCount()][];
        var key = new ByteSlice();
        for (int index = 0; index < copiedKeys.length; index++) {
            copiedKeys[index] = checkKey(keys.getKey(index, key).toByteArray());
        }
        var result = new RowReadResult(copiedKeys.length, callback);
        // The indexes and filters are seldom in the processor's caches, and the caller is a loop.
        files.getDirectory().executeBeforeReads(() -> {
            for (int index = 0; index < copiedKeys.length; index++) {
                new RowLookup(pin.getSet(), copiedKeys[index]).queueReads(result, index);
            }
        });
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
                files);
    }

    @Override
    public void close() {
        if (references.releaseReference()) {
            pin.releaseReference();
            wrapped.close();
        }
    }

    private byte[] checkKey(byte[] key) {
        if (SortedRanges.findElement(pin.getKeys(), each -> each, key) == null) {
            throw new IllegalArgumentException("the snapshot cannot read the row " + KeyRange.ofKey(key));
        }
        return key;
    }
}
