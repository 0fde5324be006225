package io.rangeview.coordinator.read;

import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.flow.MemoryQueue;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.PendingResultMemory;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;

/**
 * The memory of a node's {@link BucketReader}s. Thread-safe.
 *
 * <p>The size of a read is unknown until it has run, so reads start without a reservation while their results fit. Once they do not,
 * similar reads reserve the measured size first, and wait for it. A refused read has then cost nothing.
 */
public final class BucketMemory {
    private static final int ESTIMATE_COUNT = 256;

    private final PendingResultMemory unreservedResults;
    private final MemoryQueue reservations;
    private final EventLoop loop;
    private final AtomicLongArray estimatedBytes = new AtomicLongArray(ESTIMATE_COUNT);

    public BucketMemory(MemoryAccounts memory, EventLoop loop) {
        this.unreservedResults = new PendingResultMemory(memory.getAccount(MemoryUse.BUCKET_RESULTS));
        this.reservations = new MemoryQueue(memory.getAccount(MemoryUse.LARGE_BUCKET_READS));
        this.loop = loop;
    }

    PendingResultMemory getUnreservedResults() {
        return unreservedResults;
    }

    /** Returns the bytes that {@code request} must reserve before it starts, or 0. */
    long getEstimatedBytes(ReadRequest request) {
        return estimatedBytes.get(computeIndex(request));
    }

    /** Records that the results of {@code request} had {@code byteCount} bytes, and did not fit. */
    void recordOverflow(ReadRequest request, long byteCount) {
        estimatedBytes.set(computeIndex(request), byteCount);
    }

    /** Records the size of a read that had a reservation. Similar reads need none once the account is nearly idle. */
    void recordReservedRead(ReadRequest request, long reservedBytes, long byteCount) {
        MemoryAccount account = reservations.getAccount();
        boolean isBusy =
                reservations.hasWaiters() || account.getUsedBytes() - reservedBytes > account.getLimitBytes() / 4;
        estimatedBytes.updateAndGet(
                computeIndex(request), estimate -> isBusy ? Math.max(byteCount, estimate - estimate / 4) : 0);
    }

    /** Runs {@code read} while {@code byteCount} bytes are reserved, or fails as overloaded. */
    <T> CompletableFuture<T> runWithReservation(long byteCount, Supplier<CompletableFuture<T>> read) {
        return reservations.runTask(
                reservations
                        .reserveBytes(byteCount, loop, this::createRefusal)
                        .thenRunAsync(() -> {}, TraceRecorder.bindExecutor(loop)),
                byteCount,
                read);
    }

    private RequestException createRefusal() {
        return new RequestException(
                RequestException.Kind.OVERLOADED,
                "The coordinator's reads of views with buckets have reached their limit of "
                        + reservations.getAccount().getLimitBytes() + " bytes");
    }

    private static int computeIndex(ReadRequest request) {
        return Math.floorMod(
                (request.tableId() * 31 + request.rowLimit()) * 31
                        + request.selectors().size(),
                ESTIMATE_COUNT);
    }
}
