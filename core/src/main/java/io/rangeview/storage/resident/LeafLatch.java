package io.rangeview.storage.resident;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A sequence lock. A writer holds it exclusively. A reader takes a stamp, copies what it needs, and uses the copy only if the stamp is still
 * valid. Until then it must tolerate any value. This class has all memory fences of the package, and follows {@link
 * java.util.concurrent.locks.StampedLock}.
 *
 * <p>The version is odd while it is latched. It is 0 before the constructor's write is visible and after {@link #retire}, so a latch may be
 * published through a data race. A new latch is held by its creator.
 */
class LeafLatch {
    static final long NO_STAMP = 0;

    private static final VarHandle VERSION;

    static {
        try {
            VERSION = MethodHandles.lookup().findVarHandle(LeafLatch.class, "version", long.class);
        } catch (ReflectiveOperationException exception) {
            throw new ExceptionInInitializerError(exception);
        }
    }

    private long version = 1;

    /** Returns {@link #NO_STAMP} if the latch is held or retired. */
    final long tryStartRead() {
        long stamp = (long) VERSION.getAcquire(this);
        return (stamp & 1) == 0 ? stamp : NO_STAMP;
    }

    /** Returns whether no writer has held the latch since {@link #tryStartRead} returned {@code stamp}. */
    final boolean validateRead(long stamp) {
        VarHandle.acquireFence();
        return stamp != NO_STAMP && (long) VERSION.getOpaque(this) == stamp;
    }

    final boolean tryLatch() {
        long stamp = tryStartRead();
        if (stamp == NO_STAMP || !VERSION.compareAndSet(this, stamp, stamp + 1)) {
            return false;
        }
        VarHandle.storeStoreFence();
        return true;
    }

    final void unlatch() {
        VERSION.setRelease(this, version + 1);
    }

    /** Releases the latch for good: no read or latch succeeds afterwards. */
    final void retire() {
        VERSION.setRelease(this, NO_STAMP);
    }

    final boolean isRetired() {
        return (long) VERSION.getAcquire(this) == NO_STAMP;
    }
}
