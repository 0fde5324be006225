package io.rangeview.storage.rocks;

import io.rangeview.runtime.DescriptorBudget;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.storage.Family;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Status;

/**
 * The tuning of one RocksDB instance, and the owner of its native option objects. See journal/design/row-layout.md.
 *
 * <p>Invariant: RocksDB never flushes by itself, as that could make a part of a checkpoint durable. Its triggers
 * are a full memtable, the recovery from a background error and the shutdown, and each is turned off here.
 */
public final class RocksOptions implements AutoCloseable {
    /** How a store is read. */
    public enum Role {
        /** Every write first reads its row by key. */
        BASE,
        /** Writes are blind and delete often; reads are short key ranges. */
        VIEW
    }

    public static final String COMPACTION_THREAD_NAME = "rocksdb:low";
    public static final String FLUSH_THREAD_NAME = "rocksdb:high";

    static final long SOFT_PENDING_COMPACTION_BYTES = 64L << 30;

    /** A backlog starts at 40% of this, which is twice the number of files that start a compaction of rows. */
    private static final int ROWS_SLOWDOWN_FILE_COUNT = 38;

    private static final int LEVEL_0_SLOWDOWN_FILE_COUNT = 28;
    static final int LEVEL_0_STOP_MARGIN = 16;
    /** Index entries between restart points share their key prefix and omit their block offset, which halves an index. */
    private static final int INDEX_RESTART_INTERVAL = 16;

    /** A compaction has a buffer of this size for each sorted run. */
    private static final int COMPACTION_READAHEAD_BYTES = 256 << 10;

    private static final int COMPACTED_BUFFER_COUNT = 16;
    private static final int FLUSH_THREAD_COUNT = 2;
    private static final long MIB = 1 << 20;
    private static final long UNREACHABLE_MEMTABLE_BYTES = 8L << 30;

    private final NativeObjects nativeObjects = new NativeObjects();
    private final Map<Family, Long> blockBytesByFamily = new EnumMap<>(Family.class);
    private final Role role;
    private final Cache cache;
    private final FlushPacer pacer;
    private final long bufferBytes;
    private final int maxOpenFiles;
    private @Nullable CompactionSpace compactionSpace;
    private @Nullable IndexBudget indexBudget;
    private boolean isSalvaging;
    private long reserveBufferBytes;

    /** {@code bufferBytes} is the size of a full checkpoint. */
    public RocksOptions(Role role, Cache cache, FlushPacer pacer, long bufferBytes) {
        this(role, cache, pacer, bufferBytes, DescriptorBudget.readFromProcess().getMaxStoreFiles());
    }

    /** {@code maxOpenFiles} is -1 for no limit. */
    public RocksOptions(Role role, Cache cache, FlushPacer pacer, long bufferBytes, int maxOpenFiles) {
        this.maxOpenFiles = maxOpenFiles;
        this.pacer = pacer;
        this.role = role;
        this.cache = cache;
        this.bufferBytes = bufferBytes;
        this.reserveBufferBytes = bufferBytes;
    }

    /** Starts RocksDB's shared threads before a database does, because they inherit the priority of their creator. */
    public static void startBackgroundThreads(long bufferBytes) {
        Runnable starter = () -> {
            ThreadPriority.BACKGROUND.applyToCurrentThread();
            Env.getDefault().incBackgroundThreadsIfNeeded(FLUSH_THREAD_COUNT, Priority.HIGH);
            Env.getDefault().incBackgroundThreadsIfNeeded(computeJobCount(bufferBytes) - 1, Priority.LOW);
        };
        CompletableFuture.runAsync(starter, Thread.ofPlatform()::start).join();
    }

    /** Makes the instance share {@code space}, which the caller closes. Otherwise its compactions have no limit. */
    public RocksOptions setCompactionSpace(CompactionSpace space) {
        compactionSpace = space;
        return this;
    }

    /** Lets the files of {@link Family#ROWS} have whole indexes and filters within {@code budget}, unless the role is {@link Role#VIEW}. */
    public RocksOptions setIndexBudget(IndexBudget budget) {
        indexBudget = role == Role.BASE ? budget : null;
        return this;
    }

    @Nullable
    IndexBudget getIndexBudget() {
        return indexBudget;
    }

