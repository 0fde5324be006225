package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Scan;
import io.rangeview.storage.resident.RecordFinder.Outcome;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads one leaf for each batch. It copies the records that its view uses optimistically, and verifies their checksums. It then
 * <em>resolves</em> the indirect ones, which are external or overwritten, and ends the batch early if those are large.
 */
final class LeafCursor extends BatchCursor {
    private static final int MAX_RESOLVED_BYTES = 256 << 10;

    /** One copy of the span of the selected records is faster than one for each, unless it is this many times their size. */
    private static final int MAX_SPAN_FACTOR = 3;

    private static final int MAX_PAGE_BYTES = 32 << 10;

    /** The result of resolving a record, whose {@code value} is empty for a deletion. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ResolvedRecord(byte[] key, byte[] value) {}

    private final ResidentMemory memory;
    private final LeafTree tree;
    private final ReadView view;
    private final ByteSlice start;
    private final ByteSlice end;
    private @Nullable Leaf nextLeaf;

    // The selected records. The offsets are in the page until those are copied, and then in the buffer.
    private byte[] buffer = RecordFormat.NO_BYTES;
    private int[] offsets = {};
    private char[] capacities = {};
    private long[] tags = {};
    private boolean[] knownGaps = {true};

    /** Null if the batch has no indirect record. */
    private @Nullable ResolvedRecord @Nullable [] resolvedRecords;

    private boolean hasIndirectRecord;

    private int firstUsedSlot;
    private int usedSlotCount;

    LeafCursor(ResidentMemory memory, LeafTree tree, ReadView view, Scan scan) {
        super(scan);
        this.memory = memory;
        this.tree = tree;
        this.view = view;
        this.start = new ByteSlice(scan.start());
        this.end = new ByteSlice(scan.end());
    }

    @Override
    protected void loadBatch() {
        memory.health().checkUsable();
        if (scan.isReversed()) {
            end.setBytes(batchStart, 0, batchStart.length);
        } else {
            start.setBytes(batchEnd, 0, batchEnd.length);
        }
        ReadView leafView = view;
        while (true) {
            long freeCount = readLeaf(leafView);
            int damagedIndex = findDamagedRecord();
            // The tier has the clean records, so only a damaged dirty one is an error.
            if (damagedIndex >= 0 && !leafView.isCaching()) {
                throw RecordFinder.createChecksumFailure(tags[damagedIndex]);
            } else if (damagedIndex >= 0) {
                leafView = view.withoutCache();
            } else if (!hasIndirectRecord || tryResolveRecords(leafView, freeCount)) {
                return;
            }
            nextLeaf = null;
        }
    }

    @Override
    protected ByteSlice getKey(int index, ByteSlice key) {
        ResolvedRecord record = findResolvedRecord(index);
        return record == null
                ? RecordFormat.getStoredKey(buffer, offsets[index], key)
                : key.setBytes(record.key(), 0, record.key().length);
    }

    @Override
    protected boolean isDeletion(int index) {
        return Tags.hasFlag(tags[index], Tags.DELETION);
    }

    @Override
    protected ByteSlice getValue(int index, ByteSlice value) {
        ResolvedRecord record = findResolvedRecord(index);
        if (record != null) {
            return value.setBytes(record.value(), 0, record.value().length);
        }
        memory.compressor().decompressValue(tags[index], RecordFormat.getStoredValue(buffer, offsets[index], value));
        return value;
    }

    @Override
    protected boolean isGapKnown(int index) {
        return knownGaps[index];
    }

    private @Nullable ResolvedRecord findResolvedRecord(int index) {
        return resolvedRecords == null ? null : resolvedRecords[index];
    }

    /** Returns the free count for the external records. */
    private long readLeaf(ReadView leafView) {
        boolean isReversed = scan.isReversed();
        for (int attempt = 0; ; attempt++) {
            Leaf leaf =
                    nextLeaf != null ? nextLeaf : tree.getDirectory().findLeaf(isReversed ? end : start, !isReversed);
            nextLeaf = null;
            long stamp = leaf == null ? LeafLatch.NO_STAMP : leaf.tryStartRead();
            if (leaf != null && stamp != LeafLatch.NO_STAMP) {
                Prefetch.keepLoads(leaf.prefetchForScan(readsRecords(leaf, leafView), isReversed));
            }
            if (leaf != null
                    && stamp != LeafLatch.NO_STAMP
                    && (isReversed ? leaf.containsPredecessor(end) : leaf.containsKey(start))) {
                selectRecords(leaf, leafView);
                Leaf followingLeaf = isReversed ? leaf.previousLeaf : leaf.nextLeaf;
                // The first validation bounds the size of the copy.
                if (leaf.validateRead(stamp)) {
                    copyRecords(leaf);
                    long freeCount = hasIndirectRecord ? tree.getOverflow().getFreeCount() : 0;
                    if (leaf.validateRead(stamp)) {
                        nextLeaf = followingLeaf;
                        leaf.recordUse(firstUsedSlot, scan.isBulkScan() ? 0 : usedSlotCount);
                        return freeCount;
                    }
                }
            }
            memory.health().backOff(attempt);
        }
    }

