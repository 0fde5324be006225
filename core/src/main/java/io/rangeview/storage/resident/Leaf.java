package io.rangeview.storage.resident;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The resident records with keys in {@code [lowKey, highKey)}, sorted in one page. Slots grow from the page's start, and records from its end:
 *
 * <pre>
 * slot     head (4 bytes), record offset (2), record capacity (2), {@linkplain Tags tag} (8)
 * record   see {@link RecordFormat}
 * </pre>
 *
 * A head is the first bytes of a key after the prefix that both bounds share, so a search mostly reads only slots.
 *
 * <p>A method that changes the leaf needs its latch. The others also work for an optimistic reader: they then return arbitrary results, but
 * neither throw nor write to the page.
 */
final class Leaf extends LeafLatch {
    static final int SLOT_BYTES = 16;

    private static final int RECORD_OFFSET = 4;
    private static final int CAPACITY_OFFSET = 6;
    private static final int TAG_OFFSET = 8;

    /** A record that shrinks keeps up to this many bytes, to grow in place again. */
    private static final int MAX_SPARE_BYTES = 48;

    private static final int MAX_PREFETCHED_SLOTS = 40;
    private static final int MAX_PREFETCHED_BYTES = 512;
    private static final int TYPICAL_KEY_END = 40;
    private static final int MAX_HINT_SHIFT = 3;

    private final LeafTree tree;
    private long address;
    private int pageIndex;
    private int recordCount;
    private int firstRecordOffset;
    private int usedBytes;
    private int prefixLength;

    /** The <em>hole</em> is one span of unused bytes among the records, which a record can take without a compaction. */
    private char holeOffset;

    private char holeBytes;
    private byte[] lowKey = RecordFormat.NO_BYTES;
    private byte @Nullable [] highKey;
    private boolean hasLeadingGap;
    private long gapEpoch;
    private long maxEpoch;

    /** A bit for each slot index modulo 64 that was read. Readers set bits without the latch, so some are lost or misplaced. */
    private long useMask;

    @Nullable
    Leaf nextLeaf;

    /** Only a guess, because it is written without this leaf's latch. */
    @Nullable
    Leaf previousLeaf;

    short lastInsertIndex;

    /** Allocates the page of an empty leaf. */
    Leaf(LeafTree tree, byte[] lowKey, byte @Nullable [] highKey) {
        this.tree = tree;
        allocatePage();
        clearRecords(lowKey, highKey);
    }

    /** Removes all records, without releasing their overflow records, and sets new bounds. */
    @SuppressWarnings("ReferenceEquality")
    void clearRecords(byte[] newLowKey, byte @Nullable [] newHighKey) {
        recordCount = 0;
        firstRecordOffset = tree.getPool().getPageBytes();
        usedBytes = 0;
        holeBytes = 0;
        // An unchanged reference is not stored, which would cost the garbage collector a card scan.
        if (lowKey != newLowKey || highKey != newHighKey) {
            lowKey = newLowKey;
            highKey = newHighKey;
        }
        prefixLength = newHighKey == null ? 0 : Math.max(0, Arrays.mismatch(newLowKey, newHighKey));
    }

    /** Lets {@link PageAllocator#findLeaf} find this leaf. */
    void registerPage() {
        tree.getPool().getAllocator().setLeaf(pageIndex, this);
    }

    void freePage() {
        PageAllocator allocator = tree.getPool().getAllocator();
        if (allocator.findLeaf(pageIndex) != null) {
            allocator.setLeaf(pageIndex, null);
        }
        tree.getPool().freePage(pageIndex);
    }

    /** Moves the records to the page that the allocator prefers. */
    void movePage() {
        Leaf copy = copyLeaf();
        freePage();
        pageIndex = copy.pageIndex;
        address = copy.address;
        registerPage();
    }

    /** Returns an unpublished copy, whose page the caller frees. A leaf keeps its own page while it is rebuilt from the copy. */
    Leaf copyLeaf() {
        foldUseMask();
        var copy = new Leaf(tree, lowKey, highKey);
        NativeMemory.copyBytes(address, copy.address, recordCount * SLOT_BYTES);
        NativeMemory.copyBytes(
                address + firstRecordOffset,
                copy.address + firstRecordOffset,
                copy.firstRecordOffset - firstRecordOffset);
        copy.recordCount = recordCount;
        copy.prefixLength = prefixLength;
        copy.hasLeadingGap = hasLeadingGap;
        copy.gapEpoch = gapEpoch;
        copy.maxEpoch = maxEpoch;
        return copy;
    }

