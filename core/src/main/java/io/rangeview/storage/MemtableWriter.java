package io.rangeview.storage;

import java.nio.file.Path;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Copies a {@link WriteBuffer} into RocksDB's memtables, in small batches at the pace of a {@link FlushPacer}. */
final class MemtableWriter implements WriteSink, AutoCloseable {
    private static final int BATCH_BYTES = 128 << 10;

    /** A record costs about as much CPU as this many more bytes. */
    private static final int RECORD_OVERHEAD_BYTES = 100;

    private final Path directory;
    private final RocksDB database;
    private final List<ColumnFamilyHandle> families;
    private final FlushPacer pacer;
    private final WriteOptions options = new WriteOptions().setDisableWAL(true);
    private final WriteBatch batch = new WriteBatch();
    private long batchBytes;
    private long batchStartNanos = System.nanoTime();

    private interface BatchOperation {
        void addToBatch(ColumnFamilyHandle family) throws RocksDBException;
    }

    MemtableWriter(Path directory, RocksDB database, List<ColumnFamilyHandle> families, FlushPacer pacer) {
        this.directory = directory;
        this.database = database;
        this.families = families;
        this.pacer = pacer;
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        addOperation(family, key.length + value.length, handle -> batch.put(handle, key, value));
    }

    @Override
    public void delete(Family family, byte[] key) {
        addOperation(family, key.length, handle -> batch.delete(handle, key));
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        addOperation(family, start.length + end.length, handle -> batch.deleteRange(handle, start, end));
    }

    /** Writes the operations that are still in the batch. */
    void writeBatch() throws RocksDBException {
        database.write(options, batch);
        batch.clear();
    }

    @Override
    public void close() {
        batch.close();
        options.close();
    }

    private void addOperation(Family family, int byteCount, BatchOperation operation) {
        try {
            operation.addToBatch(families.get(family.ordinal()));
            batchBytes += byteCount + RECORD_OVERHEAD_BYTES;
            if (batchBytes >= BATCH_BYTES) {
                writeBatch();
                pacer.waitAfterWork(batchStartNanos, batchBytes);
                batchBytes = 0;
                batchStartNanos = System.nanoTime();
            }
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        }
    }
}
