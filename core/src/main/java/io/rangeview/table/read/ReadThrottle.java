package io.rangeview.table.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.flow.CostScheduler;
import io.rangeview.flow.ReadBacklog;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.PendingTasks;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.Urgency;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.schema.Table;
import io.rangeview.storage.ResidentAccess;
import io.rangeview.storage.ResidentSnapshot;
import io.rangeview.storage.StoreReader;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits one shard's reads to the workers or the {@link LoopReads}, by their cost and by the bytes of their results.
 *
 * <p>The cost of a read is unknown before it runs, so a read of one partition starts as a short read. Once its {@link ReadMeter} has passed the budget,
 * it is a scan. It continues on the same snapshot if a scan could start now. Otherwise it ends, and waits among the scans without a snapshot. While
 * the shard serves short reads, one scan runs at a time, so that a short read waits for no scan however many there are. The {@link CostScheduler}
 * limits both kinds while they delay writes.
 *
 * <p>The number of running reads follows the size of recent results. When large results follow small ones, a worker that finds the limit reached returns
 * its read to the queue. So that many workers do not each build one meanwhile, a large result is reserved before its values are loaded. A read whose result
 * does not fit beside the node's other large work waits outside the queue, so that it delays no small read.
 */
public final class ReadThrottle {
    /** A read of more rows by their keys waits among the scans. */
    private static final int MAX_POINT_READ_SUBRANGES = 128;
    /** Enough to keep an SSD busy. */
    private static final int MIN_RUNNING_READS = 16;

    private static final int MIN_RUNNING_SCANS_BESIDE_WRITES = 2;
    private static final int QUEUEING_READ_COUNT = 4;

    /** More unfinished short reads than this keep the workers busy. */
    private static final int BACKLOG_READ_COUNT = 64;
    /** Every worker may build a result of this size. */
    private static final int UNRESERVED_RESULT_BYTES = 2 * RowReader.MAX_RESULT_BYTES;

    /** The coordinator would repeat a later read on another replica, which doubles its cost. */
    private static final long MAX_WAIT_NANOS = ServiceLimits.ATTEMPT_TIMEOUT_NANOS / 2;
    /** For a read of several partitions, whose attempts are longer, and whose refusal fails a page of many such reads. */
    private static final long MAX_SCAN_WAIT_NANOS = ServiceLimits.VIEW_LAG_NANOS;

    private static final long OVERDRAFT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MAX_SPARE_BUFFER_COUNT = 4;
    private static final int MAX_SPARE_BUFFER_BYTES = 384 << 10;
    private static final long NO_HASH = 0;

    private final ShardRuntime runtime;
    private final MemoryAccounts nodeMemory;
    private final CostScheduler scheduler;
    private final ReadQueue shortQueue;
    private final ReadQueue scanQueue;
    private final LoopReads loopReads;
    private final LongReads longReads = new LongReads();
    /** Workers reuse these, because clearing and growing a new buffer costs more than copying the rows into it. */
    private final Queue<ByteWriter> spareBuffers = new ArrayBlockingQueue<>(MAX_SPARE_BUFFER_COUNT);

    private long lastShortReadNanos;
    private volatile ReadBacklog backlog = ReadBacklog.NONE;

    /** One read. It takes one task, which calls {@link #readRows} or {@link #countResult} at most once, and may be started again. */
    public final class Read implements WorkerPool, ReadMeter.Listener {
        private final long requestHash;
        private final long maxWaitNanos;
        private final boolean continuesSnapshot;
        private final long deadlineNanos;
        private final Consumer<Reply> refusalCallback;
        private final long arrivalNanos = runtime.getNowNanos();
        private ReadQueue queue;
        private ReadMeter meter = new ReadMeter(this, 0);
        private @Nullable ResidentAccess loopAccess;
        private boolean isOnLoop;
        private @Nullable Table aggregateView;
        private int resultBytes;
        private long reservedBytes;
        /** The reservation that {@link MemoryAccounts#allowsOverdraft} has refused to the last task, or 0. */
        private long refusedBytes;

        private int scanJoinLimit;
        private boolean hasJoinedScans;

        private Read(
                ReadQueue queue,
                long requestHash,
                boolean isScan,
                boolean continuesSnapshot,
                long deadlineNanos,
                Consumer<Reply> refusalCallback) {
            this.queue = queue;
            this.requestHash = requestHash;
            this.maxWaitNanos = isScan ? MAX_SCAN_WAIT_NANOS : MAX_WAIT_NANOS;
            this.continuesSnapshot = continuesSnapshot;
            this.deadlineNanos = deadlineNanos;
            this.refusalCallback = refusalCallback;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            queue.addRead(new Task<>(task, callback));
            updateBacklog();
        }

