package io.rangeview.storage;

import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An ordered key-value store without a write-ahead log. Thread-safe. Methods block unless they say otherwise, and throw
 * {@link StorageException} on failure.
 *
 * <p>A crash rewinds all families together to a boundary between two {@link #write} calls, no earlier than the start of
 * the last completed {@link #flush}.
 */
public interface Store extends StoreReader {

    /** Applies {@code writes} atomically. They are visible on return, but not durable. */
    void write(WriteSet writes);

    /**
     * Never blocks.
     *
     * @param precedingFlushNumber {@link #getNextFlushNumber} from after the last {@link #write} of the new keys. No record becomes durable
     *     before that flush
     */
    default BulkWriter openBulkWriter(long precedingFlushNumber) {
        return new WriteSetBulkWriter(new WriteSet(), this::write);
    }

    /** Returns how much one {@link BulkWriter} should get. Never blocks. */
    default int getBulkWriteBytes() {
        return 256 << 10;
    }

    StoreSnapshot openSnapshot();

    /** As {@link #openSnapshot}, but scans of rows use and fill the scan cache. No other read uses that cache. */
    default StoreSnapshot openCachingSnapshot() {
        return openSnapshot();
    }

    /** As {@link #openCachingSnapshot}, but a scan adds at most its first row to the cache. */
    default StoreSnapshot openNonFillingSnapshot() {
        return openCachingSnapshot();
    }

    /** Returns a new access for one thread, or null if every read and write of this store may block. Never blocks. */
    default @Nullable ResidentAccess openResidentAccess() {
        return null;
    }

    /** Returns when all earlier writes are durable. Cheap when they already are. */
    void flush();

    /** Returns when all earlier {@linkplain WriteSet#markDeferrable deferrable} rows are visible. It flushes only if any is not. */
    default void flushDeferredRows() {}

    /** Returns the number of the next flush to start, which makes all earlier writes durable. Never blocks. */
    long getNextFlushNumber();

    /** Returns whether the flush with {@code flushNumber} has ended. Never blocks. */
    boolean isFlushComplete(long flushNumber);

    /** Returns whether flushes or compactions lag so far that writes will soon block. Never blocks. */
    boolean isNearWriteStall();

    /** Returns whether a flush is still running although most of the memory for later writes is used. Never blocks. */
    default boolean isFlushLagging() {
        return false;
    }

    /** Returns whether flushes or compactions lag at all, so that bulk writes should slow down. Never blocks. */
    default boolean hasWriteBacklog() {
        return isNearWriteStall() || isFlushLagging();
    }

    /** Returns whether the store is larger than its cache of scanned rows. Never blocks. */
    default boolean exceedsScanCache() {
        return false;
    }

    /** Returns whether reads by key have lately waited for the disk. Never blocks. */
    default boolean hasSlowReads() {
        return false;
    }

    /** Reads the uncached {@code keys} of {@link Family#ROWS} together, to speed up the next {@link #get} of each. */
    default void prefetchRows(List<byte[]> keys) {}

    /** As {@link ResidentAccess#prefetchRows}, for the next {@link #get} of any thread. */
    default void prefetchResidentRows(KeyBatch keys) {}

    /**
     * Makes the store keep the values of each large range together. From then on a damaged value reads as empty instead of failing the
     * store, so readers must check values against their hashes. A node calls this before {@link #startMaintenance}.
     */
    default void setRangeHandler(RangeHandler handler) {}

    /** Starts the background work that frees the space of deleted records. A node calls this once. Never blocks. */
    default void startMaintenance(MaintenancePacer pacer) {}

    /** Makes the deletions of key ranges in the next minutes free their large cells, also from files that other keys share. Never blocks. */
    default void reclaimNextRangeDeletions() {}

    /** Returns null if the store has no files. Never blocks. */
    default @Nullable FileCheck openFileCheck() {
        return null;
    }

    /** Returns a recent size of the store's files. Never blocks. */
    long getDiskBytes();

    /** Returns the bytes that its flushes and its garbage collection are about to write. Never blocks. */
    default long getPendingDiskBytes() {
        return 0;
    }

    /** Returns the space to keep for the output of its largest compaction. Never blocks. */
    long getCompactionReserveBytes();

    /** Estimates the size of the flushed rows and large cells in {@code keys}, as if none shared a value. A store may return 0. */
    default long estimateRowBytes(KeyRange keys) {
        return 0;
    }

    /** Estimates by how much the files grow, without a compaction's output, while the flushed keys in {@code [start, end)} are written again. */
    long estimateOverwriteBytes(byte[] start, byte[] end);
}
