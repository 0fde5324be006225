package io.rangeview.storage.rocks;

import io.rangeview.storage.Backlog;
import io.rangeview.storage.Family;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Measures how close one RocksDB instance is to a write stall, and disables stalls while its compactions may lack disk space. */
final class WriteStallControl {
    private static final double GROWING_BACKLOG_FRACTION = 0.4;

    /** Level 0 stops writes before its compaction is this many times as large as usual. */
    private static final int MAX_BACKLOG_FACTOR = 4;

    private final RocksDB database;
    private final List<ColumnFamilyHandle> families;
    private final RocksOptions options;
    private volatile boolean areStallsDisabled;

    /** @param families in the order of {@link Family} */
    WriteStallControl(RocksDB database, List<ColumnFamilyHandle> families, RocksOptions options) {
        this.database = database;
        this.families = families;
        this.options = options;
    }

    Backlog refreshBacklog(long tableFileBytes) throws RocksDBException {
        return updateStallTriggers(readCompactionBacklog(), tableFileBytes);
    }

    /** A write stall would never end while compactions wait for space, and would block the deletes that free it. Returns the backlog that counts. */
    private Backlog updateStallTriggers(Backlog backlog, long tableFileBytes) throws RocksDBException {
        long maxInputBytes = areStallsDisabled
                ? tableFileBytes
                : Math.min(tableFileBytes, MAX_BACKLOG_FACTOR * options.getMaxCompactionReserveBytes());
        boolean mayLackSpace =
                backlog != Backlog.NONE && options.getCompactionSpace().getAvailableBytes() < maxInputBytes;
        if (mayLackSpace != areStallsDisabled) {
            for (Family family : Family.values()) {
                int fileCount = mayLackSpace ? Integer.MAX_VALUE / 2 : options.getLevel0SlowdownFileCount(family);
                database.setOptions(
                        families.get(family.ordinal()),
                        MutableColumnFamilyOptions.builder()
                                .setLevel0SlowdownWritesTrigger(fileCount)
                                .setLevel0StopWritesTrigger(fileCount + RocksOptions.LEVEL_0_STOP_MARGIN)
                                .build());
            }
            areStallsDisabled = mayLackSpace;
        }
        return mayLackSpace ? Backlog.NONE : backlog;
    }

    private Backlog readCompactionBacklog() throws RocksDBException {
        double stallFraction = 0;
        for (Family family : Family.values()) {
            ColumnFamilyHandle handle = families.get(family.ordinal());
            double level0FileCount = Long.parseLong(database.getProperty(handle, "rocksdb.num-files-at-level0"));
            double pendingBytes = database.getLongProperty(handle, "rocksdb.estimate-pending-compaction-bytes");
            stallFraction = Math.max(stallFraction, level0FileCount / options.getLevel0SlowdownFileCount(family));
            stallFraction = Math.max(stallFraction, pendingBytes / RocksOptions.SOFT_PENDING_COMPACTION_BYTES);
        }
        return Backlog.classify(stallFraction, GROWING_BACKLOG_FRACTION);
    }
}