    private void selectRecords(Leaf leaf, ReadView leafView) {
        byte[] lowKey = leaf.getLowKey();
        byte[] highKey = leaf.getHighKey();
        boolean containsStart = Leaf.compareBound(lowKey, start) < 0;
        boolean containsEnd = highKey == null || Leaf.compareBound(highKey, end) > 0;
        batchStart = containsStart ? start.getArray() : lowKey;
        batchEnd = highKey == null || containsEnd ? end.getArray() : highKey;
        recordCount = 0;
        usedSlotCount = 0;
        resolvedRecords = null;
        hasIndirectRecord = false;
        knownGaps[0] = false;
        if (!readsRecords(leaf, leafView)) {
            return;
        }
        // No gap precedes a record at the low key.
        int startPosition = containsStart
                ? leaf.findKey(start)
                : leafView.isCaching() && !leaf.hasGapBefore(0) && leaf.hasKeyAt(0, new ByteSlice(lowKey)) ? 0 : ~0;
        int startIndex = startPosition < 0 ? ~startPosition : startPosition;
        int endIndex = containsEnd ? leaf.findLowerBound(end) : leaf.getRecordCount();
        ensureCapacity(endIndex - startIndex);
        boolean usesGaps = leafView.usesGaps(leaf);
        boolean isKnown = usesGaps && (startPosition >= 0 || leaf.hasGapBefore(startIndex));
        boolean hasUsedGap = isKnown && startPosition < 0;
        // A deletion between two known gaps is skipped, unless that gap may then turn out to be unknown.
        int skippedIndex = -1;
        boolean followsIndirectRecord = false;
        for (int index = startIndex; index < endIndex; index++) {
            long tag = leaf.getTag(index);
            boolean isNextKnown = usesGaps && Tags.hasFlag(tag, Tags.GAP);
            hasUsedGap |= isNextKnown;
            boolean isUsed = leafView.usesRecord(tag);
            boolean isIndirect = isUsed ? Tags.hasFlag(tag, Tags.EXTERNAL) : leafView.mayUseOldVersion(tag);
            if (!isUsed && !isIndirect && usesGaps && Tags.hasFlag(tag, Tags.ABSENT_BEFORE)) {
                tag = Tags.DELETION | (tag & Tags.EXTERNAL);
                isUsed = true;
                isIndirect = tag != Tags.DELETION;
            }
            if (skippedIndex >= 0 && (isIndirect || !isUsed)) {
                addRecord(leaf, skippedIndex, Tags.DELETION, true);
            }
            skippedIndex = -1;
            if (!isUsed && !isIndirect) {
                isKnown = false;
            } else if (isKnown
                    && isNextKnown
                    && Tags.hasFlag(tag, Tags.DELETION)
                    && !isIndirect
                    && !followsIndirectRecord) {
                skippedIndex = index;
            } else {
                addRecord(leaf, index, tag, isKnown);
                isKnown = isNextKnown;
                hasIndirectRecord |= isIndirect;
                followsIndirectRecord = isIndirect;
            }
        }
        knownGaps[recordCount] = isKnown;
        // The records beside the scan hold its outer gaps.
        firstUsedSlot = Math.max(0, startIndex - 1);
        usedSlotCount = hasUsedGap ? Math.max(0, endIndex + 1 - firstUsedSlot) : 0;
    }

    private static boolean readsRecords(Leaf leaf, ReadView leafView) {
        return leafView.isCaching() || leaf.getMaxEpoch() > leafView.includedEpoch();
    }

    private void addRecord(Leaf leaf, int slotIndex, long tag, boolean isKnownBefore) {
        int index = recordCount++;
        offsets[index] = leaf.getRecordOffset(slotIndex);
        capacities[index] = (char) leaf.getCapacity(slotIndex);
        tags[index] = tag;
        knownGaps[index] = isKnownBefore;
    }

    /** Returns false if an overflow record has been released since {@code freeCount}, so that the leaf must be read again. */
    private boolean tryResolveRecords(ReadView leafView, long freeCount) {
        @Nullable ResolvedRecord[] records = new ResolvedRecord[recordCount];
        var unknownIndexes = new BitSet();
        int startIndex = 0;
        int endIndex = recordCount;
        long resolvedBytes = 0;
        long maxBytes = Math.min(MAX_RESOLVED_BYTES, memory.maxCachedRecordBytes());
        for (int step = 0; step < recordCount && resolvedBytes <= maxBytes; step++) {
            int index = scan.isReversed() ? recordCount - 1 - step : step;
            if (!Tags.hasFlag(tags[index], Tags.EXTERNAL) && !leafView.mayUseOldVersion(tags[index])) {
                continue;
            }
            var key = new ByteSlice();
            var value = new ByteSlice();
            Outcome outcome = tryResolveRecord(leafView, freeCount, index, key, value);
            if (outcome == null) {
                return false;
            } else if (outcome == Outcome.UNKNOWN) {
                unknownIndexes.set(index);
                continue;
            }
            var record = new ResolvedRecord(SnapshotLayers.shareArray(key), SnapshotLayers.shareArray(value));
            records[index] = record;
            tags[index] = outcome == Outcome.ABSENT ? Tags.DELETION : 0;
            resolvedBytes += key.getLength() + value.getLength();
            if (resolvedBytes > maxBytes && scan.isReversed()) {
                startIndex = index;
                batchStart = record.key();
                knownGaps[index] = true;
                nextLeaf = null;
            } else if (resolvedBytes > maxBytes) {
                endIndex = index + 1;
                batchEnd = KeyRange.getSuccessor(record.key());
                knownGaps[endIndex] = true;
                nextLeaf = null;
            }
        }
        retainRecords(records, startIndex, endIndex, unknownIndexes);
        return true;
    }

