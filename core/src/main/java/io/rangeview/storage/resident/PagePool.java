package io.rangeview.storage.resident;

import io.rangeview.runtime.NativeRegion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The pages of a store's leaves. An allocation never fails or waits: the capacity only tells the {@link Evictor} when to work, and the
 * limit of unflushed bytes bounds what it cannot free. Thread-safe.
 */
final class PagePool implements AutoCloseable {
    /** An optimistic reader may add an arbitrary offset, key length and value length of 16 bits each to a page's start. */
    private static final int CHUNK_PADDING_BYTES = 4 << 16;

    private static final int NATIVE_CHUNK_BYTES = 64 << 20;
    private static final int HEAP_CHUNK_BYTES = 256 << 10;

    /** The pool is under pressure when less than this fraction of its capacity is free. */
    private static final int PRESSURE_DIVISOR = 32;

    /** The pressure ends when this fraction is free. */
    private static final int RELIEF_DIVISOR = 4;

    private final int pageBytes;

    /** With a power of two, the slots of all pages would compete for the same few sets of the processor's caches. */
    private final int strideBytes;

    private final boolean isNative;
    private final int pagesPerChunk;
    private final List<NativeRegion> regions = new ArrayList<>();
    private final IntArrayList freePages = new IntArrayList();

    /** The free pages from {@code shrinkLimit} on, which are allocated last. */
    private final IntArrayList freeHighPages = new IntArrayList();

    private volatile MemorySegment[] chunks = {};
    private volatile int usedPageCount;
    private volatile int capacityPageCount;
    private volatile boolean isUnderPressure;
    private int touchedPageCount;
    private int shrinkLimit = Integer.MAX_VALUE;
    private boolean isClosed;

    PagePool(int pageBytes, long capacityBytes, boolean isNative) {
        this.pageBytes = pageBytes;
        this.strideBytes = pageBytes + Prefetch.CACHE_LINE_BYTES;
        this.isNative = isNative;
        this.pagesPerChunk = (isNative ? NATIVE_CHUNK_BYTES : HEAP_CHUNK_BYTES) / pageBytes;
        setCapacityBytes(capacityBytes);
    }

    /** Returns the index of a page with arbitrary content. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized int allocatePage() {
        usedPageCount++;
        if (!isUnderPressure && exceedsFill(PRESSURE_DIVISOR)) {
            isUnderPressure = true;
        }
        if (!freePages.isEmpty()) {
            return freePages.popInt();
        }
        if (!freeHighPages.isEmpty()) {
            return freeHighPages.popInt();
        }
        if (touchedPageCount == chunks.length * pagesPerChunk) {
            addChunk();
        }
        return touchedPageCount++;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized void freePage(int pageIndex) {
        usedPageCount--;
        if (isUnderPressure && !exceedsFill(RELIEF_DIVISOR)) {
            isUnderPressure = false;
        }
        (pageIndex < shrinkLimit ? freePages : freeHighPages).pushInt(pageIndex);
    }

    /** All chunks have the same size, so one page's offset is also within the bounds of another's chunk. */
    MemorySegment getChunk(int pageIndex) {
        return chunks[pageIndex / pagesPerChunk];
    }

    int getOffset(int pageIndex) {
        return pageIndex % pagesPerChunk * strideBytes;
    }

    int getPageBytes() {
        return pageBytes;
    }

    long getUsedBytes() {
        return (long) usedPageCount * pageBytes;
    }

    /** Returns the size of the pages that take physical memory. */
    synchronized long getTouchedBytes() {
        return (long) touchedPageCount * pageBytes;
    }

    long getCapacityBytes() {
        return (long) capacityPageCount * pageBytes;
    }

    synchronized void setCapacityBytes(long capacityBytes) {
        capacityPageCount = Math.toIntExact(capacityBytes / pageBytes);
        isUnderPressure = exceedsFill(PRESSURE_DIVISOR);
    }

    /** It stays true while a checkpoint frees pages that the next writes need again. Leaves that took those would be half empty. */
    boolean isUnderPressure() {
        return isUnderPressure;
    }

    /** Returns whether background eviction should work. It stops while the pool is still under pressure. */
    boolean lacksReserve() {
        return exceedsFill(2 * PRESSURE_DIVISOR);
    }

    boolean isOverCapacity() {
        return usedPageCount > capacityPageCount;
    }

    /**
     * Starts to return memory to the operating system, if much is touched beyond the capacity and the use.
     *
     * @return the index from which the caller should move all leaves to other pages before {@link #finishShrinking}, or -1
     */
    synchronized int tryStartShrinking() {
        int limit = Math.max(capacityPageCount, usedPageCount + usedPageCount / (4 * PRESSURE_DIVISOR) + 2);
        if (touchedPageCount - limit <= limit / (4 * PRESSURE_DIVISOR)) {
            return -1;
        }
        setShrinkLimit(limit);
        return limit;
    }

    synchronized void finishShrinking() {
        var isFree = new BitSet();
        freeHighPages.forEachInt(isFree::set);
        touchedPageCount = isFree.previousClearBit(touchedPageCount - 1) + 1;
        freeHighPages.removeIfInt(pageIndex -> pageIndex >= touchedPageCount);
        setShrinkLimit(Integer.MAX_VALUE);
        for (int index = touchedPageCount / pagesPerChunk; index < regions.size() && !isClosed; index++) {
            regions.get(index)
                    .releasePagesFrom((long) Math.max(0, touchedPageCount - index * pagesPerChunk) * strideBytes);
        }
    }

    /** Later accesses to native pages throw {@link IllegalStateException}. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            regions.forEach(NativeRegion::close);
        }
    }

    private boolean exceedsFill(int freeDivisor) {
        int capacity = capacityPageCount;
        return usedPageCount >= capacity - capacity / freeDivisor;
    }

    private void setShrinkLimit(int limit) {
        shrinkLimit = limit;
        freePages.addAll(freeHighPages);
        freeHighPages.clear();
        int[] pageIndexes = freePages.toIntArray();
        freePages.clear();
        for (int pageIndex : pageIndexes) {
            (pageIndex < limit ? freePages : freeHighPages).pushInt(pageIndex);
        }
    }

    private void addChunk() {
        if (isClosed) {
            throw new IllegalStateException("the page pool is closed");
        }
        int chunkBytes = pagesPerChunk * strideBytes + CHUNK_PADDING_BYTES;
        MemorySegment[] newChunks = Arrays.copyOf(chunks, chunks.length + 1);
        if (isNative) {
            var region = new NativeRegion(chunkBytes);
            regions.add(region);
            newChunks[chunks.length] = region.getMemory();
        } else {
            newChunks[chunks.length] = MemorySegment.ofArray(new byte[chunkBytes]);
        }
        chunks = newChunks;
    }
}
