package io.rangeview.storage.blob;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.MaintenancePacer;
import io.rangeview.storage.RangeHandler;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSink;
import io.rangeview.storage.rocks.FlushPacer;
import io.rangeview.storage.rocks.RocksStore;
import io.rangeview.storage.rocks.TableFileChecks;
import io.rangeview.storage.rocks.TableFileWriter;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.storage.space.DiskPriority;
import io.rangeview.storage.space.DiskReservations;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The durable layer of a store. RocksDB holds all keys, but for {@link Family#LARGE_CELLS} only a {@link BlobReference} to
 * the value in a blob file. Each flush writes or extends one such file and syncs it before RocksDB flushes the references, and a
 * {@link BlobCollector} frees the space. Thread-safe. See journal/design/blob-files.md.
 */
public final class BlobStore implements AutoCloseable {
    /** The collector frees garbage before it reaches this fraction of the blob files; see {@link CollectionPolicy}. */
    private static final double MAX_GARBAGE_FRACTION = 0.3;

    private static final int MAX_SUMMED_CELL_COUNT = 100_000;
    private static final int SAMPLED_CELL_COUNT = 1000;

    /** A file stops growing at this fraction of the store's files, so that the collector has files of different ages to choose from. */
    private static final int MIN_FILE_COUNT = 32;

    private static final int MIN_APPENDED_FILE_DIVISOR = 64;
    private static final long MIN_RECLAIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MIN_FILES_PER_GROUP = 8;

    private final RocksStore database;
    private final boolean appendsToFiles;
    private final DiskReservations disk;
    private final FlushPacer pacer;
    private final long targetFileBytes;
    private final BlobFiles files;
    private final ReferenceCache referenceCache;
    private final ReferenceIndex index;
    private final CollectionSchedule schedule = new CollectionSchedule();
    private final Map<Long, BlobWriter.Tail> tailsByGroup = new HashMap<>();
    private @Nullable CollectorThread collectorThread;
    private volatile @Nullable BlobCollector collector;
    private volatile long blobBytes;
    private volatile long maxBlobFileBytes;
    private long reclaimedFlushCount = -1;
    private long nextReclaimNanos = System.nanoTime();

    /** A snapshot, and the blob files that it keeps, with their sizes at its time. */
    public record Checkpoint(StoreSnapshot snapshot, Map<Path, Long> blobFileSizes) {}

    /** Takes over {@code database}. */
    public BlobStore(RocksStore database, FlushPacer pacer, BlobOptions options) {
        this(database, pacer, options, DiskReservations.createBlocking(database.getDirectory()));
    }

    public BlobStore(RocksStore database, FlushPacer pacer, BlobOptions options, DiskReservations disk) {
        this.disk = disk;
        this.database = database;
        this.pacer = pacer;
        this.appendsToFiles = options.appendsToFiles();
        this.targetFileBytes = options.targetFileBytes();
        this.referenceCache = new ReferenceCache(database, options.referenceCacheBytes());
        this.index = new ReferenceIndex(database, referenceCache);
        try {
            this.files = new BlobFiles(
                    database.getDirectory(),
                    new DuplicateIndex(options.duplicateIndexBytes()),
                    new FileGroups(targetFileBytes),
                    options.descriptorPermits());
        } catch (RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    /** Returns whether {@code storedValue} is a reference. A relocation replaces it in RocksDB only, so it must not be cached. */
    public static boolean isReference(Family family, byte @Nullable [] storedValue) {
        return family == Family.LARGE_CELLS && storedValue != null && BlobReference.decode(storedValue) != null;
    }

    /** Compares two records as RocksDB holds them, in different stores. Of large cells it compares the sizes and checksums, if both have them. */
    public static boolean mayHaveEqualValues(Family family, byte[] storedValue, byte[] otherStoredValue) {
        if (family != Family.LARGE_CELLS) {
            return Arrays.equals(storedValue, otherStoredValue);
        }
        BlobReference reference = BlobReference.decode(storedValue);
        BlobReference other = BlobReference.decode(otherStoredValue);
        return Stream.of(reference, other).anyMatch(each -> each == null || each.kind() == BlobReference.Kind.FORMAT_2)
                || (requireNonNull(reference).length() == requireNonNull(other).length()
                        && reference.checksum() == other.checksum());
    }

    public Path getDirectory() {
        return database.getDirectory();
    }

    /** Prepares {@code writes} for the memory layer. Never waits for the disk. */
    public DeduplicatedWrites deduplicateWrites(WriteSet writes) {
        return new DeduplicatedWrites(writes, files);
    }

    /**
     * Writes what the sources pass to their sinks, calls {@code onReadable}, and makes the writes durable. A crash keeps all of
     * them or none. One thread calls this, and not again after a failure. The calls are numbered from 1.
     *
     * @param largeCellSource has the writes of {@link Family#LARGE_CELLS}
     * @param otherSource has those of all other families
     */
    public void writeDurably(
            Consumer<WriteSink> largeCellSource, Consumer<WriteSink> otherSource, Runnable onReadable) {
        long flushNumber = index.getFlushCount() + 1;
        try (DeduplicatingWriter writer = new DeduplicatingWriter(files, pacer::waitForBlobWrite, flushNumber)) {
            long limitBytes = computeAppendLimitBytes();
            tailsByGroup.values().removeIf(tail -> tail.file().byteCount() >= limitBytes);
            if (!appendsToFiles) {
                tailsByGroup.remove(FileGroups.COMMON_GROUP);
            }
            writer.continueFiles(tailsByGroup);
            SeparatingSink sink = new SeparatingSink(writer, files.getGroups());
            largeCellSource.accept(sink);
            writer.syncFiles();
            // The collector sees the file only from here on, and so never counts it without its references.
            index.runExclusively(() -> {
                writer.publishFiles();
                referenceCache.writeThrough(otherSource, sink::publishReferences);
                onReadable.run();
                database.flush();
                index.recordFlush();
                sink.reportChanges(schedule);
            });
        }
    }

    /** As {@link #writeDurably}, for {@code writes} of {@link Family#ROWS} alone. The call gets no number. */
    public void writeRowsDurably(WriteSet writes, Runnable onReadable) {
        index.runExclusively(() -> {
            database.write(sink -> writes.copyTo(Set.of(Family.ROWS), sink));
            onReadable.run();
            database.flush();
        });
    }

    /** Never blocks. */
    public BulkCellWriter createCellWriter() {
        return new BulkCellWriter(files);
    }

    /** See {@link RocksStore#ingestRows}. */
    public void ingestRows(TableFileWriter rows) {
        index.runExclusively(() -> database.ingestRows(rows));
    }

    /** See {@link io.rangeview.storage.Store#setRangeHandler}. */
    public void setRangeHandler(RangeHandler handler) {
        files.getGroups().setRangeHandler(handler);
    }

    /** Returns what RocksDB holds, which for a large cell is a reference. */
    public byte @Nullable [] get(Family family, byte[] key) {
        return family == Family.LARGE_CELLS ? referenceCache.readReference(key) : database.get(family, key);
    }

    /** Opens a snapshot of RocksDB, in which large cells are references. */
    public StoreSnapshot openSnapshot() {
        return database.openSnapshot();
    }

    /** Returns the large cell at {@code key}, of which {@code reader} returns the value, a reference or null. */
    public byte @Nullable [] resolveLargeCell(byte[] key, Supplier<byte @Nullable []> reader) {
        BlobFiles.Epoch epoch = files.pinEpoch();
        try {
            byte[] storedValue = reader.get();
            return storedValue == null ? null : new StoredCell(key, storedValue).readValue(files);
        } finally {
            epoch.unpin();
        }
    }

    /** Returns the snapshot that {@code opener} opens, with values in place of its references. */
    public StoreSnapshot resolveSnapshot(Supplier<StoreSnapshot> opener) {
        BlobFiles.Epoch epoch = files.pinEpoch();
        try {
            return new BlobSnapshot(opener.get(), files, epoch);
        } catch (RuntimeException exception) {
            epoch.unpin();
            throw exception;
        }
    }

    /** Starts the garbage collection on a thread of its own, once. */
    public void startMaintenance(MaintenancePacer maintenancePacer) {
        startMaintenance(maintenancePacer, () -> true);
    }

    /** As {@link #startMaintenance(MaintenancePacer)}, but it starts no work while {@code isEnabled} is false. */
    public synchronized void startMaintenance(MaintenancePacer maintenancePacer, BooleanSupplier isEnabled) {
        CollectorThread thread = createCollectorThread(maintenancePacer);
        thread.start(database.getDirectory().getFileName() + "-blobs", () -> {
            if (isEnabled.getAsBoolean()) {
                collectGarbage(thread::waitForBudget);
            }
        });
        collectorThread = thread;
    }

    /**
     * Does the garbage collection that is due. One thread calls this, always with the same {@code collectionPacer}. Any failure but
     * corruption, such as a full disk, only postpones the collection.
     */
    public void collectGarbage(LongConsumer collectionPacer) {
        BlobCollector startedCollector =
                Objects.requireNonNullElseGet(collector, () -> createCollector(collectionPacer));
        collector = startedCollector;
        try {
            requestReclaimIfDue(startedCollector);
            startedCollector.collectGarbage();
        } catch (CorruptionException exception) {
            index.recordFailure(exception);
            throw exception;
        } catch (RuntimeException exception) {
            schedule.recordChanges(0, false);
            throw exception;
        }
    }

    /** Returns a thread that is paced like this store's garbage collection, and not started. */
    public CollectorThread createCollectorThread(MaintenancePacer maintenancePacer) {
        return new CollectorThread(pacer, maintenancePacer);
    }

    /** Links the table files into the new {@code checkpointDirectory}. No {@link #writeDurably} may be running. */
    public Checkpoint createCheckpoint(Path checkpointDirectory) {
        return index.callExclusively(() -> {
            database.createCheckpoint(checkpointDirectory);
            StoreSnapshot snapshot = openResolvedSnapshot();
            return new Checkpoint(
                    snapshot,
                    files.listCurrentFiles().stream().collect(Collectors.toMap(BlobFile::path, BlobFile::byteCount)));
        });
    }

    /** Opens a snapshot of the flushed records, with values in place of references. */
    public StoreSnapshot openResolvedSnapshot() {
        return resolveSnapshot(database::openSnapshot);
    }

    /** As {@link #openResolvedSnapshot}, for many readers. */
    public SharedSnapshot openSharedSnapshot() {
        return new SharedSnapshot(database, files, referenceCache);
    }

    /** Returns the table files. Only this store may write them. */
    public RocksStore getDatabase() {
        return database;
    }

    /** Estimates the size of the table and blob files that the flushed records in {@code keys} take. */
    public long estimateStoredBytes(Family family, KeyRange keys) {
        long tableFileBytes = database.estimateFileBytes(family, keys.start(), keys.end());
        if (family != Family.LARGE_CELLS) {
            return tableFileBytes;
        }
        long sampledBytes = 0;
        try (StoreIterator cells = database.openIterator(family, keys.start(), keys.end(), false, true)) {
            for (int cellCount = 0; cells.next(); cellCount++) {
                if (cellCount == SAMPLED_CELL_COUNT) {
                    long sampledFileBytes = database.estimateFileBytes(family, keys.start(), cells.getKey());
                    return tableFileBytes
                            + (long) ((double) sampledBytes * tableFileBytes / Math.max(1, sampledFileBytes));
                }
                ByteReader storedValue = cells.borrowValue();
                int storedBytes = storedValue.getRemaining();
                BlobReference reference = BlobReference.readFrom(storedValue);
                sampledBytes += reference == null ? storedBytes : reference.length();
            }
        }
        return tableFileBytes + sampledBytes;
    }

    /** Throws the failure of an earlier write, or the corruption that the garbage collection has found. */
    public void checkNoFailure() {
        index.checkNoFailure();
    }

    /** See {@link RocksStore#tryGetRows}. */
    public List<byte @Nullable []> tryGetRows(List<byte[]> keys) {
        return database.tryGetRows(keys);
    }

    public Backlog getCompactionBacklog() {
        return database.getCompactionBacklog();
    }

    /** See {@link io.rangeview.storage.DiskTier#listFileChecks}. No cache has the values of blob files, so scans find their other damage. */
    public List<LongSupplier> listFileChecks() {
        List<LongSupplier> checks = new ArrayList<>(TableFileChecks.listChecks(database));
        checks.add(() -> {
            files.checkFilesExist();
            return 0;
        });
        return checks;
    }

    public BlobUsage getBlobUsage() {
        BlobCollector startedCollector = collector;
        return startedCollector == null ? new BlobUsage(blobBytes, 0, 0) : startedCollector.getUsage();
    }

    public long getDiskBytes() {
        return database.getDiskBytes() + blobBytes;
    }

    public long getPendingCollectionBytes() {
        BlobCollector startedCollector = collector;
        return startedCollector == null ? 0 : startedCollector.getPendingBytes();
    }

    public DiskReservations getDisk() {
        return disk;
    }

    /** Returns the space for one {@linkplain RocksStore#computeCompactionReserveBytes compaction} or for the rewrite of any one blob file. */
    public long computeCompactionReserveBytes(long unflushedBytes) {
        return Math.max(database.computeCompactionReserveBytes(unflushedBytes), maxBlobFileBytes);
    }

    /** See {@link io.rangeview.storage.Store#estimateOverwriteBytes}. */
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        refreshStatistics();
        // The share of the keys is too low for cells that are larger than the others.
        long overwrittenBytes = Math.max(
                (long) (database.estimateFraction(Family.LARGE_CELLS, start, end) * blobBytes),
                Math.min(blobBytes, sumFirstBlobLengths(start, end)));
        // The collector rewrites a file beside others only if their live records fit in half of the free space.
        long maxFileBytes = Math.max(targetFileBytes, files.getMaxFileBytes());
        long maxGrowthBytes = (long) (MAX_GARBAGE_FRACTION * blobBytes) + 2 * maxFileBytes;
        return database.estimateOverwriteBytes(start, end) + Math.min(overwrittenBytes, maxGrowthBytes);
    }

    private long sumFirstBlobLengths(byte[] start, byte[] end) {
        long byteCount = 0;
        LongHashSet countedLocations = new LongHashSet();
        try (StoreIterator cells = database.openIterator(Family.LARGE_CELLS, start, end, false, true)) {
            for (int cellCount = 0; cellCount < MAX_SUMMED_CELL_COUNT && cells.next(); cellCount++) {
                BlobReference reference = BlobReference.decode(cells.getValue());
                if (reference != null
                        && countedLocations.add(((long) reference.fileNumber() << Integer.SIZE) + reference.offset())) {
                    byteCount += reference.length();
                }
            }
        }
        return byteCount;
    }

    /** Updates {@link #getCompactionBacklog} and {@link #getDiskBytes}. */
    public void refreshStatistics() {
        database.refreshStatistics();
        blobBytes = files.getByteCount();
        maxBlobFileBytes = files.getMaxFileBytes();
    }

    @Override
    public synchronized void close() {
        if (collectorThread != null) {
            collectorThread.requestStop();
            database.abortManualCompaction();
            collectorThread.close();
            collectorThread = null;
        }
        database.close();
        files.close();
    }

    BlobCollector createCollector(LongConsumer collectionPacer) {
        return createCollector(collectionPacer, () -> Math.max(0, disk.getAvailableBytes(DiskPriority.RECLAIM)));
    }

    BlobCollector createCollector(LongConsumer collectionPacer, LongSupplier freeBytes) {
        return new BlobCollector(database, files, index, schedule, collectionPacer, targetFileBytes, freeBytes);
    }

    /** See {@link io.rangeview.storage.Store#reclaimNextRangeDeletions}. */
    public void reclaimNextRangeDeletions() {
        schedule.startReclaimPeriod(System.nanoTime());
    }

    /** Ordinarily later writes cause the compactions and collections that free deleted records, but a full disk has none. */
    private void requestReclaimIfDue(BlobCollector startedCollector) {
        if (index.getFlushCount() != reclaimedFlushCount
                && System.nanoTime() - nextReclaimNanos >= 0
                && disk.getLevel().isAtLeast(DiskLevel.FULL)) {
            reclaimedFlushCount = index.getFlushCount();
            nextReclaimNanos = System.nanoTime() + MIN_RECLAIM_INTERVAL_NANOS;
            startedCollector.requestFullCollection();
        }
    }

    private long computeAppendLimitBytes() {
        int fileCount =
                Math.max(MIN_FILE_COUNT, MIN_FILES_PER_GROUP * files.getGroups().getGroupCount());
        return Math.clamp(
                files.getByteCount() / fileCount, targetFileBytes / MIN_APPENDED_FILE_DIVISOR, targetFileBytes);
    }
}
