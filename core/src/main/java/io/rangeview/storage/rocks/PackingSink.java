package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSink;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of {@link Family#CHANGE_LOG} as {@link RecordPack}s, and passes other writes on. A put that is no append is merged
 * into a stored pack, and a deletion first splits the packs at its bounds.
 */
final class PackingSink implements WriteSink {
    /** A record of this size is stored by itself, which saves its copies into and out of a pack. */
    private static final int LARGE_RECORD_BYTES = 4 * RecordPack.PACK_BYTES;

    private final WriteSink target;
    private final Function<Scan, StoreIterator> storedPacks;
    private final RecordPack openPack = new RecordPack();

    /** The rest of the stored pack that the open one replaces. */
    private final ArrayDeque<RecordPack.Entry> unmergedEntries = new ArrayDeque<>();

    /** The last record of that pack; null while records are appended. */
    private RecordPack.@Nullable Entry lastStoredEntry;

    /** {@code storedPacks} must reflect all earlier writes to {@code target}. */
    PackingSink(WriteSink target, Function<Scan, StoreIterator> storedPacks) {
        this.target = target;
        this.storedPacks = storedPacks;
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        if (family != Family.CHANGE_LOG) {
            target.put(family, key, value);
            return;
        }
        if (!continuesOpenPack(key)) {
            List<RecordPack.Entry> storedEntries = readFirstPackFrom(key, _ -> true);
            unmergedEntries.addAll(storedEntries);
            lastStoredEntry = storedEntries.isEmpty() ? null : storedEntries.getLast();
        }
        while (!unmergedEntries.isEmpty() && unmergedEntries.getFirst().precedesKey(key)) {
            addEntry(unmergedEntries.removeFirst());
        }
        if (!unmergedEntries.isEmpty()
                && Arrays.equals(unmergedEntries.getFirst().key(), key)) {
            unmergedEntries.removeFirst();
        }
        addEntry(new RecordPack.Entry(key, value));
    }

    @Override
    public void put(Family family, ByteSlice key, ByteSlice value) {
        if (family != Family.CHANGE_LOG) {
            target.put(family, key, value);
        } else {
            put(family, key.toByteArray(), value.toByteArray());
        }
    }

    @Override
    public void delete(Family family, byte[] key) {
        splitPacksAt(family, key, KeyRange.getSuccessor(key));
        target.delete(family, key);
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        splitPacksAt(family, start, end);
        target.deleteRange(family, start, end);
    }

    /** Call this after the last write. */
    void writePendingRecords() {
        unmergedEntries.forEach(this::addEntry);
        unmergedEntries.clear();
        writeOpenPack();
    }

    private boolean continuesOpenPack(byte[] key) {
        return !openPack.isEmpty()
                && openPack.acceptsKey(key)
                && (lastStoredEntry == null || !lastStoredEntry.precedesKey(key));
    }

    private void addEntry(RecordPack.Entry entry) {
        boolean isStoredAlone =
                entry.value().length >= LARGE_RECORD_BYTES && !RecordPack.hasMarker(new ByteReader(entry.value()));
        if (isStoredAlone || openPack.getByteCount() >= RecordPack.PACK_BYTES) {
            writeOpenPack();
        }
        if (isStoredAlone) {
            target.put(Family.CHANGE_LOG, entry.key(), entry.value());
        } else {
            openPack.addRecord(entry.key(), entry.value());
        }
    }

    private void writeOpenPack() {
        if (!openPack.isEmpty()) {
            RecordPack.Entry storedEntry = openPack.takeStoredEntry();
            target.put(Family.CHANGE_LOG, storedEntry.key(), storedEntry.value());
        }
    }

    private void splitPacksAt(Family family, byte[] start, byte[] end) {
        if (family == Family.CHANGE_LOG) {
            splitPackAt(start);
            splitPackAt(end);
        }
    }

    /** The lower part is written first, so a concurrent reader finds records twice instead of missing them. */
    private void splitPackAt(byte[] bound) {
        List<RecordPack.Entry> entries = readFirstPackFrom(bound, firstSlot -> firstSlot.precedesKey(bound));
        int lowerCount =
                (int) entries.stream().filter(entry -> entry.precedesKey(bound)).count();
        if (lowerCount > 0) {
            writePack(entries.subList(0, lowerCount));
            writePack(entries.subList(lowerCount, entries.size()));
        }
    }

    private void writePack(List<RecordPack.Entry> entries) {
        entries.forEach(this::addEntry);
        writeOpenPack();
    }

    /** Returns the records of the first pack of the key's group that ends at or after {@code key}, if {@code filter} accepts the first of them. */
    private List<RecordPack.Entry> readFirstPackFrom(byte[] key, Predicate<StoredPack.Slot> filter) {
        writePendingRecords();
        try (StoreIterator packs = storedPacks.apply(new Scan(key, RecordPack.getGroupEnd(key), false, false))) {
            StoredPack pack = packs.next() ? new StoredPack(packs) : null;
            return pack != null && filter.test(pack.getSlots().getFirst()) ? pack.listEntries() : List.of();
        }
    }
}
