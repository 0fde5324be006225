package io.rangeview.storage.resident;

import io.rangeview.runtime.NativeRegion;

/** Moves the capacity of a pool between two limits, so that it uses the memory that the rest of the process leaves free. For one thread. */
final class CapacityControl {
    /** Shrinking loses rows, so a short dip in the other uses of memory must not cause growth. */
    private static final int ADJUSTMENTS_BETWEEN_SHRINK_AND_GROWTH = 150;

    /** After a burst, the allocator keeps memory that it no longer needs. */
    private static final int ADJUSTMENTS_BETWEEN_TRIMS = 100;

    /** Checkpoints take a part of the trimmed memory back. */
    private static final int ADJUSTMENTS_BETWEEN_TRIM_AND_GROWTH = 50;

    private static final int STEP_COUNT = 128;

    private final PagePool pool;
    private final long minBytes;
    private final long maxBytes;
    private final long stepBytes;
    private int adjustmentsUntilGrowth;
    private int adjustmentsUntilTrim;

    /** The pool's present capacity is the lower limit. */
    CapacityControl(PagePool pool, long maxBytes) {
        this.pool = pool;
        this.minBytes = pool.getCapacityBytes();
        this.maxBytes = maxBytes;
        this.stepBytes = Math.max(pool.getPageBytes(), maxBytes / STEP_COUNT);
    }

    boolean isAdjustable() {
        return pool.getCapacityBytes() > minBytes || needsMoreMemory();
    }

    /** See {@link ResidentStore#adjustCache}. */
    void adjustCapacity(long spareBytes) {
        long capacityBytes = pool.getCapacityBytes();
        if (spareBytes < 0 && capacityBytes > minBytes) {
            // The pages that an earlier step has given up may not be released yet.
            long newBytes = capacityBytes - getUntouchedBytes() + spareBytes - stepBytes;
            pool.setCapacityBytes(Math.clamp(newBytes, minBytes, capacityBytes));
            adjustmentsUntilGrowth = ADJUSTMENTS_BETWEEN_SHRINK_AND_GROWTH;
        } else if (adjustmentsUntilGrowth > 0) {
            adjustmentsUntilGrowth--;
        } else if (needsMoreMemory() && spareBytes >= 2 * stepBytes + getUntouchedBytes()) {
            pool.setCapacityBytes(capacityBytes + stepBytes);
        } else if (needsMoreMemory() && --adjustmentsUntilTrim < 0) {
            NativeRegion.trimAllocator();
            adjustmentsUntilTrim = ADJUSTMENTS_BETWEEN_TRIMS;
            adjustmentsUntilGrowth = ADJUSTMENTS_BETWEEN_TRIM_AND_GROWTH;
        }
    }

    /** It grows ahead of the pressure, so that rows are not compressed or evicted while memory is spare. */
    private boolean needsMoreMemory() {
        int capacityPageCount = pool.getAllocator().getCapacityPageCount();
        return pool.getCapacityBytes() + stepBytes <= maxBytes
                && pool.getAllocator().getUsedPageCount() >= capacityPageCount - capacityPageCount / 16;
    }

    /** Returns the capacity of all pools minus the pages that take physical memory. */
    private long getUntouchedBytes() {
        PageAllocator allocator = pool.getAllocator();
        return (long) (allocator.getCapacityPageCount() - allocator.getTouchedPageCount()) * pool.getPageBytes();
    }
}
