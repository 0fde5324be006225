package io.rangeview.storage.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.StorageException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and ends reads in batches, with Linux AIO on one thread. Loops do not submit themselves, because {@code io_submit} waits for the
 * file system's locks and metadata. While reads run, the thread looks for new ones at each of its timeouts, so a caller has to wake it only
 * when it is idle.
 */
public final class AioBlockReader implements BlockReader {
    /** The most reads at the disk. */
    static final int SLOT_COUNT = 64;

    /** A longer read takes several steps, as does one that the kernel ends early. */
    static final int SLOT_BYTES = 32 << 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(AioBlockReader.class);
    private static final int EAGAIN = 11;

    /** The longest delay of a new or finished read, apart from the kernel's timer slack. */
    private static final long EVENT_TIMEOUT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    /** The thread continues once this many reads have ended, so that the others keep the disk busy. */
    private static final int MAX_AWAITED_EVENT_COUNT = 16;

    private static final class Read {
        final DirectFile file;
        final int descriptor;
        final long offset;
        final int length;
        final BlockFile.ReadCallback callback;
        byte @Nullable [] output;
        int position;

        Read(DirectFile file, long offset, int length, BlockFile.ReadCallback callback) {
            this.file = file;
            this.descriptor = file.acquireDescriptor();
            this.offset = offset;
            this.length = length;
            this.callback = callback;
        }
    }

    private final Queue<Read> queuedReads = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> queuedTasks = new ConcurrentLinkedQueue<>();
    private final IntFunction<AioContext> contextFactory;

    /** As many as callers have blocked at once. The last used comes first, because the processor may still have its buffer cached. */
    private final Deque<AioBatch> idleBatches = new ConcurrentLinkedDeque<>();

    private final Thread thread;
    private volatile boolean isIdle;
    private volatile @Nullable StorageException stopCause;

    // Only the thread uses the other fields.
    private final AioContext context;
    private final MemorySegment buffers = Arena.ofAuto().allocate((long) SLOT_COUNT * SLOT_BYTES, BlockFile.PAGE_BYTES);
    private final byte[] sharedOutput = new byte[SLOT_BYTES];
    private final @Nullable Read[] readsBySlot = new Read[SLOT_COUNT];
    private final IntArrayList freeSlots = new IntArrayList();
    private final int[] preparedSlots = new int[SLOT_COUNT];
    private int preparedCount;
    private int runningCount;

