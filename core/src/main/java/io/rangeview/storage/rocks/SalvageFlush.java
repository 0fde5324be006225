package io.rangeview.storage.rocks;

import io.rangeview.storage.FileErrors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Awaits the flush of a store without {@code paranoid_checks}. RocksDB neither repeats such a flush after a failure, nor ends its own wait for it. */
final class SalvageFlush {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private SalvageFlush() {}

    /** Call this after a flush has been requested. */
    static void awaitFlush(RocksDB database, List<ColumnFamilyHandle> families, Path directory)
            throws RocksDBException {
        while (true) {
            if (database.getLongProperty("rocksdb.num-running-flushes") == 0) {
                if (database.getLongProperty("rocksdb.background-errors") > 0) {
                    throw new RocksDBException(readFlushError(directory));
                }
                if (countUnflushedMemtables(database, families) == 0) {
                    return;
                }
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    private static long countUnflushedMemtables(RocksDB database, List<ColumnFamilyHandle> families)
            throws RocksDBException {
        long memtableCount = 0;
        for (ColumnFamilyHandle family : families) {
            memtableCount += database.getLongProperty(family, "rocksdb.num-immutable-mem-table");
        }
        return memtableCount;
    }

    /**
     * RocksDB reports the cause only in its log. If that line is missing or cut short, the log was not writable either, which counts as a full
     * disk. The node then reopens its stores, and any other lasting error recurs there with its cause.
     */
    private static String readFlushError(Path directory) {
        Path logFile = directory.resolve("LOG");
        try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
            return lines.filter(line -> line.contains("background flush error")
                            && line.contains("Accumulated background error counts"))
                    .findFirst()
                    .orElse("a flush failed, and " + logFile + " has no cause; assuming: " + FileErrors.ENOSPC_MESSAGE);
        } catch (IOException exception) {
            return "a flush failed, and " + logFile + " is unreadable: " + exception;
        }
    }
}
