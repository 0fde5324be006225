package io.rangeview.storage.space;

import io.rangeview.storage.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The table of all claims on the free space of a node's volume. Thread-safe, and never waits for the disk.
 *
 * <p>A writer that can stop at any time compares {@link #getAvailableBytes} with its next step. One that cannot holds a {@link
 * Reservation}. The stores' unflushed writes and running collections count as reserved. Beyond that, each {@link DiskPriority} leaves a
 * headroom for the later ones. It depends on the size of the node's data and not of the volume, which other programs may share;
 * only a partial salvage, which cannot know that size yet, leaves a part of the volume.
 */
public final class DiskReservations {
    /** The headroom of {@link DiskPriority#BULK} on an empty node. */
    public static final long MIN_BULK_HEADROOM_BYTES = 64L << 20;

    public static final long MIN_WRITE_HEADROOM_BYTES = 48L << 20;

    /** Remains for the writes in flight, elections and metadata. */
    private static final long RECLAIM_HEADROOM_BYTES = 12L << 20;

    /** A job that pauses leaves client writes this fraction of the stored bytes. */
    private static final int BULK_MARGIN_DIVISOR = 50;

    /** A partial salvage leaves this fraction of the volume to the Raft log, compactions and new writes. */
    private static final int SALVAGE_HEADROOM_DIVISOR = 20;

    private static final long MIN_SALVAGE_HEADROOM_BYTES = 128L << 20;

    /** Moves leave this fraction of a node's capacity free, for compaction and growth. */
    private static final double PLACEMENT_MARGIN_FRACTION = 0.15;

    /** Equal disks differ by less than this fraction of the stored bytes, so all are nearly full when the first is full. */
    private static final int NEARLY_FULL_DIVISOR = 8;

    /** {@link DiskLevel#FULL} ends only with this much space for writes, so that the level does not change with each flush. */
    private static final long HYSTERESIS_BYTES = 8L << 20;

    /** The logs free this fraction more than a waiting copy needs, because the range and the stores grow until its next attempt. */
    private static final int AWAITED_MARGIN_DIVISOR = 8;

    private final LongSupplier freeBytesSupplier;
    private final List<Store> stores = new ArrayList<>();
    private final List<Reservation> reservations = new ArrayList<>();
    private final Map<Integer, Long> awaitedBytesByShard = new HashMap<>();
    private long volumeBytes;
    private boolean hasIncompleteSalvage;
    private boolean isFull;

    /** {@code freeBytesSupplier} returns the usable space of the volume, and must not block. */
    public DiskReservations(LongSupplier freeBytesSupplier) {
        this.freeBytesSupplier = freeBytesSupplier;
    }

    /** Returns a table whose methods block on the file system, for a program without event loops. */
    public static DiskReservations createBlocking(Path directory) {
        return new DiskReservations(() -> VolumeSpace.readUsableBytes(directory));
    }

    public synchronized void addStore(Store store) {
        stores.add(store);
    }

    /**
     * Returns the part of a node's {@code bulkBytes} on which the cluster places no replica, so that no move has to pause.
     *
     * @param bulkBytes available to {@link DiskPriority#BULK}
     */
    public static long computePlacementMarginBytes(long bulkBytes, long storedBytes) {
        return Math.max(MIN_BULK_HEADROOM_BYTES, (long) (PLACEMENT_MARGIN_FRACTION * (bulkBytes + storedBytes)));
    }

    public synchronized void setVolumeBytes(long byteCount) {
        volumeBytes = byteCount;
    }

    public synchronized long getVolumeBytes() {
        return volumeBytes;
    }

    /** While the disk holds a store whose copy did not fit, {@link DiskPriority#BULK} leaves the headroom of that copy too. */
    public synchronized void setIncompleteSalvage(boolean isIncomplete) {
        hasIncompleteSalvage = isIncomplete;
    }

    public synchronized boolean hasIncompleteSalvage() {
        return hasIncompleteSalvage;
    }

    /** Returns the free space of the volume, reserved or not. */
    public long getFreeBytes() {
        return freeBytesSupplier.getAsLong();
    }

    /** Returns the bytes that writers of {@code priority} may add. It is negative by the amount that they lack. */
    public synchronized long getAvailableBytes(DiskPriority priority) {
        long reservedBytes = sumReservedBytes(reservation -> reservation.isCommitted);
        for (Store store : stores) {
            reservedBytes += store.getPendingDiskBytes();
        }
        return getFreeBytes() - reservedBytes - computeHeadroomBytes(priority);
    }

    /** Sets the size of the largest copy of shard {@code shardIndex} that waits for space, or 0. */
    public synchronized void setAwaitedBytes(int shardIndex, long byteCount) {
        awaitedBytesByShard.put(shardIndex, byteCount);
    }

    /** Returns the bytes that the Raft log and the change logs may add. They yield to a waiting copy as they do to a running one. */
    public synchronized long getAvailableLogBytes() {
        long awaitedBytes = awaitedBytesByShard.values().stream().reduce(0L, Math::max);
        return getAvailableBytes(DiskPriority.BULK) - awaitedBytes - awaitedBytes / AWAITED_MARGIN_DIVISOR;
    }

