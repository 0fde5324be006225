package io.rangeview.storage.log;

import io.rangeview.runtime.RealTimeScheduling;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.StorageException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The thread that writes and syncs the frames of a {@link SegmentedRaftLog}. */
final class LogWriterThread {
    /** A frame of this size amortizes its sync, so pacing would only limit bandwidth. */
    private static final long UNPACED_FRAME_BYTES = 1 << 20;

    /** A direct write of the seal costs almost as much as a sync, so a busy log omits it. */
    private static final long SEAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SyncPacer pacer;
    private final LongConsumer syncObserver;
    private final Semaphore wakeSignals = new Semaphore(0);
    private volatile boolean isStopping;
    private @Nullable Thread thread;

    /** {@link #SEAL_DELAY_NANOS} after the last sync of a frame with records. Requests without records do not postpone it. */
    private long sealDeadlineNanos = System.nanoTime();

    LogWriterThread(long maxSyncIntervalNanos, LongConsumer syncObserver) {
        this.syncObserver = syncObserver;
        this.pacer = new SyncPacer(maxSyncIntervalNanos);
    }

    void start(SegmentedRaftLog log) {
        thread = Thread.ofPlatform()
                .name(RealTimeScheduling.LOG_WRITER_THREAD_NAME)
                .daemon()
                .start(() -> writeUntilStopped(log));
    }

    void setTurnIntervalNanos(long intervalNanos) {
        pacer.setTurnIntervalNanos(intervalNanos);
    }

    void wake() {
        wakeSignals.release();
    }

    /** Returns once the thread has synced what was requested and ended. */
    void stop() {
        isStopping = true;
        wake();
        try {
            if (thread != null) {
                thread.join();
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new StorageException("interrupted while waiting for the log writer", exception);
        }
    }

    private void writeUntilStopped(SegmentedRaftLog log) {
        ThreadPriority.HIGHEST.applyToCurrentThread();
        boolean isLastRound;
        long frameBytes = 0;
        do {
            // Under load, a request arrives during this wait, and its loop then need not wake the thread.
            waitForSyncInterval(frameBytes);
            waitForRequest(log);
            isLastRound = isStopping;
            boolean isFrameDue;
            do {
                waitForSyncInterval(log.getUnsyncedBytes());
                long startNanos = System.nanoTime();
                frameBytes = log.getUnsyncedBytes();
                pacer.recordSyncStart(startNanos, log.getPendingEntryCount());
                long syncCount = log.getSyncCount();
                log.writeFrame();
                isFrameDue = log.syncFrame();
                long endNanos = System.nanoTime();
                syncObserver.accept(endNanos - startNanos);
                if (log.getSyncCount() > syncCount) {
                    sealDeadlineNanos = endNanos + SEAL_DELAY_NANOS;
                } else if (endNanos - sealDeadlineNanos >= 0) {
                    log.flushSeal();
                }
            } while (isFrameDue);
        } while (!isLastRound);
        log.flushSeal();
    }

    private void waitForRequest(SegmentedRaftLog log) {
        try {
            if (!wakeSignals.tryAcquire(sealDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                log.flushSeal();
                wakeSignals.acquire();
            }
        } catch (InterruptedException exception) {
            throw new IllegalStateException("the log writer was interrupted", exception);
        }
    }

    private void waitForSyncInterval(long frameBytes) {
        if (frameBytes < UNPACED_FRAME_BYTES) {
            LockSupport.parkNanos(pacer.getDelayNanos(System.nanoTime()));
        }
    }
}