    /** Appends the records of {@code source} in {@code [startIndex, endIndex)}, which must fit. */
    void appendRecords(Leaf source, int startIndex, int endIndex) {
        gapEpoch = Math.max(gapEpoch, source.gapEpoch);
        maxEpoch = Math.max(maxEpoch, source.maxEpoch);
        int firstIndex = recordCount;
        recordCount += endIndex - startIndex;
        NativeMemory.copyBytes(source.getSlot(startIndex), getSlot(firstIndex), (endIndex - startIndex) * SLOT_BYTES);
        // Records that are adjacent in the source are copied together.
        int runOffset = 0;
        int runBytes = 0;
        for (int index = firstIndex; index < recordCount; index++) {
            int capacity = getCapacity(index);
            int sourceOffset = getRecordOffset(index);
            if (sourceOffset + capacity != runOffset) {
                copyRun(source, runOffset, runBytes);
                runBytes = 0;
            }
            runOffset = sourceOffset;
            runBytes += capacity;
            firstRecordOffset -= capacity;
            usedBytes += SLOT_BYTES + capacity;
            NativeMemory.setChar(getSlot(index) + RECORD_OFFSET, firstRecordOffset);
        }
        copyRun(source, runOffset, runBytes);

        for (int index = firstIndex; index < recordCount && prefixLength != source.prefixLength; index++) {
            NativeMemory.setInt(getSlot(index), computeStoredHead(index));
        }
    }

    /** Keeps the first {@code keptCount} records, which are below {@code newHighKey}. Only a compaction frees the others' bytes, and lengthens the prefix. */
    void truncateRecords(int keptCount, byte[] newHighKey) {
        for (; recordCount > keptCount; recordCount--) {
            usedBytes -= SLOT_BYTES + getCapacity(recordCount - 1);
        }
        highKey = newHighKey;
    }

    boolean containsKey(ByteSlice key) {
        byte[] high = highKey;
        return compareBound(lowKey, key) <= 0 && (high == null || compareBound(high, key) > 0);
    }

    /** Returns whether the leaf contains the keys just below {@code key}. */
    boolean containsPredecessor(ByteSlice key) {
        byte[] high = highKey;
        return compareBound(lowKey, key) < 0 && (high == null || compareBound(high, key) >= 0);
    }

    /** Returns whether the leaf, which may have come through a data race, belongs to {@code expectedTree} and is not latched. */
    @SuppressWarnings("ReferenceEquality")
    boolean isReadableIn(LeafTree expectedTree) {
        return tryStartRead() != NO_STAMP && tree == expectedTree;
    }

    /** Returns whether the record at {@code index} has {@code key}, which the leaf need not contain. */
    boolean hasKeyAt(int index, ByteSlice key) {
        return index < recordCount && RecordFormat.compareKey(getRecordAddress(index), key, 0, tree.getOverflow()) == 0;
    }

    /** Returns the index of {@code key} if its record is still at the offset of {@code hint}, or else -1. */
    int findHintedSlot(long hint, ByteSlice key) {
        int offset = SlotHints.getRecordOffset(hint);
        int index = SlotHints.getSlotIndex(hint);
        int count = recordCount;
        if (index >= count || getRecordOffset(index) != offset) {
            // Inserts and evictions shift the slots, mostly by one.
            int hintedIndex = index;
            index = count;
            for (int nearIndex = Math.max(0, hintedIndex - MAX_HINT_SHIFT);
                    nearIndex < Math.min(count, hintedIndex + MAX_HINT_SHIFT + 1);
                    nearIndex++) {
                index = getRecordOffset(nearIndex) == offset ? nearIndex : index;
            }
        }
        return hasKeyAt(index, key) ? index : -1;
    }

    /** As {@link #findKey}, if {@code key} probably follows the last inserted one. */
    int findAppendedKey(ByteSlice key) {
        int index = lastInsertIndex + 1;
        return index > 0
                        && index <= recordCount
                        && compareKey(index - 1, key) < 0
                        && (index == recordCount || compareKey(index, key) > 0)
                ? ~index
                : findKey(key);
    }

    /** The fields may span two cache lines. */
    long prefetchFields() {
        return address + (nextLeaf == null ? 0 : 1) + useMask;
    }