    public boolean hasSpace(DiskPriority priority) {
        return getAvailableBytes(priority) > 0;
    }

    /** Returns why a job of {@code byteCount} cannot start, or null if it fits. */
    public @Nullable String findShortage(String jobName, long byteCount) {
        long availableBytes = getAvailableBytes(DiskPriority.BULK);
        return byteCount <= availableBytes
                ? null
                : "the " + jobName + " needs at least " + (byteCount >> 20) + " MiB of disk space, but "
                        + (Math.max(0, availableBytes) >> 20) + " MiB are free beside the reserve of "
                        + ((getFreeBytes() - availableBytes) >> 20) + " MiB";
    }

    public synchronized DiskLevel getLevel() {
        long writableBytes = getAvailableBytes(DiskPriority.WRITE);
        isFull = writableBytes <= (isFull ? HYSTERESIS_BYTES : 0);
        if (isFull) {
            return hasSpace(DiskPriority.RECLAIM) ? DiskLevel.FULL : DiskLevel.EXHAUSTED;
        }
        return writableBytes < computeMinNormalBytes() ? DiskLevel.NEARLY_FULL : DiskLevel.NORMAL;
    }

    /** Returns the space that the disk lacks for {@link DiskLevel#NORMAL}. */
    public synchronized long computeBytesBelowNormalLevel() {
        return computeMinNormalBytes() - getAvailableBytes(DiskPriority.WRITE);
    }

    private long computeMinNormalBytes() {
        return MIN_BULK_HEADROOM_BYTES + getStoredBytes() / NEARLY_FULL_DIVISOR;
    }

    public synchronized long getStoredBytes() {
        long byteCount = 0;
        for (Store store : stores) {
            byteCount += store.getDiskBytes();
        }
        return byteCount;
    }

    /**
     * Returns an empty reservation of {@link DiskPriority#BULK}. Retries after a lack of space could displace each other without end,
     * so the result is null if {@code isRetry} and another retry is open.
     */
    public synchronized @Nullable Reservation openReservation(boolean isRetry) {
        if (isRetry && reservations.stream().anyMatch(reservation -> reservation.isRetry)) {
            return null;
        }
        reservations.add(new Reservation(isRetry));
        return reservations.getLast();
    }

    private long computeHeadroomBytes(DiskPriority priority) {
        return switch (priority) {
            case PARTIAL_SALVAGE -> Math.max(MIN_SALVAGE_HEADROOM_BYTES, volumeBytes / SALVAGE_HEADROOM_DIVISOR);
            case BULK ->
                Math.max(
                        hasIncompleteSalvage ? computeHeadroomBytes(DiskPriority.PARTIAL_SALVAGE) : 0,
                        MIN_BULK_HEADROOM_BYTES + computeCompactionBytes() + getStoredBytes() / BULK_MARGIN_DIVISOR);
            case WRITE -> MIN_WRITE_HEADROOM_BYTES + computeCompactionBytes();
            case RECLAIM -> RECLAIM_HEADROOM_BYTES;
        };
    }

    /** Deleted rows keep their space until a compaction has rewritten their files. */
    private long computeCompactionBytes() {
        long byteCount = 0;
        for (Store store : stores) {
            byteCount = Math.max(byteCount, store.getCompactionReserveBytes());
        }
        return Math.min(byteCount, getStoredBytes());
    }

    private long sumReservedBytes(Predicate<Reservation> filter) {
        long byteCount = 0;
        for (Reservation reservation : reservations) {
            byteCount += filter.test(reservation) ? reservation.byteCount : 0;
        }
        return byteCount;
    }

    /** Space that one job will write later. Until it is committed, the job can still be abandoned, and yields to all larger ones. */
    public final class Reservation implements AutoCloseable {
        private final boolean isRetry;
        private long byteCount;
        private boolean isCommitted;

        private Reservation(boolean isRetry) {
            this.isRetry = isRetry;
        }

        /** Adds {@code addedBytes} if all fits, and returns whether it does. If so, {@code isFinal} commits the reservation. */
        public boolean tryReserveBytes(long addedBytes, boolean isFinal) {
            synchronized (DiskReservations.this) {
                long largerBytes = sumReservedBytes(other ->
                        !other.equals(this) && !other.isCommitted && other.byteCount >= byteCount + addedBytes);
                long ownBytes = addedBytes + (isCommitted ? 0 : byteCount);
                if (ownBytes + largerBytes > getAvailableBytes(DiskPriority.BULK)) {
                    return false;
                }
                byteCount += addedBytes;
                isCommitted |= isFinal;
                return true;
            }
        }

        /** Call this for the bytes that the job has written to a store or a file. */
        public void releaseBytes(long writtenBytes) {
            synchronized (DiskReservations.this) {
                byteCount = Math.max(0, byteCount - writtenBytes);
            }
        }

        @Override
        public void close() {
            synchronized (DiskReservations.this) {
                reservations.remove(this);
            }
        }
    }
}
