package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSink;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Copies writes into RocksDB's memtables, in batches that fit the processor's cache. It encodes each batch itself, because RocksJava would
 * copy every key and value twice in a native call. The encoding is that of db/write_batch.cc, and of the write-ahead logs of all releases:
 *
 * <pre>
 * sequence number (8 bytes), record count (4, little-endian), records
 * record: type (1), column family id (varint), key, and the value or the end of the range, each after its length (varint)
 * </pre>
 */
final class MemtableWriter implements WriteSink, AutoCloseable {
    private static final int BATCH_BYTES = 128 << 10;
    private static final int COUNT_OFFSET = Long.BYTES;
    private static final int HEADER_BYTES = COUNT_OFFSET + Integer.BYTES;
    private static final int DELETION = 0x4;
    private static final int VALUE = 0x5;
    private static final int RANGE_DELETION = 0xE;

    private final Path directory;
    private final RocksDB database;
    private final List<ColumnFamilyHandle> families;
    private final int[] familyIds;
    private final List<BlockSizer> blockSizers;
    private final Consumer<WriteSet.DeleteRange> deletionListener;
    private final WriteOptions options = new WriteOptions().setDisableWAL(true);
    private final ByteWriter batch = new ByteWriter().writeRaw(new byte[HEADER_BYTES]);
    private int recordCount;

    MemtableWriter(
            Path directory,
            RocksDB database,
            List<ColumnFamilyHandle> families,
            List<BlockSizer> blockSizers,
            Consumer<WriteSet.DeleteRange> deletionListener) {
        this.deletionListener = deletionListener;
        this.blockSizers = blockSizers;
        this.directory = directory;
        this.database = database;
        this.families = families;
        this.familyIds = families.stream().mapToInt(ColumnFamilyHandle::getID).toArray();
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        put(family, new ByteSlice(key), new ByteSlice(value));
    }

    @Override
    public void put(Family family, ByteSlice key, ByteSlice value) {
        blockSizers.get(family.ordinal()).addKey(key.getLength());
        if (value.getLength() >= BATCH_BYTES) {
            writeLargeValue(family, key, value);
        } else {
            addRecord(VALUE, family, key, value);
        }
    }

    @Override
    public void delete(Family family, byte[] key) {
        blockSizers.get(family.ordinal()).addKey(key.length);
        addRecord(DELETION, family, new ByteSlice(key), null);
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        deletionListener.accept(new WriteSet.DeleteRange(family, start, end));
        addRecord(RANGE_DELETION, family, new ByteSlice(start), new ByteSlice(end));
    }

    /** Writes the operations that are still in the batch. */
    void writeBatch() {
        if (recordCount == 0) {
            return;
        }
        batch.setInt(COUNT_OFFSET, Integer.reverseBytes(recordCount));
        try (WriteBatch nativeBatch = new WriteBatch(batch.toByteArray())) {
            database.write(options, nativeBatch);
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        }
        batch.truncate(HEADER_BYTES);
        recordCount = 0;
    }

    @Override
    public void close() {
        options.close();
    }

    private void addRecord(int type, Family family, ByteSlice key, @Nullable ByteSlice value) {
        batch.writeByte(type).writeVarLong(familyIds[family.ordinal()]);
        batch.writeVarLong(key.getLength()).writeRaw(key.getArray(), key.getOffset(), key.getLength());
        if (value != null) {
            batch.writeVarLong(value.getLength()).writeRaw(value.getArray(), value.getOffset(), value.getLength());
        }
        recordCount++;
        if (batch.getLength() >= BATCH_BYTES) {
            writeBatch();
        }
    }

    /** Saves two copies on the heap. */
    private void writeLargeValue(Family family, ByteSlice key, ByteSlice value) {
        writeBatch();
        try {
            database.put(
                    families.get(family.ordinal()),
                    options,
                    key.getArray(),
                    key.getOffset(),
                    key.getLength(),
                    value.getArray(),
                    value.getOffset(),
                    value.getLength());
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        }
    }
}
