package io.rangeview.storage.resident;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One store's share of a {@link PageAllocator}. It may exceed its capacity by what the other stores leave unused. The capacity only tells the
 * {@link Evictor} when to work, and the limit of unflushed bytes bounds what that cannot free. Thread-safe.
 */
final class PagePool {
    /** The pool is under pressure when less than this fraction of its capacity is free. */
    private static final int PRESSURE_DIVISOR = 32;

    /** The pressure ends when this fraction is free. */
    private static final int RELIEF_DIVISOR = 4;

    private final PageAllocator allocator;
    private final int pageBytes;
    private final AtomicInteger usedPageCount = new AtomicInteger();
    private volatile int capacityPageCount;
    private volatile boolean isUnderPressure;

    PagePool(PageAllocator allocator, long capacityBytes) {
        this.allocator = allocator;
        this.pageBytes = allocator.getPageBytes();
        setCapacityBytes(capacityBytes);
    }

    PageAllocator getAllocator() {
        return allocator;
    }

    /** Returns the index of a page with arbitrary content. */
    int allocatePage() {
        int pageIndex = allocator.allocatePage();
        usedPageCount.incrementAndGet();
        updatePressure();
        return pageIndex;
    }

    void freePage(int pageIndex) {
        allocator.freePage(pageIndex);
        usedPageCount.decrementAndGet();
        updatePressure();
    }

    int getPageBytes() {
        return pageBytes;
    }

    long getUsedBytes() {
        return (long) usedPageCount.get() * pageBytes;
    }

    long getCapacityBytes() {
        return (long) capacityPageCount * pageBytes;
    }

    /** Returns the capacity, or the size up to which the pool can grow into the other stores' unused pages if that is larger. */
    long getAvailableBytes() {
        int freePageCount = allocator.getCapacityPageCount() - allocator.getUsedPageCount();
        return (long) Math.max(capacityPageCount, usedPageCount.get() + freePageCount) * pageBytes;
    }

    synchronized void setCapacityBytes(long capacityBytes) {
        int pageCount = Math.toIntExact(capacityBytes / pageBytes);
        allocator.addCapacity(pageCount - capacityPageCount);
        capacityPageCount = pageCount;
        updatePressure();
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
        return usedPageCount.get() > capacityPageCount
                && allocator.getUsedPageCount() > allocator.getCapacityPageCount();
    }

    /** A lost update is corrected by the next one. */
    private void updatePressure() {
        boolean hadPressure = isUnderPressure;
        if (exceedsFill(hadPressure ? RELIEF_DIVISOR : PRESSURE_DIVISOR) != hadPressure) {
            isUnderPressure = !hadPressure;
        }
    }

    private boolean exceedsFill(int freeDivisor) {
        int capacity = capacityPageCount;
        int totalCapacity = allocator.getCapacityPageCount();
        return usedPageCount.get() >= capacity - capacity / freeDivisor
                && allocator.getUsedPageCount() >= totalCapacity - totalCapacity / freeDivisor;
    }
}
