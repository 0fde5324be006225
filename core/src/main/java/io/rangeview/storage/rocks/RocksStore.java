package io.rangeview.storage.rocks;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Directories;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LevelMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.SstFileMetaData;

/**
 * One RocksDB instance. Its directory also holds its {@link StoreFormat}.
 *
 * <p>Every native call holds {@code usageLock} shared, or the lock of a handle. {@link #close} takes both, so a
 * worker that is still active gets a {@link StorageException} and never touches freed memory.
 */
public final class RocksStore implements StoreReader, AutoCloseable {
    private static final List<Family> ROW_KEY_FAMILIES = List.of(Family.ROWS, Family.LARGE_CELLS);
    private static final long MAX_BATCH_READ_BYTES = 1 << 20;

    private final Path directory;
    private final RocksOptions options;
    private final RocksDB database;
    private final PackCollector packCollector;
    private final WriteStallControl stallControl;
    private volatile boolean hasDeletedImages;

    /** Only the thread of {@link #compactDeletedRanges} uses this. */
    private long nextImagePassNanos = System.nanoTime();

    private final List<ColumnFamilyHandle> families = new ArrayList<>();

    private final List<BlockSizer> blockSizers = new ArrayList<>();
    private final Map<Family, DeletedRangeCompactor> compactors = new EnumMap<>(Family.class);

    /** Only the thread that writes the store uses this. */
    private final List<WriteSet.DeleteRange> unflushedDeletions = new ArrayList<>();

    private final ReadOptions readOptions = new ReadOptions().setValueSizeSoftLimit(MAX_BATCH_READ_BYTES);
    private final StampedLock usageLock = new StampedLock();
    private final Set<RocksHandle> openHandles = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;
    private volatile boolean isCompactingManually;
    private volatile Backlog compactionBacklog = Backlog.NONE;
    private volatile long diskBytes;
    private volatile long tableFileBytes;

    /** Opens or creates the store, and takes over {@code options}. */
    public RocksStore(Path directory, RocksOptions options) {
        this.directory = directory;
        this.options = options;
        this.packCollector = new PackCollector(options.getBufferBytes());
        try {
            database = openDatabase();
        } catch (RuntimeException exception) {
            closeOptions();
            throw exception;
        }
        this.stallControl = new WriteStallControl(database, families, options);
        try {
            startCompactions();
        } catch (RocksDBException exception) {
            close();
            throw RocksErrors.translate(directory, exception);
        }
    }

    /**
     * Writes what {@code source} passes to its sink. It becomes durable only by {@link #flush} (see {@link RocksOptions}),
     * so a crash keeps all of it or none. After a failure, the caller must neither write nor flush.
     */
    public void write(Consumer<WriteSink> source) {
        long stamp = beginUse();
        try (MemtableWriter writer =
                new MemtableWriter(directory, database, families, blockSizers, unflushedDeletions::add)) {
            PackingSink sink = new PackingSink(writer, scan -> {
                writer.writeBatch();
                return openCursor(Family.CHANGE_LOG, null, scan);
            });
            source.accept(sink);
            sink.writePendingRecords();
            writer.writeBatch();
        } finally {
            usageLock.unlockRead(stamp);
        }
    }

