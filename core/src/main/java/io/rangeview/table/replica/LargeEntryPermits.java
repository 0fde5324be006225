package io.rangeview.table.replica;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.table.edit.ApplyBudget;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * A node's permits for log entries that need much memory. An entry cannot stop once it has started, so the number of permits assumes
 * the largest size. The account counts the actual size, which is mostly far smaller. Thread-safe.
 */
public final class LargeEntryPermits {
    /** See journal/design/apply-memory.md. */
    private static final long MAX_ENTRY_BYTES = 100 << 20;

    private final MemoryAccount memory;
    private final Semaphore permits;

    public LargeEntryPermits(MemoryAccount memory) {
        this.memory = memory;
        this.permits = new Semaphore(Math.clamp(memory.getMaxBytes() / MAX_ENTRY_BYTES, 1, Integer.MAX_VALUE), true);
    }

    /**
     * One task's use of the permits. The size of an entry's rows is unknown until it reads them, so the task waits on its worker, and
     * holds the permit until its writes are in the store.
     */
    final class Permit implements AutoCloseable {
        private long heldBytes;

        /** Blocks until this task has a permit. The largest {@code byteCount}, which must be positive, counts until {@link #close}. */
        void acquirePermit(long byteCount) {
            if (!isAcquired()) {
                permits.acquireUninterruptibly();
            }
            if (byteCount > heldBytes) {
                memory.addBytes(byteCount - heldBytes);
                heldBytes = byteCount;
            }
        }

        boolean isAcquired() {
            return heldBytes > 0;
        }

        @Override
        public void close() {
            if (isAcquired()) {
                memory.releaseBytes(heldBytes);
                heldBytes = 0;
                permits.release();
            }
        }
    }

    /** Runs {@code task} on this worker. Its argument takes the memory that it is about to need, and blocks for a permit if that is large. */
    public <T> T runTask(Function<LongConsumer, T> task) {
        try (Permit permit = createPermit()) {
            return task.apply(byteCount -> {
                if (byteCount > ApplyBudget.LARGE_ENTRY_BYTES) {
                    permit.acquirePermit(byteCount);
                }
            });
        }
    }

    Permit createPermit() {
        return new Permit();
    }

    int countFreePermits() {
        return permits.availablePermits();
    }
}
