package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import io.rangeview.storage.resident.StoreState.RangeDeletion;

/**
 * Puts the versions of one batch into leaves, while its thread has announced the epoch. It is not reused, because the garbage collector's
 * barrier makes each store of a reference into an old object slow.
 */
final class RecordWriter {
    private static final long RECORD_OVERHEAD_BYTES = Leaf.SLOT_BYTES + RecordFormat.HEADER_BYTES;

    /** Point reads search the range deletions linearly, so this many fill a flush period. */
    private static final int MAX_RANGE_DELETION_COUNT = 4096;

    private final ResidentMemory memory;
    private final Evictor evictor;
    private final long rangeDeletionBytes;
    private final GroupSearch search;
    private final ByteSlice value = new ByteSlice(RecordFormat.NO_BYTES);
    private final WriteSet writes;
    private final long epoch;
    private final Checkpointer checkpointer;
    private final StoreState.FlushPeriod period;
    private long dirtyBytes;

    RecordWriter(
            ResidentMemory memory,
            Evictor evictor,
            long checkpointBytes,
            WriteSet writes,
            StoreState state,
            Checkpointer checkpointer) {
        this.search = new GroupSearch(Math.min(writes.getOperationCount(), GroupSearch.MAX_KEY_COUNT));
        this.writes = writes;
        this.epoch = state.epoch();
        this.period = state.period();
        this.checkpointer = checkpointer;
        this.memory = memory;
        this.evictor = evictor;
        this.rangeDeletionBytes = checkpointBytes / MAX_RANGE_DELETION_COUNT;
    }

    /** Applies the writes, and returns the bytes that they add to their flush period. */
    long writeBatch() {
        int operationCount = writes.getOperationCount();
        boolean mayDefer = true;
        for (int firstIndex = 0, endIndex; firstIndex < operationCount; firstIndex = endIndex) {
            if (mayDefer && writes.isDeferrable(firstIndex)) {
                DeferredRows.Run run = checkpointer.getDeferredRows(period).addRows(writes, firstIndex, period);
                dirtyBytes += run.byteCount();
                endIndex = run.endIndex();
                mayDefer = endIndex > firstIndex;
                continue;
            }
            endIndex = Math.min(operationCount, firstIndex + GroupSearch.MAX_KEY_COUNT);
            for (int index = firstIndex; index < endIndex; index++) {
                if (mayDefer && writes.isDeferrable(index)) {
                    endIndex = index;
                    break;
                }
                ByteSlice key = writes.getKey(index, new ByteSlice());
                int recordBytes = RecordFormat.HEADER_BYTES
                        + key.getLength()
                        + writes.getValue(index, value).getLength();
                search.addKey(memory.getTree(writes.getFamily(index)), key, recordBytes);
            }
            search.findLeaves();
            for (int index = firstIndex; index < endIndex; index++) {
                writeOperation(index, search.getProbe(index - firstIndex));
            }
            search.clearKeys();
        }
        return dirtyBytes;
    }

    private void writeOperation(int index, GroupSearch.Probe probe) {
        WriteSet.Kind kind = writes.getKind(index);
        if (kind == WriteSet.Kind.DELETE_RANGE) {
            deleteRange(probe.tree, new KeyRange(writes.copyKey(index), writes.shareValue(index)));
            return;
        }
        writes.getValue(index, value);
        putVersion(probe, kind == WriteSet.Kind.DELETE);
    }

