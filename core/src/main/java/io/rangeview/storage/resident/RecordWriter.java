package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.LeafTree.CachePolicy;
import io.rangeview.storage.resident.StoreState.RangeDeletion;
import org.jspecify.annotations.Nullable;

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
    private final ByteSlice value = new ByteSlice(Attachment.NO_BYTES);
    private final WriteSet writes;
    private final long epoch;
    private long dirtyBytes;

    RecordWriter(ResidentMemory memory, Evictor evictor, long checkpointBytes, WriteSet writes, long epoch) {
        this.search = new GroupSearch(Math.min(writes.getOperationCount(), GroupSearch.MAX_KEY_COUNT));
        this.writes = writes;
        this.epoch = epoch;
        this.memory = memory;
        this.evictor = evictor;
        this.rangeDeletionBytes = checkpointBytes / MAX_RANGE_DELETION_COUNT;
    }

    /** Applies the writes, and returns the bytes that they add to their flush period. */
    long writeBatch() {
        int operationCount = writes.getOperationCount();
        for (int firstIndex = 0; firstIndex < operationCount; firstIndex += GroupSearch.MAX_KEY_COUNT) {
            int endIndex = Math.min(operationCount, firstIndex + GroupSearch.MAX_KEY_COUNT);
            for (int index = firstIndex; index < endIndex; index++) {
                search.addKey(
                        memory.getTree(writes.getFamily(index)),
                        writes.getKey(index, new ByteSlice(Attachment.NO_BYTES)));
            }
            search.findLeaves();
            for (int index = firstIndex; index < endIndex; index++) {
                writeOperation(index, index - firstIndex);
            }
            search.clearKeys();
        }
        return dirtyBytes;
    }

    private void writeOperation(int index, int searchIndex) {
        LeafTree tree = memory.getTree(writes.getFamily(index));
        WriteSet.Kind kind = writes.getKind(index);
        if (kind == WriteSet.Kind.DELETE_RANGE) {
            deleteRange(tree, new KeyRange(writes.copyKey(index), writes.shareValue(index)));
            return;
        }
        writes.getValue(index, value);
        boolean isExternal = tree.isExternal(search.getKey(searchIndex).getLength(), value.getLength());
        putVersion(tree, searchIndex, isExternal ? writes.shareValue(index) : null, kind == WriteSet.Kind.DELETE);
    }

    private void putVersion(LeafTree tree, int searchIndex, byte @Nullable [] externalValue, boolean isDeletion) {
        ByteSlice key = search.getKey(searchIndex);
        long header = externalValue == null ? RecordFormat.createHeader(key, value) : 0;
        int recordBytes = externalValue == null ? RecordFormat.getSize(header) : 0;
        Leaf leaf = search.latchLeaf(tree, searchIndex);
        int index = leaf.findPrefetchedKey(key);
        int usesPerWrite = tree.getPolicy() == CachePolicy.BY_KEY ? 1 : 0;
        if (index >= 0 && usesPerWrite > 0) {
            leaf.clearRecordedUse(index);
        }
        while (!evictor.makeRoom(tree, leaf, index, key, recordBytes)) {
            leaf = tree.latchLeaf(key);
            index = leaf.findKey(key);
        }
        StoreState state = memory.getState();
        long byteCount = RECORD_OVERHEAD_BYTES + key.getLength() + value.getLength();
        long versionEpoch = epoch;
        int flags;
        int useCount = usesPerWrite;
        int spareBytes = 0;
        boolean isNewKey;
        OldVersion oldVersions = null;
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
            flags = (int) tag & Tags.GAP;
            useCount = Math.min(Tags.MAX_USE_COUNT, Tags.getUseCount(tag) + usesPerWrite);
            spareBytes = LeafTree.SPARE_BYTES;
            oldVersions = collectOldVersions(leaf, index, versionEpoch, state);
            if (isInPeriod && (oldVersions == null || oldVersions.endEpoch() != versionEpoch)) {
                byteCount = Math.max(0, byteCount - countBytes(leaf, index));
            }
        }
        // During a bypass, the tier may have a key that a gap flag or a cached absence denies.
        isNewKey &= state.tier().bypasses().isEmpty();
        flags |= isDeletion ? Tags.DELETION | (isNewKey ? Tags.CACHED : 0) : (isNewKey ? Tags.NEW_KEY : 0);
        leaf.setTag(index, Tags.createTag(versionEpoch, flags, useCount));
        leaf.raiseMaxEpoch(versionEpoch);
        if (externalValue == null) {
            leaf.writeRecord(index, key, value, header, spareBytes);
            tree.setAttachment(leaf, index, Attachment.withOldVersions(null, oldVersions));
        } else {
            leaf.makeExternal(index);
            tree.setAttachment(leaf, index, new Attachment(key.toByteArray(), externalValue, oldVersions));
        }
        tree.unlatchLeaf(leaf);
        dirtyBytes += byteCount;
    }

    /** Returns the versions that snapshots still use once the record at {@code index} is overwritten at {@code endEpoch}. */
    private @Nullable OldVersion collectOldVersions(Leaf leaf, int index, long endEpoch, StoreState state) {
        Attachment attachment = leaf.getAttachment(index);
        OldVersion versions = attachment == null ? null : OldVersion.pruneVersions(attachment.oldVersions(), state);
        long tag = leaf.getTag(index);
        long oldEpoch = Tags.getEpoch(tag);
        boolean isCached = Tags.hasFlag(tag, Tags.CACHED);
        if (Tags.hasFlag(tag, Tags.BOUNDARY) || !state.shouldKeepVersion(oldEpoch, endEpoch, isCached)) {
            return versions;
        }
        if (Tags.hasFlag(tag, Tags.DELETION)) {
            return new OldVersion(oldEpoch, endEpoch, null, isCached, versions);
        }
        if (attachment != null && attachment.key() != null) {
            return new OldVersion(oldEpoch, endEpoch, attachment.value(), isCached, versions);
        }
        var oldValue = new ByteSlice(Attachment.NO_BYTES);
        if (!leaf.tryCopyRecord(index, new ByteSlice(Attachment.NO_BYTES), oldValue)) {
            if (!isCached && state.isVersionRequired(oldEpoch, endEpoch)) {
                throw RecordFinder.createChecksumFailure(tag);
            }
            return versions;
        }
        memory.compressor().decompressValue(tag, oldValue);
        return new OldVersion(oldEpoch, endEpoch, oldValue.toByteArray(), isCached, versions);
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
                if (!Evictor.tryEvictRecord(tree, leaf, index, state)
                        && !Tags.hasFlag(leaf.getTag(index), Tags.DELETION)) {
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
        OldVersion oldVersions = collectOldVersions(leaf, index, versionEpoch, state);
        byte[] recordKey = leaf.getKey(index);
        leaf.setTag(index, Tags.createTag(versionEpoch, ((int) tag & Tags.GAP) | Tags.DELETION | Tags.CACHED, 0));
        if (leaf.getCapacity(index) == 0) {
            tree.setAttachment(leaf, index, new Attachment(recordKey, Attachment.NO_BYTES, oldVersions));
        } else {
            var key = new ByteSlice(recordKey);
            value.setBytes(Attachment.NO_BYTES, 0, 0);
            leaf.writeRecord(index, key, value, RecordFormat.createHeader(key, value), 0);
            tree.setAttachment(leaf, index, Attachment.withOldVersions(null, oldVersions));
        }
    }

    private static long countBytes(Leaf leaf, int index) {
        Attachment attachment = leaf.getAttachment(index);
        return attachment != null && attachment.key() != null
                ? RECORD_OVERHEAD_BYTES + attachment.getExternalBytes()
                : Leaf.SLOT_BYTES + RecordFormat.getSize(leaf.getHeader(index));
    }
}