        /** Lets the task first run on the loop. It must then read only through {@link #openSnapshotIfOnLoop} and {@link #preventBlocking}. */
        public void allowLoop(ResidentAccess access) {
            loopAccess = access;
        }

        /** Returns a snapshot that the caller must close, or null on a worker. */
        public @Nullable ResidentSnapshot openSnapshotIfOnLoop() {
            if (!isOnLoop) {
                return null;
            }
            ResidentSnapshot snapshot = Objects.requireNonNull(loopAccess).tryOpenSnapshot();
            if (snapshot == null) {
                throw new DeferredReadException();
            }
            return snapshot;
        }

        /** Returns a reader that ends the task where {@code snapshot} would block, so that a worker repeats it. */
        public StoreReader preventBlocking(ResidentSnapshot snapshot) {
            return new NonBlockingReader(snapshot);
        }

        /** Calls {@link RowReader#readRows}, and counts the result until the task's callback runs. */
        public ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings) {
            return countResult(readRows(snapshot, request, warnings, false));
        }

        /** As {@link #readRows}, for a part of a result that the caller passes to {@link #countResult}. */
        public ReadResult readUncountedRows(StoreReader snapshot, ReadRequest request) {
            return readRows(snapshot, request, List.of(), false);
        }

        /** Charges a record that the task has read from its snapshot itself. */
        public void countRecord() {
            meter.countRecord();
        }

        /** As {@link #readRows}, but a scan avoids retaining its snapshot where it can end between two partitions. */
        public ReadResult readBaseRows(StoreReader snapshot, ReadRequest request) {
            return countResult(readRows(
                    snapshot,
                    request,
                    List.of(),
                    request.retention() != SnapshotRetention.NEVER && RowReader.isForwardScan(request)));
        }

        /** Reads and discards the first rows of {@code request}, and returns whether no keys remain. */
        public boolean probeRows(StoreReader snapshot, ReadRequest request) {
            return RowReader.readRows(snapshot, request, List.of(), new ByteWriter(), null, meter)
                            .remainingKeys()
                    == null;
        }

        private ReadResult readRows(
                StoreReader snapshot, ReadRequest request, List<String> warnings, boolean prefersWholePartitions) {
            ByteWriter buffer = Objects.requireNonNullElseGet(spareBuffers.poll(), ByteWriter::new);
            try {
                return aggregateView != null
                        ? new GroupReader(snapshot, aggregateView, request, meter).readGroups(warnings, buffer)
                        : RowReader.readRows(
                                snapshot,
                                request,
                                warnings,
                                buffer,
                                prefersWholePartitions ? new PartitionBoundary() : null,
                                meter);
            } finally {
                if (buffer.getArray().length <= MAX_SPARE_BUFFER_BYTES) {
                    spareBuffers.offer(buffer);
                }
            }
        }

        /** Makes {@link #readRows} add up the partial rows of {@code view}. */
        public void setAggregateView(Table view) {
            aggregateView = view;
        }

        /** Counts {@code result} until the task's callback runs, and returns it. */
        public ReadResult countResult(ReadResult result) {
            resultBytes = result.rows().length;
            meter.countResultBytes(resultBytes);
            queue.getMemory().addBytes(resultBytes);
            return result;
        }

        @Override
        public void handleExceededBudget() {
            if (isOnLoop) {
                throw new DeferredReadException();
            }
            if (queue.equals(shortQueue)) {
                hasJoinedScans = scanQueue.tryAddRunningRead(scanJoinLimit);
                if (!hasJoinedScans) {
                    throw new DeferredReadException();
                }
            }
        }

        /** Lets the result grow to {@code byteCount}. It may exceed the limit while no other read of its queue has a reservation. */
        @Override
        public void reserveResultBytes(long byteCount) {
            long addedBytes = ReadQueue.PEAK_BYTES_PER_RESULT_BYTE * byteCount - reservedBytes;
            if (byteCount <= UNRESERVED_RESULT_BYTES || addedBytes <= 0) {
                return;
            }
            boolean hasRoom = queue.getReservedBytes().addAndGet(addedBytes)
                    <= Math.max(queue.getMemory().getLimitBytes(), reservedBytes + addedBytes);
            if (!hasRoom || !nodeMemory.tryReserveWithOverdraft(queue.getMemory(), addedBytes, reservedBytes)) {
                refusedBytes = hasRoom ? reservedBytes + addedBytes : 0;
                queue.getReservedBytes().addAndGet(-addedBytes);
                releaseReservation();
                throw new DeferredReadException();
            }
            reservedBytes += addedBytes;
        }

