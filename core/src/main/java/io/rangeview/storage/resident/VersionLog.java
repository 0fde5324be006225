package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The overwritten versions of one tree that snapshots still see, in the order of their replacement, with a hash index by key. Thread-safe.
 *
 * <pre>
 * page    highest end epoch (8 bytes), used bytes (4), whether an entry is external (4), entries
 * entry   position of the previous entry of its bucket (8), key hash (8), tag (8), end epoch (8), the record as it was in its leaf
 * </pre>
 *
 * The snapshots with epochs from the tag's up to the end epoch see an entry. A <em>position</em> counts bytes since the log's start, so it is
 * never reused. Only the oldest page is freed, after its live entries have been appended again. A reader takes no lock, and repeats its search
 * if a page was freed meanwhile.
 *
 * <p>Its size is bounded. A version that a snapshot's tier lacks was counted in a flush period which that snapshot holds. Any other is kept
 * only within {@code maxOptionalBytes}. A cleaning pass starts whenever the log has doubled.
 */
final class VersionLog {
    /** What the snapshots need of a key's old versions. */
    enum Use {
        NONE,
        /** A version saves a snapshot a read of its tier. */
        OPTIONAL,
        /** A snapshot's tier lacks a version. */
        REQUIRED
    }

    /** A copy of an entry. {@code freeCount} is for the {@link OverflowPages} of an external {@code record}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(long tag, byte[] record, long freeCount) {}

    private static final int USED_BYTES_OFFSET = 8;
    private static final int HAS_EXTERNAL_OFFSET = 12;
    private static final int PAGE_HEADER_BYTES = 16;
    private static final int HASH_OFFSET = 8;
    private static final int TAG_OFFSET = 16;
    private static final int END_EPOCH_OFFSET = 24;
    private static final int RECORD_OFFSET = 32;
    private static final int PERIOD_BYTES_PER_BUCKET = 1024;

    /** More than one, so that a pass gains on the writers. */
    private static final int CLEANED_PAGES_PER_ADDED_PAGE = 3;

    private static final int TICKS_PER_PASS = 25;

    private final PagePool pool;
    private final PageAllocator allocator;
    private final OverflowPages overflow;
    private final Epochs epochs;
    private final int pageShift;
    private final int bucketMask;
    private final long minPassBytes;
    private final long maxOptionalBytes;

    /** The position of each bucket's newest entry. It is allocated at the first use. */
    private volatile AtomicLongArray buckets = new AtomicLongArray(0);

    /** A ring with the page index of each page number. */
    private volatile int[] pageIndexes = new int[2];

    private volatile long firstPageNumber = 1;
    private volatile long byteCount;
    private long endPageNumber = 1;

    /** The running pass cleans the pages below this. */
    private long passEndPageNumber;

    private long nextPassBytes;
    private int ticksSincePass;

    /** @param keepsOptionalVersions whether snapshots use the tree's cached records */
    VersionLog(
            PagePool pool, OverflowPages overflow, Epochs epochs, long checkpointBytes, boolean keepsOptionalVersions) {
        this.pool = pool;
        this.allocator = pool.getAllocator();
        this.overflow = overflow;
        this.epochs = epochs;
        this.pageShift = Integer.numberOfTrailingZeros(pool.getPageBytes());
        this.bucketMask = Integer.highestOneBit(Math.clamp(checkpointBytes / PERIOD_BYTES_PER_BUCKET, 4, 1 << 20)) - 1;
        this.minPassBytes = checkpointBytes / 8;
        this.maxOptionalBytes = keepsOptionalVersions ? checkpointBytes / 2 : 0;
        this.nextPassBytes = minPassBytes;
    }

    /** Returns the size of the pages and of the external records. */
    long getByteCount() {
        return byteCount;
    }

    /** Returns whether a version with {@code tag} that ends at {@code endEpoch} belongs into the log. */
    boolean shouldKeepVersion(long tag, long endEpoch, StoreState state) {
        Use use = state.findVersionUse(tag, endEpoch);
        return use == Use.REQUIRED || (use == Use.OPTIONAL && byteCount < maxOptionalBytes);
    }