    long prefetchBounds() {
        byte[] high = highKey;
        return (long) lowKey.length + (high == null ? 0 : high.length);
    }

    /** Loads what a scan reads first, and the fields of the leaf that it reads next. */
    long prefetchForScan(boolean readsSlots, boolean isReversed) {
        Leaf next = isReversed ? previousLeaf : nextLeaf;
        return prefetchBounds()
                + (next == null ? 0 : next.prefetchFields())
                + (readsSlots ? prefetchBytes(0, recordCount * SLOT_BYTES) : 0);
    }

    void setNextLeaf(@Nullable Leaf leaf) {
        nextLeaf = leaf;
        if (leaf != null) {
            leaf.previousLeaf = this;
        }
    }

    void addSlotLines(LineBatch lines) {
        lines.addLines(address, Math.min(recordCount, MAX_PREFETCHED_SLOTS) * SLOT_BYTES);
    }

    /** Adds the records that a search among {@code candidates} reads first, and the bytes that an inserted record would take. */
    void addCandidateLines(int candidates, int recordBytes, LineBatch lines) {
        int startIndex = Prefetch.getStartIndex(candidates);
        int count = Prefetch.getEndIndex(candidates) - startIndex;
        if (count == 1) {
            lines.addLines(getRecordAddress(startIndex), Math.min(getCapacity(startIndex), recordBytes));
            return;
        }
        for (int pivot = 1; pivot <= Math.min(count, Prefetch.PIVOT_COUNT); pivot++) {
            int index = count <= Prefetch.PIVOT_COUNT
                    ? startIndex + pivot - 1
                    : Prefetch.getPivotIndex(startIndex, startIndex + count, pivot);
            lines.addLines(getRecordAddress(index), TYPICAL_KEY_END);
        }
        int endOffset = firstRecordOffset;
        lines.addLines(address + Math.max(0, endOffset - recordBytes), Math.min(endOffset, recordBytes));
    }

    /** Returns the index of {@code key}, or the complement of the index at which it belongs. The leaf must contain that key. */
    int findKey(ByteSlice key) {
        Prefetch.keepLoads(prefetchSlots());
        return findPrefetchedKey(key);
    }

