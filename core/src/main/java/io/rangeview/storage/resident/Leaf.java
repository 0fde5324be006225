package io.rangeview.storage.resident;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The resident records with keys in {@code [lowKey, highKey)}, sorted in one page. Slots grow from the page's start, and records from its end:
 *
 * <pre>
 * slot     head (4 bytes), record offset (2), record capacity or 0 if it is external (2), {@linkplain Tags tag} (8)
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

    private static final ValueLayout.OfLong BIG_ENDIAN_LONG = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfLong HEADER = BIG_ENDIAN_LONG;
    private static final int RECORD_OFFSET = 4;
    private static final int CAPACITY_OFFSET = 6;
    private static final int TAG_OFFSET = 8;

    /** A record that shrinks keeps up to this many bytes, to grow in place again. */
    private static final int MAX_SPARE_BYTES = 48;

    private static final int MAX_PREFETCHED_SLOTS = 40;
    private static final int MAX_PREFETCHED_BYTES = 512;
    private static final int TYPICAL_KEY_END = 40;

    private MemorySegment memory = MemorySegment.NULL;
    private int pageOffset;
    private int pageIndex;
    private int recordCount;
    private int firstRecordOffset;
    private int usedBytes;
    private int prefixLength;
    private byte[] lowKey = Attachment.NO_BYTES;
    private byte @Nullable [] highKey;
    private @Nullable Attachment @Nullable [] attachments;
    private boolean hasLeadingGap;
    private long gapEpoch;
    private long maxEpoch;

    /** A bit for each slot index modulo 64 that was read. Readers set bits without the latch, so some are lost or misplaced. */
    private long useMask;

    @Nullable
    Leaf nextLeaf;

    boolean isQueuedForCleanup;
    short lastInsertIndex;
    int replacedRowCount;

    /** Gives the leaf a new, empty page and new bounds. The caller must have freed or {@linkplain #detachPage detached} the old page. */
    void resetPage(PagePool pool, byte[] newLowKey, byte @Nullable [] newHighKey) {
        pageIndex = pool.allocatePage();
        memory = pool.getChunk(pageIndex);
        pageOffset = pool.getOffset(pageIndex);
        recordCount = 0;
        firstRecordOffset = pool.getPageBytes();
        usedBytes = 0;
        attachments = null;
        lowKey = newLowKey;
        highKey = newHighKey;
        prefixLength = newHighKey == null ? 0 : Math.max(0, Arrays.mismatch(newLowKey, newHighKey));
    }

    /** Returns an unpublished leaf that takes over the page and its records. */
    Leaf detachPage() {
        foldUseMask();
        var copy = new Leaf();
        copy.memory = memory;
        copy.pageOffset = pageOffset;
        copy.pageIndex = pageIndex;
        copy.recordCount = recordCount;
        copy.prefixLength = prefixLength;
        copy.lowKey = lowKey;
        copy.highKey = highKey;
        copy.attachments = attachments;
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
        MemorySegment.copy(
                source.memory,
                source.getSlot(startIndex),
                memory,
                getSlot(firstIndex),
                (long) (endIndex - startIndex) * SLOT_BYTES);
        // Records that are adjacent in the source are copied together.
        int runOffset = 0;
        int runBytes = 0;
        for (int index = firstIndex; index < recordCount; index++) {
            int capacity = getCapacity(index);
            int sourceOffset = getRecordOffset(index);
            if (capacity > 0 && sourceOffset + capacity != runOffset) {
                copyRun(source, runOffset, runBytes);
                runBytes = 0;
            }
            runOffset = capacity > 0 ? sourceOffset : runOffset;
            runBytes += capacity;
            firstRecordOffset -= capacity;
            usedBytes += SLOT_BYTES + capacity;
            memory.set(JAVA_CHAR_UNALIGNED, getSlot(index) + RECORD_OFFSET, (char) firstRecordOffset);
        }
        copyRun(source, runOffset, runBytes);
        for (int index = firstIndex; index < recordCount && source.attachments != null; index++) {
            setAttachment(index, source.getAttachment(startIndex + index - firstIndex));
        }
        for (int index = firstIndex; index < recordCount && prefixLength != source.prefixLength; index++) {
            memory.set(JAVA_INT_UNALIGNED, getSlot(index), computeStoredHead(index));
        }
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
    long prefetchSlots() {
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
    long prefetchCandidates(int candidates) {
        int startIndex = Prefetch.getStartIndex(candidates);
        int endIndex = Prefetch.getEndIndex(candidates);
        if (endIndex - startIndex <= 1) {
            return startIndex == endIndex
                    ? 0
                    : prefetchBytes(
                            getRecordOffset(startIndex), Math.min(getCapacity(startIndex), MAX_PREFETCHED_BYTES));
        }
        MemorySegment page = memory;
        long sum = 0;
        for (int pivot = 1; pivot <= Prefetch.PIVOT_COUNT; pivot++) {
            long offset = (long) pageOffset + getRecordOffset(Prefetch.getPivotIndex(startIndex, endIndex, pivot));
            sum += page.get(JAVA_BYTE, offset) + page.get(JAVA_BYTE, offset + TYPICAL_KEY_END);
        }
        return sum;
    }

    /** Returns the number of records below {@code key}, which the leaf must contain. */
    int findLowerBound(ByteSlice key) {
        int index = findKey(key);
        return index < 0 ? ~index : index;
    }

    long getTag(int index) {
        return memory.get(JAVA_LONG_UNALIGNED, getSlot(index) + TAG_OFFSET);
    }

    void setTag(int index, long tag) {
        memory.set(JAVA_LONG_UNALIGNED, getSlot(index) + TAG_OFFSET, tag);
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

    /** Returns the bytes that the record has in the page, which are 0 if it is external. */
    int getCapacity(int index) {
        return memory.get(JAVA_CHAR_UNALIGNED, getSlot(index) + CAPACITY_OFFSET);
    }

    int getRecordOffset(int index) {
        return memory.get(JAVA_CHAR_UNALIGNED, getSlot(index) + RECORD_OFFSET);
    }

    /** Returns the {@link RecordFormat} header of a record that is not external. */
    long getHeader(int index) {
        return memory.get(HEADER, (long) pageOffset + getRecordOffset(index));
    }

    /** Copies {@code byteCount} bytes from {@code offset} in the page. */
    void copyBytes(int offset, byte[] target, int targetOffset, int byteCount) {
        MemorySegment.copy(memory, JAVA_BYTE, (long) pageOffset + offset, target, targetOffset, byteCount);
    }

    /** Returns the key of a record in an array that nobody may change. */
    byte[] getKey(int index) {
        byte[] externalKey = findExternalKey(index);
        if (externalKey != null) {
            return externalKey;
        }
        byte[] key = new byte[RecordFormat.getKeyLength(getHeader(index))];
        copyBytes(getRecordOffset(index) + RecordFormat.HEADER_BYTES, key, 0, key.length);
        return key;
    }

    /** Makes the slices refer to a copy of a record that is not external, and returns whether its checksum matches. */
    boolean tryCopyRecord(int index, ByteSlice key, ByteSlice storedValue) {
        long header = getHeader(index);
        int keyLength = RecordFormat.getKeyLength(header);
        byte[] bytes = new byte[keyLength + RecordFormat.getValueLength(header)];
        copyBytes(getRecordOffset(index) + RecordFormat.HEADER_BYTES, bytes, 0, bytes.length);
        key.setBytes(bytes, 0, keyLength);
        storedValue.setBytes(bytes, keyLength, bytes.length - keyLength);
        return RecordFormat.isIntact(header, bytes, 0);
    }

    @Nullable
    Attachment getAttachment(int index) {
        @Nullable Attachment[] array = attachments;
        return array == null || index >= array.length ? null : array[index];
    }

    void setAttachment(int index, @Nullable Attachment attachment) {
        @Nullable Attachment[] array = attachments;
        if (array == null || index >= array.length) {
            if (attachment == null) {
                return;
            }
            int length = recordCount + recordCount / 2 + 1;
            array = array == null ? new Attachment[length] : Arrays.copyOf(array, length);
            attachments = array;
        }
        array[index] = attachment;
    }

    /** Returns false only if no record has an attachment. */
    boolean mayHaveAttachments() {
        return attachments != null;
    }

    /** No record may have an attachment. */
    void clearAttachments() {
        attachments = null;
    }

    /** Adds a slot without a record. The page must have {@link #SLOT_BYTES} free, and the caller sets the tag and the record. */
    void insertSlot(int index, ByteSlice key) {
        foldUseMask();
        long slot = getSlot(index);
        MemorySegment.copy(memory, slot, memory, slot + SLOT_BYTES, (long) (recordCount - index) * SLOT_BYTES);
        int head = computeHead(key.getArray(), key.getOffset() + prefixLength, key.getLength() - prefixLength);
        memory.set(JAVA_INT_UNALIGNED, slot, head);
        memory.set(JAVA_INT_UNALIGNED, slot + RECORD_OFFSET, 0);
        recordCount++;
        usedBytes += SLOT_BYTES;
        lastInsertIndex = (short) index;
        @Nullable Attachment[] array = attachments;
        if (array != null) {
            array = array.length < recordCount ? Arrays.copyOf(array, recordCount + recordCount / 2) : array;
            System.arraycopy(array, index, array, index + 1, recordCount - 1 - index);
            array[index] = null;
            attachments = array;
        }
    }

    /** Removes a record. The caller adjusts the gap flag before it. */
    void removeSlot(int index) {
        foldUseMask();
        usedBytes -= SLOT_BYTES + getCapacity(index);
        recordCount--;
        long slot = getSlot(index);
        MemorySegment.copy(memory, slot + SLOT_BYTES, memory, slot, (long) (recordCount - index) * SLOT_BYTES);
        @Nullable Attachment[] array = attachments;
        if (array != null && index < array.length) {
            System.arraycopy(array, index + 1, array, index, array.length - 1 - index);
            array[array.length - 1] = null;
        }
    }

    /** Replaces the record of a slot. If it exceeds its capacity, the page must have its size and {@code spareBytes} free. */
    void writeRecord(int index, ByteSlice key, ByteSlice value, long header, int spareBytes) {
        int size = RecordFormat.getSize(header);
        int capacity = getCapacity(index);
        if (size > capacity) {
            firstRecordOffset -= size + spareBytes;
            memory.set(JAVA_CHAR_UNALIGNED, getSlot(index) + RECORD_OFFSET, (char) firstRecordOffset);
            setCapacity(index, size + spareBytes);
        } else if (capacity - size > (spareBytes == 0 ? 0 : MAX_SPARE_BYTES)) {
            setCapacity(index, size);
        }
        long offset = (long) pageOffset + getRecordOffset(index);
        memory.set(HEADER, offset, header);
        offset += RecordFormat.HEADER_BYTES;
        if (size > capacity) {
            MemorySegment.copy(key.getArray(), key.getOffset(), memory, JAVA_BYTE, offset, key.getLength());
        }
        MemorySegment.copy(
                value.getArray(), value.getOffset(), memory, JAVA_BYTE, offset + key.getLength(), value.getLength());
    }

    /** Frees the record's bytes in the page. The caller attaches its key and value. */
    void makeExternal(int index) {
        setCapacity(index, 0);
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

    int getRecordCount() {
        return recordCount;
    }

    /** Returns the bytes between the slots and the records. */
    int getFreeBytes() {
        return firstRecordOffset - recordCount * SLOT_BYTES;
    }

    /** Returns the size of the slots and their records, without the space that only a compaction frees. */
    int getUsedBytes() {
        return usedBytes;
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
        return pageOffset + (long) index * SLOT_BYTES;
    }

    private int getHead(int index) {
        return memory.get(JAVA_INT_UNALIGNED, getSlot(index));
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
        MemorySegment page = memory;
        long start = (long) pageOffset + offset;
        long sum = page.get(JAVA_BYTE, start + byteCount);
        for (int position = 0; position < byteCount; position += Prefetch.CACHE_LINE_BYTES) {
            sum += page.get(JAVA_BYTE, start + position);
        }
        return sum;
    }

    private void setCapacity(int index, int capacity) {
        usedBytes += capacity - getCapacity(index);
        memory.set(JAVA_CHAR_UNALIGNED, getSlot(index) + CAPACITY_OFFSET, (char) capacity);
    }

    private void copyRun(Leaf source, int sourceOffset, int byteCount) {
        MemorySegment.copy(
                source.memory,
                (long) source.pageOffset + sourceOffset,
                memory,
                (long) pageOffset + firstRecordOffset,
                byteCount);
    }

    private byte @Nullable [] findExternalKey(int index) {
        Attachment attachment = getAttachment(index);
        return attachment == null ? null : attachment.key();
    }

    private int compareKey(int index, ByteSlice key) {
        if (getCapacity(index) == 0) {
            byte[] externalKey = findExternalKey(index);
            return externalKey == null ? 0 : compareBound(externalKey, key);
        }
        MemorySegment page = memory;
        long recordOffset = (long) pageOffset + getRecordOffset(index);
        int storedLength = RecordFormat.getKeyLength(page.get(HEADER, recordOffset));
        long storedOffset = recordOffset + RecordFormat.HEADER_BYTES;
        int length = Math.min(storedLength, key.getLength());
        byte[] array = key.getArray();
        int order = 0;
        if (length < Long.BYTES) {
            for (int position = 0; position < length && order == 0; position++) {
                order = Byte.compareUnsigned(
                        page.get(JAVA_BYTE, storedOffset + position), array[key.getOffset() + position]);
            }
        } else {
            for (int position = prefixLength; position < length && order == 0; position += Long.BYTES) {
                int wordPosition = Math.min(position, length - Long.BYTES);
                order = Long.compareUnsigned(
                        page.get(BIG_ENDIAN_LONG, storedOffset + wordPosition),
                        ByteReader.getLong(array, key.getOffset() + wordPosition));
            }
        }
        return order != 0 ? order : storedLength - key.getLength();
    }

    private int computeStoredHead(int index) {
        byte[] externalKey = findExternalKey(index);
        if (externalKey != null) {
            return computeHead(externalKey, prefixLength, externalKey.length - prefixLength);
        }
        int suffixLength = RecordFormat.getKeyLength(getHeader(index)) - prefixLength;
        long suffixOffset = (long) pageOffset + getRecordOffset(index) + RecordFormat.HEADER_BYTES + prefixLength;
        int head = (int) (memory.get(BIG_ENDIAN_LONG, suffixOffset) >>> Integer.SIZE);
        return suffixLength >= Integer.BYTES ? head : head & ~(-1 >>> (suffixLength * Byte.SIZE));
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