    /** Copies the record at {@code recordAddress}, whose leaf is latched, and takes over its overflow record, if any. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized void addVersion(long keyHash, long tag, long endEpoch, long recordAddress) {
        long previousBytes = byteCount;
        if (Tags.hasFlag(tag, Tags.EXTERNAL)) {
            byteCount += overflow.getByteCount(RecordFormat.getLocation(recordAddress));
        }
        appendEntry(keyHash, tag, endEpoch, recordAddress);
        long pageCount = Math.ceilDiv(byteCount - previousBytes, pool.getPageBytes()) * CLEANED_PAGES_PER_ADDED_PAGE;
        while (pageCount > 0 && firstPageNumber + 1 < endPageNumber && tryFreeFirstPage()) {
            pageCount--;
        }
    }

    /** Returns the version of {@code key} that a snapshot with {@code epoch} sees, if the log has it. */
    @Nullable
    Version findVersion(ByteSlice key, long epoch) {
        long keyHash = RecordFormat.hashKey(key, key.getLength());
        while (true) {
            long firstNumber = firstPageNumber;
            Version version = null;
            for (long position = findFirstEntry(keyHash); position >>> pageShift >= firstNumber && version == null; ) {
                long address = getAddress(position);
                long tag = NativeMemory.getLong(address + TAG_OFFSET);
                if (Tags.getEpoch(tag) <= epoch
                        && epoch < NativeMemory.getLong(address + END_EPOCH_OFFSET)
                        && hasKey(address, keyHash, key)) {
                    byte[] record = RecordFormat.copyRecord(address + RECORD_OFFSET);
                    version = new Version(tag, record, overflow.getFreeCount());
                }
                position = findPreviousEntry(address, firstNumber);
            }
            if (isFirstPage(firstNumber)) {
                return version;
            }
        }
    }

    /** The caller has latched the leaf of {@code key}, and read {@code state} afterwards. */
    Use findUse(ByteSlice key, StoreState state) {
        long keyHash = RecordFormat.hashKey(key, key.getLength());
        while (true) {
            long firstNumber = firstPageNumber;
            Use result = Use.NONE;
            for (long position = findFirstEntry(keyHash);
                    position >>> pageShift >= firstNumber && result != Use.REQUIRED; ) {
                long address = getAddress(position);
                if (hasKey(address, keyHash, key)) {
                    Use use = findEntryUse(address, state);
                    result = use == Use.NONE ? result : use;
                }
                position = findPreviousEntry(address, firstNumber);
            }
            if (isFirstPage(firstNumber)) {
                return result;
            }
        }
    }

