package io.rangeview.table.replica;

import java.util.concurrent.Semaphore;

/**
 * One apply task's use of the node's permits for entries that need much memory. The size of an entry's rows is unknown
 * until it reads them, so the task waits on its worker, and holds the permit until its writes are in the store.
 */
final class LargeEntryPermit implements AutoCloseable {
    private final Semaphore permits;
    private boolean isAcquired;

    LargeEntryPermit(Semaphore permits) {
        this.permits = permits;
    }

    /** Blocks until this task has a permit. */
    void acquirePermit() {
        if (!isAcquired) {
            permits.acquireUninterruptibly();
            isAcquired = true;
        }
    }

    boolean isAcquired() {
        return isAcquired;
    }

    @Override
    public void close() {
        if (isAcquired) {
            isAcquired = false;
            permits.release();
        }
    }
}