    public void flush() {
        long stamp = beginUse();
        try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(!options.isSalvaging())) {
            updateBlockSizes();
            database.flush(flushOptions, families);
            if (options.isSalvaging()) {
                SalvageFlush.awaitFlush(database, families, directory);
            }
            for (WriteSet.DeleteRange deletion : unflushedDeletions) {
                DeletedRangeCompactor compactor = compactors.get(deletion.family());
                if (compactor != null) {
                    compactor.addRange(new KeyRange(deletion.start(), deletion.end()));
                }
            }
            if (unflushedDeletions.stream().anyMatch(RocksStore::deletesImages)) {
                hasDeletedImages = true;
            }
            unflushedDeletions.clear();
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        } finally {
            usageLock.unlockRead(stamp);
        }
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        if (family == Family.CHANGE_LOG) {
            return findPackedValue(this, key);
        }
        return use(() -> database.get(getHandle(family), readOptions, key));
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return use(() -> openRecords(family, null, new Scan(start, end, isReversed, isBulkScan)));
    }

    /**
     * Returns the value of each key in {@link Family#ROWS}. Null does not mean absent: RocksJava also returns it for a failed
     * read, and for the keys beyond {@link #MAX_BATCH_READ_BYTES}.
     */
    public List<byte @Nullable []> tryGetRows(List<byte[]> keys) {
        List<ColumnFamilyHandle> handles = Collections.nCopies(keys.size(), getHandle(Family.ROWS));
        return use(() -> database.multiGetAsList(readOptions, handles, keys));
    }

    public TableFileWriter createTableFileWriter() {
        return use(() -> new TableFileWriter(directory, options.copyOptions(), blockSizers.get(Family.ROWS.ordinal())));
    }

    /** Adds the synced files of {@code rows}, atomically and durably. All earlier writes must be flushed. */
    public void ingestRows(TableFileWriter rows) {
        use(() -> {
            try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
                database.ingestExternalFile(
                        getHandle(Family.ROWS),
                        rows.listFiles(),
                        ingestion.setMoveFiles(true).setWriteGlobalSeqno(false));
            }
            return true;
        });
    }

    /** Opens a bulk scan of all keys from {@code start}. */
    public StoreIterator scanToEnd(Family family, byte[] start) {
        Scan scan = new Scan(start, start, false, true);
        return use(() ->
                register(new RocksCursor(database, getHandle(family), null, scan, false, directory, openHandles)));
    }

    /** Merges all table files of {@code family}, unless some are being compacted. {@code compactRange} would flush. */
    public void compactAllFiles(Family family) {
        use(() -> {
            ColumnFamilyHandle handle = getHandle(family);
            List<LevelMetaData> levels =
                    database.getColumnFamilyMetaData(handle).levels();
            List<SstFileMetaData> files =
                    levels.stream().flatMap(level -> level.files().stream()).toList();
            if (files.isEmpty() || files.stream().anyMatch(SstFileMetaData::beingCompacted)) {
                return List.of();
            }
            try (CompactionOptions compaction = new CompactionOptions()) {
                compaction.setCompression(CompressionType.NO_COMPRESSION);
                compaction.setOutputFileSizeLimit(RocksOptions.getTableFileBytes(family));
                List<String> names =
                        files.stream().map(SstFileMetaData::fileName).toList();
                isCompactingManually = true;
                return database.compactFiles(compaction, handle, names, levels.size() - 1, 0, null);
            } finally {
                isCompactingManually = false;
            }
        });
    }

    /**
     * Compacts the table files that hold deleted key ranges. One thread calls this, again and again.
     *
     * @param pacer gets the number of bytes that a compaction has written, and may block
     * @param freeBytes the free disk space, that a compaction may take
     */
    public void compactDeletedRanges(LongConsumer pacer, LongSupplier freeBytes) {
        // Packs are in blob files, so the size of a deleted range is unknown. A full pass reads only their keys.
        if (hasDeletedImages && System.nanoTime() - nextImagePassNanos >= 0) {
            hasDeletedImages = false;
            nextImagePassNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
            requireNonNull(compactors.get(Family.CHANGE_LOG)).requestFullPass();
        }
        for (DeletedRangeCompactor compactor : compactors.values()) {
            while (tryCompactFiles(compactor, pacer, freeBytes)) {
                refreshStatistics();
            }
        }
    }

    /** Makes {@link #compactDeletedRanges} also drop all overwritten and singly deleted records. */
    public void requestFullCompaction() {
        compactors.values().forEach(DeletedRangeCompactor::requestFullPass);
    }

    /** Ends a running {@link #compactAllFiles} or {@link #compactDeletedRanges}, and with it all compactions. Only {@link #close} may follow. */
    public void abortManualCompaction() {
        if (isCompactingManually && !isClosed) {
            database.abortAllCompactions();
        }
    }

    /** Links the table files into the new {@code checkpointDirectory}, as a store that can be opened. All writes must be flushed. */
    public void createCheckpoint(Path checkpointDirectory) {
        use(() -> {
            try (Checkpoint checkpoint = Checkpoint.create(database)) {
                checkpoint.createCheckpoint(checkpointDirectory.toString());
            }
            return true;
        });
        StoreFormat.CURRENT.writeFormat(checkpointDirectory);
    }

    /** Reads all blocks of all table files, also those that no scan needs. */
    public void verifyChecksums() {
        use(() -> {
            database.verifyChecksum();
            return true;
        });
    }

    /** Returns whether a snapshot or an iterator is open. */
    public boolean hasReaders() {
        return !openHandles.isEmpty();
    }

    /** Returns whether a store was ever created in {@code directory}. */
    public static boolean isCreated(Path directory) {
        // A failed stat is no evidence of a missing file.
        return !Files.notExists(directory.resolve(StoreFormat.FILE_NAME));
    }

    /** Returns whether {@link Family#ROWS} has the descriptors of tablets instead of rows. */
    public boolean hasTablets() {
        return StoreFormat.readFormat(directory) == StoreFormat.TABLETS;
    }

    /** Makes {@link #hasTablets} true, durably. */
    public void markTablets() {
        StoreFormat.TABLETS.writeFormat(directory);
    }

    public Path getDirectory() {
        return directory;
    }

    /** Returns the size of RocksDB's own blob files of large cells, which only store format 1 has. */
    public long getOwnBlobBytes() {
        return use(() -> database.getLongProperty(getHandle(Family.LARGE_CELLS), "rocksdb.total-blob-file-size"));
    }

    public RocksSnapshot openSnapshot() {
        return use(() -> register(new RocksSnapshot()));
    }

    public Backlog getCompactionBacklog() {
        return compactionBacklog;
    }

    /** Returns the space to keep for a compaction's output, once {@code unflushedBytes} are in table files too. */
    public long computeCompactionReserveBytes(long unflushedBytes) {
        return Math.min(tableFileBytes + unflushedBytes, options.getMaxDiskReserveBytes());
    }

    /** Overwritten rows stay until their new versions leave level 0, the base level and the other upper levels, which hold under an eighth of the bytes. */
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        return Math.min(
                estimateFileBytes(Family.ROWS, start, end),
                options.getMaxCompactionReserveBytes() + tableFileBytes / 8);
    }

    /** Returns the share of {@code [start, end)} in the table files of {@code family}. */
    public double estimateFraction(Family family, byte[] start, byte[] end) {
        return (double) estimateFileBytes(family, start, end)
                / Math.max(1, estimateFileBytes(family, new byte[] {0}, new byte[] {-1}));
    }

    public long getDiskBytes() {
        return diskBytes;
    }

    /** Updates {@link #getCompactionBacklog} and {@link #getDiskBytes}, and lets the {@link PackCollector} follow. */
    public void refreshStatistics() {
        compactionBacklog = use(() -> stallControl.refreshBacklog(tableFileBytes));
        tableFileBytes = use(() -> database.getAggregatedLongProperty("rocksdb.total-sst-files-size"));
        diskBytes = tableFileBytes + use(() -> database.getAggregatedLongProperty("rocksdb.total-blob-file-size"));
        use(() -> {
            options.getCompactionSpace()
                    .setPendingBytes(
                            this, database.getAggregatedLongProperty("rocksdb.estimate-pending-compaction-bytes"));
            packCollector.updateOptions(
                    database,
                    getHandle(Family.CHANGE_LOG),
                    options.getCompactionSpace().getAvailableBytes());
            return true;
        });
    }

    /** Waits for the calls in progress, and closes the open snapshots and iterators. */
    @Override
    public void close() {
        isClosed = true;
        long stamp = usageLock.writeLock();
        try {
            openHandles.forEach(RocksHandle::close);
            families.forEach(ColumnFamilyHandle::close);
            database.close();
            options.getCompactionSpace().setPendingBytes(this, 0);
            if (options.getIndexBudget() != null) {
                options.getIndexBudget().setUsedBytes(this, 0);
            }
            closeOptions();
        } finally {
            usageLock.unlockWrite(stamp);
        }
    }

    List<LevelMetaData> listLevels(Family family) {
        return use(() -> database.getColumnFamilyMetaData(getHandle(family)).levels());
    }

    /** Durably removes the files below level 0 that lie within {@code keys}. */
    void deleteTableFiles(Family family, KeyRange keys) {
        use(() -> {
            database.deleteFilesInRanges(getHandle(family), List.of(keys.start(), keys.end()), false);
            return true;
        });
    }

    static long estimateFileBytes(RocksDB database, ColumnFamilyHandle family, KeyRange keys) {
        try (Slice start = new Slice(keys.start());
                Slice end = new Slice(keys.end())) {
            return database.getApproximateSizes(
                            family, List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    public long estimateFileBytes(Family family, byte[] start, byte[] end) {
        return use(() -> estimateFileBytes(database, getHandle(family), new KeyRange(start, end)));
    }

    /** The keys of image logs are longer than those of the change log. */
    private static boolean deletesImages(WriteSet.DeleteRange deletion) {
        return deletion.family() == Family.CHANGE_LOG && deletion.start().length > 2 * Long.BYTES + 1;
    }

    private boolean tryCompactFiles(DeletedRangeCompactor compactor, LongConsumer pacer, LongSupplier freeBytes) {
        DeletedRangeCompactor.Step step =
                use(() -> Optional.ofNullable(compactor.planStep())).orElse(null);
        if (step == null || step.maxOutputBytes() > freeBytes.getAsLong()) {
            return false;
        }
        boolean hasRun;
        isCompactingManually = true;
        long droppedBytes = step.inputBytes() - step.maxOutputBytes();
        options.getCompactionSpace().addExemptBytes(droppedBytes);
        try {
            hasRun = use(() -> compactor.tryRunStep(step));
        } finally {
            isCompactingManually = false;
            options.getCompactionSpace().addExemptBytes(-droppedBytes);
        }
        pacer.accept(hasRun ? step.maxOutputBytes() : 0);
        return hasRun;
    }

    private RocksDB openDatabase() {
        try {
            Directories.createDurably(directory);
            TableFileWriter.deleteUnfinishedFiles(directory);
            StoreFormat format = StoreFormat.readFormat(directory);
            if (format == StoreFormat.VERSION_1 || format == StoreFormat.VERSION_2) {
                StoreFormat.CURRENT.writeFormat(directory);
            }
            List<ColumnFamilyDescriptor> descriptors = options.createFamilyDescriptors();
            ROW_KEY_FAMILIES.forEach(
                    family -> descriptors.get(family.ordinal()).getOptions().setDisableAutoCompactions(true));
            RocksDB opened = RocksDB.open(
                    options.createDatabaseOptions(directory, format == null, format == StoreFormat.VERSION_1),
                    directory.toString(),
                    descriptors,
                    families);
            if (format == null) {
                finishCreation(opened);
            }
            return opened;
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        } catch (CorruptionException exception) {
            throw exception.confineToStore(directory);
        } catch (IOException exception) {
            throw new StorageException("cannot create " + directory + ": " + exception, exception);
        }
    }

    /** A compaction that started with the default block sizes could rewrite gigabytes of long keys with them. */
    private void startCompactions() throws RocksDBException {
        for (Family family : Family.values()) {
            blockSizers.add(new BlockSizer(database, getHandle(family), options.getBlockBytes(family)));
        }
        for (Family family : List.of(Family.ROWS, Family.LARGE_CELLS, Family.CHANGE_LOG)) {
            compactors.put(
                    family,
                    new DeletedRangeCompactor(database, getHandle(family), RocksOptions.getTableFileBytes(family)));
        }
        updateBlockSizes();
        if (options.isSalvaging()) {
            return;
        }
        blockSizers.forEach(BlockSizer::rewriteFilesWithLargeIndexes);
        database.enableAutoCompaction(
                ROW_KEY_FAMILIES.stream().map(this::getHandle).toList());
    }

    private void updateBlockSizes() throws RocksDBException {
        IndexBudget budget = options.getIndexBudget();
        if (budget != null) {
            budget.setUsedBytes(
                    this, database.getLongProperty(getHandle(Family.ROWS), "rocksdb.estimate-table-readers-mem"));
        }
        for (Family family : Family.values()) {
            blockSizers
                    .get(family.ordinal())
                    .updateOptions(family == Family.ROWS && budget != null && budget.hasRoom());
        }
    }

    private void finishCreation(RocksDB opened) {
        try {
            if (opened.getLatestSequenceNumber() > 0) {
                throw new CorruptionException("the store in " + directory + " has data but no FORMAT file");
            }
            StoreFormat.CURRENT.writeFormat(directory);
        } catch (StorageException exception) {
            opened.close();
            throw exception;
        }
    }

    private void closeOptions() {
        readOptions.close();
        options.close();
    }

    private static byte @Nullable [] findPackedValue(StoreReader reader, byte[] key) {
        try (StoreIterator iterator =
                reader.openIterator(Family.CHANGE_LOG, key, KeyRange.getSuccessor(key), false, false)) {
            return iterator.next() ? iterator.getValue() : null;
        }
    }

    private StoreIterator openRecords(Family family, @Nullable Snapshot snapshot, Scan scan) {
        return family == Family.CHANGE_LOG
                ? new UnpackingIterator(scan, packScan -> openCursor(family, snapshot, packScan))
                : openCursor(family, snapshot, scan);
    }

    private RocksCursor openCursor(Family family, @Nullable Snapshot snapshot, Scan scan) {
        return register(new RocksCursor(database, getHandle(family), snapshot, scan, true, directory, openHandles));
    }

    private <T extends RocksHandle> T register(T handle) {
        openHandles.add(handle);
        return handle;
    }

    private ColumnFamilyHandle getHandle(Family family) {
        return families.get(family.ordinal());
    }

    private interface NativeCall<T> {
        T call() throws RocksDBException;
    }

    private <T> T use(NativeCall<T> call) {
        long stamp = beginUse();
        try {
            return call.call();
        } catch (RocksDBException exception) {
            throw RocksErrors.translate(directory, exception);
        } finally {
            usageLock.unlockRead(stamp);
        }
    }

    private long beginUse() {
        long stamp = usageLock.readLock();
        if (isClosed) {
            usageLock.unlockRead(stamp);
            throw new StorageException("the store in " + directory + " is closed");
        }
        return stamp;
    }

    /** Many threads may read it at once. Each read holds {@code releaseLock} shared. */
    public final class RocksSnapshot implements StoreSnapshot, RocksHandle {
        private final Snapshot snapshot = database.getSnapshot();
        private final StampedLock releaseLock = new StampedLock();
        private volatile @Nullable ReadOptions pointReadOptions;
        private boolean isReleased;

        private RocksSnapshot() {}

        /** As {@link RocksStore#tryGetRows}. */
        public List<byte @Nullable []> tryGetRows(List<byte[]> keys) {
            List<ColumnFamilyHandle> handles = Collections.nCopies(keys.size(), getHandle(Family.ROWS));
            return read(() -> database.multiGetAsList(getPointReadOptions(), handles, keys));
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            return family == Family.CHANGE_LOG ? findPackedValue(this, key) : readValue(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            return use(() -> read(() -> openRecords(family, snapshot, new Scan(start, end, isReversed, isBulkScan))));
        }

        @Override
        public void close() {
            long stamp = releaseLock.writeLock();
            try {
                if (!isReleased) {
                    isReleased = true;
                    CloseHelper.close(pointReadOptions);
                    database.releaseSnapshot(snapshot);
                    openHandles.remove(this);
                }
            } finally {
                releaseLock.unlockWrite(stamp);
            }
        }

        private byte @Nullable [] readValue(Family family, byte[] key) {
            return read(() -> database.get(getHandle(family), getPointReadOptions(), key));
        }

        private ReadOptions getPointReadOptions() {
            ReadOptions current = pointReadOptions;
            return current == null ? createPointReadOptions() : current;
        }

        private synchronized ReadOptions createPointReadOptions() {
            ReadOptions current = pointReadOptions;
            if (current == null) {
                current = new ReadOptions().setSnapshot(snapshot).setValueSizeSoftLimit(MAX_BATCH_READ_BYTES);
                pointReadOptions = current;
            }
            return current;
        }

        private <T> T read(NativeCall<T> call) {
            long stamp = releaseLock.readLock();
            try {
                if (isReleased) {
                    throw new StorageException("a snapshot of the store in " + directory + " is closed");
                }
                return call.call();
            } catch (RocksDBException exception) {
                throw RocksErrors.translate(directory, exception);
            } finally {
                releaseLock.unlockRead(stamp);
            }
        }
    }
}
