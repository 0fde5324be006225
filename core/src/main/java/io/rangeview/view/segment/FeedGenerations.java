package io.rangeview.view.segment;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The generations of a node's segments of one view that come from one base range. Immutable.
 *
 * <p>A segment starts with generation 0. Clearing it gives it a random 64-bit generation, which hides all its stored
 * rows at once (invariant I14). Unlike a counter, that cannot wrap, and needs no memory of removed segments.
 *
 * <p>The record in the STATE family of the view store exists only while a generation is not 0:
 *
 * <pre>
 * key      view id (4 bytes), first and last token of the base range (8 each), 0x01
 * value    list of: generation (8 bytes), bitmap of its view ranges (length and bytes)
 * </pre>
 */
public final class FeedGenerations {
    public static final FeedGenerations NONE = new FeedGenerations(List.of());

    static final int KEY_BYTES = Integer.BYTES + 2 * Long.BYTES + 1;
    private static final int KEY_SUFFIX = 1;

    private final List<Entry> entries;

    private record Entry(long generation, BitSet viewRanges) {}

    private FeedGenerations(List<Entry> entries) {
        this.entries = entries;
    }

    /** Reads the stored generations. It blocks on the disk. */
    public static FeedGenerations loadGenerations(StoreReader store, RangeLayout layout, int viewId, int baseRange) {
        byte[] record = store.get(Family.STATE, encodeKey(layout, viewId, baseRange));
        return record == null ? NONE : decode(record);
    }

    /** Returns whether {@code key} is that of the generations of the feed whose record has {@code feedKey}, and follows it. */
    public static boolean isKeyOfFeed(byte[] key, byte[] feedKey) {
        return key.length == KEY_BYTES && Arrays.equals(key, 0, KEY_BYTES - 1, feedKey, 0, feedKey.length);
    }

    public static FeedGenerations decode(byte[] record) {
        return new FeedGenerations(new ByteReader(record)
                .readList(reader -> new Entry(reader.readLong(), BitSet.valueOf(reader.readBytes()))));
    }

    public void writeRecord(RangeLayout layout, int viewId, int baseRange, WriteSet writes) {
        byte[] key = encodeKey(layout, viewId, baseRange);
        if (entries.isEmpty()) {
            writes.delete(Family.STATE, key);
            return;
        }
        ByteWriter record = new ByteWriter()
                .writeList(
                        entries,
                        (entry, writer) -> writer.writeLong(entry.generation())
                                .writeBytes(entry.viewRanges().toByteArray()));
        writes.put(Family.STATE, key, record.toByteArray());
    }

    /** Returns whether every segment has generation 0. */
    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public long getGeneration(int viewRange) {
        for (int index = 0; index < entries.size(); index++) {
            if (entries.get(index).viewRanges().get(viewRange)) {
                return entries.get(index).generation();
            }
        }
        return 0;
    }

    public FeedGenerations withGeneration(BitSet viewRanges, long generation) {
        List<Entry> newEntries = new ArrayList<>();
        for (Entry entry : entries) {
            BitSet remainingRanges = (BitSet) entry.viewRanges().clone();
            remainingRanges.andNot(viewRanges);
            if (!remainingRanges.isEmpty()) {
                newEntries.add(new Entry(entry.generation(), remainingRanges));
            }
        }
        if (generation != 0) {
            newEntries.add(new Entry(generation, (BitSet) viewRanges.clone()));
        }
        return newEntries.isEmpty() ? NONE : new FeedGenerations(newEntries);
    }

    /** Returns {@code mutation} as it is stored: with the generation of its segment. */
    public RowMutation tagMutation(RowMutation mutation, RangeLayout layout) {
        if (entries.isEmpty() || mutation.record() == null) {
            return mutation;
        }
        long generation = getGeneration(layout.getRange(RowKeys.getToken(mutation.key())));
        return new RowMutation(
                mutation.key(),
                GenerationTag.addTag(mutation.record(), generation),
                mutation.largeValues(),
                mutation.removedLargeColumnIds());
    }

    private static byte[] encodeKey(RangeLayout layout, int viewId, int baseRange) {
        return new ByteWriter(KEY_BYTES)
                .writeInt(viewId)
                .writeLong(layout.getFirstToken(baseRange))
                .writeLong(layout.getLastToken(baseRange))
                .writeByte(KEY_SUFFIX)
                .finishArray();
    }
}
