package io.rangeview.storage.rocks;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over the records in {@link RecordPack}s. */
final class UnpackingIterator implements StoreIterator {
    private final StoreIterator packs;

    /** The current record, and the later ones of its pack. */
    private final ArrayDeque<StoredPack.Slot> entries = new ArrayDeque<>();

    private @Nullable StoredPack pack;

    /** Excludes the records of earlier packs, which a pack that is being split repeats. */
    private Scan remainder;

    UnpackingIterator(Scan scan, Function<Scan, StoreIterator> storedPacks) {
        this.remainder = scan;
        this.packs = storedPacks.apply(scan.withBounds(scan.start(), RecordPack.getGroupEnd(scan.end())));
    }

    @Override
    public boolean next() {
        entries.pollFirst();
        while (entries.isEmpty() && !remainder.isEmpty() && packs.next()) {
            readPack();
        }
        return !entries.isEmpty();
    }

    @Override
    public byte[] getKey() {
        return getEntry().key();
    }

    @Override
    public byte[] getValue() {
        StoredPack.Slot slot = getEntry();
        return requireNonNull(pack).getValue(slot);
    }

    @Override
    public ByteReader borrowValue() {
        return borrowValuePrefix(getValueLength());
    }

    @Override
    public int getValueLength() {
        return getEntry().length();
    }

    @Override
    public ByteReader borrowValuePrefix(int minBytes) {
        StoredPack.Slot slot = getEntry();
        return requireNonNull(pack).borrowValuePrefix(slot, minBytes);
    }

    @Override
    public void close() {
        entries.clear();
        pack = null;
        packs.close();
    }

    private void readPack() {
        pack = new StoredPack(packs);
        List<StoredPack.Slot> packEntries = pack.getSlots();
        for (StoredPack.Slot entry : remainder.isReversed() ? packEntries.reversed() : packEntries) {
            if (!entry.precedesKey(remainder.start()) && entry.precedesKey(remainder.end())) {
                entries.add(entry);
            }
        }
        if (!remainder.isReversed()) {
            remainder = remainder.continueAfter(packEntries.getLast().key());
        } else if (!entries.isEmpty()) {
            remainder = remainder.continueAfter(entries.getLast().key());
        }
    }

    private StoredPack.Slot getEntry() {
        if (entries.isEmpty()) {
            throw new IllegalStateException("the iterator is not at a record");
        }
        return entries.getFirst();
    }
}
