package io.rangeview.storage.rocks;

import io.rangeview.storage.Family;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Compares two ways to store sorted batches of copied rows: the memtable and a flush, or the ingestion of a table file.
 * Costs include the compactions that follow. Arguments: an empty directory, {@code memtable} or {@code ingest}, {@code
 * snapshot} (consecutive batches) or {@code build} (overlapping ones), and the value size. See journal/design/bulk-writes.md.
 */
final class BulkLoadBenchmark {
    private static final int BATCH_BYTES = 32 << 20;
    private static final int BATCH_COUNT = 32;
    private static final int CLIENT_BATCH_BYTES = 1 << 20;
    private static final long COPIED_RANGE_START = 1L << 61;
    private static final long COPIED_RANGE_LENGTH = 1L << 58;

    private final SplittableRandom random = new SplittableRandom(1);
    private final RocksDB database;
    private final ColumnFamilyHandle family;
    private final Options fileOptions;
    private final Path directory;
    private final byte[] value;

    private BulkLoadBenchmark(
            RocksDB database, ColumnFamilyHandle family, Options fileOptions, Path directory, int valueBytes) {
        this.database = database;
        this.family = family;
        this.fileOptions = fileOptions;
        this.directory = directory;
        this.value = new byte[valueBytes];
        random.nextBytes(value);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException, RocksDBException {
        RocksLibrary.load();
        int valueBytes = Integer.parseInt(arguments[3]);
        int familyIndex = (valueBytes < 1024 ? Family.ROWS : Family.LARGE_CELLS).ordinal();
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (Cache cache = new LRUCache(64 << 20);
                FlushPacer pacer = new FlushPacer();
                RocksOptions options = new RocksOptions(RocksOptions.Role.VIEW, cache, pacer, BATCH_BYTES)) {
            DBOptions databaseOptions = options.createDatabaseOptions(Path.of(arguments[0]), true, false);
            List<ColumnFamilyDescriptor> descriptors = options.createFamilyDescriptors();
            try (RocksDB database = RocksDB.open(databaseOptions, arguments[0], descriptors, families);
                    Options fileOptions = new Options(
                            databaseOptions, descriptors.get(familyIndex).getOptions())) {
                new BulkLoadBenchmark(
                                database, families.get(familyIndex), fileOptions, Path.of(arguments[0]), valueBytes)
                        .measureLoad(arguments[1].equals("ingest"), arguments[2].equals("snapshot"));
                families.forEach(ColumnFamilyHandle::close);
            }
        }
    }

    private void measureLoad(boolean isIngested, boolean isConsecutive)
            throws IOException, InterruptedException, RocksDBException {
        for (int batch = 0; batch < 8; batch++) {
            flushBatch(drawClientKeys(BATCH_BYTES));
        }
        waitForCompactions();
        long startNanos = StoreBenchmark.getProcessNanos();
        long startBytes = StoreBenchmark.readWrittenBytes();
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            long length = isConsecutive ? COPIED_RANGE_LENGTH / BATCH_COUNT : COPIED_RANGE_LENGTH;
            long start = COPIED_RANGE_START + (isConsecutive ? batch * length : 0);
            long[] keys = random.longs(BATCH_BYTES / value.length, start, start + length)
                    .sorted()
                    .toArray();
            if (isIngested) {
                ingestBatch(keys);
            } else {
                flushBatch(keys);
            }
            if (batch % 4 == 0) {
                flushBatch(drawClientKeys(CLIENT_BATCH_BYTES));
            }
        }
        waitForCompactions();
        double rowCount = (double) BATCH_COUNT * BATCH_BYTES / value.length;
        System.out.printf(
                "%.2f us of CPU per row, %.2f bytes written per byte%n",
                (StoreBenchmark.getProcessNanos() - startNanos) / 1e3 / rowCount,
                (StoreBenchmark.readWrittenBytes() - startBytes) / rowCount / value.length);
    }

    /** Returns keys on both sides of the copied range. */
    private long[] drawClientKeys(int byteCount) {
        return random.longs(byteCount / value.length, 0, 2 * COPIED_RANGE_START)
                .map(key -> key < COPIED_RANGE_START ? key : key + COPIED_RANGE_LENGTH)
                .sorted()
                .toArray();
    }

    private void flushBatch(long[] keys) throws RocksDBException {
        try (WriteOptions options = new WriteOptions().setDisableWAL(true);
                WriteBatch batch = new WriteBatch();
                FlushOptions flushOptions = new FlushOptions()) {
            for (long key : keys) {
                batch.put(family, encodeKey(key), value);
                if (batch.count() * value.length >= 128 << 10) {
                    database.write(options, batch);
                    batch.clear();
                }
            }
            database.write(options, batch);
            database.flush(flushOptions, family);
        }
    }

    private void ingestBatch(long[] keys) throws IOException, RocksDBException {
        Path file = directory.resolve("ingested.tmp");
        try (EnvOptions envOptions = new EnvOptions();
                SstFileWriter writer = new SstFileWriter(envOptions, fileOptions);
                IngestExternalFileOptions options = new IngestExternalFileOptions().setMoveFiles(true)) {
            writer.open(file.toString());
            for (long key : keys) {
                writer.put(encodeKey(key), value);
            }
            writer.finish();
            database.ingestExternalFile(family, List.of(file.toString()), options);
        }
        Files.deleteIfExists(file);
    }

    private void waitForCompactions() throws InterruptedException, RocksDBException {
        do {
            Thread.sleep(100);
        } while (database.getLongProperty(family, "rocksdb.compaction-pending") > 0
                || database.getLongProperty("rocksdb.num-running-compactions") > 0);
    }

    private static byte[] encodeKey(long key) {
        return ByteBuffer.allocate(32).putLong(key).array();
    }
}