        private void releaseReservation() {
            if (reservedBytes != 0) {
                queue.getMemory().releaseBytes(reservedBytes);
                queue.getReservedBytes().addAndGet(-reservedBytes);
                reservedBytes = 0;
            }
        }

        /** Charges the run that has ended to the kind that it has proved to be. */
        private void chargeRun(long estimatedCost, long startNanos) {
            long nowNanos = runtime.getNowNanos();
            queue.removeRunningRead(estimatedCost);
            if (hasJoinedScans) {
                scanQueue.removeRunningRead(0);
            }
            (meter.isLongRead() ? scanQueue : queue).recordRun(meter.computeCost(), nowNanos - startNanos);
            if (requestHash != NO_HASH) {
                longReads.recordRead(requestHash, meter.isLongRead());
                lastShortReadNanos = meter.isLongRead() ? lastShortReadNanos : nowNanos;
            }
        }

        /** The read's task, in its queue. */
        private final class Task<T> implements ReadQueue.Entry, LoopReads.Entry {
            private final Supplier<T> task;
            private final Consumer<T> callback;
            private long estimatedCost;
            private long startNanos;

            Task(Supplier<T> task, Consumer<T> callback) {
                this.task = task;
                this.callback = callback;
            }

            @Override
            public long getArrivalNanos() {
                return arrivalNanos;
            }

            @Override
            public long getDeadlineNanos() {
                return deadlineNanos;
            }

            @Override
            public long getMaxWaitNanos() {
                return maxWaitNanos;
            }

            @Override
            public boolean continuesSnapshot() {
                return continuesSnapshot;
            }

            @Override
            public void refuseRead(String cause) {
                refusalCallback.accept(new Reply.Retry(
                        new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE));
            }

            @Override
            public void startRun(long chargedCost) {
                estimatedCost = chargedCost;
                startNanos = runtime.getNowNanos();
                if (loopAccess != null && queue.equals(shortQueue)) {
                    loopReads.addRead(this);
                } else {
                    submitToWorkers();
                }
            }

            @Override
            public boolean tryRunOnLoop() {
                resetRun(ReadMeter.MAX_LOOP_RECORDS);
                isOnLoop = true;
                Optional<Runnable> delivery = runTask();
                isOnLoop = false;
                if (delivery.isEmpty()) {
                    releaseReservation();
                    queue.getMemory().releaseBytes(resultBytes);
                    return false;
                }
                finishRun(delivery);
                return true;
            }

            @Override
            public void submitToWorkers() {
                loopAccess = null;
                resetRun(ReadMeter.MAX_SHORT_READ_RECORDS);
                scanJoinLimit = scanQueue.computeJoinLimit();
                queue.getWorkers().submit(this::runTask, this::finishRun);
            }

            private void resetRun(int recordBudget) {
                meter = new ReadMeter(Read.this, recordBudget);
                resultBytes = 0;
                refusedBytes = 0;
                hasJoinedScans = false;
            }

            /** Returns the delivery of the task's result or refusal, or none if the task must run again. */
            private Optional<Runnable> runTask() {
                if (!queue.hasRoomForResult()) {
                    return Optional.empty();
                }
                try {
                    T result = task.get();
                    return Optional.of(() -> callback.accept(result));
                } catch (RequestException refusal) {
                    return Optional.of(() -> refusalCallback.accept(new Reply.Failure(refusal)));
                } catch (DeferredReadException _) {
                    return Optional.empty();
                }
            }

            private void finishRun(Optional<Runnable> delivery) {
                chargeRun(estimatedCost, startNanos);
                releaseReservation();
                ReadQueue lastQueue = queue;
                boolean hasBecomeScan = meter.isLongRead() && lastQueue.equals(shortQueue);
                queue = hasBecomeScan ? scanQueue : lastQueue;
                if (delivery.isPresent()) {
                    lastQueue.recordDelivery(resultBytes);
                    delivery.get().run();
                } else {
                    lastQueue.getMemory().releaseBytes(resultBytes);
                    deferTask(hasBecomeScan);
                }
                shortQueue.startWaitingReads();
                scanQueue.startWaitingReads();
                updateBacklog();
            }

            private void deferTask(boolean hasBecomeScan) {
                if (refusedBytes > 0) {
                    awaitOverdraft();
                } else if (hasBecomeScan) {
                    queue.addRead(this);
                } else {
                    // Otherwise the read would start again at once.
                    queue.expectLargestResults();
                    queue.repeatRead(this);
                }
            }

