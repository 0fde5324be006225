package io.rangeview.table.replica;

import io.rangeview.runtime.Clock;
import io.rangeview.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's free disk space among the incoming snapshots of all shards. An installation writes the staged rows again and
 * cannot pause, so each staged chunk reserves its size until it is installed. Thread-safe.
 *
 * <p>Replaced rows stay until a compaction, so consecutive snapshots count as one job for the compaction's reserve. A waiting
 * snapshot keeps the job active, because each new job could take a further part of that reserve.
 */
public final class SnapshotReservations {
    private static final long JOB_IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Clock clock;
    private final Store store;
    private final LongSupplier freeBytesSupplier;
    private final List<Reservation> reservations = new ArrayList<>();
    private long jobInstalledBytes;
    private long jobActivityNanos;

    /** The store's reserve before the job's first installation. A compaction drops the replaced rows, so its output has not grown since. */
    private long jobCompactionBytes;

    /** {@code freeBytesSupplier} excludes the disk reserve and the stores' pending writes, and blocks on the file system. */
    public SnapshotReservations(Clock clock, Store store, LongSupplier freeBytesSupplier) {
        this.clock = clock;
        this.store = store;
        this.freeBytesSupplier = freeBytesSupplier;
    }

    /** Returns the bytes that running installations have yet to write. */
    public long sumInstallingBytes() {
        return sumBytes(reservation -> reservation.isInstalling);
    }

    /** Returns the free bytes that no installation needs. It blocks on the file system. */
    long measureFreeBytes() {
        return Math.max(0, sampleFreeBytes() - sumInstallingBytes());
    }

    /** Returns the space to keep for a compaction if {@code addedBytes} more are installed. It may use half of the disk reserve. */
    synchronized long computeCompactionBytes(long addedBytes) {
        if (clock.getMonotonicNanos() - jobActivityNanos >= JOB_IDLE_TIMEOUT_NANOS) {
            jobInstalledBytes = 0;
        }
        jobActivityNanos = clock.getMonotonicNanos();
        long storeBytes = store.getCompactionReserveBytes();
        jobCompactionBytes = jobInstalledBytes == 0 ? storeBytes : Math.min(storeBytes, jobCompactionBytes);
        long maxBytes = Store.MAX_COMPACTION_BYTES_PER_JOB_BYTE * (jobInstalledBytes + addedBytes);
        return Math.max(0, Math.min(jobCompactionBytes, maxBytes) - Store.DISK_RESERVE_BYTES / 2);
    }

    /**
     * Returns the reservation of a new transfer. Retries after a lack of space could displace each other without end, so the result
     * is null if {@code isRetry} and another retry is running.
     */
    synchronized @Nullable Reservation openReservation(boolean isRetry) {
        if (isRetry && reservations.stream().anyMatch(reservation -> reservation.isRetry)) {
            return null;
        }
        reservations.add(new Reservation(isRetry));
        return reservations.getLast();
    }

    private long sampleFreeBytes() {
        return Math.max(0, freeBytesSupplier.getAsLong());
    }

    private synchronized long sumBytes(Predicate<Reservation> filter) {
        return reservations.stream()
                .filter(filter)
                .mapToLong(reservation -> reservation.byteCount)
                .sum();
    }

    final class Reservation {
        private final boolean isRetry;
        private long byteCount;
        private boolean isInstalling;

        private Reservation(boolean isRetry) {
            this.isRetry = isRetry;
        }

        /**
         * Returns false, and closes this reservation, unless it fits with {@code chunkBytes} more beside the installations and the larger
         * transfers. It blocks on the file system.
         */
        boolean tryReserveChunk(long chunkBytes, boolean isLast) {
            synchronized (SnapshotReservations.this) {
                byteCount += chunkBytes;
            }
            boolean isReserved = tryConfirmSpace(isLast);
            if (!isReserved && isRetry && store.getPendingDiskBytes() > 0) {
                // The written part of a running flush counts twice until it ends.
                store.flush();
                isReserved = tryConfirmSpace(isLast);
            }
            if (!isReserved) {
                close();
            }
            return isReserved;
        }

        private boolean tryConfirmSpace(boolean isLast) {
            long freeBytes = sampleFreeBytes();
            synchronized (SnapshotReservations.this) {
                long reservedBytes = sumBytes(other -> other.isInstalling || other.byteCount >= byteCount);
                if (freeBytes < reservedBytes + computeCompactionBytes(reservedBytes)) {
                    return false;
                }
                isInstalling = isLast;
                return true;
            }
        }

        void releaseBytes(long installedBytes) {
            synchronized (SnapshotReservations.this) {
                byteCount = Math.max(0, byteCount - installedBytes);
                jobInstalledBytes += installedBytes;
                jobActivityNanos = clock.getMonotonicNanos();
            }
        }

        void close() {
            synchronized (SnapshotReservations.this) {
                reservations.remove(this);
            }
        }
    }
}