    /** {@code contextFactory} gets a number of slots. */
    AioBlockReader(IntFunction<AioContext> contextFactory) {
        this.contextFactory = contextFactory;
        this.context = contextFactory.apply(SLOT_COUNT);
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            freeSlots.pushInt(slot);
        }
        this.thread = Thread.ofPlatform().name("block-aio").daemon().unstarted(this::runUntilClosed);
        thread.start();
    }

    @Override
    public void queueRead(DirectFile file, long offset, int length, BlockFile.ReadCallback callback) {
        Read read;
        try {
            read = new Read(file, offset, length, callback);
        } catch (StorageException failure) {
            callback.handleFailure(failure);
            return;
        }
        queuedReads.add(read);
        StorageException cause = stopCause;
        if (cause != null && queuedReads.remove(read)) {
            endRead(read, null, cause);
        } else {
            wakeThread();
        }
    }

    @Override
    public void readBlocks(List<BlockRead> reads) {
        AioBatch batch = findBatch();
        if (batch == null) {
            ParallelReads.runReads(reads);
            return;
        }
        try {
            batch.runReads(reads);
        } catch (RuntimeException exception) {
            batch.close();
            throw exception;
        }
        idleBatches.addFirst(batch);
        if (stopCause != null) {
            closeIdleBatches();
        }
    }

    @Override
    public void executeBeforeReads(Runnable task) {
        queuedTasks.add(task);
        if (stopCause != null && queuedTasks.remove(task)) {
            task.run();
        } else {
            wakeThread();
        }
    }

    @Override
    public void close() {
        stopCause = new StorageException("the block reader is closed");
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        closeIdleBatches();
    }

    /** Returns null once the system refuses further contexts. */
    private @Nullable AioBatch findBatch() {
        AioBatch batch = idleBatches.pollFirst();
        try {
            return batch == null && stopCause == null ? new AioBatch(contextFactory.apply(AioBatch.SLOT_COUNT)) : batch;
        } catch (StorageException _) {
            return null;
        }
    }

    private void closeIdleBatches() {
        for (AioBatch batch = idleBatches.poll(); batch != null; batch = idleBatches.poll()) {
            batch.close();
        }
    }

    private void wakeThread() {
        if (isIdle) {
            isIdle = false;
            LockSupport.unpark(thread);
        }
    }

    private void runUntilClosed() {
        ThreadPriority.FOREGROUND.applyToCurrentThread();
        try (context) {
            while (stopCause == null || !queuedReads.isEmpty() || freeSlots.size() < SLOT_COUNT) {
                runQueuedTasks();
                prepareQueuedReads();
                submitPreparedReads();
                if (runningCount > 0) {
                    receiveEvents();
                } else {
                    waitForReads();
                }
            }
        } catch (RuntimeException exception) {
            failAllReads(new StorageException("the block reader has failed: " + exception, exception));
        }
        runQueuedTasks();
    }

    private void runQueuedTasks() {
        for (Runnable task = queuedTasks.poll(); task != null; task = queuedTasks.poll()) {
            try {
                task.run();
            } catch (RuntimeException exception) {
                LOGGER.error("A task that queues reads has failed", exception);
            }
        }
    }

    private void waitForReads() {
        isIdle = true;
        if (preparedCount > 0) {
            LockSupport.parkNanos(EVENT_TIMEOUT_NANOS);
        } else if (queuedReads.isEmpty() && queuedTasks.isEmpty() && stopCause == null) {
            LockSupport.park();
        }
        isIdle = false;
    }

    private void prepareQueuedReads() {
        Read read;
        while (!freeSlots.isEmpty() && (read = queuedReads.poll()) != null) {
            int slot = freeSlots.popInt();
            readsBySlot[slot] = read;
            prepareStep(slot, read);
        }
    }

    private void prepareStep(int slot, Read read) {
        MemorySegment output =
                buffers.asSlice((long) slot * SLOT_BYTES, Math.min(read.length - read.position, SLOT_BYTES));
        context.prepareRead(slot, read.descriptor, read.offset + read.position, output);
        preparedSlots[preparedCount++] = slot;
    }

    private void submitPreparedReads() {
        while (preparedCount > 0) {
            long result = context.submitReads(preparedSlots, preparedCount);
            if (result == 0 || result == -EAGAIN) {
                return;
            }
            int firstSlot = preparedSlots[0];
            int removedCount = (int) Math.max(1, result);
            preparedCount -= removedCount;
            System.arraycopy(preparedSlots, removedCount, preparedSlots, 0, preparedCount);
            if (result < 0) {
                endStep(firstSlot, result);
            } else {
                runningCount += removedCount;
            }
        }
    }

    private void receiveEvents() {
        int eventCount = context.receiveEvents(Math.min(runningCount, MAX_AWAITED_EVENT_COUNT), EVENT_TIMEOUT_NANOS);
        runningCount -= eventCount;
        for (int index = 0; index < eventCount; index++) {
            endStep(context.getEventSlot(index), context.getEventResult(index));
        }
    }

    private void endStep(int slot, long result) {
        Read read = requireNonNull(readsBySlot[slot]);
        int byteCount;
        try {
            byteCount = read.file.checkReadResult(result, read.offset + read.position);
        } catch (StorageException failure) {
            freeSlot(slot);
            endRead(read, null, failure);
            return;
        }
        if (read.output == null) {
            read.output = byteCount == read.length ? sharedOutput : new byte[read.length];
        }
        MemorySegment.copy(buffers, JAVA_BYTE, (long) slot * SLOT_BYTES, read.output, read.position, byteCount);
        read.position += byteCount;
        if (read.position < read.length) {
            prepareStep(slot, read);
        } else {
            freeSlot(slot);
            endRead(read, read.output, null);
        }
    }

    private void freeSlot(int slot) {
        readsBySlot[slot] = null;
        freeSlots.pushInt(slot);
    }

    private void failAllReads(StorageException failure) {
        stopCause = failure;
        for (Read read : readsBySlot) {
            if (read != null) {
                endRead(read, null, failure);
            }
        }
        for (Read read = queuedReads.poll(); read != null; read = queuedReads.poll()) {
            endRead(read, null, failure);
        }
    }

    /** The failure of one callback must not end the reads of the others. */
    private static void endRead(Read read, byte @Nullable [] bytes, @Nullable StorageException failure) {
        read.file.releaseDescriptor();
        try {
            if (failure == null) {
                read.callback.handleBytes(requireNonNull(bytes));
            } else {
                read.callback.handleFailure(failure);
            }
        } catch (RuntimeException exception) {
            LOGGER.error("The callback of a read of {} has failed", read.file, exception);
        }
    }
}
