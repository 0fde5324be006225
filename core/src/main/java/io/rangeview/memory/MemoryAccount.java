package io.rangeview.memory;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A node in the tree of {@link MemoryAccounts}. Thread-safe. See journal/design/memory-accounts.md.
 *
 * <p>An account can always use {@code guaranteedBytes}. Beyond that it borrows what is free in its parent, up to {@code maxBytes}.
 * Invariant: a parent's {@code usedBytes} is the sum of its children's charges. A charge is the guarantee plus the borrowed bytes in
 * whole blocks, so most calls write only this account's counter.
 *
 * <p>Work that is alone in its account may exceed the limit. The excess is charged too, which stops the borrowing of other accounts
 * until it is released. Work whose size only the stored rows bound must also satisfy {@link MemoryAccounts#allowsOverdraft}.
 */
public final class MemoryAccount {
    private static final int BLOCKS_PER_ROOT = 1024;

    /** The other elements are padding, so that the counters of different shards do not share a cache line. */
    private static final int COUNTER_INDEX = 8;

    private final @Nullable MemoryAccount parent;
    private final long guaranteedBytes;
    private final long maxBytes;
    private final long headroomBytes;
    private final long blockBytes;
    private final Object borrowLock;
    private final AtomicLongArray usedBytes = new AtomicLongArray(2 * COUNTER_INDEX);

    /** Creates a root. */
    public MemoryAccount(long maxBytes) {
        this(null, maxBytes, maxBytes, 0);
    }

    private MemoryAccount(@Nullable MemoryAccount parent, long guaranteedBytes, long maxBytes, long headroomBytes) {
        this.parent = parent;
        this.guaranteedBytes = guaranteedBytes;
        this.maxBytes = maxBytes;
        this.headroomBytes = headroomBytes;
        this.blockBytes = parent == null ? Long.highestOneBit(maxBytes / BLOCKS_PER_ROOT + 1) : parent.blockBytes;
        this.borrowLock = parent == null ? new Object() : parent.borrowLock;
    }

    /** Creates a child whose borrowing leaves {@code headroomBytes} free in this account. Call this before any reservation. */
    MemoryAccount createChild(long childGuaranteedBytes, long childMaxBytes, long headroomBytes) {
        if (usedBytes.addAndGet(COUNTER_INDEX, childGuaranteedBytes) > guaranteedBytes) {
            throw new IllegalArgumentException("the children's guarantees of " + getUsedBytes()
                    + " bytes exceed guaranteedBytes " + guaranteedBytes);
        }
        return new MemoryAccount(this, childGuaranteedBytes, childMaxBytes, headroomBytes);
    }

    public long getUsedBytes() {
        return usedBytes.get(COUNTER_INDEX);
    }

    /** Returns the upper bound of {@link #getLimitBytes}. */
    public long getMaxBytes() {
        return maxBytes;
    }

    /** Returns how much this account may hold now. That falls when other accounts borrow, possibly below the used bytes. */
    public long getLimitBytes() {
        if (parent == null) {
            return maxBytes;
        }
        long borrowableBytes = (parent.getFreeBytes() - headroomBytes) & -blockBytes;
        return Math.clamp(computeCharge(getUsedBytes()) + borrowableBytes, guaranteedBytes, maxBytes);
    }

    /** The result is negative while the account exceeds its limit. */
    public long getFreeBytes() {
        return getLimitBytes() - getUsedBytes();
    }

    /** Returns whether {@code byteCount} more bytes are within the limit. */
    public boolean hasRoomFor(long byteCount) {
        long newBytes = getUsedBytes() + byteCount;
        return newBytes <= guaranteedBytes || newBytes <= getLimitBytes();
    }

    /** Reserves {@code byteCount} bytes if they are within the limit, or the account is empty. */
    public boolean tryReserveBytes(long byteCount) {
        return tryReserveBytes(byteCount, 0);
    }

    /** Reserves {@code byteCount} bytes if they are within the limit, or the account has only the caller's {@code heldBytes}. */
    public boolean tryReserveBytes(long byteCount, long heldBytes) {
        long oldBytes = getUsedBytes();
        if (oldBytes + byteCount <= Math.min(computeCharge(oldBytes), maxBytes)
                && usedBytes.compareAndSet(COUNTER_INDEX, oldBytes, oldBytes + byteCount)) {
            return true;
        }
        synchronized (borrowLock) {
            if (getUsedBytes() > heldBytes && !hasRoomFor(byteCount)) {
                return false;
            }
            addBytes(byteCount);
            return true;
        }
    }

    /** Counts bytes that cannot be refused, even beyond the limit. A negative {@code byteCount} releases bytes. */
    public void addBytes(long byteCount) {
        long oldBytes = usedBytes.getAndAdd(COUNTER_INDEX, byteCount);
        long addedCharge = computeCharge(oldBytes + byteCount) - computeCharge(oldBytes);
        if (addedCharge != 0 && parent != null) {
            parent.addBytes(addedCharge);
        }
    }

    public void releaseBytes(long byteCount) {
        addBytes(-byteCount);
    }

    /** Replaces the used bytes. Only for an account that one thread changes. */
    public void setUsedBytes(long byteCount) {
        long addedBytes = byteCount - getUsedBytes();
        if (addedBytes != 0) {
            addBytes(addedBytes);
        }
    }

    private long computeCharge(long byteCount) {
        return guaranteedBytes + ((Math.max(0, byteCount - guaranteedBytes) + blockBytes - 1) & -blockBytes);
    }
}
