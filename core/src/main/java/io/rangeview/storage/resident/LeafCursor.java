package io.rangeview.storage.resident;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Scan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one leaf for each batch. It copies the records that its view uses optimistically, and then verifies their checksums. */
final class LeafCursor extends BatchCursor {
    private static final int NOT_IN_PAGE = -1;

    /** One copy of the span of the selected records is faster than one for each, unless it is this many times their size. */
    private static final int MAX_SPAN_FACTOR = 3;

    private static final int MAX_PAGE_BYTES = 32 << 10;

    private final ResidentMemory memory;
    private final LeafTree tree;
    private final ReadView view;
    private final ByteSlice start;
    private final ByteSlice end;
    private @Nullable Leaf nextLeaf;

    // The selected records. The offsets are in the page until those are copied, and then in the buffer.
    private byte[] buffer = Attachment.NO_BYTES;
    private int[] offsets = {};
    private char[] capacities = {};
    private long[] tags = {};
    private boolean[] knownGaps = {true};

    /** For the records whose key or value is on the heap. */
    private @Nullable Attachment @Nullable [] heapParts;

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
        try {
            readLeaf(view);
            // The tier has the clean records, so only a damaged dirty one is an error.
            if (findDamagedRecord() >= 0) {
                readLeaf(view.withoutCache());
                int damagedIndex = findDamagedRecord();
                if (damagedIndex >= 0) {
                    throw RecordFinder.createChecksumFailure(tags[damagedIndex]);
                }
            }
        } catch (IllegalStateException exception) {
            memory.health().checkUsable();
            throw exception;
        }
    }

    @Override
    protected ByteSlice getKey(int index, ByteSlice key) {
        int offset = offsets[index];
        if (offset == NOT_IN_PAGE) {
            byte[] externalKey =
                    requireNonNull(requireNonNull(findHeapParts(index)).key());
            return key.setBytes(externalKey, 0, externalKey.length);
        }
        long header = ByteReader.getLong(buffer, offset);
        return key.setBytes(buffer, offset + RecordFormat.HEADER_BYTES, RecordFormat.getKeyLength(header));
    }

    @Override
    protected boolean isDeletion(int index) {
        return Tags.hasFlag(tags[index], Tags.DELETION);
    }

    @Override
    protected ByteSlice getValue(int index, ByteSlice value) {
        Attachment parts = findHeapParts(index);
        if (parts != null) {
            return value.setBytes(parts.value(), 0, parts.value().length);
        }
        long header = ByteReader.getLong(buffer, offsets[index]);
        int valueOffset = offsets[index] + RecordFormat.HEADER_BYTES + RecordFormat.getKeyLength(header);
        value.setBytes(buffer, valueOffset, RecordFormat.getValueLength(header));
        memory.compressor().decompressValue(tags[index], value);
        return value;
    }

    @Override
    protected boolean isGapKnown(int index) {
        return knownGaps[index];
    }

    private @Nullable Attachment findHeapParts(int index) {
        return heapParts == null ? null : heapParts[index];
    }

    private void readLeaf(ReadView leafView) {
        boolean isReversed = scan.isReversed();
        for (int attempt = 0; ; attempt++) {
            Leaf leaf =
                    nextLeaf != null ? nextLeaf : tree.getDirectory().findLeaf(isReversed ? end : start, !isReversed);
            nextLeaf = null;
            long stamp = leaf == null ? LeafLatch.NO_STAMP : leaf.tryStartRead();
            if (leaf != null
                    && stamp != LeafLatch.NO_STAMP
                    && (isReversed ? leaf.containsPredecessor(end) : leaf.containsKey(start))) {
                selectRecords(leaf, leafView);
                Leaf followingLeaf = isReversed ? null : leaf.nextLeaf;
                // The first validation bounds the size of the copy.
                if (leaf.validateRead(stamp)) {
                    copyRecords(leaf);
                    if (leaf.validateRead(stamp)) {
                        nextLeaf = followingLeaf;
                        leaf.recordUse(firstUsedSlot, usedSlotCount);
                        return;
                    }
                }
            }
            memory.health().backOff(attempt);
        }
    }

    private void selectRecords(Leaf leaf, ReadView leafView) {
        byte[] lowKey = leaf.getLowKey();
        byte[] highKey = leaf.getHighKey();
        boolean containsStart = Leaf.compareBound(lowKey, start) <= 0;
        boolean containsEnd = highKey == null || Leaf.compareBound(highKey, end) > 0;
        batchStart = containsStart ? start.getArray() : lowKey;
        batchEnd = highKey == null || containsEnd ? end.getArray() : highKey;
        recordCount = 0;
        usedSlotCount = 0;
        heapParts = null;
        knownGaps[0] = false;
        if (!leafView.isCaching() && leaf.getMaxEpoch() <= leafView.includedEpoch()) {
            return;
        }
        int startPosition = containsStart ? leaf.findKey(start) : ~0;
        int startIndex = startPosition < 0 ? ~startPosition : startPosition;
        int endIndex = containsEnd ? leaf.findLowerBound(end) : leaf.getRecordCount();
        ensureCapacity(endIndex - startIndex);
        boolean usesGaps = leafView.usesGaps(leaf);
        boolean isKnown = usesGaps && (startPosition >= 0 || leaf.hasGapBefore(startIndex));
        boolean hasUsedGap = isKnown && startPosition < 0;
        // A deletion between two known gaps is skipped, unless the gap then turns out to be unknown further on.
        int skippedIndex = -1;
        for (int index = startIndex; index < endIndex; index++) {
            long tag = leaf.getTag(index);
            boolean isNextKnown = usesGaps && Tags.hasFlag(tag, Tags.GAP);
            hasUsedGap |= isNextKnown;
            OldVersion version = null;
            if (!leafView.usesRecord(tag)) {
                version = leafView.findOldVersion(leaf.getAttachment(index));
                if (version == null && !(usesGaps && Tags.hasFlag(tag, Tags.ABSENT_BEFORE))) {
                    if (skippedIndex >= 0) {
                        addRecord(leaf, skippedIndex, Tags.DELETION, null, true);
                    }
                    skippedIndex = -1;
                    isKnown = false;
                    continue;
                }
                tag = version == null || version.value() == null ? Tags.DELETION : 0;
            }
            if (isKnown && isNextKnown && Tags.hasFlag(tag, Tags.DELETION)) {
                skippedIndex = index;
            } else {
                addRecord(leaf, index, tag, version, isKnown);
                skippedIndex = -1;
                isKnown = isNextKnown;
            }
        }
        knownGaps[recordCount] = isKnown;
        // The records beside the scan hold its outer gaps.
        firstUsedSlot = Math.max(0, startIndex - 1);
        usedSlotCount = hasUsedGap ? Math.max(0, endIndex + 1 - firstUsedSlot) : 0;
    }

    private void addRecord(Leaf leaf, int slotIndex, long tag, @Nullable OldVersion version, boolean isKnownBefore) {
        int index = recordCount++;
        int capacity = leaf.getCapacity(slotIndex);
        offsets[index] = capacity == 0 ? NOT_IN_PAGE : leaf.getRecordOffset(slotIndex);
        capacities[index] = (char) capacity;
        tags[index] = tag;
        knownGaps[index] = isKnownBefore;
        if (capacity == 0 || version != null) {
            Attachment attachment = leaf.getAttachment(slotIndex);
            byte[] oldValue = version == null ? null : version.value();
            if (heapParts == null) {
                heapParts = new Attachment[tags.length];
            }
            heapParts[index] = attachment == null || oldValue == null
                    ? attachment
                    : new Attachment(attachment.key(), oldValue, null);
        }
    }

    private void copyRecords(Leaf leaf) {
        int minOffset = MAX_PAGE_BYTES;
        int maxOffset = 0;
        int byteCount = 0;
        for (int index = 0; index < recordCount; index++) {
            if (offsets[index] != NOT_IN_PAGE) {
                minOffset = Math.min(minOffset, offsets[index]);
                maxOffset = Math.max(maxOffset, offsets[index] + capacities[index]);
                byteCount += capacities[index];
            }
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
            if (offsets[index] != NOT_IN_PAGE) {
                if (!copiesSpan) {
                    leaf.copyBytes(offsets[index], buffer, bufferOffset, capacities[index]);
                }
                offsets[index] = copiesSpan ? offsets[index] - minOffset : bufferOffset;
                bufferOffset += capacities[index];
            }
        }
    }

    private int findDamagedRecord() {
        for (int index = 0; index < recordCount; index++) {
            int offset = offsets[index];
            if (offset != NOT_IN_PAGE
                    && !RecordFormat.isIntact(
                            ByteReader.getLong(buffer, offset), buffer, offset + RecordFormat.HEADER_BYTES)) {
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
