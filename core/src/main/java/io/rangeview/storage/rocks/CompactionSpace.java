package io.rangeview.storage.rocks;

import io.rangeview.storage.StorageException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Limits the total input size of the running compactions of a node's RocksDB instances. RocksDB postpones a compaction that exceeds the
 * limit, and tries it again a second later. Thread-safe.
 *
 * <p>Its test is {@code running inputs + new inputs + buffer size + size of all files <= maximum space}. Reaching the maximum space also
 * fails flushes, so that is unreachable here, and the buffer size takes up the difference. See journal/design/disk-reservations.md.
 */
public final class CompactionSpace implements AutoCloseable {
    private static final long UNREACHABLE_BYTES = 1L << 60;
    private static final long DELETED_BYTES_PER_SECOND = 1L << 30;
    private static final long DELETION_STEP_BYTES = 4 << 20;

    /** Table files are deleted at once while this share of all of them waits for deletion. */
    private static final double MAX_UNDELETED_FRACTION = 0.75;

    private final SstFileManager fileManager;
    private final Map<RocksStore, Long> pendingBytesByStore = new ConcurrentHashMap<>();
    private volatile long availableBytes = UNREACHABLE_BYTES;
    private long exemptBytes;

    public CompactionSpace() {
        try {
            fileManager = new SstFileManager(
                    Env.getDefault(), null, DELETED_BYTES_PER_SECOND, MAX_UNDELETED_FRACTION, DELETION_STEP_BYTES);
        } catch (RocksDBException exception) {
            throw new StorageException("cannot create RocksDB's file manager: " + exception.getMessage(), exception);
        }
        fileManager.setMaxAllowedSpaceUsage(UNREACHABLE_BYTES);
    }

    public synchronized void setAvailableBytes(long byteCount) {
        availableBytes = Math.clamp(byteCount, 0, UNREACHABLE_BYTES);
        updateLimit();
    }

    long getAvailableBytes() {
        return availableBytes;
    }

    /** Raises the limit by the input that a manual compaction drops. Call it again with {@code -byteCount} afterwards. */
    synchronized void addExemptBytes(long byteCount) {
        exemptBytes += byteCount;
        updateLimit();
    }

    /** Returns RocksDB's estimate of what the compactions of all instances have yet to rewrite. */
    public long sumPendingBytes() {
        return pendingBytesByStore.values().stream().mapToLong(Long::longValue).sum();
    }

    void setPendingBytes(RocksStore store, long byteCount) {
        pendingBytesByStore.compute(store, (_, _) -> byteCount == 0 ? null : byteCount);
    }

    SstFileManager getFileManager() {
        return fileManager;
    }

    @Override
    public void close() {
        fileManager.close();
    }

    private void updateLimit() {
        fileManager.setCompactionBufferSize(
                Math.max(0, UNREACHABLE_BYTES - fileManager.getTotalSize() - availableBytes - exemptBytes));
    }
}