    /** As {@link #findKey}, if the slots are probably in the processor's cache. */
    int findPrefetchedKey(ByteSlice key) {
        int candidates = findCandidates(key);
        int lowIndex = Prefetch.getStartIndex(candidates);
        int highIndex = Prefetch.getEndIndex(candidates);
        for (int step = 0; lowIndex < highIndex; step++) {
            if (step % Prefetch.STEPS_PER_PREFETCH == 0) {
                Prefetch.keepLoads(prefetchCandidates(Prefetch.packCandidates(lowIndex, highIndex)));
            }
            int index = (lowIndex + highIndex) >>> 1;
            int order = compareKey(index, key);
            if (order == 0) {
                return index;
            } else if (order < 0) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return ~lowIndex;
    }

    /** Returns the {@linkplain Prefetch candidates} for {@code key}. It reads only slots. */
    int findCandidates(ByteSlice key) {
        int skippedBytes = prefixLength;
        int head = computeHead(key.getArray(), key.getOffset() + skippedBytes, key.getLength() - skippedBytes);
        int count = recordCount;
        int startIndex = countHeadsBelow(Integer.toUnsignedLong(head), count);
        if (startIndex + 1 < count && getHead(startIndex + 1) == head) {
            int endIndex = countHeadsBelow(Integer.toUnsignedLong(head) + 1, count);
            return Prefetch.packCandidates(startIndex, Math.max(startIndex, endIndex));
        }
        return Prefetch.packCandidates(
                startIndex, startIndex + (startIndex < count && getHead(startIndex) == head ? 1 : 0));
    }

    /** Of many slots it loads only those that the first steps of a search read, because each line costs memory bandwidth. */
    private long prefetchSlots() {
        int count = recordCount;
        if (count <= MAX_PREFETCHED_SLOTS) {
            return prefetchBytes(0, count * SLOT_BYTES);
        }
        long sum = 0;
        for (int pivot = 1; pivot <= Prefetch.PIVOT_COUNT; pivot++) {
            sum += getHead(Prefetch.getPivotIndex(0, count, pivot));
        }
        return sum;
    }

    /** A single candidate is probably the record that the caller copies or overwrites, so all of it is loaded. */
    private long prefetchCandidates(int candidates) {
        int startIndex = Prefetch.getStartIndex(candidates);
        int endIndex = Prefetch.getEndIndex(candidates);
        if (endIndex - startIndex <= 1) {
            return startIndex == endIndex
                    ? 0
                    : prefetchBytes(
                            getRecordOffset(startIndex), Math.min(getCapacity(startIndex), MAX_PREFETCHED_BYTES));
        }
        long sum = 0;
        for (int pivot = 1; pivot <= Prefetch.PIVOT_COUNT; pivot++) {
            long recordAddress = getRecordAddress(Prefetch.getPivotIndex(startIndex, endIndex, pivot));
            sum += NativeMemory.getByte(recordAddress) + NativeMemory.getByte(recordAddress + TYPICAL_KEY_END);
        }
        return sum;
    }

    /** Returns the number of records below {@code key}, which the leaf must contain. */
    int findLowerBound(ByteSlice key) {
        int index = findKey(key);
        return index < 0 ? ~index : index;
    }

    long getTag(int index) {
        return NativeMemory.getLong(getSlot(index) + TAG_OFFSET);
    }

    void setTag(int index, long tag) {
        NativeMemory.setLong(getSlot(index) + TAG_OFFSET, tag);
    }

    /** Returns the {@link Tags#GAP} flag for the keys just below the record at {@code index}, which may be the record count. */
    boolean hasGapBefore(int index) {
        return index == 0 ? hasLeadingGap : Tags.hasFlag(getTag(index - 1), Tags.GAP);
    }

    void setGapBefore(int index, boolean hasGap) {
        if (index == 0) {
            hasLeadingGap = hasGap;
        } else {
            long tag = getTag(index - 1);
            setTag(index - 1, hasGap ? tag | Tags.GAP : tag & ~Tags.GAP);
        }
    }

    /** Returns the first epoch for which the gap flags hold. */
    long getGapEpoch() {
        return gapEpoch;
    }

    void raiseGapEpoch(long epoch) {
        gapEpoch = Math.max(gapEpoch, epoch);
    }

    /** Returns an upper bound of the epochs of the versions that are not {@link Tags#CACHED}. */
    long getMaxEpoch() {
        return maxEpoch;
    }

    void raiseMaxEpoch(long epoch) {
        maxEpoch = Math.max(maxEpoch, epoch);
    }

    /** Returns the bytes that the record has in the page. */
    int getCapacity(int index) {
        return NativeMemory.getChar(getSlot(index) + CAPACITY_OFFSET);
    }

    int getRecordOffset(int index) {
        return NativeMemory.getChar(getSlot(index) + RECORD_OFFSET);
    }

    long getRecordAddress(int index) {
        return address + getRecordOffset(index);
    }

    /** Copies {@code byteCount} bytes from {@code offset} in the page. */
    void copyBytes(int offset, byte[] target, int targetOffset, int byteCount) {
        NativeMemory.readBytes(address + offset, target, targetOffset, byteCount);
    }

    /** Returns a copy of a record's key. It needs the latch. */
    byte[] getKey(int index) {
        return getKeyPrefix(index, Integer.MAX_VALUE);
    }

    /** Adds a slot without a record. The page must have {@link #SLOT_BYTES} free, and the caller sets the tag and the record. */
    void insertSlot(int index, ByteSlice key) {
        foldUseMask();
        long slot = getSlot(index);
        if (index < recordCount) {
            NativeMemory.copyBytes(slot, slot + SLOT_BYTES, (recordCount - index) * SLOT_BYTES);
        }
        NativeMemory.setInt(
                slot, computeHead(key.getArray(), key.getOffset() + prefixLength, key.getLength() - prefixLength));
        NativeMemory.setInt(slot + RECORD_OFFSET, 0);
        recordCount++;
        usedBytes += SLOT_BYTES;
        lastInsertIndex = (short) index;
    }

    /** Removes a record, and releases its overflow record. The caller adjusts the gap flag before it. */
    void removeRecord(int index) {
        foldUseMask();
        releaseOverflowRecord(index);
        usedBytes -= SLOT_BYTES + getCapacity(index);
        releaseBytes(getRecordOffset(index), getCapacity(index));
        recordCount--;
        if (index < recordCount) {
            long slot = getSlot(index);
            NativeMemory.copyBytes(slot + SLOT_BYTES, slot, (recordCount - index) * SLOT_BYTES);
        }
    }

    /** Does nothing unless the record is external. The caller then replaces or removes it. */
    void releaseOverflowRecord(int index) {
        if (Tags.hasFlag(getTag(index), Tags.EXTERNAL)) {
            tree.getOverflow().releaseRecord(RecordFormat.getLocation(getRecordAddress(index)));
        }
    }

    /** Replaces the record of a slot by a stored key and value. {@link #hasRoomFor} must be true, with at least {@code spareBytes}. */
    void writeRecord(int index, ByteSlice key, ByteSlice value, long header, int spareBytes) {
        int size = RecordFormat.getSize(header);
        int capacity = getCapacity(index);
        if (size > capacity) {
            moveRecord(index, size, spareBytes);
        } else if (capacity - size > (spareBytes == 0 ? 0 : MAX_SPARE_BYTES)) {
            releaseBytes(getRecordOffset(index) + size, capacity - size);
            setCapacity(index, size);
        }
        long recordAddress = getRecordAddress(index);
        NativeMemory.setBigEndianLong(recordAddress, header);
        if (size > capacity) {
            NativeMemory.writeBytes(recordAddress + RecordFormat.HEADER_BYTES, key);
        }
        NativeMemory.writeBytes(recordAddress + RecordFormat.HEADER_BYTES + key.getLength(), value);
    }

    /** Notes a read of the slots from {@code firstIndex} on. It needs no latch. */
    void recordUse(int firstIndex, int slotCount) {
        long bits = slotCount >= Long.SIZE ? -1 : Long.rotateLeft((1L << slotCount) - 1, firstIndex);
        if ((useMask & bits) != bits) {
            useMask |= bits;
        }
    }

    /** Forgets the reads of a slot, which its writer counts as one use together with the write. */
    void clearRecordedUse(int index) {
        useMask &= ~(1L << index);
    }

    /** Moves the recorded reads into the use counts. */
    void foldUseMask() {
        long bits = useMask;
        useMask = 0;
        for (; bits != 0; bits &= bits - 1) {
            for (int index = Long.numberOfTrailingZeros(bits); index < recordCount; index += Long.SIZE) {
                long tag = getTag(index);
                setTag(index, Tags.withUseCount(tag, Tags.getUseCount(tag) + 1));
            }
        }
    }

    /** Halves the use counts, which ends the probation of the rows that have had a second use. */
    void halveUseCounts() {
        for (int index = 0; index < recordCount; index++) {
            long tag = getTag(index);
            long keptTag = Tags.isProbationary(tag) ? tag : tag & ~Tags.PROBATIONARY;
            setTag(index, Tags.withUseCount(keptTag, Tags.getUseCount(tag) / 2));
        }
    }

    int countUsedRecords() {
        int count = 0;
        for (int index = 0; index < recordCount; index++) {
            count += Tags.getUseCount(getTag(index)) > 0 ? 1 : 0;
        }
        return count;
    }

    int getRecordCount() {
        return recordCount;
    }

    /** Returns whether a record of {@code recordBytes} fits without a compaction. {@code position} is the result of {@link #findKey}. */
    boolean hasRoomFor(int position, int recordBytes, int spareBytes) {
        int freeBytes = firstRecordOffset - (position < 0 ? recordCount + 1 : recordCount) * SLOT_BYTES;
        return (position >= 0 && recordBytes <= getCapacity(position))
                || freeBytes >= (recordBytes <= holeBytes ? 0 : recordBytes + spareBytes);
    }

    /** Returns the size of the slots and their records, without the space that only a compaction frees. */
    int getUsedBytes() {
        return usedBytes;
    }

    LeafTree getTree() {
        return tree;
    }

    int getPageIndex() {
        return pageIndex;
    }

    byte[] getLowKey() {
        return lowKey;
    }

    /** Returns null for the last leaf. */
    byte @Nullable [] getHighKey() {
        return highKey;
    }

    static int compareBound(byte[] bound, ByteSlice key) {
        int offset = key.getOffset();
        return Arrays.compareUnsigned(bound, 0, bound.length, key.getArray(), offset, offset + key.getLength());
    }

    private long getSlot(int index) {
        return address + (long) index * SLOT_BYTES;
    }

    private int getHead(int index) {
        return NativeMemory.getInt(getSlot(index));
    }

    /** The search has no branch that depends on the heads. */
    private int countHeadsBelow(long unsignedHead, int count) {
        int firstIndex = 0;
        for (int remainingCount = count + 1; remainingCount > 1; remainingCount -= remainingCount >>> 1) {
            int step = remainingCount >>> 1;
            long difference = Integer.toUnsignedLong(getHead(firstIndex + step - 1)) - unsignedHead;
            firstIndex += step & (int) (difference >> (Long.SIZE - 1));
        }
        return firstIndex;
    }

    private long prefetchBytes(int offset, int byteCount) {
        return Prefetch.loadLines(address + offset, byteCount);
    }

    private void allocatePage() {
        pageIndex = tree.getPool().allocatePage();
        address = tree.getPool().getAllocator().getAddress(pageIndex);
    }

    /** Gives a slot new bytes for a record of {@code size}, without copying its record. */
    private void moveRecord(int index, int size, int spareBytes) {
        int capacity = size + spareBytes;
        int offset;
        if (size <= holeBytes) {
            // Any two records must fit a page, because a leaf of one record cannot be split.
            boolean takesWholeHole = holeBytes - size <= MAX_SPARE_BYTES
                    && SLOT_BYTES + holeBytes <= tree.getPool().getPageBytes() / 2;
            capacity = takesWholeHole ? holeBytes : Math.min(capacity, holeBytes);
            holeBytes = (char) (holeBytes - capacity);
            offset = holeOffset + holeBytes;
        } else {
            firstRecordOffset -= capacity;
            offset = firstRecordOffset;
        }
        releaseBytes(getRecordOffset(index), getCapacity(index));
        NativeMemory.setChar(getSlot(index) + RECORD_OFFSET, offset);
        setCapacity(index, capacity);
    }

    /** Adds the bytes to the hole or the free bytes if they are adjacent, and otherwise keeps the larger hole. */
    private void releaseBytes(int offset, int byteCount) {
        if (offset == firstRecordOffset) {
            firstRecordOffset += byteCount;
        } else if (holeBytes > 0 && (offset + byteCount == holeOffset || offset == holeOffset + holeBytes)) {
            holeOffset = (char) Math.min(offset, holeOffset);
            holeBytes = (char) (holeBytes + byteCount);
        } else if (byteCount > holeBytes) {
            holeOffset = (char) offset;
            holeBytes = (char) byteCount;
        }
    }

    private void setCapacity(int index, int capacity) {
        usedBytes += capacity - getCapacity(index);
        NativeMemory.setChar(getSlot(index) + CAPACITY_OFFSET, capacity);
    }

    private void copyRun(Leaf source, int sourceOffset, int byteCount) {
        NativeMemory.copyBytes(source.address + sourceOffset, address + firstRecordOffset, byteCount);
    }

    private byte[] getKeyPrefix(int index, int maxLength) {
        long recordAddress = getRecordAddress(index);
        int storedLength = RecordFormat.getKeyLength(RecordFormat.readHeader(recordAddress));
        if (storedLength == 0) {
            return tree.getOverflow().readKey(RecordFormat.getLocation(recordAddress), maxLength);
        }
        byte[] key = new byte[Math.min(storedLength, maxLength)];
        NativeMemory.readBytes(recordAddress + RecordFormat.HEADER_BYTES, key, 0, key.length);
        return key;
    }

    private int compareKey(int index, ByteSlice key) {
        return RecordFormat.compareKey(getRecordAddress(index), key, prefixLength, tree.getOverflow());
    }

    private int computeStoredHead(int index) {
        long recordAddress = getRecordAddress(index);
        int storedLength = RecordFormat.getKeyLength(RecordFormat.readHeader(recordAddress));
        if (storedLength < prefixLength + Integer.BYTES) {
            byte[] key = getKeyPrefix(index, prefixLength + Integer.BYTES);
            return computeHead(key, prefixLength, key.length - prefixLength);
        }
        return (int) (NativeMemory.getBigEndianLong(recordAddress + RecordFormat.HEADER_BYTES + prefixLength)
                >>> Integer.SIZE);
    }

    /** Pads a suffix of fewer than four bytes with zeros. */
    private static int computeHead(byte[] array, int offset, int length) {
        if (length >= Integer.BYTES) {
            return ByteReader.getInt(array, offset);
        }
        int head = 0;
        for (int position = 0; position < length; position++) {
            head |= (array[offset + position] & 0xFF) << (Integer.SIZE - Byte.SIZE * (position + 1));
        }
        return head;
    }
}
