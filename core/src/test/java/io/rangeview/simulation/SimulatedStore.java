package io.rangeview.simulation;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.WriteSetBulkWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store in memory. It flushes by itself after random writes, and {@link #crash} rewinds it to the last flush. */
public final class SimulatedStore implements Stores {
    private final SplittableRandom random;
    private @Nullable PersistentTree[] trees = new PersistentTree[Family.values().length];
    private @Nullable PersistentTree[] durableTrees = trees;
    private @Nullable PersistentTree[] measuredTrees = trees;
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
    private long automaticFlushCount;
    private long readBytes;
    private long writtenBytes;
    private int openHandleCount;
    private final SimulatedRangeFiles rangeFiles = new SimulatedRangeFiles();

    public SimulatedStore(SplittableRandom random) {
        this.random = random;
    }

    @Override
    public void write(WriteSet writes) {
        trees = applyWrites(trees, writes);
        writtenBytes += writes.getByteCount();
        if (random.nextDouble() < automaticFlushProbability) {
            durableTrees = trees;
            automaticFlushCount++;
        }
        writeListener.accept(writes);
    }

    @Override
    public ResidentAccess openResidentAccess() {
        return new SimulatedResidentAccess(this);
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
                if (!isFlushComplete(precedingFlushNumber)) {
                    flush();
                }
                WriteSet rows = new WriteSet();
                for (WriteSet.Operation operation : writes.getOperations()) {
                    if (operation instanceof WriteSet.Put put && put.family() == Family.ROWS) {
                        rows.put(put.family(), put.key(), put.value());
                    }
                }
                durableTrees = applyWrites(durableTrees, rows);
            }
            write(writes);
        });
    }

    public SimulatedRangeFiles getRangeFiles() {
        return rangeFiles;
    }

    private static @Nullable PersistentTree[] applyWrites(@Nullable PersistentTree[] original, WriteSet writes) {
        @Nullable PersistentTree[] updated = original.clone();

        for (WriteSet.Operation operation : writes.getOperations()) {
            switch (operation) {
                case WriteSet.Put(Family family, byte[] key, byte[] value) ->
                    updated[family.ordinal()] = PersistentTree.put(
                            updated[family.ordinal()], key.clone(), value.clone(), computePriority(key));
                case WriteSet.Delete(Family family, byte[] key) ->
                    updated[family.ordinal()] = PersistentTree.deleteRange(
                            updated[family.ordinal()], key, Arrays.copyOf(key, key.length + 1));
                case WriteSet.DeleteRange(Family family, byte[] start, byte[] end) ->
                    updated[family.ordinal()] = PersistentTree.deleteRange(updated[family.ordinal()], start, end);
            }
        }
        return updated;
    }

    @Override
    public byte @Nullable [] get(Family family, byte[] key) {
        return findValue(trees[family.ordinal()], key);
    }

    @Override
    public StoreIterator openIterator(Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
        return new TreeIterator(trees[family.ordinal()], start, end, isReversed);
    }

    @Override
    public StoreSnapshot openSnapshot() {
        return new Snapshot(trees);
    }

    @Override
    public StoreSnapshot openCachingSnapshot() {
        cachingSnapshotCount++;
        return openSnapshot();
    }

    @Override
    public void flush() {
        durableTrees = trees;
        flushCount++;
    }

    /** Makes leaders derive the keys to prefetch from every simulated write. */
    @Override
    public boolean hasSlowReads() {
        return true;
    }

    @Override
    public long getNextFlushNumber() {
        return Math.min(flushCount + automaticFlushCount, hungFlushNumber) + 1;
    }

    @Override
    public boolean isFlushComplete(long flushNumber) {
        return flushNumber <= flushCount + automaticFlushCount && flushNumber < hungFlushNumber;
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
        return getDiskBytes()
                - Arrays.stream(durableTrees)
                        .mapToLong(tree -> PersistentTree.countBytes(PersistentTree.deleteRange(tree, start, end)))
                        .sum();
    }

    @Override
    public long getDiskBytes() {
        if (!Arrays.equals(measuredTrees, durableTrees)) {
            measuredTrees = durableTrees;
            diskBytes = Arrays.stream(durableTrees)
                    .mapToLong(PersistentTree::countBytes)
                    .sum();
        }
        return diskBytes;
    }

    /** Discards everything written since the last flush, except in some ranges that have their own files. */
    public void crash() {
        for (RangeBounds bounds : rangeFiles.listDedicatedRanges()) {
            // A flush round may have reached this range.
            if (random.nextInt(4) == 0) {
                durableTrees = applyWrites(
                        durableTrees, SimulatedRangeStore.planReplacement(bounds, new Snapshot(durableTrees), this));
            }
        }
        trees = durableTrees;
        openHandleCount = 0;
    }

    /** Returns an independent store with the same durable and unflushed content. */
    public SimulatedStore copy() {
        SimulatedStore copy = new SimulatedStore(random.split());
        copy.trees = trees;
        copy.durableTrees = durableTrees;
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
        hungFlushNumber = isHung ? flushCount + automaticFlushCount : Long.MAX_VALUE;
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

    private static int computePriority(byte[] key) {
        long hash = 0;
        for (byte keyByte : key) {
            hash = Long.rotateLeft((hash + keyByte + 1) * 0x9E3779B97F4A7C15L, 29);
        }
        return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32);
    }

    private byte @Nullable [] findValue(@Nullable PersistentTree tree, byte[] key) {
        PersistentTree node = PersistentTree.findAbove(tree, key, true);
        if (node == null || !Arrays.equals(node.key(), key)) {
            return null;
        }
        readBytes += key.length + node.value().length;
        return node.value().clone();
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

    private final class Snapshot extends Handle implements StoreSnapshot {
        private @Nullable PersistentTree[] snapshotTrees;

        Snapshot(@Nullable PersistentTree[] snapshotTrees) {
            this.snapshotTrees = snapshotTrees;
        }

        /** Always true, so that every snapshot that is retained for long is also narrowed. */
        @Override
        public boolean pinsObsoleteMemory() {
            return true;
        }

        /** Drops all other keys, so that a read outside the declared ranges gives a wrong result. */
        @Override
        public void narrowTo(Map<Family, List<KeyRange>> rangesByFamily) {
            snapshotTrees = snapshotTrees.clone();
            for (Family family : Family.values()) {
                List<KeyRange> ranges = new ArrayList<>(rangesByFamily.getOrDefault(family, List.of()));
                ranges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
                ranges.add(new KeyRange(new byte[] {-1, -1}, new byte[0]));
                byte[] gapStart = new byte[0];
                for (KeyRange keys : ranges) {
                    snapshotTrees[family.ordinal()] =
                            PersistentTree.deleteRange(snapshotTrees[family.ordinal()], gapStart, keys.start());
                    gapStart = keys.end();
                }
            }
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            checkOpen();
            return findValue(snapshotTrees[family.ordinal()], key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            checkOpen();
            return new TreeIterator(snapshotTrees[family.ordinal()], start, end, isReversed);
        }
    }

    private final class TreeIterator extends Handle implements StoreIterator {
        private final @Nullable PersistentTree tree;
        private final byte[] start;
        private final byte[] end;
        private final boolean isReversed;
        private @Nullable PersistentTree current;
        private boolean isExhausted;

        TreeIterator(@Nullable PersistentTree tree, byte[] start, byte[] end, boolean isReversed) {
            this.tree = tree;
            this.start = start.clone();
            this.end = end.clone();
            this.isReversed = isReversed;
        }

        @Override
        public boolean next() {
            checkOpen();
            if (isExhausted) {
                return false;
            }
            current = isReversed
                    ? PersistentTree.findBelow(tree, current == null ? end : current.key())
                    : PersistentTree.findAbove(tree, current == null ? start : current.key(), current == null);
            isExhausted = current == null
                    || Arrays.compareUnsigned(current.key(), start) < 0
                    || Arrays.compareUnsigned(current.key(), end) >= 0;
            readBytes += isExhausted ? 0 : current.key().length + current.value().length;
            return !isExhausted;
        }

        @Override
        public byte[] getKey() {
            return getCurrent().key().clone();
        }

        @Override
        public byte[] getValue() {
            return getCurrent().value().clone();
        }

        private PersistentTree getCurrent() {
            checkOpen();
            if (current == null || isExhausted) {
                throw new IllegalStateException("the iterator is not at a record");
            }
            return current;
        }
    }
}
