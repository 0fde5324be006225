package io.rangeview.storage.rocks;

import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Function;

/** Iterates over the records in {@link RecordPack}s. */
final class UnpackingIterator implements StoreIterator {
    private final StoreIterator packs;

    /** The current record, and the later ones of its pack. */
    private final ArrayDeque<RecordPack.Entry> entries = new ArrayDeque<>();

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
        return getEntry().value();
    }

    @Override
    public void close() {
        entries.clear();
        packs.close();
    }

    private void readPack() {
        List<RecordPack.Entry> packEntries = RecordPack.decodeEntries(packs.getKey(), packs.getValue());
        for (RecordPack.Entry entry : remainder.isReversed() ? packEntries.reversed() : packEntries) {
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

    private RecordPack.Entry getEntry() {
        if (entries.isEmpty()) {
            throw new IllegalStateException("the iterator is not at a record");
        }
        return entries.getFirst();
    }
}