    /** Bases the disk reserve on the node's whole buffer. A store that gets a part of each buffer has table files of the same size, and so compactions too. */
    public RocksOptions setReserveBufferBytes(long byteCount) {
        reserveBufferBytes = byteCount;
        return this;
    }

    CompactionSpace getCompactionSpace() {
        if (compactionSpace == null) {
            compactionSpace = new CompactionSpace();
            nativeObjects.register(compactionSpace.getFileManager());
        }
        return compactionSpace;
    }

    DBOptions createDatabaseOptions(Path directory, boolean isCreationAllowed, boolean isFormat1) {
        // A compaction's input is about to be deleted, so it should displace nothing in the page cache. RocksJava has
        // no setter for this.
        Properties properties = new Properties();
        properties.setProperty("use_direct_io_for_compaction_reads", String.valueOf(supportsDirectIo(directory)));
        return nativeObjects
                .register(DBOptions.getDBOptionsFromProps(properties))
                .setCompactionReadaheadSize(COMPACTION_READAHEAD_BYTES)
                .setCreateIfMissing(isCreationAllowed)
                .setCreateMissingColumnFamilies(isCreationAllowed)
                .setParanoidChecks(!isSalvaging)
                // Without a WAL, only an atomic flush keeps the families at the same write after a crash.
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setMaxBgErrorResumeCount(0)
                .setListeners(List.of(nativeObjects.register(new RecoveryVeto())))
                .setRateLimiter(pacer.getFileLimiter())
                .setWritableFileMaxBufferSize(256 << 10)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(computeJobCount(bufferBytes))
                .setMaxFileOpeningThreads(2)
                .setMaxOpenFiles(maxOpenFiles)
                .setSkipStatsUpdateOnDbOpen(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setAllowFAllocate(false)
                // The kernel takes random reads of a partly cached file for sequential ones. Scans and compactions
                // read ahead by themselves, except in the large cells of format 1. See journal/design/beyond-memory.md.
                .setAdviseRandomOnOpen(!isFormat1)
                // Gradual writeback and deletion keep a table file from delaying the log's next sync.
                .setBytesPerSync(MIB)
                .setStrictBytesPerSync(true)
                .setSstFileManager(getCompactionSpace().getFileManager())
                .setMaxManifestFileSize(16 * MIB)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(3)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    /** Returns one descriptor per {@link Family}, in order. {@code STATE} is RocksDB's mandatory default family. */
    List<ColumnFamilyDescriptor> createFamilyDescriptors() {
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        for (Family family : Family.values()) {
            byte[] name = family == Family.STATE
                    ? RocksDB.DEFAULT_COLUMN_FAMILY
                    : family.name().toLowerCase(Locale.ROOT).getBytes(StandardCharsets.US_ASCII);
            descriptors.add(new ColumnFamilyDescriptor(
                    name, nativeObjects.register(new ColumnFamilyOptions(createFamilyOptions(family, _ -> {})))));
        }
        return descriptors;
    }

    /** Makes the store open although table files are damaged or missing, and compact none. */
    void enableSalvage() {
        isSalvaging = true;
    }

    boolean isSalvaging() {
        return isSalvaging;
    }

    /** Returns equal options that own their native objects. */
    RocksOptions copyOptions() {
        return new RocksOptions(role, cache, pacer, bufferBytes, maxOpenFiles);
    }

    /** Returns a writer of {@link Family#ROWS} with blocks for keys of {@code keyBytes}. Its caller paces it, and closes it. */
    SstFileWriter createRowFileWriter(int keyBytes) {
        DBOptions writeback = nativeObjects
                .register(new DBOptions())
                .setAllowFAllocate(false)
                .setBytesPerSync(MIB)
                .setStrictBytesPerSync(true);
        return new SstFileWriter(
                nativeObjects.register(new EnvOptions(writeback)),
                createFamilyOptions(Family.ROWS, table -> BlockSizer.scaleBlocks(table, keyBytes)));
    }

    /** Returns the size of the data blocks that {@link #createFamilyDescriptors} has chosen. */
    long getBlockBytes(Family family) {
        return Objects.requireNonNull(blockBytesByFamily.get(family));
    }

    /** Returns the size of a full level 0 and base level, of at most 8 buffers each, which one compaction rewrites. */
    long getMaxCompactionReserveBytes() {
        return COMPACTED_BUFFER_COUNT * bufferBytes;
    }

    /** Returns the most free space that the store keeps for a compaction. */
    long getMaxDiskReserveBytes() {
        return COMPACTED_BUFFER_COUNT * reserveBufferBytes;
    }

    /** Returns the size at which a compaction of {@link Family#ROWS} or {@link Family#LARGE_CELLS} starts another file. */
    static long getTableFileBytes(Family family) {
        return family == Family.LARGE_CELLS ? 8 * MIB : 64 * MIB;
    }

    long getBufferBytes() {
        return bufferBytes;
    }

    int getLevel0SlowdownFileCount(Family family) {
        return family == Family.ROWS ? ROWS_SLOWDOWN_FILE_COUNT : LEVEL_0_SLOWDOWN_FILE_COUNT;
    }

    @Override
    public void close() {
        nativeObjects.close();
    }

    /** RocksDB would fail on a file system without it, such as tmpfs before Linux 6.6. */
    private static boolean supportsDirectIo(Path directory) {
        File probe = directory.resolve("direct-io-probe").toFile();
        try (EnvOptions directWrites = new EnvOptions().setUseDirectWrites(true);
                Options options = new Options();
                SstFileWriter writer = new SstFileWriter(directWrites, options)) {
            writer.open(probe.toString());
            return true;
        } catch (RocksDBException _) {
            return false;
        } finally {
            var _ = probe.delete();
        }
    }

    private static int computeJobCount(long bufferBytes) {
        return Math.clamp(Math.min(Runtime.getRuntime().availableProcessors(), bufferBytes / (32 * MIB)), 3, 8);
    }

    private Options createFamilyOptions(Family family, Consumer<BlockBasedTableConfig> tableEditor) {
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true)
                // A miss then reads one page, and not a file's whole index or filter.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setIndexBlockRestartInterval(INDEX_RESTART_INTERVAL)
                .setPartitionFilters(true);
        // The deletion collector exists only on Options, so the family's options are copied from one.
        Options options = nativeObjects
                .register(new Options())
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(UNREACHABLE_MEMTABLE_BYTES)
                .setDisableAutoCompactions(isSalvaging)
                .setArenaBlockSize(256 << 10)
                .setLevel0SlowdownWritesTrigger(getLevel0SlowdownFileCount(family))
                .setLevel0StopWritesTrigger(getLevel0SlowdownFileCount(family) + LEVEL_0_STOP_MARGIN)
                .setSoftPendingCompactionBytesLimit(SOFT_PENDING_COMPACTION_BYTES);
        switch (family) {
            case ROWS -> tuneRows(options, table);
            case LARGE_CELLS -> tuneLargeCells(options, table);
            case CHANGE_LOG -> BaseTuning.tuneChangeLog(options);
            case STATE -> options.setLevel0FileNumCompactionTrigger(8);
        }
        blockBytesByFamily.put(family, table.blockSize());
        tableEditor.accept(table);
        return options.setTableFormatConfig(table);
    }

    private void tuneRows(Options options, BlockBasedTableConfig table) {
        // The cache could evict a whole filter, and each miss would then read all of it.
        table.setCacheIndexAndFilterBlocks(indexBudget == null);
        switch (role) {
            case BASE -> BaseTuning.tuneRows(options, table, bufferBytes, nativeObjects);
            case VIEW -> ViewTuning.tuneRows(options, table, bufferBytes, nativeObjects);
        }
    }

    private void tuneLargeCells(Options options, BlockBasedTableConfig table) {
        table.setFilterPolicy(nativeObjects.register(new BloomFilter(10)));
        // References are too short for RocksDB's own blob files. These settings limit the space that the values of
        // store format 1 take until they are migrated.
        options.setEnableBlobFiles(true)
                .setMinBlobSize(256)
                .setBlobCompressionType(CompressionType.NO_COMPRESSION)
                .setEnableBlobGarbageCollection(true)
                .setBlobGarbageCollectionAgeCutoff(0.1)
                .setBlobGarbageCollectionForceThreshold(0.5);
        options.setLevel0FileNumCompactionTrigger(8)
                .setMaxBytesForLevelBase(16 * MIB)
                .setTargetFileSizeBase(getTableFileBytes(Family.LARGE_CELLS));
    }

    /** Leaves a full disk to the node, which stops and reopens its stores. */
    private static final class RecoveryVeto extends AbstractEventListener {
        RecoveryVeto() {
            super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
        }

        @Override
        public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
            return false;
        }
    }
}
