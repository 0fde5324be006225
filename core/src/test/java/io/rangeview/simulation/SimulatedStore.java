package io.rangeview.simulation;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.ResidentSnapshot.ResidentIterator;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSetBulkWriter;
import io.rangeview.storage.resident.ResidentStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store in memory. It flushes by itself after random writes, and {@link #crash} rewinds it to the last flush. Once its resident access is
 * used, it also runs a {@link ResidentMirror}, which decides what is resident and what is durable.
 */
public final class SimulatedStore implements Stores {
    private final SplittableRandom random;
    private TreeRecords trees = TreeRecords.EMPTY;

    /** As of the start of the mirror, while there is one. The same holds for {@code completedFlushNumber}. */
    private TreeRecords durableTrees = trees;

    /** What readers see while deferrable rows wait for their flush. The mirror has those rows at once, so it checks no read meanwhile. */
    private TreeRecords visibleTrees = trees;

    private final NavigableMap<Long, List<byte[]>> deferredKeysByFlushNumber = new TreeMap<>();
    private long completedFlushNumber;
    private TreeRecords measuredTrees = trees;
    private @Nullable ResidentMirror mirror;
    private boolean isMirrorEnabled;
    private boolean hasTablets;
    private boolean isReadByKey = true;
    private Executor loadExecutor = Runnable::run;
    private Executor checkpointExecutor = Runnable::run;
    private long diskBytes;
    private long compactionBytes;
    private double automaticFlushProbability = 0.01;
    private Consumer<WriteSet> writeListener = _ -> {};
    private boolean isNearWriteStall;
    private boolean isFlushLagging;
    private long hungFlushNumber = Long.MAX_VALUE;
    private boolean exceedsScanCache;
    private long cachingSnapshotCount;
    private long flushCount;
    private long requestedKeyCount;
    private Executor loadCallbackExecutor = Runnable::run;
    private long pointReadCount;
    private long readBytes;
    private long writtenBytes;
    private int openHandleCount;
    private final SimulatedRangeFiles rangeFiles = new SimulatedRangeFiles();

    public SimulatedStore(SplittableRandom random) {
        this.random = random;
    }

    @Override
    public void write(WriteSet writes) {
        deferRows(writes);
        if (mirror != null || isMirrorEnabled) {
            var plainWrites = new WriteSet();
            plainWrites.addAll(writes);
            startMirror().write(plainWrites);
        }
        writeTrees(writes);
    }

    /** Updates {@link #visibleTrees}. */
    private void deferRows(WriteSet writes) {
        boolean hasDeferrableRows =
                IntStream.range(0, writes.getOperationCount()).anyMatch(writes::isDeferrable);
        if (!hasDeferrableRows && !hidesRows()) {
            return;
        }
        TreeRecords records = getVisibleTrees();
        var visibleWrites = new WriteSet();
        for (int index = 0; index < writes.getOperationCount(); index++) {
            boolean isDeferrable = writes.isDeferrable(index);
            switch (writes.copyOperation(index)) {
                case WriteSet.Put put
                when isDeferrable ->
                    deferredKeysByFlushNumber
                            .computeIfAbsent(getStartedFlushNumber() + 1, _ -> new ArrayList<>())
                            .add(put.key());
                case WriteSet.Put put -> visibleWrites.put(put.family(), put.key(), put.value());
                case WriteSet.Delete delete -> visibleWrites.delete(delete.family(), delete.key());
                case WriteSet.DeleteRange keys -> visibleWrites.deleteRange(keys.family(), keys.start(), keys.end());
            }
        }
        visibleTrees = records.applyWrites(visibleWrites);
    }

    /** Shows the deferred rows of the completed flushes, and returns whether any remain hidden. */
    private boolean hidesRows() {
        while (!deferredKeysByFlushNumber.isEmpty() && isFlushDurable(deferredKeysByFlushNumber.firstKey())) {
            var writes = new WriteSet();
            for (byte[] key : deferredKeysByFlushNumber.pollFirstEntry().getValue()) {
                byte[] value = trees.findValue(Family.ROWS, key);
                if (value != null) {
                    writes.put(Family.ROWS, key, value);
                }
            }
            visibleTrees = visibleTrees.applyWrites(writes);
        }
        return !deferredKeysByFlushNumber.isEmpty();
    }

    private TreeRecords getVisibleTrees() {
        return hidesRows() ? visibleTrees : trees;
    }

    /** Returns null if there is no mirror, or if it shows rows that are hidden. */
    private @Nullable ResidentMirror findCheckingMirror() {
        return hidesRows() ? null : mirror;
    }

    private Snapshot createSnapshot(Function<ResidentStore, StoreSnapshot> mirrorOpener) {
        return new Snapshot(
                getVisibleTrees(), findCheckingMirror() == null ? null : mirrorOpener.apply(mirror.getStore()));
    }

    @Override
    public void flushDeferredRows() {
        if (hidesRows()) {
            flush();
        }
    }

    private void writeTrees(WriteSet writes) {
        trees = trees.applyWrites(writes);
        writtenBytes += writes.getByteCount();
        if (random.nextDouble() < automaticFlushProbability) {
            if (mirror == null) {
                flushTrees();
            } else {
                mirror.requestCheckpoint();
            }
        }
        writeListener.accept(writes);
    }

    @Override
    public ResidentAccess openResidentAccess() {
        return new MirrorAccess();
    }

    @Override
    public RangeStore forRange(RangeBounds bounds) {
        return new SimulatedRangeStore(this, bounds, rangeFiles);
    }

    /** For half of the writers, the rows are durable at once and by themselves, as an ingested table file is. */
    @Override
    public BulkWriter openBulkWriter(long precedingFlushNumber) {
        return new WriteSetBulkWriter(new WriteSet(), writes -> {
            if (random.nextBoolean()) {
                if (mirror == null && !isFlushComplete(precedingFlushNumber)) {
                    flush();
                }
                WriteSet rows = new WriteSet();
                for (WriteSet.Operation operation : writes.getOperations()) {
                    if (operation instanceof WriteSet.Put put && put.family() == Family.ROWS) {
                        rows.put(put.family(), put.key(), put.value());
                    }
                }
                if (mirror != null) {
                    rows.sortPuts();
                    mirror.writeInBulk(rows, precedingFlushNumber - completedFlushNumber);
                    deferRows(writes);
                    mirror.write(selectOtherWrites(writes));
                    writeTrees(writes);
                    return;
                }
                durableTrees = durableTrees.applyWrites(rows);
            }
            write(writes);
        });
    }

    /** Returns the number of keys that were passed to {@link ResidentAccess#loadKeys}. */
    public long getRequestedKeyCount() {
        return requestedKeyCount;
    }

    /** Sets what reports the end of each {@link ResidentAccess#loadKeys}. */
    public void setLoadCallbackExecutor(Executor executor) {
        loadCallbackExecutor = executor;
    }

    public SimulatedRangeFiles getRangeFiles() {
        return rangeFiles;
    }

    /** Runs a small {@link ResidentMirror} from now on, also after crashes and without a resident access. */
    public void enableMirror() {
        isMirrorEnabled = true;
    }

    /** Makes the next {@link ResidentMirror} read its rows from real tablets. */
    public void enableTablets() {
        hasTablets = true;
    }

    /** Sets how the {@link ResidentMirror} caches rows, and what runs its loads and checkpoints. By default they run at once. */
    void configureMirror(boolean newIsReadByKey, Executor newLoadExecutor, Executor newCheckpointExecutor) {
        isReadByKey = newIsReadByKey;
        loadExecutor = newLoadExecutor;
        checkpointExecutor = newCheckpointExecutor;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        pointReadCount++;
        byte[] value = findValue(getVisibleTrees(), family, key);
        if (findCheckingMirror() != null) {
            mirror.checkValue(family, key, value);
        }
        return value;
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return new CheckedIterator(
                getVisibleTrees().openIterator(family, new Scan(start, end, isReversed, isBulkScan)),
                findCheckingMirror() == null
                        ? null
                        : mirror.getStore().openIterator(family, start, end, isReversed, isBulkScan));
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return createSnapshot(ResidentStore::openSnapshot);
    }

    @Override
    public StoreSnapshot openNonFillingSnapshot() {
        return createSnapshot(ResidentStore::openNonFillingSnapshot);
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        cachingSnapshotCount++;
        return createSnapshot(ResidentStore::openCachingSnapshot);
    }

    @Override
    public void flush() {
        if (mirror == null) {
            flushTrees();
        } else {
            mirror.getStore().flush();
        }
        flushCount++;
    }

    /** Makes leaders derive the keys to prefetch from every simulated write. */
    @Override
    public boolean hasSlowReads() {
        return true;
    }

    @Override
    public long getNextFlushNumber() {
        return Math.min(getStartedFlushNumber(), hungFlushNumber) + 1;
    }

    @Override
    public boolean isFlushComplete(long flushNumber) {
        return flushNumber < hungFlushNumber && isFlushDurable(flushNumber);
    }

    private boolean isFlushDurable(long flushNumber) {
        return mirror == null
                ? flushNumber <= completedFlushNumber
                : mirror.getStore().isFlushComplete(flushNumber - completedFlushNumber);
    }

    @Override
    public boolean isNearWriteStall() {
        return isNearWriteStall;
    }

    @Override
    public boolean exceedsScanCache() {
        return exceedsScanCache;
    }

    public void setCompactionBytes(long byteCount) {
        compactionBytes = byteCount;
    }

    @Override
    public long getCompactionReserveBytes() {
        return compactionBytes;
    }

    @Override
    public long estimateOverwriteBytes(byte[] start, byte[] end) {
        var deletions = new WriteSet();
        Arrays.stream(Family.values()).forEach(family -> deletions.deleteRange(family, start, end));
        return getDiskBytes() - getDurableRecords().applyWrites(deletions).countBytes();
    }

    @Override
    public long getDiskBytes() {
        if (!measuredTrees.equals(getDurableRecords())) {
            measuredTrees = getDurableRecords();
            diskBytes = measuredTrees.countBytes();
        }
        return diskBytes;
    }

    /** Discards everything written since the last flush, except in some ranges that have their own files. */
    public void crash() {
        if (mirror != null) {
            durableTrees = getDurableRecords();
            completedFlushNumber = getStartedFlushNumber();
            mirror.discardTasks();
            mirror = null;
        }
        for (RangeBounds bounds : rangeFiles.listDedicatedRanges()) {
            // A flush round may have reached this range.
            if (random.nextInt(4) == 0) {
                durableTrees = durableTrees.applyWrites(
                        SimulatedRangeStore.planReplacement(bounds, new Snapshot(durableTrees, null), this));
            }
        }
        trees = durableTrees;
        deferredKeysByFlushNumber.clear();
        openHandleCount = 0;
    }

    /** Returns an independent store with the same durable and unflushed content. */
    public SimulatedStore copy() {
        SimulatedStore copy = new SimulatedStore(random.split());
        copy.trees = trees;
        copy.durableTrees = getDurableRecords();
        copy.automaticFlushProbability = automaticFlushProbability;
        return copy;
    }

    /** Sets the probability that a write is followed by a flush. The default is 0.01. */
    public void setAutomaticFlushProbability(double probability) {
        automaticFlushProbability = probability;
    }

    /** Passes every write to {@code listener} once it is visible. */
    public void setWriteListener(Consumer<WriteSet> listener) {
        writeListener = listener;
    }

    public long getCachingSnapshotCount() {
        return cachingSnapshotCount;
    }

    public void setExceedsScanCache(boolean exceedsScanCache) {
        this.exceedsScanCache = exceedsScanCache;
    }

    /** Makes the flush numbers show that the latest flush has not ended. */
    public void setLastFlushHung(boolean isHung) {
        hungFlushNumber = isHung ? getStartedFlushNumber() : Long.MAX_VALUE;
    }

    @Override
    public boolean isFlushLagging() {
        return isFlushLagging;
    }

    public void setFlushLagging(boolean isFlushLagging) {
        this.isFlushLagging = isFlushLagging;
    }

    public void setNearWriteStall(boolean isNearWriteStall) {
        this.isNearWriteStall = isNearWriteStall;
    }

    /** Returns the number of calls of {@link #flush}. */
    public long getFlushCount() {
        return flushCount;
    }

    /** Returns the number of calls of {@link #get}. */
    public long getPointReadCount() {
        return pointReadCount;
    }

    /** Returns the length of the keys and values that point reads and iterators have found. */
    public long getReadBytes() {
        return readBytes;
    }

    /** Returns the length of the keys and values of all writes. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the number of snapshots and iterators that are not closed. */
    public int getOpenHandleCount() {
        return openHandleCount;
    }

    private void flushTrees() {
        durableTrees = trees;
        completedFlushNumber++;
    }

    private TreeRecords getDurableRecords() {
        return mirror == null ? durableTrees : mirror.getDurableRecords();
    }

    private long getStartedFlushNumber() {
        return completedFlushNumber + (mirror == null ? 0 : mirror.getStore().getNextFlushNumber() - 1);
    }

    /** Returns the writes that turn the durable records into the current ones. */
    private WriteSet planUnflushedWrites() {
        var writes = new WriteSet();
        var allKeys = new Scan(new byte[0], RangeBounds.getEndOfKeys(), false, true);
        for (Family family : Family.values()) {
            for (StoreIterator records = durableTrees.openIterator(family, allKeys); records.next(); ) {
                if (trees.findValue(family, records.getKey()) == null) {
                    writes.delete(family, records.getKey());
                }
            }
            for (StoreIterator records = trees.openIterator(family, allKeys); records.next(); ) {
                if (!Arrays.equals(records.getValue(), durableTrees.findValue(family, records.getKey()))) {
                    writes.put(family, records.getKey(), records.getValue());
                }
            }
        }
        return writes;
    }

    private static WriteSet selectOtherWrites(WriteSet writes) {
        var otherWrites = new WriteSet();
        for (WriteSet.Operation operation : writes.getOperations()) {
            switch (operation) {
                case WriteSet.Put put when put.family() == Family.ROWS -> {}
                case WriteSet.Put put -> otherWrites.put(put.family(), put.key(), put.value());
                case WriteSet.Delete delete -> otherWrites.delete(delete.family(), delete.key());
                case WriteSet.DeleteRange keys -> otherWrites.deleteRange(keys.family(), keys.start(), keys.end());
            }
        }
        return otherWrites;
    }

    private byte @Nullable [] findValue(TreeRecords records, Family family, byte[] key) {
        byte[] value = records.findValue(family, key);
        readBytes += value == null ? 0 : key.length + value.length;
        return value;
    }

    /** Its seed draws no random number, so that it changes no run that does not use it. */
    private ResidentMirror startMirror() {
        if (mirror == null) {
            mirror = new ResidentMirror(
                    durableTrees,
                    writtenBytes * 31 + readBytes,
                    isMirrorEnabled,
                    isReadByKey,
                    hasTablets,
                    loadExecutor,
                    checkpointExecutor);
            if (!trees.equals(durableTrees)) {
                mirror.getStore().write(planUnflushedWrites());
            }
        }
        return mirror;
    }

    private final class MirrorAccess implements ResidentAccess {
        /** A record may be evicted at any time, even from a large mirror. */
        private static final int LOOKUPS_PER_MISS = 7;

        private long lookupCount;
        private @Nullable ResidentMirror accessedMirror;
        private @Nullable ResidentAccess access;

        @Override
        public Lookup findRecord(Family family, ByteSlice key, ByteWriter value) {
            if (++lookupCount % LOOKUPS_PER_MISS == 0) {
                return Lookup.NOT_RESIDENT;
            }
            int offset = value.getLength();
            Lookup lookup = getAccess().findRecord(family, key, value);
            if (lookup != Lookup.NOT_RESIDENT) {
                byte[] keyArray = key.toByteArray();
                byte[] actual = lookup == Lookup.ABSENT
                        ? null
                        : Arrays.copyOfRange(value.getArray(), offset, value.getLength());
                ResidentMirror.checkEqual(actual, findValue(trees, family, keyArray), "resident value", keyArray);
            }
            return lookup;
        }

        @Override
        public boolean hasRoomForBatch() {
            return !isNearWriteStall && (mirror == null || getAccess().hasRoomForBatch());
        }

        @Override
        public void write(WriteSet writes) {
            startMirror();
            SimulatedStore.this.write(writes);
        }

        @Override
        public @Nullable ResidentSnapshot tryOpenSnapshot() {
            cachingSnapshotCount++;
            return new Snapshot(
                    getVisibleTrees(),
                    hidesRows() ? null : Objects.requireNonNull(getAccess().tryOpenSnapshot()));
        }

        @Override
        public void loadKeys(KeyBatch keys, LoadCallback callback) {
            requestedKeyCount += keys.getKeyCount();
            getAccess().loadKeys(keys, failure -> loadCallbackExecutor.execute(() -> callback.handleLoadEnd(failure)));
        }

        @Override
        public void loadInterval(Scan scan, int maxRecordCount, LoadCallback callback) {
            getAccess().loadInterval(scan, maxRecordCount, callback);
        }

        private ResidentAccess getAccess() {
            if (access == null || !startMirror().equals(accessedMirror)) {
                accessedMirror = startMirror();
                access = accessedMirror.getStore().openResidentAccess();
            }
            return access;
        }
    }

    private abstract class Handle implements AutoCloseable {
        private boolean isClosed;

        Handle() {
            openHandleCount++;
        }

        @Override
        public void close() {
            if (!isClosed) {
                isClosed = true;
                openHandleCount--;
            }
        }

        void checkOpen() {
            if (isClosed) {
                throw new IllegalStateException(getClass().getSimpleName() + " is closed");
            }
        }
    }

    private final class Snapshot extends Handle implements ResidentSnapshot {
        private final @Nullable StoreSnapshot mirrorSnapshot;
        private TreeRecords records;

        Snapshot(TreeRecords records, @Nullable StoreSnapshot mirrorSnapshot) {
            this.records = records;
            this.mirrorSnapshot = mirrorSnapshot;
        }

        /** Always true, so that every snapshot that is retained for long is also narrowed. */
        @Override
        public boolean pinsObsoleteMemory() {
            return true;
        }

        /** Drops all other keys, so that a read outside the declared ranges gives a wrong result. */
        @Override
        public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
            var deletions = new WriteSet();
            for (Family family : Family.values()) {
                new Scan(new byte[0], new byte[] {-1, -1}, false, false)
                        .subtractRanges(rangesByFamily.getOrDefault(family, List.of()))
                        .forEach(gap -> deletions.deleteRange(family, gap.start(), gap.end()));
            }
            records = records.applyWrites(deletions);
            if (mirrorSnapshot != null) {
                mirrorSnapshot.narrowTo(rangesByFamily);
            }
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            checkOpen();
            byte[] value = findValue(records, family, key);
            if (mirrorSnapshot != null) {
                ResidentMirror.checkEqual(mirrorSnapshot.get(family, key), value, "value in a snapshot", key);
            }
            return value;
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            checkOpen();
            return new CheckedIterator(
                    records.openIterator(family, new Scan(start, end, isReversed, isBulkScan)),
                    mirrorSnapshot == null
                            ? null
                            : mirrorSnapshot.openIterator(family, start, end, isReversed, isBulkScan));
        }

        @Override
        public ResidentIterator openResidentIterator(Scan scan) {
            checkOpen();
            return new CheckedIterator(
                    records.openIterator(Family.ROWS, scan),
                    mirrorSnapshot == null ? null : ((ResidentSnapshot) mirrorSnapshot).openResidentIterator(scan));
        }

        @Override
        public void close() {
            super.close();
            if (mirrorSnapshot != null) {
                mirrorSnapshot.close();
            }
        }
    }

    /** Compares each record of the mirror, if any, with the expected one. It lends the mirror's buffers, so that their misuse shows. */
    private final class CheckedIterator extends Handle implements ResidentIterator {
        private final StoreIterator expected;
        private final @Nullable StoreIterator actual;

        CheckedIterator(StoreIterator expected, @Nullable StoreIterator actual) {
            this.expected = expected;
            this.actual = actual;
        }

        @Override
        public boolean next() {
            checkOpen();
            boolean hasActual = actual != null && actual.next();
            if (!hasActual && findRemainingScan() != null) {
                return false;
            }
            byte[] key = expected.next() ? expected.getKey() : null;
            if (actual != null) {
                ResidentMirror.checkEqual(hasActual ? actual.getKey() : null, key, "next key", new byte[0]);
                if (key != null) {
                    ResidentMirror.checkEqual(actual.getValue(), expected.getValue(), "value in a scan", key);
                }
            }
            readBytes += key == null ? 0 : key.length + expected.getValueLength();
            return key != null;
        }

        @Override
        public byte[] getKey() {
            return getSource().getKey();
        }

        @Override
        public ByteSlice borrowKey(ByteSlice key) {
            return getSource().borrowKey(key);
        }

        @Override
        public byte[] getValue() {
            return getSource().getValue();
        }

        @Override
        public ByteReader borrowValue() {
            return getSource().borrowValue();
        }

        @Override
        public ByteReader borrowValuePrefix(int minBytes) {
            return getSource().borrowValuePrefix(minBytes);
        }

        @Override
        public @Nullable Scan findRemainingScan() {
            return actual instanceof ResidentIterator iterator ? iterator.findRemainingScan() : null;
        }

        @Override
        public void close() {
            super.close();
            if (actual != null) {
                actual.close();
            }
        }

        private StoreIterator getSource() {
            checkOpen();
            return actual == null ? expected : actual;
        }
    }
}
