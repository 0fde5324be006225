package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Caches what a reader has found in a tier snapshot. It never replaces a record. It discards a load if the store may have evicted a newer
 * version, or if a range deletion or a bypass covers the keys. Thread-safe.
 */
final class LoadInstaller {
    private static final ByteSlice NO_VALUE = new ByteSlice();
    private static final int CAPACITY_BYTES_PER_RECENT_LOAD = 512;

    private final ResidentMemory memory;
    private final Evictor evictor;

    /** The rows that a saturated cache has loaded lately. */
    private final RecentKeys recentLoads;

    /** The tier snapshot that a load has read. */
    record LoadSource(long epoch, long version) {
        LoadSource(TierSnapshot snapshot) {
            this(snapshot.getEpoch(), snapshot.getVersion());
        }

        boolean isCurrent(StoreState state) {
            return epoch >= state.tier().evictableEpoch()
                    && version >= state.tier().minLoadVersion();
        }
    }

    LoadInstaller(ResidentMemory memory, Evictor evictor) {
        this.memory = memory;
        this.evictor = evictor;
        boolean isReadByKey = memory.getTree(Family.ROWS).getPolicy() == CachePolicy.BY_KEY;
        this.recentLoads =
                new RecentKeys(isReadByKey ? memory.pool().getCapacityBytes() : 0, CAPACITY_BYTES_PER_RECENT_LOAD);
    }

    /** Caches a record, or its absence if {@code value} is null. */
    void installRecord(LoadSource source, Family family, ByteSlice key, byte @Nullable [] value) {
        LeafTree tree = memory.getTree(family);
        if (tree.getPolicy() != CachePolicy.NONE) {
            ByteSlice valueSlice = value == null ? NO_VALUE : new ByteSlice(value);
            var probe = GroupSearch.Probe.followHint(tree, key);
            boolean isSaturated =
                    tree.hasRowsReadByKey() && evictor.getRowPolicy().isSaturated();
            boolean isRepeated = isSaturated && recentLoads.recordHash(probe.hash);
            int flags = (value == null ? Tags.DELETION : 0) | (isSaturated && !isRepeated ? Tags.PROBATIONARY : 0);
            memory.changeLeaves(() -> {
                insertRecord(source, probe, valueSlice, flags, isRepeated ? 1 : 0);
                evictor.evictAfterGrowth(key.getLength() + valueSlice.getLength());
            });
        }
    }

    /**
     * Caches the rows of an interval, and the gaps between them.
     *
     * @param rows are all rows of the tier in {@code keys}, and possibly the one at its end. Their keys descend if {@code isReversed}. A row may be
     *     omitted if a deletion that the tier lacks hides it: that deletion stays resident while {@code source} is current
     */
    void installInterval(LoadSource source, KeyRange keys, WriteSet rows, boolean isReversed) {
        LeafTree tree = memory.getTree(Family.ROWS);
        var loadedKeys = new LoadedKeys(rows, isReversed);
        memory.changeLeaves(() -> {
            var value = new ByteSlice();
            var probe = GroupSearch.Probe.followHint(tree, new ByteSlice(keys.start()));
            for (int index = 0; index < loadedKeys.getCount(); index++) {
                rows.getValue(loadedKeys.getOperationIndex(index), value);
                probe = probe.continueWith(loadedKeys.getKey(index));
                insertRecord(source, probe, value, 0, tree.hasRowsReadByKey() ? 0 : 1);
            }
            if (!loadedKeys.hasKeyAt(0, keys.start())) {
                insertRecord(source, probe.continueWith(new ByteSlice(keys.start())), NO_VALUE, Tags.DELETION, 1);
            }
            if (!loadedKeys.hasKeyAt(loadedKeys.getCount() - 1, keys.end())) {
                insertRecord(
                        source,
                        probe.continueWith(new ByteSlice(keys.end())),
                        NO_VALUE,
                        Tags.DELETION | Tags.BOUNDARY,
                        1);
            }
            // No key lies between a key and its successor, at which a continued scan starts.
            byte[] start = keys.start();
            boolean isSuccessor = start.length > 0 && start[start.length - 1] == 0;
            KeyRange gapKeys = isSuccessor ? keys.withStart(Arrays.copyOf(start, start.length - 1)) : keys;
            tree.changeLeaves(gapKeys, leaf -> {
                StoreState state = memory.getState();
                if (source.isCurrent(state)
                        && !state.isBypassed(Family.ROWS, keys)
                        && state.listDeletedRanges(Family.ROWS, keys, source.epoch(), ReadView.LATEST_EPOCH)
                                .isEmpty()) {
                    markGaps(source, leaf, keys, gapKeys.start(), loadedKeys);
                }
            });
            evictor.evictAfterGrowth(rows.getByteCount());
        });
    }