    private void putVersion(GroupSearch.Probe probe, boolean isDeletion) {
        LeafTree tree = probe.tree;
        ByteSlice key = probe.key;
        boolean isExternal = tree.isExternal(key.getLength(), value.getLength());
        long byteCount = RECORD_OVERHEAD_BYTES + key.getLength() + value.getLength();
        ByteSlice storedKey = tree.getStoredKey(key);
        ByteSlice storedValue = isExternal ? tree.storeOverflowRecord(key, value) : value;
        Leaf leaf = probe.latchLeaf();
        int index = probe.getPosition();
        int dictionaryId = !isExternal
                        && !isDeletion
                        && index >= 0
                        && evictor.getRowPolicy().keepsCompressed(leaf, index)
                ? memory.compressor().compressValue(storedValue)
                : Tags.NO_DICTIONARY;
        long header = RecordFormat.createHeader(storedKey, storedValue);
        int recordBytes = RecordFormat.getSize(header);
        int usesPerWrite = tree.getPolicy() == CachePolicy.BY_KEY ? 1 : 0;
        if (index >= 0 && usesPerWrite > 0) {
            leaf.clearRecordedUse(index);
        }
        while (!evictor.makeRoom(
                tree, leaf, index, key, recordBytes, index >= 0 && Tags.isProbationary(leaf.getTag(index)))) {
            leaf = probe.latchLeaf();
            index = probe.getPosition();
        }
        StoreState state = memory.getState();
        long versionEpoch = epoch;
        int flags;
        int useCount = usesPerWrite;
        boolean isInserted = true;
        int spareBytes = 0;
        boolean isNewKey;

        if (index < 0) {
            index = ~index;
            isNewKey = leaf.hasGapBefore(index);
            flags = isNewKey ? Tags.GAP | Tags.ABSENT_BEFORE : 0;
            if (isNewKey && usesPerWrite == 0 && leaf.getRecordCount() > 0) {
                useCount = Tags.getUseCount(leaf.getTag(Math.max(0, index - 1)));
            }
            leaf.insertSlot(index, key);
        } else {
            long tag = leaf.getTag(index);
            // It is higher only if two threads write one key at once. The later one wins.
            versionEpoch = Math.max(epoch, Tags.getEpoch(tag));
            boolean isCached = Tags.hasFlag(tag, Tags.CACHED);
            boolean isInPeriod =
                    !isCached && Tags.getEpoch(tag) > state.period().startEpoch();
            isNewKey = isCached
                    ? Tags.hasFlag(tag, Tags.DELETION) && !Tags.hasFlag(tag, Tags.BOUNDARY)
                    : isInPeriod && Tags.hasFlag(tag, Tags.NEW_KEY);
            boolean isKept = tryKeepVersion(tree, leaf, index, key, versionEpoch, state);
            flags = ((int) tag & Tags.GAP) | (isKept || state.mayUseOldVersions(tag) ? Tags.OLD_VERSIONS : 0);
            // The read and the write that follow a row's load do not count as a use. A new row is likelier to be used
            // again.
            isInserted = Tags.hasFlag(tag, Tags.DELETION);
            boolean isFirstUse = isCached && !isInserted && Tags.isProbationary(tag);
            flags |= isFirstUse ? Tags.PROBATIONARY : 0;
            useCount = Math.min(Tags.MAX_USE_COUNT, Tags.getUseCount(tag) + (isFirstUse ? 0 : usesPerWrite));
            spareBytes = LeafTree.SPARE_BYTES;
            // The pages of a released overflow record may stay in use for its neighbours.
            if (isInPeriod && !isKept && !Tags.hasFlag(tag, Tags.EXTERNAL)) {
                int replacedBytes =
                        Leaf.SLOT_BYTES + RecordFormat.getSize(RecordFormat.readHeader(leaf.getRecordAddress(index)));
                byteCount = Math.max(0, byteCount - replacedBytes);
            }
        }
        // During a bypass, the tier may have a key that a gap flag or a cached absence denies.
        isNewKey &= state.tier().bypasses().isEmpty();
        flags |= isDeletion ? Tags.DELETION | (isNewKey ? Tags.CACHED : 0) : (isNewKey ? Tags.NEW_KEY : 0);
        long newTag = Tags.createTag(versionEpoch, flags | (isExternal ? Tags.EXTERNAL : 0), useCount);
        leaf.setTag(index, Tags.withDictionaryId(newTag, dictionaryId));
        leaf.raiseMaxEpoch(versionEpoch);
        leaf.writeRecord(index, storedKey, storedValue, header, spareBytes);
        probe.updateHint(leaf, index);
        leaf.unlatch();
        dirtyBytes += byteCount;
        if (isInserted && !isDeletion && tree.hasRowsReadByKey()) {
            evictor.getRowPolicy().recordInsert();
        }
    }