    /** Frees the pages that no snapshot uses, and at times those that few do. One thread calls it. */
    void handleTick() {
        if (byteCount == 0) {
            return;
        }
        long endNumber;
        synchronized (this) {
            endNumber = endPageNumber;
            if (++ticksSincePass >= TICKS_PER_PASS && byteCount > minPassBytes) {
                nextPassBytes = Math.min(nextPassBytes, byteCount);
            }
        }
        boolean isFreed = true;
        while (isFreed && firstPageNumber < endNumber) {
            isFreed = tryFreeFirstPage();
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    private synchronized boolean tryFreeFirstPage() {
        long pageNumber = firstPageNumber;
        if (pageNumber == endPageNumber) {
            return false;
        }
        // An earlier state may lack a snapshot for which a version was added.
        StoreState state = epochs.getState();
        long pageAddress = getAddress(pageNumber << pageShift);
        boolean isUnused = !state.hasPinBefore(NativeMemory.getLong(pageAddress));
        if (!isUnused && pageNumber >= passEndPageNumber) {
            if (byteCount < nextPassBytes) {
                return false;
            }
            passEndPageNumber = endPageNumber;
            ticksSincePass = 0;
        }
        if (!isUnused || NativeMemory.getInt(pageAddress + HAS_EXTERNAL_OFFSET) != 0) {
            moveLiveEntries(pageNumber, state);
        } else {
            firstPageNumber++;
        }
        pool.freePage(pageIndexes[(int) pageNumber & (pageIndexes.length - 1)]);
        byteCount -= pool.getPageBytes();
        long doubledBytes = Math.max(minPassBytes, 2 * byteCount);
        nextPassBytes = firstPageNumber == passEndPageNumber ? doubledBytes : Math.min(nextPassBytes, doubledBytes);
        return true;
    }

    /** Appends the live entries of the first page again, removes that page from the log, and releases the others' overflow records. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller is synchronized.
    private void moveLiveEntries(long pageNumber, StoreState state) {
        long pageAddress = getAddress(pageNumber << pageShift);
        long endAddress = pageAddress + NativeMemory.getInt(pageAddress + USED_BYTES_OFFSET);
        NativeMemory.setInt(pageAddress + USED_BYTES_OFFSET, pool.getPageBytes());
        for (long address = pageAddress + PAGE_HEADER_BYTES; address < endAddress; address = getNextAddress(address)) {
            if (findEntryUse(address, state) != Use.NONE) {
                appendEntry(
                        NativeMemory.getLong(address + HASH_OFFSET),
                        NativeMemory.getLong(address + TAG_OFFSET),
                        NativeMemory.getLong(address + END_EPOCH_OFFSET),
                        address + RECORD_OFFSET);
            }
        }
        firstPageNumber++;
        for (long address = pageAddress + PAGE_HEADER_BYTES; address < endAddress; address = getNextAddress(address)) {
            if (Tags.hasFlag(NativeMemory.getLong(address + TAG_OFFSET), Tags.EXTERNAL)
                    && findEntryUse(address, state) == Use.NONE) {
                long location = RecordFormat.getLocation(address + RECORD_OFFSET);
                byteCount -= overflow.getByteCount(location);
                overflow.releaseRecord(location);
            }
        }
    }

    private void appendEntry(long keyHash, long tag, long endEpoch, long recordAddress) {
        int recordBytes = RecordFormat.getSize(RecordFormat.readHeader(recordAddress));
        long pageAddress = firstPageNumber == endPageNumber ? 0 : getAddress((endPageNumber - 1) << pageShift);
        if (pageAddress == 0
                || NativeMemory.getInt(pageAddress + USED_BYTES_OFFSET) + RECORD_OFFSET + recordBytes
                        > pool.getPageBytes()) {
            pageAddress = addPage();
        }
        int offset = NativeMemory.getInt(pageAddress + USED_BYTES_OFFSET);
        long address = pageAddress + offset;
        int bucketIndex = (int) keyHash & bucketMask;
        NativeMemory.setLong(address, buckets.getPlain(bucketIndex));
        NativeMemory.setLong(address + HASH_OFFSET, keyHash);
        NativeMemory.setLong(address + TAG_OFFSET, tag);
        NativeMemory.setLong(address + END_EPOCH_OFFSET, endEpoch);
        NativeMemory.copyBytes(recordAddress, address + RECORD_OFFSET, recordBytes);
        NativeMemory.setLong(pageAddress, Math.max(NativeMemory.getLong(pageAddress), endEpoch));
        NativeMemory.setInt(pageAddress + USED_BYTES_OFFSET, offset + RECORD_OFFSET + recordBytes);
        if (Tags.hasFlag(tag, Tags.EXTERNAL)) {
            NativeMemory.setInt(pageAddress + HAS_EXTERNAL_OFFSET, 1);
        }
        buckets.setRelease(bucketIndex, ((endPageNumber - 1) << pageShift) + offset);
    }

    /** Returns the address of a new last page. The ring keeps a spare element, for the page that is being freed. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // The caller is synchronized.
    private long addPage() {
        if (buckets.length() == 0) {
            buckets = new AtomicLongArray(bucketMask + 1);
        }
        int[] ring = pageIndexes;
        if (endPageNumber - firstPageNumber + 1 >= ring.length) {
            int[] largerRing = new int[2 * ring.length];
            for (long number = firstPageNumber; number < endPageNumber; number++) {
                largerRing[(int) number & (largerRing.length - 1)] = ring[(int) number & (ring.length - 1)];
            }
            ring = largerRing;
            pageIndexes = ring;
        }
        int pageIndex = pool.allocatePage();
        ring[(int) endPageNumber++ & (ring.length - 1)] = pageIndex;
        byteCount += pool.getPageBytes();
        long address = allocator.getAddress(pageIndex);
        NativeMemory.setLong(address, 0);
        NativeMemory.setInt(address + USED_BYTES_OFFSET, PAGE_HEADER_BYTES);
        NativeMemory.setInt(address + HAS_EXTERNAL_OFFSET, 0);
        return address;
    }

    private long findFirstEntry(long keyHash) {
        AtomicLongArray positions = buckets;
        return positions.length() == 0 ? 0 : positions.getAcquire((int) keyHash & bucketMask);
    }

    /** Returns 0 if the entry at {@code address} may have been freed. */
    private long findPreviousEntry(long address, long firstNumber) {
        long position = NativeMemory.getLong(address);
        return isFirstPage(firstNumber) ? position : 0;
    }

    private boolean isFirstPage(long pageNumber) {
        VarHandle.acquireFence();
        return firstPageNumber == pageNumber;
    }

    private long getAddress(long position) {
        int[] ring = pageIndexes;
        return allocator.getAddress(ring[(int) (position >>> pageShift) & (ring.length - 1)])
                + (position & (pool.getPageBytes() - 1));
    }

    private boolean hasKey(long address, long keyHash, ByteSlice key) {
        return NativeMemory.getLong(address + HASH_OFFSET) == keyHash
                && RecordFormat.compareKey(address + RECORD_OFFSET, key, 0, overflow) == 0;
    }

    private static Use findEntryUse(long address, StoreState state) {
        return state.findVersionUse(
                NativeMemory.getLong(address + TAG_OFFSET), NativeMemory.getLong(address + END_EPOCH_OFFSET));
    }

    private static long getNextAddress(long address) {
        return address + RECORD_OFFSET + RecordFormat.getSize(RecordFormat.readHeader(address + RECORD_OFFSET));
    }
}
