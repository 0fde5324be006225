package io.rangeview.table.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.memory.MemoryAccount;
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
import io.rangeview.storage.StoreReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Bounds the bytes of one shard's read results that workers have built and the event loop has not passed on.
 *
 * <p>The size of a result is unknown before the read, so the number of running reads follows the size of recent
 * results. When large results follow small ones, a worker that finds the limit reached returns its read to the queue. So that
 * many workers do not each build one meanwhile, a large result is reserved before its values are loaded. A read whose result
 * does not fit beside the node's other large work waits outside the queue, so that it delays no small read.
 *
 * <p>Scans have a queue of their own. While the shard serves other reads, one scan runs at a time, so that a point read waits for
 * no scan however many there are.
 */
public final class ReadThrottle {
    private static final int INITIAL_RUNNING_READS = 4;
    private static final int MAX_RUNNING_READS = 256;
    private static final int GUARANTEED_WAITING_READS = 8;

    /** A read of more rows by their keys waits among the scans. */
    private static final int MAX_POINT_READ_SUBRANGES = 128;

    /** A value is copied from the store into a growing buffer, and from there into the result. */
    private static final int PEAK_BYTES_PER_RESULT_BYTE = 4;

    /** Every worker may build a result of this size. */
    private static final int UNRESERVED_RESULT_BYTES = 2 * RowReader.MAX_RESULT_BYTES;

    private static final long OVERDRAFT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final int ESTIMATE_DECAY_DIVISOR = 16;
    private static final int MAX_SPARE_BUFFER_COUNT = 4;
    private static final int MAX_SPARE_BUFFER_BYTES = 384 << 10;

    private final ShardRuntime runtime;
    private final PendingTasks pendingTasks;
    private final MemoryAccounts nodeMemory;
    private final ReadQueue partitionQueue;
    private final ReadQueue scanQueue;

    /** Workers reuse these, because clearing and growing a new buffer costs more than copying the rows into it. */
    private final Queue<ByteWriter> spareBuffers = new ArrayBlockingQueue<>(MAX_SPARE_BUFFER_COUNT);

    private long lastPartitionReadNanos;

    private record WaitingRead(Read read, Runnable starter) {}

