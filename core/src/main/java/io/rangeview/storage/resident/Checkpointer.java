package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.runtime.ThreadPriority;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Backlog;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.DiskTier;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.resident.StoreState.FlushPeriod;
import io.rangeview.storage.resident.StoreState.Pin;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Starts and runs the checkpoints of a store, one at a time. A checkpoint is a snapshot whose dirty records go to the tier. Writers wait
 * only if the next flush period is full before it ends. Thread-safe.
 */
final class Checkpointer {
    /** The space of a dropped range, table or view returns only after its deletion is checkpointed. */
    private static final long DELETION_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A paced checkpoint normally ends before the next period is half full. */
    private static final double GROWING_FILL_FRACTION = 0.6;

    /** Above the largest row, which a flush period may take beyond its limit. */
    private static final long MAX_UNAWAITED_WRITE_BYTES = 20 << 20;

    private static final long SPACE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Checkpoint(FlushPeriod period, FutureTask<Void> task) {}

    private final ResidentMemory memory;
    private final DiskTier tier;
    private final Evictor evictor;
    private final Bypasses bypasses;
    private final ResidentOptions options;
    private final Map<Long, DeferredRows> deferredRowsByFlushNumber = new ConcurrentHashMap<>();

    // The monitor guards the changes of all mutable fields, apart from the last two.
    private volatile @Nullable Checkpoint runningCheckpoint;
    private volatile long durableFlushNumber;
    private volatile @Nullable RuntimeException failure;
    private volatile boolean isClosing;
    private volatile boolean waitsForSpace;
    private long checkpointedBytes;

    // The period that a tick has first found dirty, and when.
    private long agedFlushNumber;
    private long firstWriteNanos;

    Checkpointer(ResidentMemory memory, DiskTier tier, Evictor evictor, Bypasses bypasses, ResidentOptions options) {
        this.bypasses = bypasses;
        this.memory = memory;
        this.tier = tier;
        this.evictor = evictor;
        this.options = options;
    }

    /** The budget of a flush period does not cover such a write, so its writer's own account must until the tier has it. */
    static boolean isOversized(long writeBytes, long checkpointBytes) {
        return writeBytes > Math.max(checkpointBytes, MAX_UNAWAITED_WRITE_BYTES);
    }

    void checkWritable() {
        memory.health().checkUsable();
        if (isClosing) {
            throw new StorageException("the store is closed");
        }
        checkNoFailure();
        tier.checkNoFailure();
    }

    /** Returns whether the flush period has room, after starting its checkpoint if that is due. Never blocks. */
    boolean hasRoom() {
        FlushPeriod period = memory.getState().period();
        return period.dirtyBytes().get() < options.checkpointBytes()
                || (runningCheckpoint == null && tryStartCheckpoint(period.flushNumber()));
    }

    void waitForRoom() {
        while (!hasRoom()) {
            waitForRunningCheckpoint();
            checkWritable();
        }
    }

    /** Returns when all earlier writes are durable. */
    void flushWrites() {
        FlushPeriod period = memory.getState().period();
        flushThrough(period.flushNumber() - (period.dirtyBytes().get() == 0 ? 1 : 0));
    }

    void flushThrough(long flushNumber) {
        while (durableFlushNumber < flushNumber) {
            memory.health().checkUsable();
            checkNoFailure();
            tryStartCheckpoint(flushNumber);
            waitForRunningCheckpoint();
        }
    }

    /** The caller is a writer of {@code period}, and holds its slot. */
    DeferredRows getDeferredRows(FlushPeriod period) {
        return deferredRowsByFlushNumber.computeIfAbsent(period.flushNumber(), _ -> new DeferredRows(memory));
    }

    void flushDeferredRows() {
        flushThrough(deferredRowsByFlushNumber.keySet().stream().reduce(0L, Math::max));
    }

    long getDurableFlushNumber() {
        return durableFlushNumber;
    }

    long getUnflushedBytes() {
        Checkpoint checkpoint = runningCheckpoint;
        return memory.getState().period().dirtyBytes().get()
                + (checkpoint == null ? 0 : checkpoint.period().dirtyBytes().get());
    }

    /** Returns the bytes of all flush periods so far. */
    synchronized long getWrittenBytes() {
        return checkpointedBytes + getUnflushedBytes();
    }

    Backlog getBacklog() {
        double fillFraction = (double) memory.getState().period().dirtyBytes().get() / options.checkpointBytes();
        return runningCheckpoint == null ? Backlog.NONE : Backlog.classify(fillFraction, GROWING_FILL_FRACTION);
    }

    void setWaitsForSpace(boolean isEnabled) {
        waitsForSpace = isEnabled;
    }

    /** Starts the checkpoint of a period that is old. One thread calls it. */
    void handleTick() {
        StoreState state = memory.getState();
        FlushPeriod period = state.period();
        long dirtyBytes = period.dirtyBytes().get();
        if (dirtyBytes == 0) {
            return;
        }
        long nowNanos = options.environment().nanoClock().getAsLong();
        if (agedFlushNumber != period.flushNumber()) {
            agedFlushNumber = period.flushNumber();
            firstWriteNanos = nowNanos;
        }
        boolean hasDeletedRows = !state.listDeletedRanges(
                        Family.ROWS, KeyRanges.ALL_KEYS, period.startEpoch(), ReadView.LATEST_EPOCH)
                .isEmpty();
        long maxAgeNanos = hasDeletedRows || tier.isDiskFull()
                ? Math.min(DELETION_AGE_NANOS, options.checkpointAgeNanos())
                : options.checkpointAgeNanos();
        if (nowNanos - firstWriteNanos >= maxAgeNanos && tier.hasSpaceForCheckpoint(dirtyBytes)) {
            tryStartCheckpoint(period.flushNumber());
        }
    }