    /** Moves the record at {@code index} to the version log if a snapshot uses it, and otherwise releases its overflow record. */
    private static boolean tryKeepVersion(
            LeafTree tree, Leaf leaf, int index, ByteSlice key, long endEpoch, StoreState state) {
        long tag = leaf.getTag(index);
        if (!tree.getVersions().shouldKeepVersion(tag, endEpoch, state)) {
            leaf.releaseOverflowRecord(index);
            return false;
        }
        tree.getVersions()
                .addVersion(RecordFormat.hashKey(key, key.getLength()), tag, endEpoch, leaf.getRecordAddress(index));
        return true;
    }

    private void deleteRange(LeafTree tree, KeyRange keys) {
        // A put of an older epoch must not arrive in a leaf that this deletion has passed.
        memory.epochs().waitForWrites(epoch - 1);
        // From here on no load installs these keys, and readers do not take them from a tier that lacks the deletion.
        memory.epochs().addRangeDeletion(new RangeDeletion(tree.getFamily(), keys, epoch));
        dirtyBytes += Math.max(rangeDeletionBytes, RECORD_OVERHEAD_BYTES + keys.start().length + keys.end().length);
        var start = new ByteSlice(keys.start());
        var end = new ByteSlice(keys.end());
        tree.changeLeaves(keys, leaf -> {
            StoreState state = memory.getState();
            int startIndex = leaf.containsKey(start) ? leaf.findLowerBound(start) : 0;
            int endIndex = leaf.containsKey(end) ? leaf.findLowerBound(end) : leaf.getRecordCount();
            for (int index = endIndex - 1; index >= startIndex; index--) {
                boolean isWithinGap = leaf.hasGapBefore(index) && leaf.hasGapBefore(index + 1);
                if (Evictor.tryEvictRecord(tree, leaf, index, state)) {
                    if (isWithinGap) {
                        leaf.setGapBefore(index, true);
                        leaf.raiseGapEpoch(epoch);
                    }
                } else if (!Tags.hasFlag(leaf.getTag(index), Tags.DELETION)) {
                    deleteRecord(tree, leaf, index, state);
                    Evictor.tryEvictRecord(tree, leaf, index, state);
                }
            }
        });
    }

    /** Makes a record a deletion that its range deletion implies. That needs no room in the page. */
    private void deleteRecord(LeafTree tree, Leaf leaf, int index, StoreState state) {
        long tag = leaf.getTag(index);
        long versionEpoch = Math.max(epoch, Tags.getEpoch(tag));
        var key = new ByteSlice(leaf.getKey(index));
        boolean isKept = tryKeepVersion(tree, leaf, index, key, versionEpoch, state);
        boolean isExternal = tree.isExternal(key.getLength(), 0);
        int flags = ((int) tag & Tags.GAP)
                | (isKept || state.mayUseOldVersions(tag) ? Tags.OLD_VERSIONS : 0)
                | (isExternal ? Tags.EXTERNAL : 0);
        leaf.setTag(index, Tags.createTag(versionEpoch, flags | Tags.DELETION | Tags.CACHED, 0));
        ByteSlice storedKey = tree.getStoredKey(key);
        ByteSlice storedValue = isExternal ? tree.storeOverflowRecord(key, new ByteSlice()) : new ByteSlice();
        leaf.writeRecord(index, storedKey, storedValue, RecordFormat.createHeader(storedKey, storedValue), 0);
    }
}
