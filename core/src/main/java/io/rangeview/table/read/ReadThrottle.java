package io.rangeview.table.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.ShardRuntime;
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
 * results. When large results follow small ones, a worker that finds the limit reached returns its read to the queue.
 */
public final class ReadThrottle {
    private static final int INITIAL_RUNNING_READS = 4;
    private static final int MAX_RUNNING_READS = 256;
    private static final int GUARANTEED_WAITING_READS = 8;
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A value is copied from the store into a growing buffer, and from there into the result. */
    private static final int PEAK_BYTES_PER_RESULT_BYTE = 4;

    private static final int ESTIMATE_DECAY_DIVISOR = 16;
    private static final int MAX_SPARE_BUFFER_COUNT = 4;
    private static final int MAX_SPARE_BUFFER_BYTES = 384 << 10;

    private final ShardRuntime runtime;
    private final long maxBytes;
    private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
    private final AtomicLong undeliveredBytes = new AtomicLong();

    /** Workers reuse these, because clearing and growing a new buffer costs more than copying the rows into it. */
    private final Queue<ByteWriter> spareBuffers = new ArrayBlockingQueue<>(MAX_SPARE_BUFFER_COUNT);

    private long estimatedResultBytes;
    private int runningReadCount;

    private record WaitingRead(Read read, Runnable starter) {}

    /** One read. It takes one task, which calls {@link #readRows} at most once. */
    public final class Read implements WorkerPool {
        private final Consumer<Reply> refusalCallback;
        private final long arrivalNanos = runtime.getNowNanos();
        private int resultBytes;

        private Read(Consumer<Reply> refusalCallback) {
            this.refusalCallback = refusalCallback;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            waitingReads.addLast(new WaitingRead(this, () -> startTask(task, callback)));
            startWaitingReads();
        }

        /** Calls {@link RowReader#readRows}, and counts the result until the task's callback runs. */
        public ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings) {
            ByteWriter buffer = Objects.requireNonNullElseGet(spareBuffers.poll(), ByteWriter::new);
            ReadResult result = RowReader.readRows(snapshot, request, warnings, buffer);
            if (buffer.getArray().length <= MAX_SPARE_BUFFER_BYTES) {
                spareBuffers.offer(buffer);
            }
            resultBytes = result.rows().length;
            undeliveredBytes.addAndGet(resultBytes);
            return result;
        }

        private <T> void startTask(Supplier<T> task, Consumer<T> callback) {
            runningReadCount++;
            runtime.foregroundWorkers()
                    .<Optional<T>>submit(
                            () -> undeliveredBytes.get() < maxBytes ? Optional.of(task.get()) : Optional.empty(),
                            result -> {
                                runningReadCount--;
                                if (result.isPresent()) {
                                    recordDelivery(resultBytes);
                                    callback.accept(result.get());
                                } else {
                                    waitingReads.addFirst(new WaitingRead(this, () -> startTask(task, callback)));
                                }
                                startWaitingReads();
                            });
        }
    }

    public ReadThrottle(ShardRuntime runtime, long maxBytes) {
        this.runtime = runtime;
        this.maxBytes = maxBytes;
        this.estimatedResultBytes = maxBytes / PEAK_BYTES_PER_RESULT_BYTE / INITIAL_RUNNING_READS;
    }

    /** If the read waits too long, its task does not run, and {@code refusalCallback} gets the reply instead. */
    public Read createRead(Consumer<Reply> refusalCallback) {
        return new Read(refusalCallback);
    }

    private void recordDelivery(int resultBytes) {
        undeliveredBytes.addAndGet(-resultBytes);
        estimatedResultBytes =
                Math.max(resultBytes, estimatedResultBytes - estimatedResultBytes / ESTIMATE_DECAY_DIVISOR);
    }

    private void startWaitingReads() {
        long maxRunningCount =
                Math.clamp(maxBytes / (PEAK_BYTES_PER_RESULT_BYTE * estimatedResultBytes + 1), 1, MAX_RUNNING_READS);
        while (runningReadCount < maxRunningCount && !waitingReads.isEmpty()) {
            waitingReads.removeFirst().starter().run();
        }
        while (waitingReads.size() > GUARANTEED_WAITING_READS
                && runtime.getNowNanos() - waitingReads.getFirst().read().arrivalNanos > MAX_WAIT_NANOS) {
            RequestException cause = new RequestException(
                    RequestException.Kind.OVERLOADED, "its replica has " + waitingReads.size() + " waiting reads");
            waitingReads.removeFirst().read().refusalCallback.accept(new Reply.Retry(cause, ShardRuntime.NO_NODE));
        }
    }
}