    /** Refuses later writes, and makes the earlier ones durable if the disk allows. No checkpoint runs afterwards. */
    void flushAndStop() {
        isClosing = true;
        try {
            flushWrites();
        } catch (StorageException _) {
            // The Raft log and the feeds repeat these writes after the restart.
        }
        synchronized (this) {
            failure = failure != null ? failure : new StorageException("the store is closed");
        }
        waitForRunningCheckpoint();
    }

    /** Returns whether the period with {@code flushNumber} has ended, now or earlier. */
    boolean tryStartCheckpoint(long flushNumber) {
        FutureTask<Void> task;
        synchronized (this) {
            if (memory.getState().period().flushNumber() > flushNumber) {
                return true;
            }
            if (runningCheckpoint != null || failure != null) {
                return false;
            }
            Pin pin = memory.epochs().pinCheckpoint();
            task = new FutureTask<>(() -> runCheckpoint(pin), null);
            runningCheckpoint = new Checkpoint(pin.period(), task);
        }
        options.environment().checkpointExecutor().execute(task);
        return true;
    }

    private void waitForRunningCheckpoint() {
        Checkpoint checkpoint = runningCheckpoint;
        if (checkpoint == null) {
            return;
        }
        if (options.environment().isSimulated()) {
            checkpoint.task().run();
        }
        try {
            checkpoint.task().get();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new StorageException("interrupted while waiting for a checkpoint", exception);
        } catch (ExecutionException exception) {
            throw new StorageException("the checkpoint has failed: " + exception.getCause(), exception);
        }
    }

    private void runCheckpoint(Pin pin) {
        RuntimeException checkpointFailure = null;
        try {
            memory.epochs().waitForWrites(pin.epoch());
            waitForSpace(pin.period().dirtyBytes().get());
            DeferredRows deferredRows =
                    deferredRowsByFlushNumber.get(pin.period().flushNumber());
            var records = new DirtyRecords(memory, pin, memory.getState(), () -> {
                if (deferredRows != null) {
                    deferredRows.releasePages();
                }
                releaseRecords(pin);
            });
            tier.writeCheckpoint(
                    deferredRows == null ? records : new MergedCheckpoint(records, deferredRows.sortRows(), memory));
            // A bulk write that has waited for this flush must find its records evictable.
            records.markReadable();
            if (deferredRows != null) {
                deferredRows.listBypasses().forEach(bypasses::finishCommit);
                deferredRowsByFlushNumber.remove(pin.period().flushNumber());
            }
            durableFlushNumber = pin.period().flushNumber();
        } catch (RuntimeException exception) {
            checkpointFailure = exception;
        } catch (Error error) {
            checkpointFailure = new StorageException("the checkpoint has failed: " + error, error);
            throw error;
        } finally {
            synchronized (this) {
                failure = checkpointFailure != null ? checkpointFailure : failure;
                checkpointedBytes += pin.period().dirtyBytes().get();
                runningCheckpoint = null;
            }
        }
    }

    /** Makes the records of a checkpoint evictable, once. Large values are freed before the next period can start. */
    private void releaseRecords(Pin pin) {
        if (memory.getState().tier().evictableEpoch() < pin.epoch()) {
            memory.epochs().completeCheckpoint(pin);
            ThreadPriority.runInForeground(() -> memory.changeLeaves(() -> {
                evictor.sweepWrittenRecords();
                memory.epochs().removeEvictableRangeDeletions();
            }));
        }
    }

    /** A checkpoint that has failed cannot be repeated. Its space is reserved, so only another program can have taken it. */
    private void waitForSpace(long byteCount) {
        while (!tier.hasSpaceForCheckpoint(byteCount)) {
            if (isClosing || !waitsForSpace) {
                throw new StorageException("No space left on device for a flush of " + byteCount + " bytes");
            }
            LockSupport.parkNanos(SPACE_POLL_NANOS);
        }
    }

    private void checkNoFailure() {
        RuntimeException exception = failure;
        if (exception != null) {
            throw exception;
        }
    }

    /** {@code state} is from after the end of all writes that {@code pin} sees. */
    private record DirtyRecords(ResidentMemory memory, Pin pin, StoreState state, Runnable release)
            implements CheckpointSource {
        @Override
        public void markReadable() {
            release.run();
        }

        @Override
        public long getFlushNumber() {
            return pin.period().flushNumber();
        }

        @Override
        public long getEpoch() {
            return pin.epoch();
        }

        @Override
        public long estimateByteCount() {
            return pin.period().dirtyBytes().get();
        }

        @Override
        public List<KeyRange> listRangeDeletions(Family family) {
            return KeyRanges.mergeRanges(
                    state.listDeletedRanges(family, KeyRanges.ALL_KEYS, pin.includedEpoch(), pin.epoch()));
        }

        @Override
        public RecordCursor openChangedRecords(Family family, KeyRange keys) {
            var cursor = new LeafCursor(
                    memory,
                    memory.getTree(family),
                    new ReadView(pin.epoch(), pin.includedEpoch(), false),
                    new Scan(keys.start(), keys.end(), false, true));
            var key = new ByteSlice();
            var value = new ByteSlice();
            return new RecordCursor() {
                @Override
                public boolean next() {
                    return cursor.nextRecord();
                }

                @Override
                public ByteSlice getKey() {
                    return cursor.getKey(key);
                }

                @Override
                public boolean isDeletion() {
                    return cursor.isDeletion();
                }

                @Override
                public ByteSlice getValue() {
                    return cursor.getValue(value);
                }

                @Override
                public void close() {}
            };
        }
    }
}