            /** Polls, because other threads release the memory. The queue refuses a read that returns to it after its deadline. */
            private void awaitOverdraft() {
                runtime.loop().schedule(OVERDRAFT_POLL_NANOS, () -> {
                    if (runtime.getNowNanos() - deadlineNanos >= 0 || nodeMemory.allowsOverdraft(refusedBytes, 0)) {
                        queue.repeatRead(this);
                    } else {
                        awaitOverdraft();
                    }
                });
            }
        }
    }

    public ReadThrottle(
            ShardRuntime runtime, PendingTasks pendingTasks, MemoryAccounts memory, CostScheduler scheduler) {
        this.runtime = runtime;
        this.nodeMemory = memory;
        this.scheduler = scheduler;
        this.loopReads = new LoopReads(runtime);
        this.shortQueue = new ReadQueue(
                runtime,
                scheduler,
                CostScheduler.ReadKind.SHORT,
                pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(Urgency.NORMAL)),
                memory.getAccount(MemoryUse.PARTITION_READS, runtime.shardIndex()),
                countByCost -> Math.max(countByCost, MIN_RUNNING_READS));
        this.scanQueue = new ReadQueue(
                runtime,
                scheduler,
                CostScheduler.ReadKind.SCAN,
                pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(Urgency.LOW)),
                memory.getAccount(MemoryUse.SCAN_READS, runtime.shardIndex()),
                this::limitRunningScans);
        this.lastShortReadNanos = runtime.getNowNanos() - ServiceLimits.VIEW_LAG_NANOS;
    }

    /**
     * If the read waits too long or reaches its deadline, its task does not run, and {@code refusalCallback} gets the reply. It also gets
     * a {@link RequestException} that the task throws.
     */
    public Read createRead(ReadRequest request, long deadlineNanos, Consumer<Reply> refusalCallback) {
        boolean continuesSnapshot = !request.snapshotIds().isEmpty();
        if (request.isScan()
                && (request.subranges().isEmpty() || request.subranges().size() > MAX_POINT_READ_SUBRANGES)) {
            return new Read(scanQueue, NO_HASH, true, continuesSnapshot, deadlineNanos, refusalCallback);
        }
        long hash = LongReads.hashRequest(request);
        return new Read(
                longReads.containsRead(hash) ? scanQueue : shortQueue,
                hash,
                request.isScan(),
                continuesSnapshot,
                deadlineNanos,
                refusalCallback);
    }

    /** As {@link #createRead}, for a read that queues with the scans. */
    public Read createScanRead(long deadlineNanos, Consumer<Reply> refusalCallback) {
        return new Read(scanQueue, NO_HASH, true, false, deadlineNanos, refusalCallback);
    }

    /** Returns whether so many short reads are unfinished that equal ones should share a scan. */
    public boolean isQueueing() {
        return shortQueue.countUnfinishedReads() >= QUEUEING_READ_COUNT;
    }

    /** Charges the messages of a short read that has got the result of another. */
    public void chargeSharedResult(int resultBytes) {
        var meter = new ReadMeter(ReadMeter.Listener.NONE, 0);
        meter.countResultBytes(resultBytes);
        scheduler.chargeRead(CostScheduler.ReadKind.SHORT, meter.computeCost());
    }

    /** See {@link CostScheduler#isLimitingReads}. */
    public boolean isLimitingReads() {
        return scheduler.isLimitingReads();
    }

    /** See {@link CostScheduler#isOverloaded}. */
    public boolean isOverloaded() {
        return scheduler.isOverloaded();
    }

    /** Any thread may call this. */
    public ReadBacklog getBacklog() {
        return backlog;
    }

    private void updateBacklog() {
        ReadBacklog newBacklog = ReadBacklog.NONE;
        if (shortQueue.countUnfinishedReads() > BACKLOG_READ_COUNT) {
            newBacklog = scheduler.isOverloaded() ? ReadBacklog.OVERLOAD : ReadBacklog.BUSY;
        }
        if (backlog != newBacklog) {
            backlog = newBacklog;
        }
    }

    private int limitRunningScans(int countByCost) {
        if (runtime.getNowNanos() - lastShortReadNanos < ServiceLimits.VIEW_LAG_NANOS) {
            return 1;
        }
        return Math.max(countByCost, scheduler.hasRecentWrites() ? MIN_RUNNING_SCANS_BESIDE_WRITES : MIN_RUNNING_READS);
    }
}
