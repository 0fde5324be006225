package io.rangeview.storage.resident;

import io.rangeview.runtime.NativeRegion;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The native pages that the stores of a node share, each through a {@link PagePool}. An allocation never fails or waits. The garbage
 * collector frees the memory, so no address becomes invalid while a thread may use it. Thread-safe.
 */
public final class PageAllocator {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    /** An optimistic reader may add an arbitrary offset, key length and value length of 16 bits each to a page's start. */
    private static final int CHUNK_PADDING_BYTES = 4 << 16;

    private static final int CHUNK_BYTES = 64 << 20;
    private static final int SIMULATED_CHUNK_BYTES = 128 << 10;

    /** Memory is returned once the touched pages exceed the needed ones by this fraction. */
    private static final int SLACK_DIVISOR = 128;

    private record Chunk(
            MemorySegment memory,
            long address,
            @Nullable NativeRegion region,
            @Nullable Leaf[] leaves,
            AtomicLongArray freeNumbers) {}

    private final int pageBytes;

    /** With a power of two, the slots of all pages would compete for the same few sets of the processor's caches. */
    private final int strideBytes;

    private final boolean isSimulated;
    private final int chunkShift;
    private final int pageMask;
    private final IntArrayList freePages = new IntArrayList();

    /** The free pages from {@code shrinkLimit} on, which are allocated last. */
    private final IntArrayList freeHighPages = new IntArrayList();

    private volatile Chunk[] chunks = {};
    private volatile int usedPageCount;
    private volatile int capacityPageCount;
    private volatile long freeCount;
    private int touchedPageCount;
    private int shrinkLimit = NO_LIMIT;

    /**
     * @param pageBytes a power of two from 256 to 32,768
     * @param isSimulated whether only one thread uses the pages, so that they can be allocated in small chunks without padding
     */
    public PageAllocator(int pageBytes, boolean isSimulated) {
        if (Integer.bitCount(pageBytes) != 1 || pageBytes < 256 || pageBytes > 32 << 10) {
            throw new IllegalArgumentException("pageBytes must be a power of two from 256 to 32768, got " + pageBytes);
        }
        this.pageBytes = pageBytes;
        this.strideBytes = pageBytes + Prefetch.CACHE_LINE_BYTES;
        this.isSimulated = isSimulated;
        int pagesPerChunk = (isSimulated ? SIMULATED_CHUNK_BYTES : CHUNK_BYTES) / pageBytes;
        this.chunkShift = Integer.numberOfTrailingZeros(pagesPerChunk);
        this.pageMask = pagesPerChunk - 1;
    }

    /** Returns the index of a page with arbitrary content. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized int allocatePage() {
        usedPageCount++;
        // A reader that sees the page's new content also sees that it was freed.
        VarHandle.releaseFence();
        if (!freePages.isEmpty()) {
            return freePages.popInt();
        }
        if (!freeHighPages.isEmpty()) {
            return freeHighPages.popInt();
        }
        if (touchedPageCount >> chunkShift == chunks.length) {
            addChunk();
        }
        return touchedPageCount++;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized void freePage(int pageIndex) {
        usedPageCount--;
        getChunk(pageIndex).freeNumbers().setRelease(pageIndex & pageMask, ++freeCount);
        (pageIndex < shrinkLimit ? freePages : freeHighPages).pushInt(pageIndex);
    }

    /** Returns how many pages have been freed so far, for {@link #isFreedSince}. */
    long getFreeCount() {
        return freeCount;
    }

    /** Returns whether the caller's reads of a page may be invalid, if it was in use when {@link #getFreeCount} returned {@code count}. */
    boolean isFreedSince(int pageIndex, long count) {
        VarHandle.acquireFence();
        return getChunk(pageIndex).freeNumbers().getOpaque(pageIndex & pageMask) > count;
    }

    /** Returns whether {@code pageIndex}, which may be arbitrary, has an address. */
    boolean isValidPage(int pageIndex) {
        return pageIndex >>> chunkShift < chunks.length;
    }

    long getAddress(int pageIndex) {
        return getChunk(pageIndex).address() + (long) (pageIndex & pageMask) * strideBytes;
    }

    /** Returns the leaf that had the page lately, if any. */
    @Nullable
    Leaf findLeaf(int pageIndex) {
        return getChunk(pageIndex).leaves()[pageIndex & pageMask];
    }

    void setLeaf(int pageIndex, @Nullable Leaf leaf) {
        getChunk(pageIndex).leaves()[pageIndex & pageMask] = leaf;
    }

    int getPageBytes() {
        return pageBytes;
    }

    int getUsedPageCount() {
        return usedPageCount;
    }

    /** Returns the number of pages that take physical memory. They have the lowest indexes. */
    synchronized int getTouchedPageCount() {
        return touchedPageCount;
    }

    /** Returns the sum of the pools' capacities. */
    int getCapacityPageCount() {
        return capacityPageCount;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Synchronized.
    synchronized void addCapacity(int pageCount) {
        capacityPageCount += pageCount;
    }

    /**
     * Returns the free pages at the end of the touched ones to the operating system, if much is touched beyond the capacity and the use.
     *
     * @return the index from which the stores should move their leaves to other pages, or {@link #NO_LIMIT}
     */
    synchronized int releaseSurplusPages() {
        int limit = Math.max(capacityPageCount, usedPageCount + usedPageCount / SLACK_DIVISOR + 2);
        if (touchedPageCount - limit <= limit / SLACK_DIVISOR) {
            setShrinkLimit(NO_LIMIT);
            return NO_LIMIT;
        }
        setShrinkLimit(limit);
        var isFree = new BitSet();
        freeHighPages.forEachInt(isFree::set);
        int previousCount = touchedPageCount;
        touchedPageCount = isFree.previousClearBit(touchedPageCount - 1) + 1;
        freeHighPages.removeIfInt(pageIndex -> pageIndex >= touchedPageCount);
        for (int index = touchedPageCount >> chunkShift;
                index < chunks.length && touchedPageCount < previousCount;
                index++) {
            NativeRegion region = chunks[index].region();
            if (region != null) {
                long keptBytes = (long) Math.max(0, touchedPageCount - (index << chunkShift)) * strideBytes;
                region.releasePagesFrom(keptBytes + Prefetch.CACHE_LINE_BYTES);
            }
        }
        return limit;
    }

    private Chunk getChunk(int pageIndex) {
        return chunks[pageIndex >>> chunkShift];
    }

    private void setShrinkLimit(int limit) {
        if (limit == shrinkLimit) {
            return;
        }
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
        int pageCount = pageMask + 1;
        int byteCount = pageCount * strideBytes + (isSimulated ? 2 * pageBytes : CHUNK_PADDING_BYTES);
        NativeRegion region = isSimulated ? null : new NativeRegion(byteCount, Arena.ofAuto());
        MemorySegment memory = region == null ? Arena.ofAuto().allocate(byteCount) : region.getMemory();
        long address = Math.ceilDiv(memory.address(), Prefetch.CACHE_LINE_BYTES) * Prefetch.CACHE_LINE_BYTES;
        Chunk[] newChunks = Arrays.copyOf(chunks, chunks.length + 1);
        newChunks[chunks.length] =
                new Chunk(memory, address, region, new Leaf[pageCount], new AtomicLongArray(pageCount));
        chunks = newChunks;
    }
}