    /** Makes the slices refer to the key and the value of an indirect record. It returns null if its overflow record has been released. */
    private @Nullable Outcome tryResolveRecord(
            ReadView leafView, long freeCount, int index, ByteSlice key, ByteSlice value) {
        long tag = tags[index];
        boolean isOverwritten = leafView.mayUseOldVersion(tag);
        boolean readsValue = !isOverwritten && !Tags.hasFlag(tag, Tags.DELETION);
        boolean isKeyInline =
                RecordFormat.getStoredKey(buffer, offsets[index], key).getLength() > 0;
        if (readsValue || !isKeyInline) {
            long location = RecordFormat.decodeLocation(RecordFormat.getStoredValue(buffer, offsets[index], value));
            OverflowPages.Content content = tree.getOverflow().tryReadRecord(location, freeCount, readsValue);
            if (content == null) {
                return null;
            }
            if (!content.isIntact()) {
                return RecordFinder.handleDamage(leafView, tag);
            }
            if (!isKeyInline) {
                key.setBytes(content.key(), 0, content.key().length);
            }
            byte[] bytes = requireNonNull(content.value());
            value.setBytes(bytes, 0, bytes.length);
        }
        if (!isOverwritten) {
            return readsValue ? Outcome.FOUND : Outcome.ABSENT;
        }
        VersionLog.Version version = leafView.findOldVersion(tree, key);
        return version == null ? Outcome.UNKNOWN : RecordFinder.tryReadVersion(memory, tree, leafView, version, value);
    }

    /** Keeps the records in {@code [startIndex, endIndex)}. Those at {@code unknownIndexes} become part of an unknown gap. */
    private void retainRecords(
            @Nullable ResolvedRecord[] records, int startIndex, int endIndex, BitSet unknownIndexes) {
        recordCount = 0;
        boolean isKnown = knownGaps[startIndex];
        for (int index = startIndex; index < endIndex; index++) {
            if (unknownIndexes.get(index)) {
                isKnown = false;
            } else {
                offsets[recordCount] = offsets[index];
                tags[recordCount] = tags[index];
                records[recordCount] = records[index];
                knownGaps[recordCount++] = isKnown;
                isKnown = knownGaps[index + 1];
            }
        }
        knownGaps[recordCount] = isKnown;
        resolvedRecords = records;
    }

    private void copyRecords(Leaf leaf) {
        int minOffset = MAX_PAGE_BYTES;
        int maxOffset = 0;
        int byteCount = 0;
        for (int index = 0; index < recordCount; index++) {
            minOffset = Math.min(minOffset, offsets[index]);
            maxOffset = Math.max(maxOffset, offsets[index] + capacities[index]);
            byteCount += capacities[index];
        }
        if (byteCount == 0) {
            return;
        }
        boolean copiesSpan = maxOffset - minOffset <= MAX_SPAN_FACTOR * byteCount;
        int bufferBytes = copiesSpan ? maxOffset - minOffset : byteCount;
        if (buffer.length < bufferBytes) {
            // A scan that needs a second buffer is likely to read further leaves.
            buffer = new byte
                    [buffer.length == 0
                            ? bufferBytes
                            : Math.max(bufferBytes, memory.pool().getPageBytes())];
        }
        if (copiesSpan) {
            leaf.copyBytes(minOffset, buffer, 0, bufferBytes);
        }
        int bufferOffset = 0;
        for (int index = 0; index < recordCount; index++) {
            if (!copiesSpan) {
                leaf.copyBytes(offsets[index], buffer, bufferOffset, capacities[index]);
            }
            offsets[index] = copiesSpan ? offsets[index] - minOffset : bufferOffset;
            bufferOffset += capacities[index];
        }
    }

    private int findDamagedRecord() {
        for (int index = 0; index < recordCount; index++) {
            if (!RecordFormat.isIntact(buffer, offsets[index])) {
                return index;
            }
        }
        return -1;
    }

    private void ensureCapacity(int count) {
        if (tags.length < count) {
            int capacity = tags.length == 0 ? count : 2 * count;
            offsets = Arrays.copyOf(offsets, capacity);
            capacities = Arrays.copyOf(capacities, capacity);
            tags = Arrays.copyOf(tags, capacity);
            knownGaps = new boolean[capacity + 1];
        }
    }
}
