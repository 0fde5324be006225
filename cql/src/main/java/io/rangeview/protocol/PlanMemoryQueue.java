package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Batch;
import io.netty.channel.Channel;
import io.rangeview.flow.MemoryQueue;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.PlanMemory;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.Failures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes one connection's requests wait, without their syntax trees, when the {@link PlanMemory} refuses them. Later writes wait behind
 * a waiting write, so that writes start in arrival order. Reads wait independently. Confined to the connection's event loop.
 */
final class PlanMemoryQueue {
    static final long WAIT_TIMEOUT_NANOS = MemoryQueue.WAIT_TIMEOUT_NANOS;

    private static final long BYTES_PER_REQUEST = 1024;
    private static final long BYTES_PER_VALUE = 96;

    private final Channel channel;
    private final MemoryAccount memory;
    private final Predicate<Message> canPrecedeWrites;
    private final ArrayDeque<WaitingRequest> waitingWrites = new ArrayDeque<>();

    private record WaitingRequest(
            Supplier<CompletableFuture<?>> attempt,
            int byteCount,
            long deadlineNanos,
            boolean mayBeAcknowledged,
            CompletableFuture<CompletableFuture<?>> lastAttempt) {}

    /** @param memory bounds the decoded size of the waiting requests of all connections */
    PlanMemoryQueue(Channel channel, MemoryAccount memory, Predicate<Message> canPrecedeWrites) {
        this.channel = channel;
        this.memory = memory;
        this.canPrecedeWrites = canPrecedeWrites;
    }

    /**
     * Returns the outcome of the last call of {@code attempt}, which must not throw.
     *
     * @param mayBeAcknowledged as in {@link RequestPacer.WaitPolicy}
     */
    CompletableFuture<?> submitRequest(
            Message request, int bodyLength, boolean mayBeAcknowledged, Supplier<CompletableFuture<?>> attempt) {
        PlanMemory.ExhaustedException refusal = null;
        // The predicate depends on the shared statement cache, so it is evaluated at most once.
        boolean overtakesWrites = !waitingWrites.isEmpty() && canPrecedeWrites.test(request);
        if (waitingWrites.isEmpty() || overtakesWrites) {
            CompletableFuture<?> result = attempt.get();
            refusal = findRefusal(result);
            if (refusal == null) {
                return result;
            }
        }
        int byteCount = estimateBytes(request, bodyLength);
        if (!memory.tryReserveBytes(byteCount)) {
            return createRefusal("the node's queue for batches and large statements is full");
        }
        WaitingRequest waitingRequest = new WaitingRequest(
                attempt, byteCount, getTimeNanos() + WAIT_TIMEOUT_NANOS, mayBeAcknowledged, new CompletableFuture<>());
        boolean waitsAlone = overtakesWrites || (waitingWrites.isEmpty() && canPrecedeWrites.test(request));
        ArrayDeque<WaitingRequest> queue = waitsAlone ? new ArrayDeque<>(1) : waitingWrites;
        queue.addLast(waitingRequest);
        if (refusal != null) {
            awaitGrant(queue, refusal);
        }
        return waitingRequest.lastAttempt().thenCompose(result -> result);
    }

    private void awaitGrant(ArrayDeque<WaitingRequest> queue, PlanMemory.ExhaustedException refusal) {
        CompletableFuture<Boolean> grantOrTimeout = new CompletableFuture<>();
        PlanMemory.Grant grant = refusal.requestGrant(() -> grantOrTimeout.complete(true));
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> grantOrTimeout.complete(false),
                        queue.getFirst().deadlineNanos() - getTimeNanos(),
                        TimeUnit.NANOSECONDS);
        var _ = grantOrTimeout.thenAcceptAsync(
                isGranted -> {
                    timer.cancel(false);
                    startRequests(
                            queue,
                            grant.runAttempt(() -> isGranted
                                    ? startRequest(queue.getFirst())
                                    : CompletableFuture.failedFuture(refusal)));
                },
                channel.eventLoop());
    }

    private void startRequests(ArrayDeque<WaitingRequest> queue, CompletableFuture<?> firstResult) {
        CompletableFuture<?> result = firstResult;
        while (true) {
            WaitingRequest request = queue.getFirst();
            PlanMemory.ExhaustedException refusal = findRefusal(result);
            if (refusal != null && request.deadlineNanos() - getTimeNanos() > 0) {
                awaitGrant(queue, refusal);
                return;
            }
            memory.releaseBytes(request.byteCount());
            // The request is removed afterwards, so that a reentrant submitRequest only appends to the queue.
            request.lastAttempt().complete(result);
            queue.removeFirst();
            if (queue.isEmpty()) {
                return;
            }
            result = startRequest(queue.getFirst());
        }
    }

    /** A driver may have resent the requests of a closed connection to another node. */
    private CompletableFuture<?> startRequest(WaitingRequest request) {
        return channel.isActive() || request.mayBeAcknowledged()
                ? request.attempt().get()
                : createRefusal("the connection is closed");
    }

    private long getTimeNanos() {
        return channel.eventLoop().ticker().nanoTime();
    }

    private static PlanMemory.@Nullable ExhaustedException findRefusal(CompletableFuture<?> result) {
        return result.state() == Future.State.FAILED
                        && Failures.getCause(result.exceptionNow()) instanceof PlanMemory.ExhaustedException refusal
                ? refusal
                : null;
    }

    static CompletableFuture<?> createRefusal(String cause) {
        return CompletableFuture.failedFuture(new QueryException(QueryException.Kind.OVERLOADED, cause));
    }

    /** Returns the heap that a decoded request holds while it waits. */
    static int estimateBytes(Message request, int bodyLength) {
        return Math.toIntExact(BYTES_PER_REQUEST + bodyLength + BYTES_PER_VALUE * countValues(request));
    }

    private static int countValues(Message request) {
        return switch (request) {
            case StatementRequest statement -> statement.options.values().size();
            case Batch batch ->
                batch.values.size() + batch.values.stream().mapToInt(List::size).sum();
            default -> 0;
        };
    }
}
