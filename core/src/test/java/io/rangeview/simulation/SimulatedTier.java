package io.rangeview.simulation;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.ReferenceCounter;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.TierSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.tablet.SimulatedTablets;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A tier in memory, whose commits are durable at once. Tests can run other work in the middle of its checkpoints and reads. Thread-safe. */
public final class SimulatedTier implements DiskTier {
    private record Commit(TreeRecords records, long version, long epoch) {}

    private final Executor readExecutor;
    private final AtomicInteger openSnapshotCount = new AtomicInteger();
    private final AtomicLong readCount = new AtomicLong();
    private volatile Commit lastCommit;
    private @Nullable SimulatedTablets tablets;
    private volatile Runnable checkpointListener = () -> {};
    private volatile Runnable readListener = () -> {};

    /** {@code readExecutor} runs the callbacks of queued reads. */
    public SimulatedTier(Executor readExecutor) {
        this(TreeRecords.EMPTY, readExecutor);
    }

    SimulatedTier(TreeRecords records, Executor readExecutor) {
        this.readExecutor = readExecutor;
        this.lastCommit = new Commit(records, 1, 0);
    }

    /** Returns the tier that a restart after a crash now would find. */
    public SimulatedTier reopenTier() {
        return new SimulatedTier(getRecords(), readExecutor);
    }

    /** Makes real tablets serve the rows from now on. Only one thread may use the tier then. */
    void enableTablets(long seed) {
        var rows = new WriteSet();
        var allKeys = new Scan(new byte[0], RangeBounds.getEndOfKeys(), false, true);
        for (StoreIterator records = getRecords().openIterator(Family.ROWS, allKeys); records.next(); ) {
            rows.put(Family.ROWS, records.getKey(), records.getValue());
        }
        tablets = new SimulatedTablets(seed);
        tablets.commitRows(rows, true);
    }

    TreeRecords getRecords() {
        return lastCommit.records();
    }

    @Override
    public TierSnapshot getSnapshot() {
        return new Snapshot(lastCommit);
    }

    @Override
    public void writeCheckpoint(CheckpointSource source) {
        var writes = new WriteSet();
        for (Family family : Family.values()) {
            source.listRangeDeletions(family).forEach(keys -> writes.deleteRange(family, keys.start(), keys.end()));
            try (CheckpointSource.RecordCursor records =
                    source.openChangedRecords(family, new KeyRange(new byte[0], RangeBounds.getEndOfKeys()))) {
                checkpointListener.run();
                while (records.next()) {
                    if (records.isDeletion()) {
                        writes.delete(family, records.getKey());
                    } else {
                        writes.put(family, records.getKey(), records.getValue());
                    }
                    checkpointListener.run();
                }
            }
        }
        synchronized (this) {
            lastCommit =
                    new Commit(lastCommit.records().applyWrites(writes), lastCommit.version() + 1, source.getEpoch());
        }
        copyToTablets(writes, false);
        checkpointListener.run();
        if (source.getFlushNumber() % 2 == 0) {
            source.markReadable();
            checkpointListener.run();
        }
    }

    @Override
    public BulkWriter openBulkWriter(RangeBounds range, BulkWriteTarget target) {
        var rows = new WriteSet();
        var cells = new WriteSet();
        return new BulkWriter() {
            @Override
            public void addRow(byte[] key, byte[] record) {
                rows.put(Family.ROWS, key, record);
            }

            @Override
            public void addLargeCell(byte[] key, ByteReader value, byte @Nullable [] digest) {
                cells.put(Family.LARGE_CELLS, key, value.readRaw(value.getRemaining()));
            }

            @Override
            public void commitWrites(WriteSet writes) {
                if (!rows.isEmpty()) {
                    byte[] end = KeyRange.getSuccessor(rows.copyKey(rows.getOperationCount() - 1));
                    target.commitRows(new KeyRange(rows.copyKey(0), end), () -> SimulatedTier.this.commitWrites(rows));
                }
                cells.addAll(writes);
                if (!cells.isEmpty()) {
                    target.writePlanned(_ -> cells);
                }
            }
        };
    }

    /** Changes the records without a checkpoint, as the installation of files does. */
    public synchronized void commitWrites(WriteSet writes) {
        lastCommit = new Commit(lastCommit.records().applyWrites(writes), lastCommit.version() + 1, lastCommit.epoch());
        copyToTablets(writes, true);
    }

    @Override
    public long getDiskBytes() {
        return lastCommit.records().countBytes();
    }

    @Override
    public void close() {}

    /** Runs {@code listener} between the records of each checkpoint, and once more when that is visible. */
    public void setCheckpointListener(Runnable listener) {
        checkpointListener = listener;
    }

    /** Runs {@code listener} in each point read, and when an iterator is opened. A {@link StorageException} from it fails the read. */
    public void setReadListener(Runnable listener) {
        readListener = listener;
    }

    /** Returns the number of point reads and iterators so far. */
    public long getReadCount() {
        return readCount.get();
    }

    public int getOpenSnapshotCount() {
        return openSnapshotCount.get();
    }

    private void copyToTablets(WriteSet writes, boolean isBulkWrite) {
        if (tablets != null) {
            tablets.commitRows(writes, isBulkWrite);
        }
    }

    private final class Snapshot implements TierSnapshot {
        private final Commit commit;
        private final @Nullable TierSnapshot rows = tablets == null ? null : tablets.getSnapshot();
        private final ReferenceCounter references = new ReferenceCounter();

        Snapshot(Commit commit) {
            this.commit = commit;
            openSnapshotCount.incrementAndGet();
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            startRead();
            return rows != null && family == Family.ROWS
                    ? rows.get(family, key)
                    : commit.records().findValue(family, key);
        }

        @Override
        public StoreIterator openIterator(
                Family family, byte[] start, byte[] end, boolean isReversed, boolean isBulkScan) {
            startRead();
            return rows != null && family == Family.ROWS
                    ? rows.openIterator(family, start, end, isReversed, isBulkScan)
                    : commit.records().openIterator(family, new Scan(start, end, isReversed, isBulkScan));
        }

        @Override
        public void queueRowReads(KeyBatch keys, ReadCallback callback) {
            List<byte[]> copiedKeys = IntStream.range(0, keys.getKeyCount())
                    .mapToObj(index -> keys.getKey(index, new ByteSlice()).toByteArray())
                    .toList();
            readExecutor.execute(() -> {
                List<byte @Nullable []> values;
                try {
                    values = readRows(copiedKeys);
                } catch (StorageException failure) {
                    callback.handleFailure(failure);
                    return;
                }
                callback.handleValues(values);
            });
        }

        @Override
        public long getVersion() {
            return commit.version();
        }

        @Override
        public long getEpoch() {
            return commit.epoch();
        }

        @Override
        public TierSnapshot addReference() {
            references.addReference();
            return this;
        }

        @Override
        public void close() {
            if (references.releaseReference()) {
                openSnapshotCount.decrementAndGet();
                if (rows != null) {
                    rows.close();
                }
            }
        }

        private void startRead() {
            addReference().close(); // Throws if the caller holds no reference.
            readCount.incrementAndGet();
            readListener.run();
        }
    }
}