    private void insertRecord(LoadSource source, GroupSearch.Probe probe, ByteSlice value, int flags, int useCount) {
        LeafTree tree = probe.tree;
        ByteSlice key = probe.key;
        boolean isExternal = tree.isExternal(key.getLength(), value.getLength());
        if (isExternal && key.getLength() + value.getLength() > memory.maxCachedRecordBytes()) {
            return;
        }
        ByteSlice storedKey = tree.getStoredKey(key);
        ByteSlice storedValue = isExternal ? tree.storeOverflowRecord(key, value) : value;
        long header = RecordFormat.createHeader(storedKey, storedValue);
        while (true) {
            Leaf leaf = probe.latchLeaf();
            StoreState state = memory.getState();
            int index = probe.getPosition();
            boolean isKnown = index < 0
                    ? leaf.hasGapBefore(~index)
                    : !Tags.hasFlag(leaf.getTag(index), Tags.BOUNDARY) || Tags.hasFlag(flags, Tags.BOUNDARY);
            if (isKnown
                    || !source.isCurrent(state)
                    || state.isKeyDeleted(tree.getFamily(), key, source.epoch(), ReadView.LATEST_EPOCH)
                    || state.isBypassed(tree.getFamily(), key)) {
                leaf.unlatch();
                if (isExternal) {
                    tree.getOverflow().releaseRecord(RecordFormat.decodeLocation(storedValue));
                }
                return;
            }
            if (evictor.makeRoom(
                    tree, leaf, index, key, RecordFormat.getSize(header), Tags.hasFlag(flags, Tags.PROBATIONARY))) {
                int gapFlag = index < 0 ? 0 : (int) leaf.getTag(index) & Tags.GAP;
                if (index < 0) {
                    index = ~index;
                    leaf.insertSlot(index, key);
                } else {
                    leaf.releaseOverflowRecord(index);
                }
                int storedFlags = flags | gapFlag | Tags.CACHED | (isExternal ? Tags.EXTERNAL : 0);
                leaf.setTag(index, Tags.createTag(source.epoch(), storedFlags, useCount));
                leaf.writeRecord(index, storedKey, storedValue, header, 0);
                if (tree.getPolicy() == CachePolicy.BY_KEY) {
                    probe.updateHint(leaf, index);
                }
                leaf.unlatch();
                return;
            }
        }
    }

    /** Sets the gap flags between the records of {@code leaf} from {@code firstKey} to the end of {@code keys}, except over an evicted row. */
    private static void markGaps(LoadSource source, Leaf leaf, KeyRange keys, byte[] firstKey, LoadedKeys loadedKeys) {
        var holes = new BitSet();
        var loadedSlots = new BitSet();
        byte[] highKey = leaf.getHighKey();
        for (int index = loadedKeys.findLowerBound(leaf.getLowKey()); index < loadedKeys.getCount(); index++) {
            ByteSlice key = loadedKeys.getKey(index);
            if (highKey != null && Leaf.compareBound(highKey, key) <= 0) {
                break;
            }
            int slotIndex = leaf.findKey(key);
            (slotIndex < 0 ? holes : loadedSlots).set(slotIndex < 0 ? ~slotIndex : slotIndex);
        }
        var start = new ByteSlice(keys.start());
        var end = new ByteSlice(keys.end());
        boolean coversLowKey = Leaf.compareBound(leaf.getLowKey(), start) >= 0;
        int startIndex =
                coversLowKey ? 0 : leaf.containsKey(start) ? leaf.findLowerBound(start) : leaf.getRecordCount();
        int firstGapIndex = coversLowKey ? 0 : leaf.findLowerBound(new ByteSlice(firstKey)) + 1;
        int endIndex = leaf.containsKey(end) ? leaf.findKey(end) : leaf.getRecordCount();
        int lastGapIndex = endIndex < 0 ? ~endIndex - 1 : endIndex;
        leaf.raiseGapEpoch(source.epoch());
        for (int index = firstGapIndex; index <= lastGapIndex; index++) {
            if (!holes.get(index)) {
                leaf.setGapBefore(index, true);
            }
        }
        for (int index = startIndex; index < (endIndex < 0 ? ~endIndex : endIndex); index++) {
            long tag = leaf.getTag(index);
            if (Tags.hasFlag(tag, Tags.BOUNDARY) && !loadedSlots.get(index)) {
                leaf.setTag(
                        index,
                        Tags.createTag(
                                source.epoch(),
                                ((int) tag & (Tags.GAP | Tags.EXTERNAL)) | Tags.DELETION | Tags.CACHED,
                                1));
            }
        }
        leaf.recordUse(startIndex, Math.max(0, lastGapIndex + 1 - startIndex));
    }

    /** The keys of a load, in ascending order. */
    private static final class LoadedKeys {
        private final WriteSet rows;
        private final boolean isReversed;
        private final ByteSlice key = new ByteSlice();

        LoadedKeys(WriteSet rows, boolean isReversed) {
            this.rows = rows;
            this.isReversed = isReversed;
        }

        int getCount() {
            return rows.getOperationCount();
        }

        int getOperationIndex(int index) {
            return isReversed ? getCount() - 1 - index : index;
        }

        /** The slice is valid until the next call. */
        ByteSlice getKey(int index) {
            return rows.getKey(getOperationIndex(index), key);
        }

        boolean hasKeyAt(int index, byte[] expectedKey) {
            return getCount() > 0 && Leaf.compareBound(expectedKey, getKey(index)) == 0;
        }

        int findLowerBound(byte[] bound) {
            return KeyRanges.findLowerBound(getCount(), this::getKey, bound);
        }
    }
}
