package io.rangeview.storage.buffer;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the flushed rows of a {@link BufferedStore}, either on demand or in advance on other threads. Thread-safe. See
 * journal/base-reads.md.
 */
final class RowPrefetcher {
    private static final int MAX_THREAD_COUNT = 16;
    private static final int SLOT_COUNT = 1024;
    private static final int MAX_VALUE_BYTES = 8 << 10;

    /** A read from the page cache is faster, and costs less than handing it to another thread. */
    private static final long SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

    private static final double MIN_SLOW_READ_FRACTION = 0.2;
    private static final double SMOOTHING_FACTOR = 1.0 / 128;

    /** One read, by the thread that comes first. */
    private final class Prefetch {
        private final byte[] key;
        private WriteBuffer.@Nullable Lookup result;
        private @Nullable RuntimeException failure;
        private boolean isTaken;

        Prefetch(byte[] key) {
            this.key = key;
        }

        synchronized void readInAdvance() {
            if (isTaken) {
                return;
            }
            try {
                byte[] value = readAndMeasure(key);
                result = value == null || value.length <= MAX_VALUE_BYTES ? new WriteBuffer.Lookup(value) : null;
            } catch (RuntimeException exception) {
                failure = exception;
            }
        }

        /** Waits for a running read. Returns null if the caller must read the row. */
        synchronized WriteBuffer.@Nullable Lookup takeResult() {
            isTaken = true;
            if (failure != null) {
                throw failure;
            }
            return result;
        }
    }

    private final Function<byte[], byte @Nullable []> rowReader;
    private final Executor executor;
    private volatile AtomicReferenceArray<@Nullable Prefetch> slots = new AtomicReferenceArray<>(SLOT_COUNT);

    /** Concurrent readers may lose an update. */
    private volatile double slowReadFraction;

    RowPrefetcher(Function<byte[], byte @Nullable []> rowReader, Executor executor) {
        this.rowReader = rowReader;
        this.executor = executor;
    }

    /**
     * Returns a pool that discards a task if all threads are busy, and needs no shutdown because idle threads exit. It reuses
     * the most recently idle thread, whose caches are warm.
     */
    static Executor createExecutor() {
        return new ThreadPoolExecutor(
                0,
                MAX_THREAD_COUNT,
                1,
                TimeUnit.MINUTES,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name("row-prefetch-", 0).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    boolean hasSlowReads() {
        return slowReadFraction >= MIN_SLOW_READ_FRACTION;
    }

    /**
     * Starts a read for one later {@link #readRow}.
     *
     * @param isNeeded must be false if the flushed row may change between this test and the next {@link #discardRows}
     */
    void prefetchRow(byte[] key, Predicate<byte[]> isNeeded) {
        AtomicReferenceArray<@Nullable Prefetch> currentSlots = slots;
        if (isNeeded.test(key)) {
            Prefetch prefetch = new Prefetch(key);
            currentSlots.set(getSlotIndex(key), prefetch);
            executor.execute(prefetch::readInAdvance);
        }
    }

    byte @Nullable [] readRow(byte[] key) {
        AtomicReferenceArray<@Nullable Prefetch> currentSlots = slots;
        int slotIndex = getSlotIndex(key);
        Prefetch prefetch = currentSlots.get(slotIndex);
        WriteBuffer.Lookup result = null;
        if (prefetch != null && Arrays.equals(prefetch.key, key)) {
            currentSlots.compareAndSet(slotIndex, prefetch, null);
            result = prefetch.takeResult();
        }
        return result == null ? readAndMeasure(key) : result.value();
    }

    void discardRows() {
        slots = new AtomicReferenceArray<>(SLOT_COUNT);
    }

    private byte @Nullable [] readAndMeasure(byte[] key) {
        long startNanos = System.nanoTime();
        byte[] value = rowReader.apply(key);
        int slowReadCount = System.nanoTime() - startNanos >= SLOW_READ_NANOS ? 1 : 0;
        double fraction = slowReadFraction;
        slowReadFraction = fraction + SMOOTHING_FACTOR * (slowReadCount - fraction);
        return value;
    }

    private static int getSlotIndex(byte[] key) {
        return Math.floorMod(Arrays.hashCode(key), SLOT_COUNT);
    }
}
