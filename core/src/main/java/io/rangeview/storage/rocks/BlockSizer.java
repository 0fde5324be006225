package io.rangeview.storage.rocks;

import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.TableProperties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scales the blocks of one family's new table files with the length of its keys. An open file pins one key for each block of its index,
 * which has one key for each data block. With blocks no larger than a key, every key would be pinned. See journal/bugs/memory/table-index-memory.md.
 *
 * <p>Any thread may add keys and compute their size. Only the thread that writes the store calls the other methods.
 */
final class BlockSizer {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlockSizer.class);

    /** With the default sizes, keys up to this length pin at most 1/1024 of a file. */
    private static final int SHORT_KEY_BYTES = 128;

    private static final int MAX_KEY_BYTES = 512 << 10;
    private static final int KEYS_PER_DATA_BLOCK = 16;
    private static final int KEYS_PER_INDEX_BLOCK = 32;

    /** All tables share the family, so a few long keys must not enlarge its blocks. */
    private static final int MIN_LONG_KEY_COUNT = 2048;

    private static final int FLUSHES_PER_MEASUREMENT = 64;

    /** A file is rewritten if it pins more than this, and more than 1/16 of its data. */
    private static final long MAX_PINNED_BYTES = 1 << 20;

    private final RocksDB database;
    private final ColumnFamilyHandle family;
    private final long defaultBlockBytes;

    /** The bytes of long keys, by the binary logarithm of their length. Removed keys count until the next measurement. */
    private final long[] keyBytesByExponent = new long[Integer.SIZE];

    private int appliedKeyBytes = SHORT_KEY_BYTES;
    private boolean isPartitioned = true;
    private int flushCount;

    BlockSizer(RocksDB database, ColumnFamilyHandle family, long defaultBlockBytes) {
        this.database = database;
        this.family = family;
        this.defaultBlockBytes = defaultBlockBytes;
        measureFiles();
    }

    /** Returns whether the key is long. */
    boolean addKey(int keyBytes) {
        if (keyBytes > SHORT_KEY_BYTES) {
            addKeys(1, keyBytes);
        }
        return keyBytes > SHORT_KEY_BYTES;
    }

    /** Gives {@code table}, which has the default sizes, those for a result of {@link #computeKeyBytes}. */
    static void scaleBlocks(BlockBasedTableConfig table, int keyBytes) {
        table.setBlockSize(Math.max(table.blockSize(), (long) KEYS_PER_DATA_BLOCK * keyBytes))
                .setMetadataBlockSize((long) KEYS_PER_INDEX_BLOCK * keyBytes);
    }

    private synchronized void addKeys(long keyCount, long keyBytes) {
        if (keyBytes > SHORT_KEY_BYTES) {
            keyBytesByExponent[Long.SIZE - Long.numberOfLeadingZeros(keyBytes - 1)] += keyCount * keyBytes;
        }
    }

    /**
     * Call this before each flush, and before the first compaction.
     *
     * @param allowsWholeIndexes whether the {@link IndexBudget} has room. The indexes of long keys are always partitioned
     */
    void updateOptions(boolean allowsWholeIndexes) throws RocksDBException {
        if (++flushCount % FLUSHES_PER_MEASUREMENT == 0 && appliedKeyBytes > SHORT_KEY_BYTES) {
            measureFiles();
        }
        int keyBytes = computeKeyBytes();
        boolean needsPartitions = !allowsWholeIndexes || keyBytes > SHORT_KEY_BYTES;
        if (keyBytes != appliedKeyBytes || needsPartitions != isPartitioned) {
            IndexType indexType = needsPartitions ? IndexType.kTwoLevelIndexSearch : IndexType.kBinarySearch;
            database.setOptions(
                    family,
                    createTableOptions(
                            "block_size=" + Math.max(defaultBlockBytes, (long) KEYS_PER_DATA_BLOCK * keyBytes)
                                    + ";metadata_block_size=" + KEYS_PER_INDEX_BLOCK * keyBytes
                                    + ";index_type=" + indexType + ";partition_filters=" + needsPartitions));
            isPartitioned = needsPartitions;
            appliedKeyBytes = keyBytes;
        }
    }

    /** Rewrites the files of long keys that have the default sizes, as those of 0.2.0 do. No compaction may be running. */
    void rewriteFilesWithLargeIndexes() {
        if (appliedKeyBytes == SHORT_KEY_BYTES) {
            return;
        }
        try (CompactionOptions options = new CompactionOptions().setCompression(CompressionType.NO_COMPRESSION)) {
            Map<String, TableProperties> propertiesByPath = database.getPropertiesOfAllTables(family);
            for (LevelMetaData level : database.getColumnFamilyMetaData(family).levels()) {
                for (SstFileMetaData file : level.files()) {
                    TableProperties properties = propertiesByPath.get(file.path() + file.fileName());
                    if (properties != null
                            && properties.getTopLevelIndexSize()
                                    > Math.max(MAX_PINNED_BYTES, properties.getDataSize() / 16)) {
                        database.compactFiles(options, family, List.of(file.fileName()), level.level(), 0, null);
                    }
                }
            }
        } catch (RocksDBException exception) {
            LOGGER.warn(
                    "Cannot rewrite the table files with large indexes in {}: {}",
                    database.getName(),
                    exception.getMessage());
        }
    }

    /** Returns the greatest length at and above which the keys have the bytes of {@link #MIN_LONG_KEY_COUNT} such keys. */
    synchronized int computeKeyBytes() {
        long totalBytes = 0;
        for (int exponent = keyBytesByExponent.length - 1; (1L << exponent) > SHORT_KEY_BYTES; exponent--) {
            totalBytes += keyBytesByExponent[exponent];
            if (totalBytes >> exponent >= MIN_LONG_KEY_COUNT) {
                return (int) Math.min(1L << exponent, MAX_KEY_BYTES);
            }
        }
        return SHORT_KEY_BYTES;
    }

    private synchronized void measureFiles() {
        try {
            var files = database.getPropertiesOfAllTables(family).values();
            Arrays.fill(keyBytesByExponent, 0);
            for (TableProperties file : files) {
                // A stored key ends with its sequence number.
                addKeys(file.getNumEntries(), file.getRawKeySize() / Math.max(1, file.getNumEntries()) - Long.BYTES);
            }
        } catch (RocksDBException exception) {
            // The read that needs a damaged file reports it. The other files stay usable until then.
            LOGGER.warn(
                    "Cannot read the properties of the table files in {}: {}",
                    database.getName(),
                    exception.getMessage());
        }
    }

    /** RocksDB can change table options while it runs, but RocksJava's builder has no method for them. */
    static MutableColumnFamilyOptions createTableOptions(String tableOptions) {
        try {
            Constructor<MutableColumnFamilyOptions> constructor =
                    MutableColumnFamilyOptions.class.getDeclaredConstructor(String[].class, String[].class);
            constructor.setAccessible(true);
            return constructor.newInstance(
                    new String[] {"block_based_table_factory"}, new String[] {"{" + tableOptions + "}"});
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot construct RocksJava's MutableColumnFamilyOptions", exception);
        }
    }
}