    /** Ends a task whose result does not fit beside those of other reads. */
    private static final class MemoryExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        MemoryExhaustedException() {
            super(null, null, false, false);
        }
    }

    /** One read. It takes one task, which calls {@link #readRows} or {@link #countResult} at most once, and may be started again. */
    public final class Read implements WorkerPool {
        private final ReadQueue queue;
        private final long deadlineNanos;
        private final Consumer<Reply> refusalCallback;
        private final long arrivalNanos = runtime.getNowNanos();
        private int resultBytes;
        private long reservedBytes;

        /** The reservation that {@link MemoryAccounts#allowsOverdraft} has refused to the last task, or 0. */
        private long refusedBytes;

        private Read(ReadQueue queue, long deadlineNanos, Consumer<Reply> refusalCallback) {
            this.queue = queue;
            this.deadlineNanos = deadlineNanos;
            this.refusalCallback = refusalCallback;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            queue.waitingReads.addLast(new WaitingRead(this, () -> startTask(task, callback)));
            queue.startWaitingReads();
        }

        /** Calls {@link RowReader#readRows}, and counts the result until the task's callback runs. */
        public ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings) {
            return readRows(snapshot, request, warnings, false);
        }

        /** As {@link #readRows}, but a scan avoids retaining its snapshot where it can end between two partitions. */
        public ReadResult readBaseRows(StoreReader snapshot, ReadRequest request) {
            return readRows(
                    snapshot,
                    request,
                    List.of(),
                    request.retention() != SnapshotRetention.NEVER && RowReader.isForwardScan(request));
        }

        /** Reads and discards the first rows of {@code request}, and returns whether no keys remain. */
        public boolean probeRows(StoreReader snapshot, ReadRequest request) {
            ReadResult result =
                    RowReader.readRows(snapshot, request, List.of(), new ByteWriter(), null, this::reserveResultBytes);
            return result.remainingKeys() == null;
        }

        private ReadResult readRows(
                StoreReader snapshot, ReadRequest request, List<String> warnings, boolean prefersWholePartitions) {
            ByteWriter buffer = Objects.requireNonNullElseGet(spareBuffers.poll(), ByteWriter::new);
            ReadResult result = RowReader.readRows(
                    snapshot,
                    request,
                    warnings,
                    buffer,
                    prefersWholePartitions ? new PartitionBoundary() : null,
                    this::reserveResultBytes);
            if (buffer.getArray().length <= MAX_SPARE_BUFFER_BYTES) {
                spareBuffers.offer(buffer);
            }
            return countResult(result);
        }

        /** Counts {@code result} until the task's callback runs, and returns it. */
        public ReadResult countResult(ReadResult result) {
            resultBytes = result.rows().length;
            queue.memory.addBytes(resultBytes);
            return result;
        }

        /** Lets the result grow to {@code byteCount}. It may exceed the limit while no other read of its queue has a reservation. */
        public void reserveResultBytes(long byteCount) {
            long addedBytes = PEAK_BYTES_PER_RESULT_BYTE * byteCount - reservedBytes;
            if (byteCount <= UNRESERVED_RESULT_BYTES || addedBytes <= 0) {
                return;
            }
            boolean hasRoom = queue.reservedBytes.addAndGet(addedBytes)
                    <= Math.max(queue.memory.getLimitBytes(), reservedBytes + addedBytes);
            if (!hasRoom || !nodeMemory.tryReserveWithOverdraft(queue.memory, addedBytes, reservedBytes)) {
                refusedBytes = hasRoom ? reservedBytes + addedBytes : 0;
                queue.reservedBytes.addAndGet(-addedBytes);
                releaseReservation();
                throw new MemoryExhaustedException();
            }
            reservedBytes += addedBytes;
        }

        private void releaseReservation() {
            if (reservedBytes != 0) {
                queue.memory.releaseBytes(reservedBytes);
                queue.reservedBytes.addAndGet(-reservedBytes);
                reservedBytes = 0;
            }
        }

        /** Returns the delivery of the task's result or refusal, or none if the task must wait for memory. */
        private <T> Optional<Runnable> runTask(Supplier<T> task, Consumer<T> callback) {
            try {
                T result = task.get();
                return Optional.of(() -> callback.accept(result));
            } catch (RequestException refusal) {
                return Optional.of(() -> refusalCallback.accept(new Reply.Failure(refusal)));
            } catch (MemoryExhaustedException _) {
                return Optional.empty();
            }
        }

        private <T> void startTask(Supplier<T> task, Consumer<T> callback) {
            queue.runningReadCount++;
            refusedBytes = 0;
            queue.workers.<Optional<Runnable>>submit(
                    () -> queue.hasRoomForResult() ? runTask(task, callback) : Optional.empty(), result -> {
                        queue.runningReadCount--;
                        releaseReservation();
                        if (result.isPresent()) {
                            queue.recordDelivery(resultBytes);
                            result.get().run();
                        } else if (refusedBytes > 0) {
                            awaitOverdraft(new WaitingRead(this, () -> startTask(task, callback)));
                        } else {
                            // Otherwise the read would start again at once.
                            queue.estimatedResultBytes = Math.max(
                                    queue.estimatedResultBytes,
                                    queue.memory.getLimitBytes() / PEAK_BYTES_PER_RESULT_BYTE);
                            queue.waitingReads.addFirst(new WaitingRead(this, () -> startTask(task, callback)));
                        }
                        queue.startWaitingReads();
                    });
        }

        /** Polls, because other threads release the memory. The queue refuses a read that returns to it after its deadline. */
        private void awaitOverdraft(WaitingRead waitingRead) {
            runtime.loop().schedule(OVERDRAFT_POLL_NANOS, () -> {
                if (runtime.getNowNanos() - deadlineNanos >= 0 || nodeMemory.allowsOverdraft(refusedBytes, 0)) {
                    queue.waitingReads.addFirst(waitingRead);
                    queue.startWaitingReads();
                } else {
                    awaitOverdraft(waitingRead);
                }
            });
        }
    }

    /** The reads of one kind. */
    private final class ReadQueue {
        private final WorkerPool workers;
        private final MemoryAccount memory;
        private final long maxWaitNanos;
        private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();

        /** The part of {@link #memory} for large results that are being built. The rest is undelivered results. */
        private final AtomicLong reservedBytes = new AtomicLong();

        private long estimatedResultBytes;
        private int runningReadCount;

        ReadQueue(Urgency urgency, MemoryAccount memory, long maxWaitNanos) {
            this.workers = pendingTasks.trackTasks(runtime.foregroundWorkers().withUrgency(urgency));
            this.memory = memory;
            this.maxWaitNanos = maxWaitNanos;
            this.estimatedResultBytes = memory.getMaxBytes() / PEAK_BYTES_PER_RESULT_BYTE / INITIAL_RUNNING_READS;
        }

        boolean hasRoomForResult() {
            return memory.hasRoomFor(1 - reservedBytes.get());
        }

        void recordDelivery(int resultBytes) {
            memory.releaseBytes(resultBytes);
            estimatedResultBytes =
                    Math.max(resultBytes, estimatedResultBytes - estimatedResultBytes / ESTIMATE_DECAY_DIVISOR);
        }

        void startWaitingReads() {
            long nowNanos = runtime.getNowNanos();
            long maxRunningCount = computeMaxRunningCount(nowNanos);
            while (!waitingReads.isEmpty()) {
                Read read = waitingReads.getFirst().read();
                boolean hasRoom = runningReadCount < maxRunningCount;
                boolean hasWaitedTooLong = !hasRoom
                        && waitingReads.size() > GUARANTEED_WAITING_READS
                        && nowNanos - read.arrivalNanos > maxWaitNanos;
                if (hasWaitedTooLong || nowNanos - read.deadlineNanos >= 0) {
                    String cause = hasRoom
                            ? "its replica could not start the read within request_timeout"
                            : "its replica has " + waitingReads.size() + " waiting reads";
                    waitingReads.removeFirst();
                    read.refusalCallback.accept(new Reply.Retry(
                            new RequestException(RequestException.Kind.OVERLOADED, cause), ShardRuntime.NO_NODE));
                } else if (hasRoom) {
                    waitingReads.removeFirst().starter().run();
                } else {
                    return;
                }
            }
        }

        private long computeMaxRunningCount(long nowNanos) {
            if (equals(scanQueue) && nowNanos - lastPartitionReadNanos < ServiceLimits.VIEW_LAG_NANOS) {
                return 1;
            }
            return Math.clamp(
                    memory.getLimitBytes() / (PEAK_BYTES_PER_RESULT_BYTE * estimatedResultBytes + 1),
                    1,
                    MAX_RUNNING_READS);
        }
    }

    public ReadThrottle(ShardRuntime runtime, PendingTasks pendingTasks, MemoryAccounts memory) {
        this.pendingTasks = pendingTasks;
        this.runtime = runtime;
        this.nodeMemory = memory;
        this.partitionQueue = new ReadQueue(
                Urgency.NORMAL,
                memory.getAccount(MemoryUse.PARTITION_READS, runtime.shardIndex()),
                ServiceLimits.MAX_QUEUE_DELAY_NANOS);
        this.scanQueue = new ReadQueue(
                Urgency.LOW,
                memory.getAccount(MemoryUse.SCAN_READS, runtime.shardIndex()),
                ServiceLimits.VIEW_LAG_NANOS);
        this.lastPartitionReadNanos = runtime.getNowNanos() - ServiceLimits.VIEW_LAG_NANOS;
    }

    /**
     * If the read waits too long or reaches its deadline, its task does not run, and {@code refusalCallback} gets the reply. It also gets
     * a {@link RequestException} that the task throws.
     */
    public Read createRead(ReadRequest request, long deadlineNanos, Consumer<Reply> refusalCallback) {
        if (request.isScan()
                && (request.subranges().isEmpty() || request.subranges().size() > MAX_POINT_READ_SUBRANGES)) {
            return new Read(scanQueue, deadlineNanos, refusalCallback);
        }
        lastPartitionReadNanos = runtime.getNowNanos();
        return new Read(partitionQueue, deadlineNanos, refusalCallback);
    }

    /** As {@link #createRead}, for a read that queues with the scans. */
    public Read createScanRead(long deadlineNanos, Consumer<Reply> refusalCallback) {
        return new Read(scanQueue, deadlineNanos, refusalCallback);
    }
}
