package io.rangeview.table.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's free disk space among the incoming snapshots of all shards. An installation writes the staged rows again and
 * cannot pause, so each staged chunk reserves its size until it is installed. Thread-safe.
 */
public final class SnapshotReservations {
    private final LongSupplier freeBytesSupplier;
    private final List<Reservation> reservations = new ArrayList<>();
    private volatile long latestFreeBytes = Long.MAX_VALUE;

    /** {@code freeBytesSupplier} excludes the disk reserve and the stores' pending writes, and blocks on the file system. */
    public SnapshotReservations(LongSupplier freeBytesSupplier) {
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

    long getLatestFreeBytes() {
        return latestFreeBytes;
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
        long freeBytes = Math.max(0, freeBytesSupplier.getAsLong());
        latestFreeBytes = freeBytes;
        return freeBytes;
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
            long freeBytes = sampleFreeBytes();
            synchronized (SnapshotReservations.this) {
                byteCount += chunkBytes;
                if (freeBytes < sumBytes(other -> other.isInstalling || other.byteCount >= byteCount)) {
                    close();
                    return false;
                }
                isInstalling = isLast;
                return true;
            }
        }

        void releaseBytes(long installedBytes) {
            synchronized (SnapshotReservations.this) {
                byteCount = Math.max(0, byteCount - installedBytes);
            }
        }

        void close() {
            synchronized (SnapshotReservations.this) {
                reservations.remove(this);
            }
        }
    }
}
